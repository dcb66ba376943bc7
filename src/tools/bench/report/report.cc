#include "tools/bench/report/report.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <tuple>

#include "tools/bench/report/time_units.h"

namespace keel::bench {
namespace {

using Results = std::span<const VolumeResult>;

LatencySummary summarize_latency(const Histogram& histogram) {
  return {.sample_count = histogram.get_sample_count(),
          .p50 = histogram.get_quantile(0.5),
          .p99 = histogram.get_quantile(0.99),
          .p999 = histogram.get_quantile(0.999),
          .maximum = histogram.get_maximum()};
}

const Histogram& get_histogram(const VolumeResult& result, Operation operation) {
  return operation == Operation::kRead ? result.measurement->read_latency
                                       : result.measurement->write_latency;
}

std::optional<double> get_ratio(double value, double reference) {
  if (reference == 0) return std::nullopt;
  return value / reference;
}

// An empty optional compares below every value, so std::max keeps the highest ratio by itself.
void keep_highest(std::optional<double>& highest, std::optional<double> ratio) {
  highest = std::max(highest, ratio);
}

// Returns the ratio to the tighter cap, or nothing if `request_count` is zero.
std::optional<double> get_cap_ratio(const VolumePlan& plan, double request_count,
                                    double byte_count) {
  if (request_count == 0) return std::nullopt;
  return std::max(get_ratio(request_count, plan.qos.limit_iops),
                  get_ratio(byte_count, plan.qos.limit_bytes_per_second));
}

void add_window_ratios(const VolumeResult& result, LoadReport& report) {
  const VolumePlan& plan = *result.plan;
  const auto& [requests, bytes, blocks] = result.measurement->windows;
  keep_highest(report.iops_cap_ratio, get_ratio(requests.get_maximum(), plan.qos.limit_iops));
  keep_highest(report.backlogged_cap_ratio, get_cap_ratio(plan, requests.get_backlogged_maximum(),
                                                          bytes.get_backlogged_maximum()));
  // Requests are not counted where they are sent, but these bytes take at least so many.
  const double sent_bytes = 0.5 * result.measurement->sent_half_blocks.get_maximum() * kBlockBytes;
  const double request_bytes_max = plan.group->request_bytes * plan.group->size_mix.get_maximum();
  keep_highest(report.submission_cap_ratio,
               get_cap_ratio(plan, sent_bytes / request_bytes_max, sent_bytes));
  keep_highest(report.bandwidth_cap_ratio,
               get_ratio(bytes.get_maximum(), plan.qos.limit_bytes_per_second));

  // A volume that offers less than its reservation cannot complete it, even if it is never idle.
  const double reserved_rate = plan.get_reserved_request_rate();
  if (plan.get_rate_iops() > 0 && plan.get_rate_iops() <= reserved_rate) return;
  const auto minimum = blocks.get_backlogged_minimum();
  if (const auto ratio = minimum ? get_ratio(*minimum, plan.qos.reservation_iops) : std::nullopt) {
    report.reservation_ratio = std::min(report.reservation_ratio.value_or(*ratio), *ratio);
  }
}

LoadReport summarize_load(std::string name, Results results, Duration duration) {
  LoadReport report{.name = std::move(name)};
  Histogram reads;
  Histogram writes;
  Histogram refusals;
  for (const VolumeResult& result : results) {
    const Measurement& measurement = *result.measurement;
    const double iops = measurement.completion_count / get_seconds(duration);
    report.offered_iops += result.plan->get_rate_iops();
    report.iops += iops;
    report.bytes_per_second += measurement.completed_bytes / get_seconds(duration);
    report.failover_count += result.failover_count;
    report.action_count += measurement.action_count;
    report.busy_count += measurement.busy_count;
    report.changed_bytes += measurement.changed_block_count * result.plan->group->get_block_bytes();
    if (measurement.longest_stall > report.longest_stall) {
      report.longest_stall = measurement.longest_stall;
      report.longest_stall_start = measurement.longest_stall_start;
    }
    reads.merge(measurement.read_latency);
    writes.merge(measurement.write_latency);
    refusals.merge(measurement.busy_latency);
    add_window_ratios(result, report);
  }
  report.read_latency = summarize_latency(reads);
  report.write_latency = summarize_latency(writes);
  report.busy_latency = summarize_latency(refusals);
  reads.merge(writes);
  report.latency = summarize_latency(reads);
  return report;
}

struct Pool {
  std::vector<std::size_t> result_indexes;
  Histogram histogram;

