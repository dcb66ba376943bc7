// Bursts of conforming requests on a client core whose steps take simulated CPU time.

#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint64_t kWorkingSetBytes = 1 << 20;

class BurstTest : public testing::Test, private client::VolumeObserver, private io::Poller {
 protected:
  struct TestVolume {
    std::unique_ptr<client::AttachedVolume> volume;
    int depth = 0;  // Of a closed loop of writes.
    int outstanding_count = 0;
    std::uint64_t next_offset_bytes = 0;
    std::uint64_t request_bytes = kBlockBytes;
    std::uint64_t stride_bytes = kBlockBytes;
    std::vector<Duration> latencies;
  };

  BurstTest() {
    process_.add_poller(interface_);
    process_.add_poller(*this);
  }

  TestVolume& attach_volume(std::uint64_t reservation_iops, Duration p99_budget) {
    wire::Lease lease = TestCluster::make_lease(3, {.reservation_iops = reservation_iops},
                                                LeaseEpoch{1}, VolumeId{volumes_.size() + 1});
    for (wire::StripeGrant& grant : lease.stripes) grant.p99_budget_us = p99_budget / 1us;
    TestVolume& volume = volumes_.emplace_back(TestVolume{engine_->attach(lease, {}, *this)});
    submit_writes(volume, 3 * kChunkBlockCount);
    EXPECT_TRUE(cluster_.loop.run_until([&] { return volume.outstanding_count == 0; }, 10s));
    return volume;
  }

  void submit_writes(TestVolume& volume, int request_count) {
    for (; request_count > 0; --request_count) {
      if (free_requests_.empty()) free_requests_.push_back(&requests_.emplace_back());
      TimedRequest& request = *free_requests_.back();
      free_requests_.pop_back();
      request.test = this;
      request.volume = &volume;
      request.submission_time = cluster_.loop.get_time();
      request.operation = Operation::kWrite;
      request.offset_bytes = volume.next_offset_bytes % kWorkingSetBytes;
      request.length_bytes = volume.request_bytes;
      request.data = bytes_.data();
      volume.next_offset_bytes += volume.stride_bytes;
      ++volume.outstanding_count;
      EXPECT_TRUE(volume.volume->submit(request).is_ok());
    }
  }

  // Sends a burst every 10 ms.
  std::int64_t measure_burst_p99_us(TestVolume& volume, int request_count) {
    volume.latencies.clear();
    for (int index = 0; index < 30; ++index) {
      submit_writes(volume, request_count);
      cluster_.loop.run_for(10ms);
    }
    EXPECT_EQ(volume.outstanding_count, 0);
    return get_quantile(volume.latencies, 0.99) / 1us;
  }

  void disable_latency_outliers() {
    cluster_.network.set_options({.latency = {.outlier_probability = 0}});
    for (std::uint32_t index = 0; index < 3; ++index)
      cluster_.get_node(index).device.set_options({.latency = {.outlier_probability = 0}});
  }

  TestCluster cluster_{std::uint64_t{256} << 20, 16 << 20, media::kNvmeProfile};

 private:
  struct TimedRequest final : Request {
    void on_completion(Status status) override {
      EXPECT_TRUE(status.is_ok());
      volume->latencies.push_back(test->cluster_.loop.get_time() - submission_time);
      --volume->outstanding_count;
      test->free_requests_.push_back(this);
    }

    BurstTest* test = nullptr;
    TestVolume* volume = nullptr;
    TimePoint submission_time;
  };

  // A poll that has work occupies the core for one step.
  bool poll(TimePoint now) override {
    if (now < poll_time_) return false;
    for (TestVolume& volume : volumes_)
      submit_writes(volume, volume.depth - volume.outstanding_count);
    const bool has_worked = engine_->poll(now);
    if (has_worked) poll_time_ = now + qos::CoreScheduler::kStepCost;
    return has_worked;
  }
  TimePoint get_next_deadline() const override {
    const bool has_free_depth = std::ranges::any_of(
        volumes_, [](const TestVolume& volume) { return volume.outstanding_count < volume.depth; });
    return has_free_depth ? poll_time_ : std::max(poll_time_, engine_->get_next_deadline());
  }
  void on_volume_change() override {}

