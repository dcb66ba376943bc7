#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "common/base/geometry.h"
#include "data_plane/qos/scheduler.h"

namespace keel::qos {
namespace {

// With more, a flow that passes through a heap could reorder the others that have equal tags.
constexpr std::size_t kFlowCount = 2;

struct NumberedRequest : ScheduledRequest {
  std::size_t number = 0;
};

struct Dispatch {
  std::size_t number = 0;
  Phase phase{};
  TimePoint time;

  bool operator==(const Dispatch&) const = default;
};

// Runs the random load that `seed` selects: bursts of conforming and bulk requests that exceed the
// reservations, the limits and at times the capacity.
class RandomLoad {
 public:
  RandomLoad(SchedulerRole role, std::uint64_t seed, bool dispatches_on_arrival)
      : dispatches_on_arrival_(dispatches_on_arrival), random_(seed), scheduler_(role) {
    for (Flow& flow : flows_) {
      const Settings settings{.reservation_iops = 3000 * (random_() % 4),
                              .limit_iops = 6000 * (random_() % 3),
                              .limit_bytes_per_second = (random_() % 2) * 20'000 * kBlockBytes,
                              .weight = 1 + random_() % 8};
      scheduler_.set_policy(flow, make_shard_policy(settings, 0.25), now_);
    }
    for (int step = 0; step < 20'000; ++step) run_step(step / 2000 % 2 == 1);
  }

  std::vector<Dispatch> dispatches;
  std::size_t direct_count = 0;

  std::vector<std::uint32_t> take_usage_times() {
    std::vector<std::uint32_t> times;
    for (Flow& flow : flows_) {
      const auto [request_us, byte_us, shifted_us] = flow.take_usage().value_or(Usage{});
      times.insert(times.end(), {request_us, byte_us, shifted_us});
    }
    return times;
  }

 private:
  void run_step(bool is_overloaded) {
    now_ += random_() % (is_overloaded ? 100 : 2000) * 1us;
    const std::size_t flow_index = random_() % kFlowCount;
    Flow& flow = flows_[flow_index];
    if (random_() % 200 == 0) Scheduler::pause(flow, 2ms, now_);
    if (random_() % 100 == 0) {
      const Restriction restriction{.is_confined = random_() % 40 == 0,
                                    .is_demoted = random_() % 4 == 0};
      scheduler_.set_restriction(flow, restriction, now_);
    }
    add_request(flow, deltas_[flow_index] += random_() % 8);
    for (auto count = random_() % (is_overloaded ? 2 : 6); count > 0; --count) {
      record_dispatch(scheduler_.dispatch_conforming(now_));
      if (!is_overloaded || random_() % 8 == 0) record_dispatch(scheduler_.dispatch(now_));
    }
  }

  void add_request(Flow& flow, std::uint32_t delta) {
    NumberedRequest& request = requests_.emplace_back();
    request.number = requests_.size();
    request.block_count = 1 + random_() % 4;
    request.cost = request.block_count * 5us;
    request.has_whole_blocks = random_() % 4 != 0;
    request.is_replicated = random_() % 3 == 0;
    request.counters.delta = delta;
    if (random_() % 4 != 0) request.priority = get_tier_priority((1 + random_() % 2) * 1ms);
    if (dispatches_on_arrival_ && scheduler_.try_dispatch_on_arrival(flow, request, now_)) {
      ++direct_count;
      return record_dispatch(&request);
    }
    scheduler_.enqueue(flow, request, now_);
    record_dispatch(scheduler_.dispatch_conforming(now_));
  }

  void record_dispatch(ScheduledRequest* request) {
    if (request != nullptr)
      dispatches.push_back({static_cast<NumberedRequest*>(request)->number, request->phase, now_});
  }

  const bool dispatches_on_arrival_;
  std::mt19937_64 random_;
  TimePoint now_{1h};
  std::array<Flow, kFlowCount> flows_;
  std::array<std::uint32_t, kFlowCount> deltas_{};
  std::deque<NumberedRequest> requests_;
  Scheduler scheduler_;
};

TEST(DispatchOnArrivalTest, GivesTheSameOrderPhasesAndUsageAsTheHeaps) {
  std::size_t direct_count = 0;
  std::size_t dispatch_count = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    const auto role = seed % 2 == 0 ? SchedulerRole::kShard : SchedulerRole::kClient;
    RandomLoad expected{role, seed, /*dispatches_on_arrival=*/false};
    RandomLoad actual{role, seed, /*dispatches_on_arrival=*/true};
    ASSERT_TRUE(actual.dispatches == expected.dispatches) << "seed=" << seed;
    ASSERT_EQ(actual.take_usage_times(), expected.take_usage_times()) << "seed=" << seed;
    direct_count += actual.direct_count;
    dispatch_count += actual.dispatches.size();
  }
  EXPECT_GT(direct_count, dispatch_count / 10);
  EXPECT_LT(direct_count, dispatch_count * 9 / 10);
}

}  // namespace
}  // namespace keel::qos
