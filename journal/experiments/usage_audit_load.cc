// Sends a controller the usage reports of 400 nodes and 30,000 volumes for 10 s, and prints their
// round-trip times. Link it like the keel binary. Usage: usage_audit_load URL TOKEN LEASE_COUNT

#include <fmt/core.h>

#include <algorithm>
#include <mutex>
#include <random>
#include <thread>

#include "control/control_client.h"

using namespace keel;

int main(int /*argument_count*/, char** arguments) {
  std::mutex mutex;
  std::vector<Duration> round_trips;
  const TimePoint end = BootClock::now() + 10s;
  const auto run_node = [&](unsigned node_index) {
    control::ControlClient client({.controller_urls = {arguments[1]}, .token = arguments[2]});
    std::mt19937 random(node_index);
    std::this_thread::sleep_for(qos::kUsageReportInterval * node_index / 400);
    while (BootClock::now() < end) {
      const TimePoint start = BootClock::now();
      qos::UsageReport report{static_cast<std::uint64_t>(start.time_since_epoch() / 1us)};
      report.leases.resize(std::stoul(arguments[3]));
      for (qos::LeaseUsage& lease : report.leases) {
        lease = {VolumeId{random() % 30'000}, LeaseEpoch{1}, {6250, 600, 0}};
      }
      client.report_usage(report);
      {
        const std::lock_guard lock(mutex);
        round_trips.push_back(BootClock::now() - start);
      }
      std::this_thread::sleep_for(qos::kUsageReportInterval);
    }
  };
  std::vector<std::jthread> nodes;
  for (unsigned index = 0; index < 400; ++index) nodes.emplace_back(run_node, index);
  nodes.clear();

  std::ranges::sort(round_trips);
  fmt::print("reports_per_second={} p50_us={} p99_us={}\n", round_trips.size() / 10,
             round_trips[round_trips.size() / 2] / 1us,
             round_trips[round_trips.size() * 99 / 100] / 1us);
}
