#include "control_plane/leases/lease_manager.h"

#include <gtest/gtest.h>

#include "common/reactor/reactor.h"
#include "control_plane/api/control_client.h"
#include "unit/leases/fake_controller.h"

namespace keel::leases {
namespace {

using client::VolumeState;
using ControllerState = FakeController::State;

struct FakeVolume final : client::AttachedVolume {
  FakeVolume(const wire::Lease& lease, client::VolumeObserver& observer)
      : observer(observer), report{lease.volume_id, lease.lease_epoch} {}

  void change_state(VolumeState new_state) {
    state = new_state;
    report.is_releasable = state == VolumeState::kDetached;
    ++report.report_number;
    observer.on_volume_change();
  }

  Status submit(Request& /*request*/) override { return {StatusCode::kBusy}; }
  void start_detach(Duration /*timeout*/) override { change_state(VolumeState::kDetaching); }
  void limit_reservation(std::uint64_t /*reservation_iops_max*/) override {}
  void set_booked_helpers(std::span<const std::uint32_t> /*core_indexes*/) override {}
  VolumeState get_state() const override { return state; }
  std::uint64_t get_size_bytes() const override { return 0; }
  Duration get_p99_budget() const override { return {}; }
  client::HolderStatistics get_statistics() const override { return {}; }
  wire::LeaseReport get_report() const override { return report; }
  void update_grants(std::span<const wire::StripeGrant> grants) override {
    grant_count += grants.size();
  }
  void pass_barrier(const wire::BarrierPassage& /*passage*/) override {}
  void fence() override { change_state(VolumeState::kFenced); }
  void suspend() override { change_state(VolumeState::kAttaching); }
  void resume(const wire::Lease& lease) override { report.lease_epoch = lease.lease_epoch; }

  client::VolumeObserver& observer;
  wire::LeaseReport report;
  VolumeState state = VolumeState::kAttached;
  std::size_t grant_count = 0;
};

struct FakeEngine final : client::Engine {
  qos::CoreScheduler& get_core_scheduler() override { return scheduler; }
  const rpc::Statistics& get_network_statistics() const override { return network; }
  void reset_connections() override {}
  bool poll(TimePoint /*now*/) override { return false; }
  TimePoint get_next_deadline() const override { return kNever; }
  std::unique_ptr<client::AttachedVolume> attach(const wire::Lease& lease,
                                                 const client::VolumeOptions& /*options*/,
                                                 client::VolumeObserver& observer) override {
    auto volume = std::make_unique<FakeVolume>(lease, observer);
    volumes.push_back(volume.get());
    return volume;
  }

  std::vector<FakeVolume*> volumes;
  qos::CoreScheduler scheduler;
  rpc::Statistics network;
};

wire::StripeGrant make_grant(std::uint64_t revision, std::uint64_t limit_iops) {
  return {.capability = {.issued_revision = Revision{revision}, .qos = {.limit_iops = limit_iops}},
          .endpoints = {}};
}

class LeaseManagerTest : public testing::Test {
 protected:
  std::unique_ptr<HeldVolume> hold_volume(std::function<void()> on_change = {}) {
    const wire::Lease lease{.volume_id = VolumeId{engine_.volumes.size() + 1},
                            .lease_epoch = LeaseEpoch{1},
                            .stripes = {make_grant(5, 1000)}};
    return std::make_unique<HeldVolume>(manager_, reactor_, engine_, lease, client::VolumeOptions{},
                                        std::move(on_change));
  }

  void wait_until(const std::function<bool()>& is_true) {
    const TimePoint deadline = BootClock::now() + 60s;
    while (!is_true()) {
      ASSERT_LT(BootClock::now(), deadline) << "the condition is still false after 60 s";
      reactor_.run_once(1ms);
    }
  }

  void wait_for_batch(const std::function<bool(const std::vector<api::HolderReport>&)>& match) {
    wait_until([&] { return std::ranges::any_of(controller_.get_state().batches, match); });
  }

  // Returns the argument of the callback.
  std::optional<Error> detach_volume(HeldVolume& volume, FakeVolume& fake_volume) {
    std::optional<std::optional<Error>> result;
    volume.start_detach(1s, [&](const std::optional<Error>& error) { result.emplace(error); });
    if (fake_volume.state == VolumeState::kDetaching) {
      fake_volume.change_state(VolumeState::kDetached);
    }
    wait_until([&] { return result.has_value(); });
    return result.value();
  }

