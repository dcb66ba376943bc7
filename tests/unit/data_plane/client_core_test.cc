// How volumes share the CPU of one client core, which polls at a fixed rate on simulated time.

#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

class ClientCoreTest : public testing::Test, private client::VolumeObserver, private io::Poller {
 protected:
  static constexpr Duration kPollInterval = 100us;

  // Is submitted again at each completion while is_repeated.
  struct CountedRequest final : Request {
    void on_completion(Status status) override {
      EXPECT_TRUE(status.is_ok());
      ++completion_count;
      completion_poll_index = test->poll_count_;
      if (is_repeated) test->repeated_requests_.push_back(this);
    }

    ClientCoreTest* test = nullptr;
    client::AttachedVolume* volume = nullptr;
    std::vector<std::byte> bytes;
    bool is_repeated = false;
    std::uint64_t completion_count = 0;
    std::uint64_t completion_poll_index = 0;
  };

  ClientCoreTest() {
    process_.add_poller(interface_);
    process_.add_poller(*this);
  }

  client::AttachedVolume& attach_volume(const qos::Settings& settings, Duration p99_budget = 1ms,
                                        std::uint32_t stripe_count = 1) {
    wire::Lease lease = TestCluster::make_lease(stripe_count, settings, LeaseEpoch{1},
                                                VolumeId{volumes_.size() + 1});
    for (wire::StripeGrant& grant : lease.stripes) grant.p99_budget_us = p99_budget / 1us;
    client::AttachedVolume& volume = *volumes_.emplace_back(engine_->attach(lease, {}, *this));
    wait_for(submit(volume, Operation::kWrite, 0, std::uint64_t{stripe_count} * kChunkBytes));
    return volume;
  }

  CountedRequest& submit(client::AttachedVolume& volume, Operation operation,
                         std::uint64_t offset_bytes, std::uint64_t length_bytes, int fill = 0) {
    CountedRequest& request = requests_.emplace_back();
    request.test = this;
    request.volume = &volume;
    request.operation = operation;
    request.offset_bytes = offset_bytes;
    request.length_bytes = length_bytes;
    if (operation == Operation::kRead || operation == Operation::kWrite) {
      request.bytes.assign(length_bytes, static_cast<std::byte>(fill));
      request.data = request.bytes.data();
    }
    EXPECT_TRUE(volume.submit(request).is_ok());
    return request;
  }

  void start_writes(client::AttachedVolume& volume, std::uint64_t depth) {
    for (std::uint64_t index = 0; index < depth; ++index)
      submit(volume, Operation::kWrite, index * kBlockBytes, kBlockBytes).is_repeated = true;
  }

  std::uint64_t count_completions(const client::AttachedVolume& volume, Duration duration) {
    const std::uint64_t previous_count = volume.get_statistics().request_count;
    cluster_.loop.run_for(duration);
    return volume.get_statistics().request_count - previous_count;
  }

  const CountedRequest& wait_for(const CountedRequest& request) {
    EXPECT_TRUE(cluster_.loop.run_until([&] { return request.completion_count > 0; }, 30s));
    return request;
  }

  void wait_for_requests() {
    for (const CountedRequest& request : requests_) wait_for(request);
  }

  TestCluster cluster_;
  std::deque<CountedRequest> requests_;

 private:
  bool poll(TimePoint now) override {
    if (now < poll_time_) return false;
    poll_time_ = now + kPollInterval;
    ++poll_count_;
    for (CountedRequest* request : std::exchange(repeated_requests_, {}))
      EXPECT_TRUE(request->volume->submit(*request).is_ok());
    return engine_->poll(now);
  }
  TimePoint get_next_deadline() const override { return poll_time_; }
  void on_volume_change() override {}

  TimePoint poll_time_;
  std::uint64_t poll_count_ = 0;
  std::vector<CountedRequest*> repeated_requests_;
  simulation::Process process_{cluster_.loop};
  simulation::NetworkInterface interface_{cluster_.network, kClientHost};
  std::unique_ptr<client::Engine> engine_ =
      client::create_engine(interface_, {.preallocated_bytes = 0});
  std::vector<std::unique_ptr<client::AttachedVolume>> volumes_;
};

