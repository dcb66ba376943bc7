// Prints the time of one enqueue and one dispatch. From the repository's root:
//   g++ -O2 -std=c++20 -Isrc journal/experiments/scheduler/dispatch_time.cc src/qos/*.cc
//       src/base/assert.cc -lfmt

#include <fmt/format.h>

#include <random>

#include "qos/scheduler.h"

using namespace keel;
using namespace keel::qos;

namespace {

struct FlowRequest : ScheduledRequest {
  std::size_t flow_index = 0;
};

// With no backlogged flow, each request goes to a random idle one. `step` is the service time.
void print_time(std::size_t flow_count, std::size_t backlogged_count, Duration step) {
  Scheduler scheduler;
  std::vector<Flow> flows(flow_count);
  std::vector<ServiceCounters> counters(flow_count);
  TimePoint now;
  for (std::size_t index = 0; index < flow_count; ++index) {
    const std::uint64_t iops = index % 50 == 0 ? 8000 : index % 8 == 0 ? 2000 : 250;
    const Settings settings{iops, kLimitIopsMax, kLimitBytesPerSecondMax, iops / 250};
    scheduler.set_policy(flows[index], {iops / 4.0, settings}, now);
  }
  std::vector<FlowRequest> requests(8 * backlogged_count + 1);
  for (FlowRequest& request : requests) request.cost = 5us;
  for (std::size_t index = 1; index < requests.size(); ++index) {
    requests[index].flow_index = index % backlogged_count;
    scheduler.enqueue(flows[index % backlogged_count], requests[index], now);
  }
  std::mt19937 random(1);
  std::vector<std::size_t> random_indexes(1 << 16);
  for (std::size_t& index : random_indexes) index = random() % flow_count;

  constexpr int kIterationCount = 10'000'000;
  FlowRequest* request = requests.data();
  const TimePoint start_time = BootClock::now();
  for (int iteration = 0; iteration < kIterationCount; ++iteration, now += step) {
    if (backlogged_count == 0) request->flow_index = random_indexes[iteration & 0xffff];
    request->counters = counters[request->flow_index];
    scheduler.enqueue(flows[request->flow_index], *request, now);
    request = static_cast<FlowRequest*>(scheduler.dispatch(now));
    // Other shards serve as much again.
    counters[request->flow_index].record_completion(2, request->phase);
    counters[request->flow_index].request_count += 2;
  }
  fmt::print("{} flows, {} backlogged: {} ns\n", flow_count, backlogged_count,
             (BootClock::now() - start_time).count() / kIterationCount);
}

}  // namespace

int main() {
  print_time(300, 0, 20us);
  print_time(300, 8, 5us);
  print_time(300, 300, 5us);
  print_time(3000, 3000, 500ns);
}
