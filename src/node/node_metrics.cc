#include "node/node_metrics.h"

#include "control_plane/metrics/network_metrics.h"

namespace keel::node {
namespace {

using metrics::add_label;
using metrics::Labels;
using metrics::MetricSet;

void add_load_metrics(MetricSet& metrics, const api::StoreHeartbeat& store, const Labels& labels) {
  const ShardStatistics& statistics = store.statistics;
  metrics.add_counter("keel_shard_reads_total", "Reads served.", statistics.read_count, labels);
  metrics.add_counter("keel_shard_writes_total", "Writes stored.", statistics.write_count, labels);
  metrics.add_counter("keel_shard_busy_total", "Requests and handshakes refused as busy.",
                      statistics.busy_count, labels);
  metrics.add_gauge("keel_shard_connections", "Open connections.", statistics.connection_count,
                    labels);
  metrics.add_gauge("keel_shard_capacity_iops", "What admission may book.", store.capacity_iops,
                    labels);
  metrics.add_gauge("keel_shard_slow_device",
                    "1 while the device is several times slower than at its calibration.",
                    store.has_slow_device, labels);
  metrics.add_gauge("keel_shard_reserved_demand_iops",
                    "The load that volumes offer within their reservations.",
                    store.demand.demand_iops, labels);
  metrics.add_gauge("keel_shard_unmet_demand_iops", "The reserved demand that is not served.",
                    store.demand.unmet_iops, labels);
}

void add_store_metrics(MetricSet& metrics, const api::StoreHeartbeat& store, const Labels& labels) {
  const ShardStatistics& statistics = store.statistics;
  metrics.add_gauge("keel_shard_capacity_bytes", "The store's size.", store.capacity_bytes, labels);
  metrics.add_gauge("keel_shard_used_bytes", "Space in use.", store.used_bytes, labels);
  metrics.add_counter("keel_shard_scrubbed_bytes_total", "Data verified by the scrubber.",
                      statistics.scrubbed_bytes, labels);
  metrics.add_counter("keel_shard_scrub_passes_total", "Passes that the scrubber has completed.",
                      statistics.scrub_pass_count, labels);
  metrics.add_counter("keel_shard_repaired_blocks_total", "Corrupt blocks that were repaired.",
                      statistics.repaired_block_count, labels);
  metrics.add_counter("keel_shard_corrupt_pages_total", "Reads that found a corrupt metadata page.",
                      statistics.corrupt_page_count, labels);
  metrics.add_gauge("keel_shard_corrupt_members", "Members with corrupt blocks that await repair.",
                    statistics.corrupt_member_ids.size(), labels);
}

void add_recovery_metrics(MetricSet& metrics, const ShardReport& shard, const Labels& labels) {
  const ShardStatistics& statistics = shard.heartbeat.statistics;
  for (const auto& [direction, byte_count] : {std::pair{"received", statistics.synced_bytes},
                                              std::pair{"sent", statistics.sync_sent_bytes}}) {
    metrics.add_counter("keel_shard_recovery_bytes_total", "Data of resyncs, rebuilds and moves.",
                        byte_count, add_label(labels, "direction", direction));
  }
  metrics.add_gauge("keel_shard_recovery_limit_bytes_per_second", "The recovery budget's limit.",
                    shard.recovery_budget.limit_iops * kBlockBytes, labels);
}

}  // namespace

void add_node_metrics(MetricSet& metrics, const std::string& node_name, const NodeReport& report) {
  const TimePoint now = BootClock::now();
  const Labels node_labels{{"node", node_name}};
  metrics.add_gauge("keel_node_heartbeat_age_seconds",
                    "Time since a controller accepted a heartbeat.",
                    metrics::to_seconds(now - report.heartbeat_time), node_labels);
  for (std::size_t index = 0; index < report.shards.size(); ++index) {
    const ShardReport& shard = report.shards[index];
    const Labels labels = add_label(node_labels, "shard", std::to_string(index));
    metrics.add_gauge("keel_shard_serving", "1 unless the shard is offline or not yet accepted.",
                      shard.is_serving, labels);
    metrics.add_gauge("keel_shard_report_age_seconds",
                      "The age of the shard's values, which grows while its device or core hangs.",
                      metrics::to_seconds(now - shard.time), labels);
    if (!shard.is_serving) continue;
    add_load_metrics(metrics, shard.heartbeat, labels);
    metrics.add_counter("keel_shard_map_misses_total", "Map pages that reads had to wait for.",
                        shard.map_miss_count, labels);
    metrics.add_counter("keel_shard_work_seconds_total",
                        "Time in which the shard's core had work. Its rate is the utilization.",
                        metrics::to_seconds(shard.busy_time), labels);
    add_store_metrics(metrics, shard.heartbeat, labels);
    add_recovery_metrics(metrics, shard, labels);
    add_network_metrics(metrics, shard.network.server, add_label(labels, "role", "server"));
    add_network_metrics(metrics, shard.network.client, add_label(labels, "role", "client"));
  }
}

}  // namespace keel::node