  bool is_full() const { return histogram.get_sample_count() >= kPoolSampleCountMin; }
};

// Forms the smallest pools that have enough samples, because a larger pool could hide a volume's
// tail. Volumes with enough samples stand alone, and the others join those on the same nodes.
std::vector<Pool> form_pools(Results results, Operation operation) {
  const auto get_order = [&](std::size_t index) {
    const bool is_slow =
        get_histogram(results[index], operation).get_sample_count() < kPoolSampleCountMin;
    return std::make_tuple(is_slow, std::cref(results[index].plan->replica_node_names), index);
  };
  std::vector<std::size_t> indexes(results.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  absl::c_sort(indexes, [&](auto left, auto right) { return get_order(left) < get_order(right); });

  std::uint64_t remaining_sample_count = 0;
  for (const VolumeResult& result : results) {
    remaining_sample_count += get_histogram(result, operation).get_sample_count();
  }
  std::vector<Pool> pools;
  for (const std::size_t index : indexes) {
    const Histogram& histogram = get_histogram(results[index], operation);
    if (histogram.get_sample_count() == 0) continue;
    if (pools.empty() ||
        (pools.back().is_full() && remaining_sample_count >= kPoolSampleCountMin)) {
      pools.emplace_back();
    }
    pools.back().result_indexes.push_back(index);
    pools.back().histogram.merge(histogram);
    remaining_sample_count -= histogram.get_sample_count();
  }
  return pools;
}

// Also judges the volumes of `group` by their pools.
std::vector<PoolReport> summarize_pools(Results results, Operation operation, GroupReport& group,
                                        const GroupReport* baseline) {
  std::vector<PoolReport> reports;
  for (const Pool& pool : form_pools(results, operation)) {
    PoolReport report{.group_name = group.total.name,
                      .operation = operation,
                      .latency = summarize_latency(pool.histogram),
                      .p99_budget = results.front().plan->p99_budget};
    for (const std::size_t index : pool.result_indexes) {
      report.volume_names.push_back(group.volumes[index].name);
      keep_highest(group.volumes[index].p99_budget_ratio, report.get_budget_ratio());
    }
    keep_highest(group.total.p99_budget_ratio, report.get_budget_ratio());
    reports.push_back(std::move(report));
  }
  absl::c_stable_sort(reports, [](const PoolReport& left, const PoolReport& right) {
    return left.latency.p99 > right.latency.p99;
  });
  const PoolReport* baseline_pool = baseline ? baseline->find_worst_pool(operation) : nullptr;
  if (baseline_pool != nullptr && !reports.empty()) {
    reports.front().baseline_ratio =
        get_ratio(reports.front().latency.p99.count(), baseline_pool->latency.p99.count());
  }
  return reports;
}

const GroupReport* find_group(const PhaseReport* phase, const std::string& name) {
  if (phase == nullptr) return nullptr;
  const auto group = absl::c_find_if(
      phase->groups, [&](const GroupReport& candidate) { return candidate.total.name == name; });
  return group == phase->groups.end() ? nullptr : &*group;
}

GroupReport summarize_group(Results results, Duration duration, const PhaseReport* baseline) {
  const Group& group = *results.front().plan->group;
  GroupReport report{.role = group.role, .total = summarize_load(group.name, results, duration)};
  for (const VolumeResult& result : results) {
    report.volumes.push_back(summarize_load(result.plan->get_name(), {&result, 1}, duration));
    report.volumes.back().replica_node_names = result.plan->replica_node_names;
  }
  if (group.role == Role::kVictim) {
    const GroupReport* baseline_group = find_group(baseline, group.name);
    report.read_pools = summarize_pools(results, Operation::kRead, report, baseline_group);
    report.write_pools = summarize_pools(results, Operation::kWrite, report, baseline_group);
  }
  std::set<const LatencyTimeline*> timelines;
  for (const VolumeResult& result : results) {
    if (result.timeline != nullptr) timelines.insert(result.timeline);
  }
  report.read_windows = summarize_windows(timelines, Operation::kRead);
  report.write_windows = summarize_windows(timelines, Operation::kWrite);
  return report;
}

}  // namespace

std::vector<std::string_view> LoadReport::list_missed_promises() const {
  std::vector<std::string_view> promises;
  if (p99_budget_ratio > 1.0) promises.emplace_back("p99");
  if (std::max({iops_cap_ratio, bandwidth_cap_ratio, submission_cap_ratio}) > kCapRatioMax) {
    promises.emplace_back("cap");
  }
  if (reservation_ratio.value_or(1) < 1) promises.emplace_back("reservation");
  return promises;
}

std::optional<double> PoolReport::get_budget_ratio() const {
  return get_ratio(latency.p99.count(), p99_budget.count());
}

const PoolReport* GroupReport::find_worst_pool(Operation operation) const {
  const auto& pools = operation == Operation::kRead ? read_pools : write_pools;
  return pools.empty() ? nullptr : &pools.front();
}

const PoolReport* PhaseReport::find_worst_pool(Operation operation) const {
  const auto get_order = [](const PoolReport& pool) {
    return std::pair{pool.get_budget_ratio(), pool.latency.p99};
  };
  const PoolReport* worst = nullptr;
  for (const GroupReport& group : groups) {
    const PoolReport* pool = group.find_worst_pool(operation);
    if (pool != nullptr && (worst == nullptr || get_order(*pool) > get_order(*worst))) worst = pool;
  }
  return worst;
}

const LoadReport* PhaseReport::find_volume(const VolumePlan& volume) const {
  const GroupReport* group = find_group(this, volume.group->name);
  if (group == nullptr) return nullptr;
  const std::string name = volume.get_name();
  const auto load = absl::c_find_if(
      group->volumes, [&](const LoadReport& candidate) { return candidate.name == name; });
  return load == group->volumes.end() ? nullptr : &*load;
}

const PhaseReport* Report::find_phase(std::string_view name) const {
  const auto report = absl::c_find_if(
      phases, [&](const PhaseReport& candidate) { return candidate.phase.name == name; });
  return report == phases.end() ? nullptr : &*report;
}

PhaseReport summarize_phase(const Phase& phase, Results results, const PhaseReport* baseline) {
  PhaseReport report{.phase = phase, .total = summarize_load("total", results, phase.duration)};
  Histogram lateness;
  Histogram in_flight_latency;
  for (const VolumeResult& result : results) {
    lateness.merge(result.measurement->lateness);
    in_flight_latency.merge(result.measurement->in_flight_latency);
  }
  report.generator_lateness = summarize_latency(lateness);
  report.in_flight_latency = summarize_latency(in_flight_latency);
  report.timely_in_flight_count = in_flight_latency.count_samples_below(kInFlightLatencyTarget);

  for (auto begin = results.begin(); begin != results.end();) {
    const auto end = std::find_if(begin, results.end(), [&](const VolumeResult& result) {
      return result.plan->group != begin->plan->group;
    });
    report.groups.push_back(summarize_group({begin, end}, phase.duration, baseline));
    keep_highest(report.total.p99_budget_ratio, report.groups.back().total.p99_budget_ratio);
    begin = end;
  }
  return report;
}

}  // namespace keel::bench
