#include "simulation/world/simulated_connection.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/base/assert.h"

namespace keel::simulation {

SimulatedConnection::SimulatedConnection(SimulatedNetwork& owner, HostId source,
                                         const Endpoint& destination)
    : network(owner), endpoint(destination) {
  ends[0].host = source;
  ends[1].host = SimulatedNetwork::get_host(destination);
}

void SimulatedConnection::send_segment(int receiver_index, SegmentKind kind,
                                       std::size_t byte_count) {
  std::deque<Segment>& segments = ends[receiver_index].segments;
  TimePoint time = network.occupy_link(byte_count) + network.options_.latency.draw(network.random_);
  if (network.is_throttled(ends[0].host, ends[1].host, byte_count)) {
    if (!segments.empty()) time = std::max(time, segments.back().arrival_time);
    time += ThrottledLink::kRetransmissionTimeout;
  }
  if (!segments.empty() && segments.back().arrival_time >= time) {
    time = segments.back().arrival_time;
  } else {
    schedule_delivery(receiver_index, time);
  }
  segments.push_back({time, kind, byte_count});
}

void SimulatedConnection::schedule_delivery(int receiver_index, TimePoint time) {
  network.loop_.schedule(time - network.loop_.get_time(),
                         [connection = shared_from_this(), receiver_index] {
                           connection->deliver_segments(receiver_index);
                         });
}

void SimulatedConnection::deliver_segments(int receiver_index) {
  End& receiver = ends[receiver_index];
  if (!network.is_reachable(ends[1 - receiver_index].host, receiver.host)) return;
  while (!receiver.segments.empty() &&
         receiver.segments.front().arrival_time <= network.loop_.get_time()) {
    const Segment segment = receiver.segments.front();
    receiver.segments.pop_front();
    receive_segment(receiver_index, segment);
  }
  receiver.signal_readiness();
}

void SimulatedConnection::receive_segment(int receiver_index, const Segment& segment) {
  End& receiver = ends[receiver_index];
  if (receiver.is_closed) {
    if (segment.kind != SegmentKind::kReset) send_segment(1 - receiver_index, SegmentKind::kReset);
    return;
  }
  switch (segment.kind) {
    case SegmentKind::kOpen:
      if (const auto entry = network.listeners_.find(endpoint); entry != network.listeners_.end()) {
        receiver.is_connected = true;
        entry->second->enqueue_connection(shared_from_this());
        send_segment(0, SegmentKind::kOpenReply);
      } else {
        send_segment(0, SegmentKind::kReset);
        close_end(1, false);
      }
      break;
    case SegmentKind::kOpenReply:
      receiver.is_connected = true;
      break;
    case SegmentKind::kData:
      receiver.arrived_offset += segment.byte_count;
      break;
    case SegmentKind::kEnd:
      receiver.has_stream_ended = true;
      break;
    case SegmentKind::kReset:
      receiver.is_reset = true;
      break;
  }
}

void SimulatedConnection::close_end(int end_index, bool is_peer_notified) {
  End& end = ends[end_index];
  if (std::exchange(end.is_closed, true)) return;
  if (is_peer_notified) {
    const bool has_unread_bytes = end.read_offset < end.arrived_offset;
    send_segment(1 - end_index, has_unread_bytes ? SegmentKind::kReset : SegmentKind::kEnd);
  }
  if (ends[1 - end_index].is_closed) std::erase(network.connections_, shared_from_this());
}

std::size_t SimulatedConnection::get_send_capacity(int sender_index) const {
  if (!ends[sender_index].is_connected) return 0;
  const End& receiver = ends[1 - sender_index];
  const std::size_t buffered_bytes = receiver.bytes.size() - receiver.read_offset;
  return network.options_.buffer_bytes - std::min(network.options_.buffer_bytes, buffered_bytes);
}

SimulatedSocket::SimulatedSocket(NetworkInterface& interface,
                                 std::shared_ptr<SimulatedConnection> connection, int end_index)
    : connection_(std::move(connection)),
      end_index_(end_index),
      end_(connection_->ends[end_index]) {
  end_.interface = &interface;
  interface.sockets_.push_back(this);
}

SimulatedSocket::~SimulatedSocket() {
  std::erase(std::exchange(end_.interface, nullptr)->sockets_, this);
  connection_->close_end(end_index_, true);
}

void SimulatedSocket::set_observer(io::SocketObserver& observer) {
  observer_ = &observer;
  end_.signal_readiness();
}

void SimulatedSocket::set_read_interest(bool is_enabled) {
  has_read_interest_ = is_enabled;
  end_.signal_readiness();
}

io::TransferResult SimulatedSocket::receive(MutableBytes destination) {
  // recv() returns zero for an empty buffer, which a real socket reports as the end of the stream.
  KEEL_ASSERT(!destination.empty());
  if (end_.is_reset) return {.is_closed = true};
  std::size_t byte_count = std::min(destination.size(), end_.arrived_offset - end_.read_offset);
  if (byte_count == 0) return {.is_closed = end_.has_stream_ended};
  SimulatedNetwork& network = connection_->network;
  if (network.random_.draw_chance(network.options_.split_probability)) {
    byte_count = network.random_.draw_between(1, byte_count);
  }
  std::memcpy(destination.data(), &end_.bytes[end_.read_offset], byte_count);
  end_.read_offset += byte_count;
  if (2 * end_.read_offset >= end_.bytes.size()) {
    end_.bytes.erase(end_.bytes.begin(), end_.bytes.begin() + end_.read_offset);
    end_.arrived_offset -= std::exchange(end_.read_offset, 0);
  }
  connection_->ends[1 - end_index_].signal_readiness();
  return {.byte_count = byte_count};
}

io::TransferResult SimulatedSocket::send(Bytes source) {
  using SegmentKind = SimulatedConnection::SegmentKind;
  if (end_.is_reset) return {.is_closed = true};
  const std::size_t byte_count =
      std::min(source.size(), connection_->get_send_capacity(end_index_));
  if (byte_count < source.size()) has_write_interest_ = true;
  if (byte_count == 0) return {};
  const int receiver_index = 1 - end_index_;
  std::vector<std::byte>& bytes = connection_->ends[receiver_index].bytes;
  bytes.insert(bytes.end(), source.begin(), source.begin() + byte_count);
  SimulatedNetwork& network = connection_->network;
  std::size_t first_byte_count = 0;
  if (network.random_.draw_chance(network.options_.split_probability)) {
    first_byte_count = network.random_.draw_below(byte_count);
    connection_->send_segment(receiver_index, SegmentKind::kData, first_byte_count);
  }
  connection_->send_segment(receiver_index, SegmentKind::kData, byte_count - first_byte_count);
  return {.byte_count = byte_count};
}

void SimulatedSocket::notify_observer() {
  if (is_writable()) {
    has_write_interest_ = false;
    observer_->on_writable();
  }
  if (is_readable()) observer_->on_readable();
}

bool SimulatedSocket::is_readable() const {
  return has_read_interest_ &&
         (end_.read_offset < end_.arrived_offset || end_.has_stream_ended || end_.is_reset);
}

bool SimulatedSocket::is_writable() const {
  return has_write_interest_ && (end_.is_reset || connection_->get_send_capacity(end_index_) > 0);
}

SimulatedListener::SimulatedListener(NetworkInterface& interface, const Endpoint& endpoint)
    : interface_(interface), endpoint_(endpoint) {
  const bool is_port_free = interface_.network_.listeners_.emplace(endpoint, this).second;
  KEEL_ASSERT(is_port_free);
  interface_.listeners_.push_back(this);
}

SimulatedListener::~SimulatedListener() {
  for (const auto& connection : backlog_) connection->close_end(1, true);
  interface_.network_.listeners_.erase(endpoint_);
  std::erase(interface_.listeners_, this);
}

void SimulatedListener::set_observer(io::SocketObserver& observer) {
  observer_ = &observer;
  interface_.may_be_ready_ = true;
}

std::unique_ptr<io::Socket> SimulatedListener::accept() {
  if (backlog_.empty()) return nullptr;
  auto socket = std::make_unique<SimulatedSocket>(interface_, std::move(backlog_.front()), 1);
  backlog_.pop_front();
  return socket;
}

void SimulatedListener::enqueue_connection(std::shared_ptr<SimulatedConnection> connection) {
  backlog_.push_back(std::move(connection));
  interface_.may_be_ready_ = true;
}

}  // namespace keel::simulation
