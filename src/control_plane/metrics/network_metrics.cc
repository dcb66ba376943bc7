#include "control_plane/metrics/network_metrics.h"

namespace keel::metrics {

void add_network_metrics(MetricSet& metrics, const rpc::Statistics& statistics,
                         const Labels& labels) {
  using Counts = std::initializer_list<std::pair<const char*, std::uint64_t>>;
  const auto add_counters = [&](const char* name, const char* help, const char* label_name,
                                Counts counts) {
    for (const auto& [label_value, count] : counts)
      metrics.add_counter(name, help, count, add_label(labels, label_name, label_value));
  };
  add_counters(
      "keel_network_packets_total", "Packets over UDP and TCP.", "direction",
      {{"sent", statistics.sent_packet_count}, {"received", statistics.received_packet_count}});
  metrics.add_counter("keel_network_lost_packets_total",
                      "Sent packets whose contents had to be sent again.",
                      statistics.lost_packet_count, labels);
  metrics.add_counter("keel_network_probes_total",
                      "Probes that a client has sent, or that a server has answered.",
                      statistics.probe_count, labels);
  add_counters("keel_network_dropped_packets_total", "Received packets that had no effect.",
               "reason",
               {{"forged", statistics.forged_packet_count},
                {"replayed", statistics.replayed_packet_count},
                {"truncated", statistics.truncated_packet_count},
                {"unknown_connection", statistics.unknown_connection_packet_count}});
  add_counters("keel_network_handshakes_total", "Attempts to connect that got an answer.", "result",
               {{"established", statistics.handshake_count},
                {"busy", statistics.busy_handshake_count},
                {"incompatible", statistics.incompatible_handshake_count}});
  add_counters("keel_network_aborted_connections_total", "Connections that this end has aborted.",
               "reason",
               {{"protocol_violation", statistics.protocol_violation_count},
                {"expired", statistics.expired_connection_count},
                {"evicted", statistics.evicted_connection_count}});
}

}  // namespace keel::metrics