  FakeController controller_;
  api::ControlClient control_client_{
      {.controller_urls = {controller_.get_url()}, .attempt_timeout = 60s, .retry_timeout = 0s}};
  LeaseManager manager_{control_client_};
  reactor::Reactor reactor_;
  FakeEngine engine_;
};

TEST_F(LeaseManagerTest, ReportsAllLeasesInOneBatchUntilTheyAreDestroyed) {
  std::vector<std::unique_ptr<HeldVolume>> volumes(300);
  for (auto& volume : volumes) volume = hold_volume();
  wait_for_batch([](const auto& batch) { return batch.size() == 300; });

  volumes.resize(7);
  controller_.set_field(&ControllerState::batches, {});
  controller_.set_field(&ControllerState::grants, {make_grant(6, 2000)});
  wait_for_batch([](const auto& batch) { return batch.size() == 7; });
}

TEST_F(LeaseManagerTest, IdleVolumeIsNotReportedUntilTheDigestChanges) {
  const auto volume = hold_volume();
  wait_until([&] { return controller_.get_state().digest_call_count >= 2; });
  controller_.set_field(&ControllerState::batches, {});
  controller_.set_field(&ControllerState::digest_call_count, 0U);
  wait_until([&] { return controller_.get_state().digest_call_count >= 2; });
  EXPECT_TRUE(controller_.get_state().batches.empty());

  controller_.set_field(&ControllerState::is_fenced, true);
  wait_until([&] { return volume->get_state() == VolumeState::kFenced; });
}

TEST_F(LeaseManagerTest, DividesTheClaimsOfManyVolumes) {
  controller_.set_field(&ControllerState::needs_claims, true);
  std::vector<std::unique_ptr<HeldVolume>> volumes(300);
  for (auto& volume : volumes) volume = hold_volume();
  std::set<VolumeId> claimed_ids;
  wait_until([&] {
    for (const auto& batch : controller_.get_state().batches) {
      std::size_t claim_count = 0;
      for (const api::HolderReport& report : batch) {
        if (report.claim) claimed_ids.insert(report.claim->volume_id);
        claim_count += report.claim.has_value();
      }
      EXPECT_LE(claim_count, 64);
    }
    return claimed_ids.size() == volumes.size();
  });
}

TEST_F(LeaseManagerTest, RepeatsARefusedClaim) {
  controller_.set_field(&ControllerState::needs_claims, true);
  controller_.set_field(&ControllerState::claim_error, std::string{"the reason"});
  const auto volume = hold_volume();
  const auto has_claim = [](const auto& batch) { return batch[0].claim.has_value(); };
  wait_for_batch(has_claim);
  controller_.set_field(&ControllerState::needs_claims, false);
  controller_.set_field(&ControllerState::batches, {});
  wait_for_batch(has_claim);
}

TEST_F(LeaseManagerTest, DeliversEachGrantOnce) {
  controller_.set_field(&ControllerState::grants, {make_grant(6, 2000)});
  const auto volume = hold_volume();
  EXPECT_EQ(volume->get_qos().limit_iops, 1000);
  wait_until([&] { return volume->get_qos().limit_iops == 2000; });

  engine_.volumes[0]->change_state(VolumeState::kAttached);
  wait_for_batch([](const auto& batch) { return batch[0].report.report_number == 1; });
  EXPECT_EQ(controller_.get_state().batches.front()[0].grants_revision, Revision{5});
  EXPECT_EQ(controller_.get_state().batches.back()[0].grants_revision, Revision{6});
  EXPECT_EQ(engine_.volumes[0]->grant_count, 1);
}

TEST_F(LeaseManagerTest, FencingReachesACallbackThatDestroysTheVolume) {
  controller_.set_field(&ControllerState::is_fenced, true);
  std::unique_ptr<HeldVolume> volume;
  volume = hold_volume([&] {
    if (volume->get_state() == VolumeState::kFenced) volume.reset();
  });
  wait_until([&] { return volume == nullptr; });
}

TEST_F(LeaseManagerTest, SendsTheLatestReportAfterAnOutage) {
  controller_.set_field(&ControllerState::is_available, false);
  const auto volume = hold_volume();
  wait_until([&] { return controller_.get_state().refused_call_count >= 2; });
  for (int index = 0; index < 3; ++index) engine_.volumes[0]->change_state(VolumeState::kAttached);

  controller_.set_field(&ControllerState::is_available, true);
  wait_for_batch([](const auto& batch) { return batch[0].report.report_number == 3; });
  EXPECT_EQ(volume->get_state(), VolumeState::kAttached);
}

TEST_F(LeaseManagerTest, ReleasesOnlyAfterTheEngineHasDetached) {
  auto volume = hold_volume();
  volume->start_detach(1s, [&](const std::optional<Error>& error) {
    EXPECT_FALSE(error.has_value());
    volume.reset();
  });
  wait_for_batch([](const auto& batch) { return batch[0].report.report_number == 1; });
  EXPECT_TRUE(controller_.get_state().releases.empty());

  engine_.volumes[0]->change_state(VolumeState::kDetached);
  const wire::LeaseReport last_report = volume->get_report();
  wait_until([&] { return volume == nullptr; });
  EXPECT_EQ(controller_.get_state().releases, std::vector{last_report});
}

TEST_F(LeaseManagerTest, UnconfirmedReleaseIsAnErrorUnlessTheVolumeWasFenced) {
  const std::array volumes = {hold_volume(), hold_volume(), hold_volume()};
  controller_.set_field(&ControllerState::is_available, false);
  const std::optional<Error> error = detach_volume(*volumes[0], *engine_.volumes[0]);
  ASSERT_TRUE(error.has_value());
  EXPECT_EQ(error->get_code(), StatusCode::kUnavailable);

  engine_.volumes[1]->fence();
  EXPECT_FALSE(detach_volume(*volumes[1], *engine_.volumes[1]).has_value());

  controller_.set_field(&ControllerState::is_available, true);
  EXPECT_FALSE(detach_volume(*volumes[2], *engine_.volumes[2]).has_value());
}

TEST_F(LeaseManagerTest, ReactorMayBeDestroyedWhileAReleaseIsInProgress) {
  {
    reactor::Reactor reactor;
    HeldVolume volume(manager_, reactor, engine_, {}, {});
    volume.start_detach(1s, [](const auto&) { FAIL() << "called after destruction"; });
    engine_.volumes[0]->change_state(VolumeState::kDetached);
    reactor.run_once(0s);
  }
  wait_until([&] { return !controller_.get_state().releases.empty(); });
}

}  // namespace
}  // namespace keel::leases
