#include "data_plane/qos/scheduler.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "common/base/geometry.h"
#include "data_plane/qos/cap_gate.h"
#include "data_plane/qos/comparison/selectable_scheduler.h"

namespace keel::qos {
namespace {

struct TestRequest : ScheduledRequest {
  Flow* flow = nullptr;
};

class SchedulerTest : public testing::Test {
 protected:
  Flow& add_flow(const FlowPolicy& policy) {
    scheduler_.set_policy(flows_.emplace_back(), policy, now_);
    return flows_.back();
  }

  TestRequest& enqueue_request(Flow& flow, std::uint32_t block_count = 1,
                               const ServiceCounters& counters = {}) {
    TestRequest& request = requests_.emplace_back();
    request.flow = &flow;
    request.block_count = block_count;
    request.cost = block_count * 5us;
    request.counters = counters;
    scheduler_.enqueue(flow, request, now_);
    return request;
  }

  TestRequest* dispatch_request(Phase last_phase = Phase::kWeight) {
    return static_cast<TestRequest*>(scheduler_.dispatch(now_, last_phase));
  }

  // Serves one second of cost per second, and enqueues each dispatched request again. Returns the
  // blocks that each flow received.
  std::map<const Flow*, double> serve_backlog(Duration duration,
                                              Phase last_phase = Phase::kWeight) {
    std::map<const Flow*, double> block_counts;
    const TimePoint end = now_ + duration;
    while ((now_ = std::max(now_, scheduler_.get_next_dispatch_time(last_phase))) < end) {
      TestRequest& request = *dispatch_request(last_phase);
      block_counts[request.flow] += request.block_count;
      now_ += request.cost;
      scheduler_.enqueue(*request.flow, request, now_);
    }
    now_ = end;
    return block_counts;
  }

  Flow& add_backlogged_flow(const FlowPolicy& policy, std::uint32_t block_count = 1) {
    Flow& flow = add_flow(policy);
    enqueue_request(flow, block_count);
    enqueue_request(flow, block_count);
    return flow;
  }

