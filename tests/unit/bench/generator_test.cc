#include "tools/bench/load/generator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "tools/bench/report/windows.h"
#include "tools/bench/scenario/volume_plan.h"

namespace keel::bench {
namespace {

using testing::HasSubstr;

constexpr Duration kLatency = 100us;
constexpr Duration kTimeStep = 5us;
constexpr std::uint32_t kBlockCount = 1024;
constexpr std::size_t kVolumeCount = 2;

// Volumes in memory that complete each request after kLatency of simulated time.
struct FakeTransport final : Transport {
  Status submit(std::size_t volume_index, Request& request) override {
    if (now >= busy_start && now < busy_end) return {.code = StatusCode::kBusy, .retry_delay = 1ms};
    offsets_by_length[request.length_bytes].insert(request.offset_bytes);
    std::byte* stored = &volumes[volume_index].at(request.offset_bytes);
    if (request.operation == Operation::kRead) {
      std::copy_n(stored, request.length_bytes, request.data);
    } else if (request.operation == Operation::kTrim) {
      if (!drops_trims) std::fill_n(stored, request.length_bytes, std::byte{});
    } else if (!drops_writes) {
      std::copy_n(request.data, request.length_bytes, stored);
    }
    pending.emplace_back(now + kLatency, &request);
    return {};
  }

  void poll(Duration /*timeout*/) override {
    if (now >= stall_start && now < stall_end) return;
    if (!is_receiving) return;
    for (; !pending.empty() && pending.front().first <= now; pending.pop_front()) {
      pending.front().second->on_completion({.code = completion_code});
    }
  }

  void reconnect(std::size_t /*volume_index*/) override { EXPECT_TRUE(pending.empty()); }
  void set_receiving(std::size_t /*volume_index*/, bool is_enabled) override {
    is_receiving = is_enabled;
  }
  std::uint64_t get_failover_count(std::size_t /*volume_index*/) const override { return 0; }

  TimePoint now{1s};
  TimePoint busy_start, busy_end, stall_start, stall_end;
  bool drops_writes = false;
  bool drops_trims = false;
  bool is_receiving = true;
  StatusCode completion_code = StatusCode::kOk;
  std::vector<std::vector<std::byte>> volumes{kVolumeCount,
                                              std::vector<std::byte>(kBlockCount* kBlockBytes)};
  std::deque<std::pair<TimePoint, Request*>> pending;
  std::map<std::uint64_t, std::set<std::uint64_t>> offsets_by_length;
};

class GeneratorTest : public testing::Test {
 protected:
  GeneratorTest() {
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      verifiers.emplace_back(index + 1, kBlockCount, BlockVerifier::WriteOrder::kSubmission);
      add_load(create_sweep_workload(group, Operation::kWrite), index);
    }
    run_loads(1s);
    generator.emplace(2);
  }

  const Measurement& add_load(const Workload& workload, std::size_t volume_index = 0) {
    return generator->add_load(workload, verifiers[volume_index], transport, volume_index)
        .get_measurement();
  }

  const Measurement& add_open_loop(double rate_iops) {
    return add_load({.rate_iops = rate_iops, .depth = 16, .read_share = 0.7, .offsets = &offsets});
  }

  const Measurement& add_action(PeriodicAction action) {
    return add_load({.depth = 8,
                     .read_share = 0.5,
                     .offsets = &offsets,
                     .action = action,
                     .action_interval = 10ms,
                     .volume_bytes = group.working_set_bytes});
  }

  void run_loads(Duration duration, Duration warm_up = 0s) {
    const TimePoint start = transport.now;
    generator->start({start, start + warm_up, start + warm_up + duration, &fault_time});
    while (!generator->is_finished()) advance_time();
  }

  void advance_time() {
    transport.now += kTimeStep;
    transport.poll(0ns);
    generator->poll(transport.now);
  }