TEST_F(ClientCoreTest, LowerTierGetsItsReservationWhileATighterOneOverbooksTheCore) {
  client::AttachedVolume& neighbor = attach_volume({.reservation_iops = 1000, .weight = 4}, 2ms);
  for (int count = 0; count < 4; ++count)
    start_writes(attach_volume({.reservation_iops = 100'000, .weight = 1000}), 128);
  start_writes(neighbor, 16);
  cluster_.loop.run_for(100ms);
  EXPECT_GE(count_completions(neighbor, 300ms), 300);
}

TEST_F(ClientCoreTest, VolumeWithoutReservationProgressesOnAnOverbookedCore) {
  client::AttachedVolume& neighbor = attach_volume({});
  start_writes(attach_volume({.reservation_iops = 1'000'000}), 256);
  start_writes(neighbor, 16);
  cluster_.loop.run_for(100ms);
  EXPECT_GE(count_completions(neighbor, 200ms), 20);
}

TEST_F(ClientCoreTest, ReservationAboveTheLimitOfTheCoreCompetesByWeight) {
  client::AttachedVolume& neighbor = attach_volume({.weight = 1000});
  client::AttachedVolume& limited = attach_volume({.reservation_iops = 1'000'000});
  limited.limit_reservation(250);
  start_writes(limited, 256);
  start_writes(neighbor, 256);
  cluster_.loop.run_for(100ms);
  const std::uint64_t neighbor_count = count_completions(neighbor, 100ms);
  EXPECT_GT(neighbor_count, count_completions(limited, 100ms));
}

TEST_F(ClientCoreTest, RequestsForOneBlockAreComparedAFewTimesWithEachOther) {
  constexpr std::uint64_t kReadCount = 200;
  client::AttachedVolume& volume = attach_volume({.reservation_iops = 8000});
  cluster_.network.set_options({.latency = {.minimum = 10ms, .maximum = 10ms}});
  for (int fill = 1; fill <= 2; ++fill) {
    submit(volume, Operation::kWrite, 0, 512, fill);
    for (std::uint64_t count = 0; count < kReadCount / 2; ++count)
      submit(volume, Operation::kRead, 0, 512);
  }
  wait_for_requests();
  EXPECT_TRUE(is_filled(requests_[1 + kReadCount / 2].bytes, 1));
  EXPECT_TRUE(is_filled(requests_.back().bytes, 2));
  EXPECT_LT(volume.get_statistics().overlap_comparison_count, kReadCount * kReadCount);
}

TEST_F(ClientCoreTest, SpanningRequestsAreComparedAFewTimesWithEachWrite) {
  constexpr std::uint64_t kWriteCount = 100;
  client::AttachedVolume& volume = attach_volume({.reservation_iops = 8000});
  cluster_.network.set_options({.latency = {.minimum = 10ms, .maximum = 10ms}});
  for (std::uint64_t index = 0; index < kWriteCount; ++index)
    submit(volume, Operation::kWrite, index * kChunkBytes, kBlockBytes, 1);
  for (std::uint64_t index = 0; index < kWriteCount; ++index)
    submit(volume, Operation::kBlockStatus, 0, kWriteCount * kChunkBytes);
  wait_for_requests();
  EXPECT_TRUE(requests_.back().extents.front().is_allocated);
  EXPECT_LT(volume.get_statistics().overlap_comparison_count, 4 * kWriteCount * kWriteCount);
}

TEST_F(ClientCoreTest, LargeBlockStatusResultsAreMergedInSeveralPolls) {
  constexpr std::uint32_t kStripeCount = 16;
  constexpr std::uint64_t kExtentCount = kStripeCount * kListedExtentCountMax;
  client::AttachedVolume& volume = attach_volume({.reservation_iops = 8000}, 1ms, kStripeCount);
  wait_for(submit(volume, Operation::kTrim, 0, std::uint64_t{kStripeCount} * kChunkBytes));
  for (std::uint64_t index = 0; index < kExtentCount; ++index)
    submit(volume, Operation::kWrite, 2 * index * kBlockBytes, kBlockBytes, 1);
  wait_for_requests();
  requests_.clear();
  cluster_.loop.run_for(2s);

  for (int count = 0; count < 16; ++count)
    submit(volume, Operation::kBlockStatus, 0, 2 * kExtentCount * kBlockBytes);
  wait_for_requests();
  std::vector<std::uint64_t> poll_indexes;
  for (const CountedRequest& request : requests_) {
    EXPECT_GT(request.extents.size(), 2500);
    poll_indexes.push_back(request.completion_poll_index);
  }
  std::ranges::sort(poll_indexes);
  for (std::size_t index = 1; index < poll_indexes.size(); ++index)
    EXPECT_GE(poll_indexes[index] - poll_indexes[index - 1], 2);
}

TEST_F(ClientCoreTest, SmallWriteOvertakesOnlyTheLargeWritesThatItDoesNotOverlap) {
  constexpr std::uint64_t kLargeBytes = 4 << 20;
  client::AttachedVolume& volume = attach_volume({.reservation_iops = 8000}, 1ms, 4);
  cluster_.loop.run_for(2s);
  wait_for(submit(volume, Operation::kWrite, kLargeBytes, kBlockBytes, 2));
  cluster_.loop.run_for(100ms);
  const std::uint64_t start_index =
      wait_for(submit(volume, Operation::kRead, kLargeBytes, kBlockBytes)).completion_poll_index;
  const CountedRequest& large = submit(volume, Operation::kWrite, 0, kLargeBytes, 1);
  const CountedRequest& small = submit(volume, Operation::kWrite, kLargeBytes, kBlockBytes, 2);
  submit(volume, Operation::kWrite, kLargeBytes - kBlockBytes, kBlockBytes, 3);
  const CountedRequest& read =
      submit(volume, Operation::kRead, kLargeBytes - 2UL * kBlockBytes, 2UL * kBlockBytes);
  wait_for_requests();
  EXPECT_LT(small.completion_poll_index - start_index,
            (large.completion_poll_index - start_index) / 4);
  EXPECT_TRUE(is_filled(std::span{read.bytes}.first(kBlockBytes), 1));
  EXPECT_TRUE(is_filled(std::span{read.bytes}.last(kBlockBytes), 3));
}

}  // namespace
}  // namespace keel::data_plane_test
