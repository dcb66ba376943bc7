// Prints what time accounting costs a client core for each request, and a controller for 30,000
// active volumes. Link it with the libraries client, controller_logic and control.

#include <fmt/core.h>

#include <deque>

#include "client/volume_accounting.h"
#include "control/json.h"
#include "controller/logic/activity_table.h"

using namespace keel;

namespace {

struct Observer final : client::VolumeObserver {
  void on_volume_change() override {}
};
struct Piece final : replication::StripeOperation {
  void on_completion(StatusCode, qos::Phase) override {}
};

double measure_ms(const auto& function) {
  const TimePoint start = BootClock::now();
  function();
  return std::chrono::duration<double, std::milli>(BootClock::now() - start).count();
}

void measure_client(unsigned volume_count) {
  constexpr unsigned kRequestCount = 10'000'000;
  TimerQueue timers;
  Observer observer;
  std::deque<client::VolumeAccounting> volumes;
  while (volumes.size() < volume_count) volumes.emplace_back(timers, observer, VolumeId{1});
  struct final : Request {
    void on_completion(Status) override {}
  } request;
  Piece piece;
  const double time_ms = measure_ms([&] {
    for (unsigned index = 0; index < kRequestCount; ++index) {
      const unsigned hash = index * 2'654'435'761U;
      client::VolumeAccounting& volume = volumes[hash % volume_count];
      client::RequestTimeline timeline;
      volume.record_arrival(timeline);
      volume.set_gate_closed(false);
      volume.record_issue(timeline);
      piece.send_time = timers.get_time();
      timers.set_time(timers.get_time() + 100us + Duration{hash >> 14});
      volume.record_service(timeline, piece, {});
      volume.record_completion(request, timeline);
    }
  });
  fmt::print("{} volumes: {:.1f} ns a request\n", volume_count, time_ms * 1e6 / kRequestCount);
}

void measure_controller(bool has_activity) {
  controller::ClusterState state;
  std::vector<control::HolderReport> reports;
  for (std::uint64_t index = 1; index <= 30'000; ++index) {
    const controller::VolumeRecord volume{.name = fmt::format("volume-{}", index),
                                          .volume_id = VolumeId{index}};
    state.load_record("volumes/" + volume.name, Revision{1}, volume);
    reports.push_back({.report = {.volume_id = volume.volume_id}});
    if (has_activity)
      reports.back().activity = {1'000'000, index, 819'200, 0,
                                 1,         250,   180,     {0, 400, 8000, 900, 17'000, 0}};
  }
  const controller::Policy policy;
  const wire::ClusterSecret secret{};
  const controller::Context context{state, policy, secret, TimePoint{1h}};
  std::vector<std::string> bodies;
  std::size_t byte_count = 0;
  for (auto first = reports.begin(); first != reports.end(); first += 30) {
    byte_count += bodies.emplace_back(control::encode_json(std::vector(first, first + 30))).size();
  }
  controller::ActivityTable table;
  const double report_ms = measure_ms([&] {
    for (const std::string& body : bodies) {
      table.record_reports(context, control::decode_json<std::vector<control::HolderReport>>(body));
    }
  });
  const double query_ms = measure_ms([&] {
    control::ClusterActivity cluster = table.describe_cluster(context);
    keep_highest(cluster.volumes, control::ActivityOrder::kIops, 20);
  });
  fmt::print(
      "activity={}: {} bytes a report, {:.0f} ms to decode and record all, {:.1f} ms a query\n",
      has_activity, byte_count / reports.size(), report_ms, query_ms);
}

}  // namespace

int main() {
  for (int round = 0; round < 3; ++round) {
    for (const unsigned volume_count : {1, 300}) measure_client(volume_count);
    for (const bool has_activity : {false, true}) measure_controller(has_activity);
  }
}
