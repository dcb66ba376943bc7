#include "front_ends/agent/send_buffer.h"

#include <algorithm>
#include <cstring>

#include "common/reactor/socket.h"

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
  const std::span<const io::Segment> packet = peek_packet();
  const std::size_t byte_count = reactor::send_to_descriptor(descriptor_, packet).byte_count;
  if (byte_count < io::count_bytes(packet)) stop_sharing();
  consume_bytes(byte_count);
  return true;
}

std::size_t SendBuffer::append(std::span<const io::Segment> segments) {
  std::size_t byte_count = 0;
  std::size_t offset_bytes = 0;  // In the first of `segments`.
  while (!segments.empty() && get_packet_count() < kPacketCountMax) {
    Packet& packet = packets_[added_count_ % kPacketCountMax];
    packet.segments.clear();
    packet.buffers.clear();
    std::size_t packet_bytes = 0;
    std::byte* copy = packet.copied_bytes.data();
    while (!segments.empty() && packet_bytes < kPacketBytes &&
           packet.segments.size() < Packet::kSegmentCountMax) {
      const io::Segment& segment = segments.front();
      const Bytes rest = segment.bytes.subspan(offset_bytes);
      Bytes part = rest.first(std::min(rest.size(), kPacketBytes - packet_bytes));
      if (segment.buffer != nullptr) {
        packet.buffers.push_back(segment.buffer->share());
      } else {
        std::memcpy(copy, part.data(), part.size());
        part = {copy, part.size()};
        copy += part.size();
      }
      packet.segments.push_back({part});
      packet_bytes += part.size();
      offset_bytes = part.size() < rest.size() ? offset_bytes + part.size() : 0;
      if (offset_bytes == 0) segments = segments.subspan(1);
    }
    byte_count += packet_bytes;
    added_count_.store(added_count_ + 1, std::memory_order_release);
  }
  return byte_count;
}

std::span<const io::Segment> SendBuffer::peek_packet() const {
  const auto& segments = packets_[sent_count_ % kPacketCountMax].segments;
  return {segments.data(), segments.size()};
}

void SendBuffer::consume_bytes(std::size_t byte_count) {
  if (byte_count == io::count_bytes(peek_packet())) {
    ++sent_count_;
    return;
  }
  for (io::Segment& segment : packets_[sent_count_ % kPacketCountMax].segments) {
    const std::size_t consumed_bytes = std::min(byte_count, segment.bytes.size());
    segment.bytes = segment.bytes.subspan(consumed_bytes);
    byte_count -= consumed_bytes;
  }
}

void SendBuffer::release() {
  stop_sharing();
  sent_count_ = added_count_.load();
  for (Packet& packet : std::span{packets_.get(), kPacketCountMax}) packet.buffers.clear();
  is_claimed_ = false;
}

}  // namespace keel::agent
