#include "front_ends/agent/send_buffer.h"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>

namespace keel::agent {

bool SendBuffer::try_claim(int descriptor) {
  if (is_claimed_ || is_claimed_.exchange(true)) return false;
  descriptor_ = descriptor;
  is_shared_ = true;
  return true;
}

bool SendBuffer::try_send_packet() {
  const auto has_packet = [&] { return is_shared() && get_packet_count() > 0; };
  if (!has_packet()) return false;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !has_packet()) return false;
  const Bytes packet = peek_packet();
  const ssize_t result = send(descriptor_, packet.data(), packet.size(), MSG_NOSIGNAL);
  if (result < std::ssize(packet)) stop_sharing();
  if (result > 0) consume_bytes(result);
  return true;
}

std::size_t SendBuffer::append(Bytes source) {
  std::size_t byte_count = 0;
  while (byte_count < source.size() && get_packet_count() < kPacketCountMax) {
    Packet& packet = packets_[added_count_ % kPacketCountMax];
    packet.size_bytes = std::min(source.size() - byte_count, kPacketBytes);
    std::memcpy(packet.bytes.data(), &source[byte_count], packet.size_bytes);
    byte_count += packet.size_bytes;
    added_count_.store(added_count_ + 1, std::memory_order_release);
  }
  return byte_count;
}

Bytes SendBuffer::peek_packet() const {
  const Packet& packet = packets_[sent_count_ % kPacketCountMax];
  return Bytes{packet.bytes}.first(packet.size_bytes).subspan(consumed_bytes_);
}

void SendBuffer::consume_bytes(std::size_t byte_count) {
  const bool is_packet_sent = byte_count == peek_packet().size();
  consumed_bytes_ = is_packet_sent ? 0 : consumed_bytes_ + byte_count;
  sent_count_ += is_packet_sent;
}

void SendBuffer::release() {
  stop_sharing();
  sent_count_ = added_count_.load();
  consumed_bytes_ = 0;
  is_claimed_ = false;
}

}  // namespace keel::agent
