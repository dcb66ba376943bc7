#pragma once

#include <cstdint>

namespace keel::rpc {

// The cumulative counters of one Client or Server.
struct Statistics {
  std::uint64_t sent_packet_count = 0;
  std::uint64_t received_packet_count = 0;
  std::uint64_t lost_packet_count = 0;  // Sent packets whose fragments were sent again.
  std::uint64_t probe_count = 0;        // Sent by a client, or answered by a server.

  // Each established connection of a client adds to these once in kSweepInterval.
  std::uint64_t path_sample_count = 0;
  std::uint64_t long_path_sample_count = 0;
  std::uint64_t base_round_trip_sum_us = 0;
  std::uint64_t typical_round_trip_sum_us = 0;

  // Packets that were dropped without any effect on a connection.
  std::uint64_t truncated_packet_count = 0;  // Its size is not the one in its header.
  std::uint64_t forged_packet_count = 0;     // It has a wrong tag, type or nonce.
  // It is authentic, but has already arrived, or is so late that its sender has replaced it.
  std::uint64_t replayed_packet_count = 0;
  std::uint64_t unknown_connection_packet_count = 0;

  std::uint64_t handshake_count = 0;
  std::uint64_t busy_handshake_count = 0;
  std::uint64_t incompatible_handshake_count = 0;

  // Connections that were closed, by cause.
  std::uint64_t protocol_violation_count = 0;  // A malformed message, or a wrong proof.
  std::uint64_t expired_connection_count = 0;
  std::uint64_t evicted_connection_count = 0;  // For the server's limits on memory or connections.
};

}  // namespace keel::rpc
