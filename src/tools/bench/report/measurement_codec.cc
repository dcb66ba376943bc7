#include "tools/bench/report/measurement_codec.h"

#include <nlohmann/json.hpp>
#include <utility>

namespace keel::bench {
namespace {

using Json = nlohmann::json;

Json encode(const auto& value) { return value; }
void decode(const Json& json, auto& value) { json.get_to(value); }

Json encode(const Duration& duration) { return duration.count(); }
void decode(const Json& json, Duration& duration) { duration = Duration{json.get<std::int64_t>()}; }

// The maximum, and then for each bucket with samples, its distance from the previous and its count.
template <unsigned kMantissaBits, typename Count>
Json encode(const LatencyHistogram<kMantissaBits, Count>& histogram) {
  Json json = Json::array({histogram.get_maximum().count()});
  const auto& counts = histogram.get_bucket_counts();
  for (std::size_t index = 0, previous_index = 0; index < counts.size(); ++index) {
    if (counts[index] == 0) continue;
    json.push_back(index - std::exchange(previous_index, index));
    json.push_back(counts[index]);
  }
  return json;
}

template <unsigned kMantissaBits, typename Count>
void decode(const Json& json, LatencyHistogram<kMantissaBits, Count>& histogram) {
  typename LatencyHistogram<kMantissaBits, Count>::BucketCounts counts{};
  for (std::size_t position = 1, index = 0; position < json.size(); position += 2) {
    index += json.at(position).get<std::size_t>();
    json.at(position + 1).get_to(counts.at(index));
  }
  histogram = {counts, Duration{json.at(0).get<std::int64_t>()}};
}

Json encode(const SlidingWindow& window) {
  Json json{window.get_maximum(), window.get_backlogged_maximum()};
  if (const auto minimum = window.get_backlogged_minimum()) json.push_back(*minimum);
  return json;
}

void decode(const Json& json, SlidingWindow& window) {
  SlidingWindow::Extremes extremes{.maximum = json.at(0), .backlogged_maximum = json.at(1)};
  if (json.size() > 2) extremes.backlogged_minimum = json.at(2).get<std::uint64_t>();
  window = SlidingWindow{extremes};
}

void visit_fields(auto& result, auto& plan, auto& measurement, auto&& visitor) {
  visitor(plan.index, plan.qos.reservation_iops, plan.qos.limit_iops,
          plan.qos.limit_bytes_per_second, plan.p99_budget, plan.replica_node_names,
          plan.scaled_rate_iops, plan.rate_share, result.failover_count, measurement.read_latency,
          measurement.write_latency, measurement.longest_stall, measurement.longest_stall_start,
          measurement.lateness, measurement.busy_latency, measurement.windows.requests,
          measurement.windows.bytes, measurement.windows.blocks, measurement.sent_half_blocks,
          measurement.completion_count, measurement.completed_bytes,
          measurement.changed_block_count, measurement.action_count, measurement.busy_count);
}

}  // namespace

Json encode_result(const VolumeResult& result) {
  Json json = Json::array();
  visit_fields(result, *result.plan, *result.measurement,
               [&](const auto&... fields) { (json.push_back(encode(fields)), ...); });
  return json;
}

VolumeResult decode_result(const Json& json, VolumePlan& plan, Measurement& measurement) {
  VolumeResult result{.plan = &plan, .measurement = &measurement};
  std::size_t position = 0;
  visit_fields(result, plan, measurement,
               [&](auto&... fields) { (decode(json.at(position++), fields), ...); });
  return result;
}

Json encode_timeline(const LatencyTimeline& timeline) {
  Json json = Json::array();
  const auto& reads = timeline.get_steps(Operation::kRead);
  const auto& writes = timeline.get_steps(Operation::kWrite);
  for (std::size_t index = 0; index < reads.size(); ++index) {
    json.push_back(Json::array({encode(reads[index]), encode(writes[index])}));
  }
  return json;
}

void merge_timeline(const Json& json, LatencyTimeline& timeline) {
  IntervalHistogram reads;
  IntervalHistogram writes;
  for (std::size_t index = 0; index < json.size(); ++index) {
    decode(json.at(index).at(0), reads);
    decode(json.at(index).at(1), writes);
    timeline.merge_step(index, reads, writes);
  }
}

}  // namespace keel::bench