  TimePoint poll_time_;
  std::vector<std::byte> bytes_{kBlockBytes};
  std::deque<TimedRequest> requests_;
  std::vector<TimedRequest*> free_requests_;
  simulation::Process process_{cluster_.loop};
  simulation::NetworkInterface interface_{cluster_.network, kClientHost};
  std::unique_ptr<client::Engine> engine_ =
      client::create_engine(interface_, {.preallocated_bytes = 0});
  std::deque<TestVolume> volumes_;
};

TEST_F(BurstTest, PremiumBurstsKeepTheirBudgetBesideDeepQueues) {
  disable_latency_outliers();
  TestVolume& victim = attach_volume(8000, 1ms);
  std::vector<TestVolume*> aggressors;
  while (aggressors.size() < 3) aggressors.push_back(&attach_volume(250, 5ms));
  cluster_.loop.run_for(1s);
  measure_burst_p99_us(victim, 64);  // The idle connections warm up.
  const std::int64_t alone_p99_us = measure_burst_p99_us(victim, 64);
  for (TestVolume* aggressor : aggressors) aggressor->depth = 256;
  measure_burst_p99_us(victim, 64);  // The aggressors move to connections of their own.
  const std::int64_t p99_us = measure_burst_p99_us(victim, 64);
  EXPECT_LE(p99_us, 1000);
  EXPECT_LE(p99_us, 1.15 * alone_p99_us);
}

TEST_F(BurstTest, VolumeKeepsItsBudgetBesideJointBurstsOfItsTier) {
  TestVolume& victim = attach_volume(800, 5ms);
  std::vector<TestVolume*> neighbors;
  while (neighbors.size() < 10) neighbors.push_back(&attach_volume(800, 5ms));
  cluster_.network.set_options(
      {.latency = {.outlier_probability = 0}, .link_bytes_per_second = 400'000'000});
  cluster_.loop.run_for(1s);
  victim.latencies.clear();
  for (int index = 0; index < 200; ++index) {
    for (TestVolume* neighbor : neighbors) submit_writes(*neighbor, index % 50 == 0 ? 64 : 0);
    submit_writes(victim, 1);
    cluster_.loop.run_for(2ms);
  }
  EXPECT_LE(get_quantile(victim.latencies, 0.99) / 1us, 5000);
}

// A write of a sector must first read its block.
TEST_F(BurstTest, PremiumBurstOfPartialWritesToOneBlockKeepsItsBudget) {
  disable_latency_outliers();
  TestVolume& volume = attach_volume(8000, 1ms);
  volume.request_bytes = 512;
  cluster_.loop.run_for(1s);
  measure_burst_p99_us(volume, 8);  // The idle connections warm up.
  ASSERT_LE(measure_burst_p99_us(volume, 8), 1000);
  volume.stride_bytes = volume.request_bytes;
  EXPECT_LE(measure_burst_p99_us(volume, 8), 1000);
}

// The volumes are within their reservations, and their 2,560 requests share one core.
TEST_F(BurstTest, FortyVolumesThatBurstTogetherKeepTheirBudget) {
  disable_latency_outliers();
  std::vector<TestVolume*> volumes;
  while (volumes.size() < 40) volumes.push_back(&attach_volume(800, 5ms));
  cluster_.loop.run_for(1s);
  for (TestVolume* volume : volumes) volume->latencies.clear();
  for (int index = 0; index < 3; ++index) {
    for (TestVolume* volume : volumes) submit_writes(*volume, 64);
    cluster_.loop.run_for(100ms);
  }
  Duration p99{};
  for (const TestVolume* volume : volumes) {
    ASSERT_EQ(volume->outstanding_count, 0);
    p99 = std::max(p99, get_quantile(volume->latencies, 0.99));
  }
  test::expect_known_issue([&] { EXPECT_LE(p99 / 1us, 5000); });
}

}  // namespace
}  // namespace keel::data_plane_test