  std::deque<Flow> flows_;
  std::deque<TestRequest> requests_;
  SelectableScheduler scheduler_;
  TimePoint now_;
};

TEST_F(SchedulerTest, HundredsOfFlowsTakeLongerTurnsAndKeepEqualShares) {
  for (int index = 0; index < 200; ++index) {
    Flow& flow = add_flow({});
    for (int count = 0; count < 16; ++count) enqueue_request(flow);
  }
  int turn_count = 0;
  const Flow* previous_flow = nullptr;
  for (int index = 0; index < 800; ++index) {
    const Flow* const flow = dispatch_request()->flow;
    turn_count += std::exchange(previous_flow, flow) != flow;
  }
  EXPECT_EQ(turn_count, 100);

  const auto block_counts = serve_backlog(1s);
  ASSERT_EQ(block_counts.size(), 200);
  for (const auto& [flow, block_count] : block_counts) EXPECT_NEAR(block_count, 1000, 20);
}

TEST_F(SchedulerTest, BackloggedFlowsAlsoGetTheirReservationsInLongerTurns) {
  for (int index = 0; index < 200; ++index) {
    Flow& flow = add_flow({400, {.reservation_iops = 400}});
    for (int count = 0; count < 16; ++count) enqueue_request(flow);
  }
  serve_backlog(1s, Phase::kBase);  // It uses up the flows' credit.
  const auto block_counts = serve_backlog(1s, Phase::kBase);
  ASSERT_EQ(block_counts.size(), 200);
  for (const auto& [flow, block_count] : block_counts)
    EXPECT_NEAR(block_count, 400 * kReservationMargin, 8);

  int turn_count = 0;
  const Flow* previous_flow = nullptr;
  for (int index = 0; index < 800; ++index) {
    now_ = std::max(now_, scheduler_.get_next_dispatch_time(Phase::kBase));
    const Flow* const flow = dispatch_request(Phase::kBase)->flow;
    turn_count += std::exchange(previous_flow, flow) != flow;
  }
  EXPECT_LT(turn_count, 400);
}

TEST_F(SchedulerTest, AddedCostCountsAgainstTheWeight) {
  Flow& charged = add_backlogged_flow({});
  const Flow& other = add_backlogged_flow({});
  scheduler_.add_cost(charged, 2ms);

  auto block_counts = serve_backlog(10ms);
  EXPECT_NEAR(block_counts[&other] - block_counts[&charged], 2ms / 5us, 2);
}

TEST_F(SchedulerTest, PausedFlowGetsOnlyItsReservation) {
  Flow& flow = add_backlogged_flow({1000, {.reservation_iops = 1000}});
  Scheduler::pause(flow, 1s, now_);

  EXPECT_NEAR(serve_backlog(990ms)[&flow], 1100, 100);
  EXPECT_GT(serve_backlog(100ms)[&flow], 10'000);
}

TEST_F(SchedulerTest, PausesAreScaledByTheHeaviestRecentFlow) {
  const Flow& light = add_flow({.settings = {.weight = 2}});
  const Flow& heavy = add_flow({.settings = {.weight = 16}});
  EXPECT_EQ(scheduler_.scale_pause(light, 1ms, now_), 1ms);
  EXPECT_EQ(scheduler_.scale_pause(heavy, 1ms, now_), 1ms);
  EXPECT_EQ(scheduler_.scale_pause(light, 1ms, now_), 8ms);
  EXPECT_EQ(scheduler_.scale_pause(light, 30ms, now_), 50ms);
  EXPECT_EQ(scheduler_.scale_pause(light, 1ms, now_ + 50ms), 1ms);
}

TEST_F(SchedulerTest, BaseShareServesFewerReadsThanWritesWhenReadsCostMore) {
  const FlowPolicy policy = make_shard_policy({.reservation_iops = 8000}, 0.25, 75);
  const Flow& reader = add_backlogged_flow(policy);
  Flow& writer = add_flow(policy);
  enqueue_request(writer).is_replicated = true;
  serve_backlog(1s, Phase::kBase);

  auto block_counts = serve_backlog(1s, Phase::kBase);
  EXPECT_NEAR(block_counts[&writer], 1.05 * 2000, 2);
  EXPECT_NEAR(block_counts[&reader], 1.05 * 1500, 2);
}

TEST_F(SchedulerTest, ShiftedReservationsAboveCapacityDoNotStallOtherFlows) {
  Flow& shifted = add_backlogged_flow({.settings = {.reservation_iops = 400'000}});
  const Flow& unreserved = add_backlogged_flow({});

  for (int index = 0; index < 32; ++index) {
    enqueue_request(shifted);
    ASSERT_EQ(scheduler_.dispatch_starved(now_), nullptr);
    ASSERT_EQ(dispatch_request()->phase, Phase::kShifted);
  }
  const auto* const request = static_cast<TestRequest*>(scheduler_.dispatch_starved(now_));
  ASSERT_NE(request, nullptr);
  EXPECT_EQ(request->flow, &unreserved);
  EXPECT_EQ(scheduler_.dispatch_starved(now_), nullptr);
}

TEST_F(SchedulerTest, LargeRequestsByWeightTakeAtMostTheMarginOfOverdueReservations) {
  for (const double base_iops : {0, 400'000}) {
    Flow& reserved = add_backlogged_flow({base_iops, {.reservation_iops = 400'000}});
    Flow& unreserved = add_backlogged_flow({}, kChunkBlockCount);
    std::map<const Flow*, double> block_counts;
    for (const TimePoint end = now_ + 100ms; now_ < end;) {
      auto* request = static_cast<TestRequest*>(scheduler_.dispatch_starved(now_));
      if (request == nullptr) request = dispatch_request();
      block_counts[request->flow] += request->block_count;
      now_ += request->cost;
      scheduler_.enqueue(*request->flow, *request, now_);
    }
    EXPECT_NEAR(block_counts[&unreserved] / block_counts[&reserved], 0.03, 0.01) << base_iops;
    while (dispatch_request() != nullptr) continue;
  }
}

// The shard serves 12,000 blocks a second. Each neighbor has as much service on seven other shards.
TEST_F(SchedulerTest, LargeRequestsOfUniformVolumesLeaveASkewedOneItsReservation) {
  constexpr Duration kBlockCost = 83us;
  for (int index = 0; index < 80; ++index)
    add_backlogged_flow(make_shard_policy({.reservation_iops = 250}, 0.25), kChunkBlockCount);
  Flow& skewed = add_backlogged_flow(make_shard_policy({.reservation_iops = 4000}, 0.25));
  std::map<const Flow*, std::uint32_t> block_counts;
  const auto count_skewed_blocks = [&](Duration duration) {
    const std::uint32_t previous_count = block_counts[&skewed];
    for (const TimePoint end = now_ + duration; now_ < end;) {
      TestRequest& request = *dispatch_request();
      now_ += request.block_count * kBlockCost;
      block_counts[request.flow] += request.block_count;
      request.counters.delta = block_counts[request.flow] * (request.flow == &skewed ? 1 : 8);
      scheduler_.enqueue(*request.flow, request, now_);
    }
    return block_counts[&skewed] - previous_count;
  };
  count_skewed_blocks(1s);
  for (int second = 0; second < 3; ++second) EXPECT_GE(count_skewed_blocks(1s), 4000);
}

TEST_F(SchedulerTest, ReadOfAPartialWriteIsNotChargedToTheReservation) {
  for (const bool has_whole_blocks : {false, true}) {
    Flow& flow = add_flow(make_shard_policy({.reservation_iops = 1000}, 1));
    TestRequest& read = enqueue_request(flow);
    TestRequest& write = enqueue_request(flow);
    write.is_replicated = true;
    write.is_first_part = write.has_whole_blocks = has_whole_blocks;
    serve_backlog(1s, Phase::kShifted);
    EXPECT_NEAR(serve_backlog(1s, Phase::kShifted)[&flow], has_whole_blocks ? 1050 : 2100, 5);
    for (TestRequest* request : {&read, &write}) scheduler_.cancel(flow, *request, now_);
  }
}

TEST_F(SchedulerTest, ABacklogIsMeasuredAgainstALoweredCapOnlyAfterSomeReports) {
  Flow& flow = add_flow({.settings = {.limit_iops = 2000}});
  scheduler_.set_policy(flow, {.settings = {.limit_iops = 200}}, now_);
  const auto measure_usage_ms = [&] {
    for (int count = 0; count < 200; ++count) enqueue_request(flow);
    return flow.take_usage().value_or(Usage{}).request_us / 1000.0;
  };
  now_ += 1min;  // The shard has stalled before it read the backlog.
  EXPECT_NEAR(measure_usage_ms(), 100, 1);
  for (int count = 0; count < 10; ++count) flow.take_usage();
  EXPECT_NEAR(measure_usage_ms(), 1000, 1);
}

TEST_F(SchedulerTest, ABoundedViewChangeDoesNotWaitForTheReservation) {
  Flow& flow = add_flow(make_shard_policy({.reservation_iops = 100}, 1));
  for (int index = 0; index < 1000; ++index) enqueue_request(flow).is_view_change = true;

  int dispatch_count = 0;
  while (dispatch_request(Phase::kShifted) != nullptr) ++dispatch_count;
  EXPECT_NEAR(dispatch_count, 512 + 10, 3);
}

TEST_F(SchedulerTest, FifoIgnoresReservationsAndLimits) {
  scheduler_.select_algorithm(Algorithm::kFifo);
  Flow& limited = add_flow({.settings = {.limit_iops = 1}});
  Flow& reserved = add_flow({100, {.reservation_iops = 100}});
  for (Flow* flow : {&limited, &limited, &reserved, &limited}) enqueue_request(*flow);

  for (const TestRequest& request : requests_) EXPECT_EQ(dispatch_request(), &request);
}

TEST_F(SchedulerTest, DmclockKeepsNoCreditAndMclockAlsoIgnoresCounters) {
  for (const auto& [algorithm, expected_delay] :
       {std::pair{Algorithm::kDmclock, 60ms}, {Algorithm::kMclock, 10ms}}) {
    scheduler_.select_algorithm(algorithm);
    Flow& flow = add_flow({.settings = {.limit_iops = 100}});
    enqueue_request(flow);
    ASSERT_NE(dispatch_request(), nullptr);
    TestRequest& request = enqueue_request(flow, 1, {.request_count = 6});

    EXPECT_EQ(scheduler_.get_next_dispatch_time() - now_, expected_delay);
    scheduler_.cancel(flow, request, now_);
  }
}

TEST_F(SchedulerTest, MclockServesReservationsFirstAndTheRestByWeightUpToTheLimits) {
  scheduler_.select_algorithm(Algorithm::kMclock);
  const Flow& reserved = add_backlogged_flow({.settings = {.reservation_iops = 100'000}});
  const Flow& limited = add_backlogged_flow({.settings = {.limit_iops = 15'000, .weight = 100}});
  const Flow& light = add_backlogged_flow({.settings = {.weight = 1}});
  const Flow& heavy = add_backlogged_flow({.settings = {.weight = 3}});

  auto block_counts = serve_backlog(1s);
  EXPECT_NEAR(block_counts[&reserved], 105'000, 100);
  EXPECT_NEAR(block_counts[&limited], 15'000, 100);
  EXPECT_NEAR(block_counts[&light], 20'000, 100);
  EXPECT_NEAR(block_counts[&heavy], 60'000, 100);
}

TEST_F(SchedulerTest, ChangeOfTheAlgorithmKeepsQueuedRequestsInOrder) {
  Flow& flow = add_flow({});
  for (const Algorithm algorithm :
       {Algorithm::kKeel, Algorithm::kDmclock, Algorithm::kFifo, Algorithm::kKeel}) {
    scheduler_.select_algorithm(algorithm);
    enqueue_request(flow);
  }
  scheduler_.cancel(flow, requests_[1], now_);
  for (const int index : {0, 2, 3}) EXPECT_EQ(dispatch_request(), &requests_[index]);

  scheduler_.select_algorithm(Algorithm::kKeel);
  enqueue_request(add_flow({100, {.reservation_iops = 100}}));
  EXPECT_NE(dispatch_request(Phase::kBase), nullptr);
}

TEST_F(SchedulerTest, DispatchesPhasesInOrderUpToLastPhase) {
  const TestRequest& weighted = enqueue_request(add_flow({}));
  const TestRequest& shifted = enqueue_request(add_flow({.settings = {.reservation_iops = 100}}));
  const TestRequest& base = enqueue_request(add_flow({100, {.reservation_iops = 100}}));

  for (const auto& [request, phase] :
       {std::pair{&base, Phase::kBase}, {&shifted, Phase::kShifted}, {&weighted, Phase::kWeight}}) {
    EXPECT_EQ(dispatch_request(phase), request);
    EXPECT_EQ(request->phase, phase);
    EXPECT_EQ(dispatch_request(phase), nullptr);
    EXPECT_EQ(scheduler_.get_next_dispatch_time(phase), kNever);
  }
}

TEST_F(SchedulerTest, BaseShareIsPartOfTheReservation) {
  const Flow& small = add_backlogged_flow({250, {.reservation_iops = 1000}});
  const Flow& large = add_backlogged_flow({250, {.reservation_iops = 250}}, kChunkBlockCount);
  serve_backlog(1s, Phase::kShifted);
  auto block_counts = serve_backlog(10s, Phase::kShifted);
  EXPECT_NEAR(block_counts[&small], 10'500, 2);
  EXPECT_NEAR(block_counts[&large], 2625, kChunkBlockCount);
}

TEST_F(SchedulerTest, WeightsShareCostWhateverTheRequestSize) {
  const Flow& small = add_backlogged_flow({.settings = {.weight = 3}});
  const Flow& large = add_backlogged_flow({.settings = {.weight = 1}}, kChunkBlockCount);
  auto block_counts = serve_backlog(100ms);
  EXPECT_NEAR(block_counts[&small], 15'000, 50);
  EXPECT_NEAR(block_counts[&large], 5000, 50);
}

TEST_F(SchedulerTest, BacklogLeavesOutFlowsThatWaitForTheirLimit) {
  Flow& limited = add_backlogged_flow({.settings = {.limit_iops = 100}}, 16);
  serve_backlog(1005ms);
  EXPECT_EQ(scheduler_.get_backlog_block_count(), 0);

  Flow& unlimited = add_backlogged_flow({}, 3);
  enqueue_request(limited, 16);
  TestRequest& request = enqueue_request(unlimited, 4);
  EXPECT_EQ(scheduler_.get_backlog_block_count(), 10);
  scheduler_.cancel(unlimited, request, now_);
  dispatch_request();
  EXPECT_EQ(scheduler_.get_backlog_block_count(), 3);
}

TEST_F(SchedulerTest, IdleFlowEarnsBoundedWeightCredit) {
  Flow& late = add_flow({});
  const Flow& early = add_backlogged_flow({});
  serve_backlog(100ms);
  enqueue_request(late);
  enqueue_request(late);
  auto block_counts = serve_backlog(1ms);
  EXPECT_NEAR(block_counts[&late], block_counts[&early] + 640us / 5us, 2);
}

TEST_F(SchedulerTest, FlowsThatResumeTogetherShareByWeightAtOnce) {
  Flow& light = add_flow({.settings = {.weight = 4}});
  Flow& heavy = add_flow({.settings = {.weight = 16}});
  add_backlogged_flow({});
  serve_backlog(100ms);
  for (Flow* flow : {&light, &light, &heavy, &heavy}) enqueue_request(*flow);
  auto block_counts = serve_backlog(2ms);
  EXPECT_NEAR(block_counts[&light], 80, 2);
  EXPECT_NEAR(block_counts[&heavy], 320, 2);
}

TEST_F(SchedulerTest, CreditPostponesABackloggedHeavyFlowOnlyBriefly) {
  Flow& late = add_flow({.settings = {.weight = 1000}});
  const Flow& early = add_backlogged_flow({.settings = {.weight = 1000}});
  serve_backlog(1s);
  enqueue_request(late);
  enqueue_request(late);
  auto block_counts = serve_backlog(10ms);
  EXPECT_NEAR(block_counts[&late], block_counts[&early] + 2560us / 5us, 2);
}

TEST_F(SchedulerTest, WeightsSurviveWrappingOfVirtualTime) {
  Flow& light = add_flow({.settings = {.weight = 1}});
  Flow& heavy = add_flow({.settings = {.weight = 2}});
  for (Flow* flow : {&light, &light, &heavy, &heavy}) enqueue_request(*flow).cost = 1s;
  auto block_counts = serve_backlog(48h);
  EXPECT_NEAR(block_counts[&heavy], 2 * block_counts[&light], 4);
}

TEST_F(SchedulerTest, BackgroundClassStaysBetweenItsReservationAndItsLimit) {
  const Flow& recovery = add_backlogged_flow(
      {10'000, {.reservation_iops = 10'000, .limit_bytes_per_second = 50'000 * kBlockBytes}},
      kChunkBlockCount);
  serve_backlog(200ms);
  EXPECT_NEAR(serve_backlog(1s)[&recovery], 50'000, 2 * kChunkBlockCount);

  add_backlogged_flow({.settings = {.weight = kWeightMax}});
  serve_backlog(200ms);
  EXPECT_NEAR(serve_backlog(1s)[&recovery], 10'500, 2 * kChunkBlockCount);
}

TEST_F(SchedulerTest, RequestLimitCountsOnlyFirstParts) {
  Flow& flow = add_backlogged_flow({.settings = {.limit_iops = 1000}});
  requests_.back().is_first_part = false;
  serve_backlog(200ms);
  EXPECT_NEAR(serve_backlog(1s)[&flow], 2000, 2);
}

TEST_F(SchedulerTest, RaisedLimitAppliesToQueuedRequests) {
  Flow& flow = add_backlogged_flow({.settings = {.limit_bytes_per_second = 1}});
  EXPECT_EQ(serve_backlog(1s)[&flow], 1);
  scheduler_.set_policy(flow, {.settings = {.limit_iops = 1000}}, now_);
  EXPECT_NEAR(serve_backlog(1s)[&flow], 1100, 2);  // Includes 100 ms of credit.
}

TEST_F(SchedulerTest, CancelledRequestIsNeitherDispatchedNorCharged) {
  Flow& flow = add_flow({.settings = {.limit_iops = 1}});
  TestRequest& first = enqueue_request(flow);
  TestRequest& second = enqueue_request(flow);
  TestRequest& third = enqueue_request(flow);
  scheduler_.cancel(flow, first, now_);
  EXPECT_EQ(dispatch_request(), &second);
  scheduler_.cancel(flow, third, now_);
  EXPECT_EQ(scheduler_.get_next_dispatch_time(), kNever);
}

TEST_F(SchedulerTest, ForgedCountersDelayOnlyTheirOwnFlowAndByABoundedTime) {
  const FlowPolicy policy{100, {100, 1000, 1 << 20}};
  Flow& forger = add_flow(policy);
  for (std::uint32_t value = 0; requests_.size() < 100; value += 0x7fff'ffff) {
    enqueue_request(forger, 1, {value, value, value});
  }
  ASSERT_NE(dispatch_request(), nullptr);
  EXPECT_LE(scheduler_.get_next_dispatch_time(), now_ + 1100ms);

  const TestRequest& compliant_request = enqueue_request(add_flow(policy));
  EXPECT_EQ(dispatch_request(Phase::kBase), &compliant_request);
}

TEST_F(SchedulerTest, FirstCountersOfAHolderAreNotCharged) {
  Flow& flow = add_flow({.settings = {.limit_iops = 1000}});
  for (const std::uint32_t value : {1'000'000, 9'000'000}) {
    scheduler_.reset_counters(flow);
    const TestRequest& request = enqueue_request(flow, 1, {value, value, value});
    EXPECT_EQ(dispatch_request(), &request);
  }
}

TEST_F(SchedulerTest, LimitsNeverDelayAPacedClient) {
  const Settings settings{250, 3000, 50 << 20};
  Flow& flow = add_flow({62.5, settings});
  CapGate gate(settings, CapGate::kSubmissionBurst);
  std::mt19937 random(1);
  // The counters lag by 64 requests, and wrap during the test.
  std::deque<ServiceCounters> history(64, {0xffff'0000, 0, 0xffff'ff00});
  for (int index = 0; index < 100'000; ++index) {
    const std::uint32_t block_count = index / 10'000 % 2 == 0 ? 1 : 1 + random() % kChunkBlockCount;
    if (random() % 5000 == 0) now_ += 1s;
    now_ = std::max(now_, gate.get_release_time(1, block_count * kBlockBytes));
    gate.charge(1, block_count * kBlockBytes, now_);
    if (random() % 4 == 0) {
      const TestRequest& request = enqueue_request(flow, block_count, history.front());
      ASSERT_EQ(dispatch_request(), &request) << "index=" << index;
    }
    history.push_back(history.back());
    history.pop_front();
    history.back().record_completion(block_count, Phase::kWeight);
    ++history.back().request_count;
  }
}

TEST_F(SchedulerTest, ShardPolicyAdmitsUnalignedWritesAtTheCaps) {
  // A 512-byte write across a block boundary reads and writes two blocks.
  const Flow& flow = add_backlogged_flow(make_shard_policy({0, 2000, 2000 * 512}, 1), 4);
  serve_backlog(200ms);
  EXPECT_NEAR(serve_backlog(1s)[&flow], 4 * 2000, 4);
}

TEST_F(SchedulerTest, NextDispatchTimeIsExactUnderRandomOperations) {
  std::mt19937 random(1);
  const auto make_policy = [&] {
    return FlowPolicy{100.0 * (random() % 3),
                      {200 * (random() % 3), 300 * (random() % 3), (random() % 3) << 20,
                       1 + random() % kWeightMax}};
  };
  while (flows_.size() < 50) add_flow(make_policy());
  for (std::uint32_t index = 0; index < 50'000; ++index) {
    Flow& flow = flows_[random() % flows_.size()];
    if (random() % 100 == 0) scheduler_.set_policy(flow, make_policy(), now_);
    enqueue_request(flow, 1 + random() % kChunkBlockCount, {index / 8, index / 16, index / 32});
    TestRequest& candidate = requests_[requests_.size() - 1 - random() % std::min(index + 1, 99U)];
    if (random() % 4 == 0 && candidate.is_linked()) {
      scheduler_.cancel(*candidate.flow, candidate, now_);
    }

    const auto last_phase = static_cast<Phase>(random() % 3);
    const TimePoint time = scheduler_.get_next_dispatch_time(last_phase);
    if (time == kNever) continue;
    if (time > now_) {
      now_ = time - 1ns;
      ASSERT_EQ(dispatch_request(last_phase), nullptr) << "index=" << index;
      now_ = time;
    }
    ASSERT_NE(dispatch_request(last_phase), nullptr) << "index=" << index;
  }
}

class ConformingRequestTest : public SchedulerTest {
 protected:
  TestRequest& enqueue_conforming(Flow& flow, Duration p99_budget) {
    TestRequest& request = requests_.emplace_back();
    request.flow = &flow;
    request.cost = 5us;
    request.priority = get_tier_priority(p99_budget);
    scheduler_.enqueue(flow, request, now_);
    return request;
  }
  Flow& add_reserved_flow() { return add_flow(make_shard_policy({.reservation_iops = 1000}, 1)); }
};

TEST_F(ConformingRequestTest, TighterTierGoesFirstAndItsFlowsTakeTurns) {
  Flow& bursty = add_reserved_flow();
  enqueue_request(bursty);
  const TestRequest& standard = enqueue_conforming(add_reserved_flow(), 5ms);
  now_ += 10ms;
  const TestRequest& first = enqueue_conforming(bursty, 1ms);
  const TestRequest& second = enqueue_conforming(bursty, 1ms);
  const TestRequest& lone = enqueue_conforming(add_reserved_flow(), 1ms);
  for (const TestRequest* expected : {&first, &lone, &second, &standard})
    EXPECT_EQ(scheduler_.dispatch_conforming(now_), expected);
  EXPECT_EQ(scheduler_.dispatch_conforming(now_), nullptr);
}

TEST_F(ConformingRequestTest, EndlessConformingBacklogLeavesOthersTheirBaseShare) {
  Flow& skewed = add_reserved_flow();
  Flow& backlogged = add_reserved_flow();
  for (int index = 0; index < 200'000; ++index) enqueue_conforming(skewed, 1ms);
  for (int index = 0; index < 2000; ++index) enqueue_request(backlogged);
  int served_count = 0;
  for (const TimePoint end = now_ + 1s; now_ < end; now_ += 5us) {
    if (scheduler_.dispatch_conforming(now_) == nullptr)
      served_count += dispatch_request()->flow == &backlogged ? 1 : 0;
  }
  EXPECT_GE(served_count, 1000);
}

}  // namespace
}  // namespace keel::qos
