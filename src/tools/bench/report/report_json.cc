#include <nlohmann/json.hpp>

#include "tools/bench/report/report_format.h"
#include "tools/bench/report/time_units.h"

namespace keel::bench {
namespace {

using Json = nlohmann::ordered_json;

Json encode(std::optional<double> ratio) { return ratio ? Json(*ratio) : Json(); }

Json encode(const LatencySummary& latency) {
  return {{"sample_count", latency.sample_count},
          {"p50_us", get_microseconds(latency.p50)},
          {"p99_us", get_microseconds(latency.p99)},
          {"p999_us", get_microseconds(latency.p999)},
          {"max_us", get_microseconds(latency.maximum)}};
}

Json encode(const LoadReport& load) {
  return {{"name", load.name},
          {"offered_iops", load.offered_iops},
          {"iops", load.iops},
          {"bytes_per_second", load.bytes_per_second},
          {"read_latency", encode(load.read_latency)},
          {"write_latency", encode(load.write_latency)},
          {"latency", encode(load.latency)},
          {"busy_latency", encode(load.busy_latency)},
          {"longest_stall_us", get_microseconds(load.longest_stall)},
          {"longest_stall_at_seconds", get_seconds(load.longest_stall_start)},
          {"p99_budget_ratio", encode(load.p99_budget_ratio)},
          {"iops_cap_ratio", encode(load.iops_cap_ratio)},
          {"bandwidth_cap_ratio", encode(load.bandwidth_cap_ratio)},
          {"backlogged_cap_ratio", encode(load.backlogged_cap_ratio)},
          {"submission_cap_ratio", encode(load.submission_cap_ratio)},
          {"reservation_ratio", encode(load.reservation_ratio)},
          {"missed_promises", load.list_missed_promises()},
          {"failover_count", load.failover_count},
          {"action_count", load.action_count},
          {"busy_count", load.busy_count},
          {"changed_bytes", load.changed_bytes},
          {"replica_nodes", load.replica_node_names}};
}

Json encode(const PoolReport& pool) {
  return {{"group", pool.group_name},
          {"volumes", pool.volume_names},
          {"latency", encode(pool.latency)},
          {"p99_budget_us", get_microseconds(pool.p99_budget)},
          {"budget_ratio", encode(pool.get_budget_ratio())},
          {"baseline_ratio", encode(pool.baseline_ratio)}};
}

Json encode(const PoolReport* pool) { return pool != nullptr ? encode(*pool) : Json(); }

Json encode(const FaultReport& report) {
  return {{"action", to_string(report.fault.action)},
          {"node", report.fault.node_number},
          {"at_seconds", get_seconds(report.fault.time)},
          {"duration_seconds", get_seconds(report.duration)}};
}

Json encode(const std::optional<RecoveryReport>& recovery) {
  if (!recovery) return {};
  return {
      {"duration_seconds", recovery->duration ? Json(get_seconds(*recovery->duration)) : Json()},
      {"resync_bytes", recovery->resync_bytes}};
}

Json encode(const WindowReport& window) {
  return {{"at_seconds", get_seconds(window.start)},
          {"sample_count", window.sample_count},
          {"p99_us", get_microseconds(window.p99)}};
}

Json encode(const PartReport& part) {
  return {{"is_missing", part.is_missing},
          {"start_delay_seconds", get_seconds(part.start_delay)},
          {"total", encode(part.total)},
          {"generator_lateness", encode(part.generator_lateness)},
          {"counters", part.counters}};
}

Json encode(const GroupReport& group);
Json encode(const PhaseReport& report);

template <typename T>
Json encode(const std::vector<T>& items) {
  Json array = Json::array();
  for (const T& item : items) array.push_back(encode(item));
  return array;
}

Json encode(const GroupReport& group) {
  return {{"name", group.total.name},
          {"role", to_string(group.role)},
          {"total", encode(group.total)},
          {"read_pools", encode(group.read_pools)},
          {"write_pools", encode(group.write_pools)},
          {"read_windows", encode(group.read_windows)},
          {"write_windows", encode(group.write_windows)},
          {"volumes", encode(group.volumes)}};
}

Json encode(const PhaseReport& report) {
  return {{"name", report.phase.name},
          {"start_boot_seconds", get_seconds(report.start_time.time_since_epoch())},
          {"duration_seconds", get_seconds(report.phase.duration)},
          {"read_share", report.phase.read_share},
          {"health_wait_seconds", get_seconds(report.health_wait)},
          {"faults", encode(report.faults)},
          {"recovery", encode(report.recovery)},
          {"in_flight_latency", encode(report.in_flight_latency)},
          {"timely_in_flight_count", report.timely_in_flight_count},
          {"total", encode(report.total)},
          {"worst_read_pool", encode(report.find_worst_pool(Operation::kRead))},
          {"worst_write_pool", encode(report.find_worst_pool(Operation::kWrite))},
          {"generator_lateness", encode(report.generator_lateness)},
          {"worker_utilizations", report.worker_utilizations},
          {"counters", report.counters},
          {"parts", encode(report.parts)},
          {"groups", encode(report.groups)}};
}

}  // namespace

Json encode_totals(const Report& report) {
  return {{"interface", report.interface_name},
          {"seed", report.random_seed},
          {"worker_count", report.worker_count},
          {"worker_cpus", report.worker_cpus},
          {"storage_core_count", report.storage_core_count},
          {"reserved_iops", report.reserved_iops},
          {"reservable_iops", report.reservable_iops},
          {"volume_count", report.volume_count},
          {"refused_volume_count", report.refused_volume_count},
          {"first_refusal", report.first_refusal},
          {"working_set_bytes", report.working_set_bytes},
          {"checked_block_count", report.checked_block_count},
          {"error_count", report.error_count},
          {"first_error", report.first_error}};
}

std::string format_report_json(const Report& report) {
  Json json = encode_totals(report);
  json["phases"] = encode(report.phases);
  return json.dump(2) + '\n';
}

}  // namespace keel::bench
