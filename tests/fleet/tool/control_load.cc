#include <fmt/core.h>

#include <atomic>
#include <future>
#include <iostream>
#include <map>
#include <mutex>
#include <thread>

#include "common/base/geometry.h"
#include "common/config/client_config.h"
#include "control_plane/api/control_client.h"
#include "fleet/tool/commands.h"
#include "support/control_messages.h"

namespace keel::fleet {
namespace {

constexpr std::uint32_t kHeartbeatThreadCount = 100;
constexpr std::uint32_t kCallerThreadCount = 256;
constexpr std::uint32_t kSampleCount = 200;
constexpr std::uint32_t kHostVolumeCount = 200;
constexpr std::uint32_t kReportRoundCount = 4;

api::ControlClientOptions load_client_options(const std::string& caller) {
  const config::ClientConfig config = config::load_client_config();
  return {.controller_urls = config.controller_urls,
          .token = config.token,
          .retry_timeout = 60s,
          .ca_file = config.ca_file,
          .caller = caller};
}

// Each thread stands for one host or tenant.
api::ControlClient& get_client() {
  static std::atomic<std::uint32_t> client_count = 0;
  thread_local api::ControlClient client{
      load_client_options(fmt::format("caller-{}", ++client_count))};
  return client;
}

std::string get_volume_name(std::uint32_t index) { return make_volume_request({}, index).name; }

// Makes `call_count` calls from `thread_count` threads, and prints their rate and latencies.
void measure_calls(std::uint32_t call_count, std::uint32_t thread_count,
                   const std::function<void(std::uint32_t index)>& call) {
  std::vector<double> milliseconds(call_count);
  std::atomic<std::uint32_t> next_index = 0;
  const auto make_calls = [&] {
    for (std::uint32_t index = 0; (index = next_index++) < call_count;) {
      const TimePoint call_time = BootClock::now();
      call(index);
      milliseconds[index] = (BootClock::now() - call_time) / 1.0ms;
    }
  };
  const TimePoint start_time = BootClock::now();
  std::vector<std::future<void>> threads;
  while (threads.size() < thread_count)
    threads.push_back(std::async(std::launch::async, make_calls));
  for (std::future<void>& thread : threads) thread.get();
  const double seconds = (BootClock::now() - start_time) / 1.0s;
  std::ranges::sort(milliseconds);
  fmt::print(R"({{"seconds": {}, "rate": {}, "p50_ms": {}, "p99_ms": {}}})"
             "\n",
             seconds, call_count / seconds, milliseconds[call_count / 2],
             milliseconds[call_count * 99 / 100]);
  std::fflush(stdout);
}

class ControlLoad {
 public:
  explicit ControlLoad(const FleetOptions& options)
      : options_(options), leases_(divide_rounding_up(3 * options.volume_count, 10)) {
    for (std::uint32_t index = 0; index < std::min(kHeartbeatThreadCount, options.node_count);
         ++index)
      threads_.emplace_back(
          [this, index](const std::stop_token& stop) { send_heartbeats(stop, index); });
  }
  ~ControlLoad() { node_client_.cancel_calls(); }

  void run_workload(const std::string& name) {
    const std::uint32_t volume_count = options_.volume_count;
    const auto get_sample_name = [&](std::uint32_t index) {
      return get_volume_name(index * 7919 % volume_count);
    };
    const auto attach_volume = [&](std::uint32_t index) {
      index %= leases_.size();
      const wire::Lease lease = get_client().attach_volume({get_volume_name(index), "host", true});
      leases_[index] = {test::make_clean_report(lease, 0), api::get_grants_revision(lease.stripes)};
    };
    if (name == "create") {
      measure_calls(volume_count, kCallerThreadCount, [&](std::uint32_t index) {
        get_client().create_volume(make_volume_request(options_, index));
      });
    } else if (name == "attach") {
      measure_calls(leases_.size(), kCallerThreadCount, attach_volume);
    } else if (name == "report") {
      measure_calls(kReportRoundCount * get_host_count(), get_host_count(),
                    [&](std::uint32_t index) { report_changes(index); });
    } else if (name == "show") {
      measure_calls(kSampleCount, 1,
                    [&](std::uint32_t index) { get_client().get_volume(get_sample_name(index)); });
    } else if (name == "list") {
      measure_calls(kSampleCount, 1, [&](std::uint32_t index) {
        get_client().list_volume_page(get_sample_name(index));
      });
    } else if (name == "attach_alone") {
      measure_calls(kSampleCount, 1, attach_volume);
    } else if (name == "attach_beside_flood") {
      api::ControlClient flood_client{load_client_options("flood")};
      std::vector<std::jthread> flood;
      while (flood.size() < kCallerThreadCount)
        flood.emplace_back(list_until_cancelled, std::ref(flood_client));
      std::this_thread::sleep_for(1s);
      measure_calls(kSampleCount, 1, attach_volume);
      flood_client.cancel_calls();
    } else {
      throw Error(StatusCode::kInvalidArgument, fmt::format("unknown workload \"{}\"", name));
    }
  }

 private:
  std::uint32_t get_host_count() const {
    return divide_rounding_up(leases_.size(), kHostVolumeCount);
  }

  // In each round, all stripes of each host fail over, or all are clean again.
  void report_changes(std::uint32_t call_index) const {
    const std::uint32_t round = call_index / get_host_count();
    std::vector<api::HolderReport> reports;
    for (std::size_t index = call_index % get_host_count(); index < leases_.size();
         index += get_host_count()) {
      wire::LeaseReport& report = reports.emplace_back(leases_[index]).report;
      report.report_number = round + 1;
      for (wire::StripeReport& stripe : report.stripes) stripe.is_clean = round % 2 == 1;
    }
    get_client().report_leases(reports);
  }

  static void list_until_cancelled(api::ControlClient& client) {
    try {
      while (true) client.list_volume_page("");
    } catch (const Error&) {
      // The calls were cancelled.
    }
  }

  void send_heartbeats(const std::stop_token& stop, std::uint32_t thread_index) {
    std::vector<api::Heartbeat> nodes;
    for (std::uint32_t index = thread_index; index < options_.node_count;
         index += kHeartbeatThreadCount)
      nodes.push_back(make_heartbeat(options_, index));
    const Duration interval = Duration{1s} / std::ssize(nodes);
    auto send_time =
        std::chrono::steady_clock::now() + interval * thread_index / kHeartbeatThreadCount;
    for (std::size_t count = 0; !stop.stop_requested(); ++count) {
      std::this_thread::sleep_until(send_time);
      send_time = std::max(send_time + interval, std::chrono::steady_clock::now());
      api::Heartbeat& node = nodes[count % nodes.size()];
      ++node.heartbeat_number;
      try {
        const api::HeartbeatReply reply = node_client_.send_heartbeat(node);
        for (std::size_t index = 0; index < node.stores.size(); ++index) {
          ++node.stores[index].generation;
          if (const auto& members = reply.stores[index].members)
            node.stores[index].reconciled_revision = members->revision;
        }
      } catch (const Error&) {
        // As on a real node, the next heartbeat repeats it.
      }
    }
  }

  const FleetOptions options_;
  std::vector<api::HolderReport> leases_;  // Of the 30% of the volumes that get attached.
  api::ControlClient node_client_{load_client_options("nodes")};
  std::vector<std::jthread> threads_;
};

}  // namespace

void run_control_load(const FleetOptions& options) {
  ControlLoad load{options};
  for (std::string name; std::getline(std::cin, name);) load.run_workload(name);
}

}  // namespace keel::fleet