  const Group group{.working_set_bytes = kBlockCount * kBlockBytes};
  RandomEngine random{1};
  const ZipfDistribution offsets{kBlockCount, 0.99, random};
  FakeTransport transport;
  std::atomic<TimePoint> fault_time{kNever};
  std::deque<BlockVerifier> verifiers;
  std::optional<Generator> generator{1};
};

TEST_F(GeneratorTest, OpenLoopHasItsRateAndReadShareAndOmitsWarmUp) {
  const Measurement& measurement = add_open_loop(10'000);
  run_loads(1s, /*warm_up=*/300ms);
  EXPECT_EQ(measurement.first_error, "");
  EXPECT_NEAR(measurement.completion_count, 10'000, 300);
  EXPECT_NEAR(measurement.read_latency.get_sample_count(), 7000, 300);
  EXPECT_NEAR(measurement.write_latency.get_sample_count(), 3000, 200);
  EXPECT_LE(measurement.read_latency.get_maximum(), kLatency + kTimeStep);
  EXPECT_LE(measurement.lateness.get_maximum(), kTimeStep);
  EXPECT_EQ(measurement.windows.requests.get_backlogged_minimum(), std::nullopt);
}

TEST_F(GeneratorTest, OverloadDropsEachRefusedArrivalAndTimesItsRefusal) {
  const Measurement& measurement = add_load({.rate_iops = 99'000,
                                             .depth = 64,
                                             .read_share = 0.5,
                                             .offsets = &offsets,
                                             .drops_busy = true});
  transport.busy_start = transport.now + 50ms;
  transport.busy_end = kNever;
  run_loads(200ms);
  EXPECT_EQ(measurement.first_error, "");
  EXPECT_NEAR(measurement.completion_count, 5000, 300);
  EXPECT_NEAR(measurement.busy_latency.get_sample_count(), 15'000, 500);
  EXPECT_GT(measurement.busy_latency.get_maximum(), kTimeStep / 2);
  EXPECT_LE(measurement.busy_latency.get_maximum(), kTimeStep);
}

TEST_F(GeneratorTest, AStallShowsInTheWindowsThatContainIt) {
  LatencyTimeline timeline{3s};
  add_load({.rate_iops = 2000, .depth = 64, .offsets = &offsets, .timeline = &timeline});
  transport.stall_start = transport.now + 1520ms;
  transport.stall_end = transport.now + 1550ms;
  run_loads(3s);
  const std::vector<WindowReport> windows = summarize_windows({&timeline}, Operation::kWrite);
  ASSERT_EQ(windows.size(), 21);
  for (const WindowReport& window : windows) {
    EXPECT_NEAR(window.sample_count, 2000, 200);
    EXPECT_EQ(window.p99 > 10ms, window.start >= 600ms && window.start <= 1500ms)
        << window.start / 1ms;
  }
}

TEST_F(GeneratorTest, RequestsInFlightAtFaultAreTimedFromFault) {
  const Measurement& measurement = add_load({.depth = 8, .read_share = 0.7, .offsets = &offsets});
  transport.stall_start = transport.now + 10ms;
  fault_time = transport.now + 15ms;
  transport.stall_end = transport.now + 30ms;
  run_loads(50ms);
  EXPECT_EQ(measurement.in_flight_latency.get_sample_count(), 8);
  EXPECT_EQ(measurement.in_flight_latency.get_maximum(), 15ms);
  EXPECT_GE(measurement.longest_stall, 20ms);
}

TEST_F(GeneratorTest, RewrittenBlocksCountAsChangedOnce) {
  const Measurement& partial = add_load({.request_block_count = 4, .request_count_max = 10}, 0);
  const Measurement& repeated =
      add_load({.depth = 8, .request_count_max = 3 * std::uint64_t{kBlockCount}}, 1);
  run_loads(1s);
  EXPECT_EQ(partial.changed_block_count, 40);
  EXPECT_EQ(repeated.changed_block_count, kBlockCount);
}

TEST_F(GeneratorTest, StallCountsAgainstEveryArrivalEvenAtEndOfPhase) {
  const Measurement& measurement = add_open_loop(5000);
  transport.stall_start = transport.now + 800ms;
  transport.stall_end = transport.now + 1s;
  run_loads(1s);
  // A fifth of the arrivals wait for 0 to 200 ms, although only 16 of them were in flight.
  EXPECT_NEAR(measurement.read_latency.get_quantile(0.9) / 1ms, 100, 15);
  EXPECT_NEAR(measurement.read_latency.get_maximum() / 1ms, 200, 2);
  EXPECT_NEAR(measurement.longest_stall / 1ms, 200, 2);
  EXPECT_NEAR(measurement.longest_stall_start / 1ms, 800, 2);
  EXPECT_LE(measurement.lateness.get_maximum(), kTimeStep);
}

TEST_F(GeneratorTest, BusyRetriesCountAsLatency) {
  const Measurement& measurement = add_open_loop(5000);
  transport.busy_start = transport.now + 100ms;
  transport.busy_end = transport.now + 150ms;
  run_loads(300ms);
  EXPECT_EQ(measurement.first_error, "");
  EXPECT_NEAR(measurement.busy_count, 50, 2);
  EXPECT_NEAR(measurement.read_latency.get_maximum() / 1ms, 50, 2);
}

TEST_F(GeneratorTest, ClosedLoopKeepsItsDepthAndIsBacklogged) {
  const Measurement& measurement = add_load({.depth = 2, .read_share = 0.5});
  run_loads(1200ms);
  EXPECT_EQ(measurement.first_error, "");
  EXPECT_EQ(measurement.windows.requests.get_maximum(), 2 * (1s / kLatency));
  EXPECT_NEAR(measurement.windows.requests.get_backlogged_minimum().value_or(0),
              2 * (1s / kLatency), 4);
}

TEST_F(GeneratorTest, WindowsCountTheBytesOfEachRequest) {
  const Measurement& measurement =
      add_load({.depth = 1, .size_mix = {.doubling_count = 3}, .read_share = 1});
  run_loads(500ms);
  EXPECT_NEAR(static_cast<double>(measurement.completed_bytes) / kBlockBytes,
              measurement.checked_block_count, 8);
  EXPECT_EQ(measurement.windows.bytes.get_maximum(), measurement.completed_bytes);
}

TEST_F(GeneratorTest, LargeRequestsDoNotDelayOtherVolumes) {
  const Measurement& victim = add_open_loop(20'000);
  const Measurement& bulk =
      add_load({.depth = 4, .request_block_count = 256, .read_share = 0.5}, /*volume_index=*/1);
  run_loads(20ms);
  EXPECT_EQ(bulk.first_error, "");
  // One poll handles at most a quarter of a 1 MiB request, and a victim is served in every poll.
  EXPECT_LE(bulk.completion_count, 4 * (20ms / (kLatency + 3 * kTimeStep)));
  EXPECT_GT(bulk.checked_block_count, 0);
  EXPECT_LE(victim.lateness.get_maximum(), kTimeStep);
}

TEST_F(GeneratorTest, ReportsLostWrites) {
  const Measurement& measurement = add_open_loop(5000);
  transport.drops_writes = true;
  run_loads(100ms);
  EXPECT_THAT(measurement.first_error, HasSubstr("stale block"));
}

TEST_F(GeneratorTest, SweepChecksEveryBlockOnce) {
  const Measurement& measurement = add_load(create_sweep_workload(group, Operation::kRead));
  transport.volumes[0].back() ^= std::byte{1};
  run_loads(1s);
  EXPECT_EQ(measurement.checked_block_count, kBlockCount);
  EXPECT_EQ(measurement.error_count, 1);
  EXPECT_THAT(measurement.first_error, HasSubstr("block_index=1023"));
}

TEST_F(GeneratorTest, SmallRequestsGoToOneExtentInEachLeafOfEachStripeAndAreChecked) {
  constexpr std::uint64_t kRowBytes = 2 * SparseRange::kLeafBytes;
  const Group sparse_group{.working_set_bytes = kChunkBytes,
                           .sparse_range = {.offset_bytes = kRowBytes,
                                            .extent_count = 4,
                                            .extent_block_count = 2,
                                            .stripe_count = 2}};
  transport.volumes[0].resize(sparse_group.sparse_range.get_end_bytes());
  BlockVerifier verifier{7, sparse_group.get_data_bytes() / kBlockBytes,
                         BlockVerifier::WriteOrder::kSubmission};
  const auto run_workload = [&](const Workload& workload) {
    generator.emplace(3);
    const VolumeLoad& load = generator->add_load(workload, verifier, transport, 0);
    run_loads(20ms);
    return load.get_measurement().first_error;
  };
  const Workload mix{.depth = 4,
                     .size_mix = {.doubling_count = 1, .large_share = 0.1, .large_multiple = 16},
                     .read_share = 0.5,
                     .offsets = &offsets,
                     .sparse_range = sparse_group.sparse_range};
  transport.offsets_by_length.clear();
  EXPECT_EQ(run_workload(create_sweep_workload(sparse_group, Operation::kWrite)), "");
  EXPECT_EQ(run_workload(create_sparse_sweep_workload(sparse_group, Operation::kWrite)), "");
  EXPECT_EQ(run_workload(mix), "");
  EXPECT_THAT(transport.offsets_by_length[2 * kBlockBytes],
              testing::ElementsAre(kRowBytes, kRowBytes + kChunkBytes, 2 * kRowBytes,
                                   2 * kRowBytes + kChunkBytes));
  EXPECT_EQ(transport.offsets_by_length[kBlockBytes].size(), 8);
  EXPECT_THAT(transport.offsets_by_length[kChunkBytes], testing::ElementsAre(0));

  transport.volumes[0][2 * kRowBytes + kChunkBytes + kBlockBytes] ^= std::byte{1};
  EXPECT_THAT(run_workload(create_sparse_sweep_workload(sparse_group, Operation::kRead)),
              HasSubstr("block_index=23"));
}

TEST_F(GeneratorTest, TrimmedBlocksMustReadAsZeros) {
  const Measurement& measurement = add_action(PeriodicAction::kTrim);
  run_loads(100ms);
  EXPECT_EQ(measurement.first_error, "");
  EXPECT_EQ(measurement.action_count, 9);

  generator.emplace(3);
  const Measurement& broken = add_action(PeriodicAction::kTrim);
  transport.drops_trims = true;
  run_loads(100ms);
  EXPECT_THAT(broken.first_error, HasSubstr("stale block"));
}

TEST_F(GeneratorTest, ReconnectWaitsForRequests) {
  const Measurement& measurement = add_action(PeriodicAction::kReconnect);
  run_loads(100ms);
  EXPECT_EQ(measurement.action_count, 9);
  EXPECT_GT(measurement.completion_count, 7000);
}

TEST_F(GeneratorTest, StalledReaderResumesAfterPhase) {
  const Measurement& measurement = add_action(PeriodicAction::kStall);
  run_loads(35ms);
  EXPECT_EQ(measurement.action_count, 4);
  EXPECT_GE(measurement.longest_stall, 10ms);
  EXPECT_TRUE(transport.is_receiving);
}

TEST_F(GeneratorTest, BurstsKeepRateAndArriveTogether) {
  const Measurement& measurement = add_load({.rate_iops = 2000, .burst_interval = 50ms});
  run_loads(1001ms);
  EXPECT_NEAR(measurement.write_latency.get_sample_count(), 2000, 150);
  EXPECT_GE(measurement.longest_stall, 100 * kLatency);  // At depth 1, a burst runs serially.
}

TEST_F(GeneratorTest, JitterDelaysWholeBursts) {
  const Measurement& measurement =
      add_load({.rate_iops = 2000, .burst_interval = 50ms, .burst_jitter = 40ms, .depth = 256});
  const TimePoint start = transport.now;
  generator->start({start, start, start + 1s, &fault_time});
  std::map<Duration::rep, std::vector<Duration>> offsets_by_interval;
  while (!generator->is_finished()) {
    const std::uint64_t previous_count = measurement.write_latency.get_sample_count();
    advance_time();
    if (measurement.write_latency.get_sample_count() > previous_count)
      offsets_by_interval[(transport.now - start) / 50ms].push_back((transport.now - start) % 50ms);
  }
  std::vector<Duration> jitters;
  for (const auto& [interval, offsets] : offsets_by_interval) {
    EXPECT_LT(offsets.back() - offsets.front(), 5ms) << interval;
    jitters.push_back(offsets.front());
  }
  ASSERT_EQ(jitters.size(), 19);
  EXPECT_LT(std::ranges::min(jitters), 10ms);
  EXPECT_GT(std::ranges::max(jitters), 30ms);
}

TEST_F(GeneratorTest, SweepOfSparseSectorsReadsOnlyWrittenChunksAndFindsLostSector) {
  constexpr std::uint32_t kSectorBytes = 512;
  const Group sectors{.working_set_bytes = group.working_set_bytes, .request_bytes = kSectorBytes};
  std::ranges::fill(transport.volumes[0], std::byte{});
  verifiers[0] = {7, sectors.working_set_bytes / kSectorBytes,
                  BlockVerifier::WriteOrder::kSubmission, kSectorBytes};
  add_load({.request_count_max = 3});
  run_loads(1s);

  generator.emplace(3);
  std::fill_n(&transport.volumes[0][kSectorBytes], kSectorBytes, std::byte{});
  const Measurement& measurement = add_load(create_sweep_workload(sectors, Operation::kRead));
  run_loads(1s);
  EXPECT_EQ(measurement.checked_block_count,
            2 * kChunkBytes / kSectorBytes);  // With the last chunk.
  EXPECT_EQ(measurement.error_count, 1);
  EXPECT_THAT(measurement.first_error, HasSubstr("block_index=1: zero block"));
}

TEST_F(GeneratorTest, FailedRequestStopsLoad) {
  const Measurement& measurement = add_load({.depth = 4});
  transport.completion_code = StatusCode::kFenced;
  run_loads(1s);
  EXPECT_EQ(measurement.error_count, 4);
  EXPECT_THAT(measurement.first_error, HasSubstr("status=fenced"));
}

TEST_F(GeneratorTest, FindsLoadWithoutProgress) {
  add_load({.depth = 1}, /*volume_index=*/1);
  generator->start({transport.now, transport.now});
  generator->poll(transport.now);
  EXPECT_EQ(generator->find_stalled_load(transport.now + 1s, /*timeout=*/2s), nullptr);
  const VolumeLoad* load = generator->find_stalled_load(transport.now + 3s, /*timeout=*/2s);
  ASSERT_NE(load, nullptr);
  EXPECT_EQ(load->get_volume_index(), 1);
}

}  // namespace
}  // namespace keel::bench
