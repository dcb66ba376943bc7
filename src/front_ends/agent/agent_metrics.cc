#include "front_ends/agent/agent_metrics.h"

#include "control_plane/metrics/network_metrics.h"

namespace keel::agent {
namespace {

using metrics::add_label;
using metrics::Labels;
using metrics::MetricSet;

// In the order of kStageFields.
constexpr std::array kStageNames{"own_cap",     "client_queue", "network",
                                 "shard_queue", "media",        "failover"};

void add_operation_metrics(MetricSet& metrics, const Labels& labels, std::uint64_t request_count,
                           std::uint64_t byte_count, std::uint64_t p99_us) {
  metrics.add_counter("keel_volume_requests_total", "Completed requests.", request_count, labels);
  metrics.add_counter("keel_volume_bytes_total", "Data of completed requests.", byte_count, labels);
  metrics.add_gauge("keel_volume_p99_seconds", "The p99 in the volume's last active second.",
                    p99_us / 1e6, labels);
}

void add_volume_metrics(MetricSet& metrics, const VolumeSample& volume) {
  const Labels labels{{"tenant", volume.info.tenant}, {"volume", volume.info.volume_name}};
  const client::HolderStatistics& statistics = volume.statistics;
  const auto& [total, latest] = volume.activity;
  add_operation_metrics(metrics, add_label(labels, "operation", "read"), statistics.read_count,
                        statistics.read_bytes, latest.read_p99_us);
  add_operation_metrics(metrics, add_label(labels, "operation", "write"), statistics.write_count,
                        statistics.write_bytes, latest.write_p99_us);
  for (std::size_t index = 0; index < kStageNames.size(); ++index) {
    metrics.add_counter(
        "keel_volume_request_seconds_total", "Where completed requests spent their time.",
        total.times.*kStageFields[index] / 1e6, add_label(labels, "stage", kStageNames[index]));
  }
  metrics.add_counter("keel_volume_slow_requests_total",
                      "Reads and writes of up to 16 KiB above the p99 budget.",
                      total.slow_request_count, labels);
  metrics.add_counter("keel_volume_failovers_total", "Stripes that left a failed node.",
                      statistics.failover_count, labels);
  metrics.add_counter("keel_volume_hedged_reads_total", "Late reads sent to both replicas.",
                      statistics.hedged_read_count, labels);
  metrics.add_counter("keel_volume_bypasses_total", "Stripes that briefly left a stalled node.",
                      statistics.bypass_count, labels);
  metrics.add_gauge("keel_volume_pending_requests", "Incomplete requests.",
                    statistics.pending_request_count, labels);
  metrics.add_gauge("keel_volume_reservation_iops", "The IOPS floor.", volume.qos.reservation_iops,
                    labels);
  metrics.add_gauge("keel_volume_limit_iops", "The IOPS cap.", volume.qos.limit_iops, labels);
  metrics.add_gauge("keel_volume_limit_bytes_per_second", "The bandwidth cap.",
                    volume.qos.limit_bytes_per_second, labels);
}

}  // namespace

void add_agent_metrics(MetricSet& metrics, std::span<const VolumeSample> volumes,
                       std::span<const CoreSample> cores) {
  using enum AttachmentState;
  const auto get_state = [](const VolumeSample& volume) { return volume.info.state; };
  for (const AttachmentState state : {kAttaching, kAttached, kFenced, kStandby}) {
    metrics.add_gauge("keel_agent_volumes", "Exported volumes.",
                      std::ranges::count(volumes, state, get_state),
                      add_label({}, "state", to_string(state)));
  }
  std::uint64_t helper_count = 0;
  for (const VolumeSample& volume : volumes) {
    if (get_state(volume) == kAttached) add_volume_metrics(metrics, volume);
    helper_count += volume.statistics.helper_count;
  }
  metrics.add_gauge("keel_agent_helper_cores", "Cores that run stripes for another core's volume.",
                    helper_count);
  for (std::size_t index = 0; index < cores.size(); ++index) {
    const Labels labels{{"core", std::to_string(index)}};
    metrics.add_counter("keel_agent_work_seconds_total", "The time in which a core had work.",
                        cores[index].work_time / 1.0s, labels);
    add_network_metrics(metrics, cores[index].network, add_label(labels, "role", "client"));
  }
}

}  // namespace keel::agent
