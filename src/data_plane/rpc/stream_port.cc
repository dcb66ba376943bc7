#include "data_plane/rpc/stream_port.h"

#include "data_plane/rpc/packet.h"

namespace keel::rpc {
namespace {

using PacketSize = std::uint16_t;

constexpr std::size_t kReceiveBufferBytes = 128 << 10;

}  // namespace

StreamPort::StreamPort(const TimerQueue& timers, io::Network& network)
    : timers_(timers), network_(&network) {}

StreamPort::StreamPort(const TimerQueue& timers, std::unique_ptr<io::Listener> listener)
    : timers_(timers), listener_(std::move(listener)) {
  listener_->set_observer(*this);
}

void StreamPort::Stream::on_writable() {
  is_socket_full = false;
  link_once(port.unflushed_streams_, *this);
  port.observer_->on_readable();  // Its call of receive_packets flushes.
}

void StreamPort::on_readable() {
  has_pending_stream_ = true;
  observer_->on_readable();
}

void StreamPort::mark_ready(Stream& stream) {
  link_once(ready_streams_, stream);
  observer_->on_readable();
}

void StreamPort::open_stream(const Endpoint& destination) {
  if (network_ != nullptr && !streams_.contains(destination))
    add_stream(destination, network_->connect(destination));
}

void StreamPort::close_idle_streams() {
  while (has_streams() &&
         streams_by_receive_time_.front().receive_time + kIdleTimeout <= timers_.get_time()) {
    close_stream(streams_by_receive_time_.front());
  }
}

void StreamPort::accept_stream() {
  auto socket = listener_->accept();
  if (!socket) return;
  if (streams_.size() == kStreamCountMax) close_stream(streams_by_receive_time_.front());
  Endpoint source{.address = {0xff}};  // A multicast address.
  MutableBytes suffix = std::as_writable_bytes(std::span{source.address}).last(8);
  put_object(suffix, ++accepted_count_);
  add_stream(source, std::move(socket));
}

StreamPort::Stream& StreamPort::add_stream(const Endpoint& peer,
                                           std::unique_ptr<io::Socket> socket) {
  Stream& stream = streams_.try_emplace(peer, *this, peer).first->second;
  stream.socket = std::move(socket);
  stream.socket->set_observer(stream);
  stream.receive_time = timers_.get_time();
  streams_by_receive_time_.push_back(stream);
  return stream;
}

void StreamPort::close_stream(Stream& stream) {
  output_bytes_ -= stream.output.size();
  streams_.erase(Endpoint{stream.peer});
}

std::span<const io::ReceivedPacket> StreamPort::receive_packets() {
  received_packets_.clear();
  flush_packets();
  if (std::exchange(has_pending_stream_, false)) accept_stream();
  if (ready_streams_.empty()) return {};
  if (Stream& stream = take_front(ready_streams_); !read_stream(stream)) {
    const Endpoint peer = stream.peer;
    close_stream(stream);
    on_stream_end(peer);
  }
  if (!ready_streams_.empty()) observer_->on_readable();
  return received_packets_;
}

bool StreamPort::read_stream(Stream& stream) {
  receive_buffer_.resize(kReceiveBufferBytes);
  MutableBytes input{receive_buffer_};
  std::ranges::copy(stream.partial_packet, input.begin());
  const auto [byte_count, is_closed] =
      stream.socket->receive(input.subspan(stream.partial_packet.size()));
  input = input.first(stream.partial_packet.size() + byte_count);
  PacketSize size = 0;
  for (Bytes rest = input; take_object(rest, size); rest = input) {
    if (size == 0 || size > kPacketBytesMax) return false;
    if (size > rest.size()) break;
    received_packets_.push_back({input.subspan(sizeof(size), size), stream.peer});
    input = input.subspan(sizeof(size) + size);
  }
  stream.partial_packet.assign(input.begin(), input.end());
  if (!received_packets_.empty()) {
    stream.receive_time = timers_.get_time();
    stream.ListNode<IdleTag>::unlink();
    streams_by_receive_time_.push_back(stream);
  }
  return !is_closed;
}

MutableBytes StreamPort::start_packet(const Endpoint& destination, std::size_t bytes_max) {
  destination_ = destination;
  started_packet_.resize(sizeof(PacketSize) + kPacketBytesMax);
  return MutableBytes{started_packet_}.subspan(sizeof(PacketSize), bytes_max);
}

void StreamPort::queue_packet(std::size_t byte_count) {
  open_stream(destination_);
  if (!streams_.contains(destination_)) return;
  Stream& stream = streams_.at(destination_);
  if (stream.output.size() >= kStreamOutputBytesMax ||
      (output_bytes_ >= kOutputBytesMax && stream.is_socket_full)) {
    return;
  }
  const Bytes record = Bytes{started_packet_}.first(sizeof(PacketSize) + byte_count);
  MutableBytes prefix{started_packet_};
  put_object(prefix, static_cast<PacketSize>(byte_count));
  stream.output.insert(stream.output.end(), record.begin(), record.end());
  output_bytes_ += record.size();
  if (!stream.is_socket_full) link_once(unflushed_streams_, stream);
}

void StreamPort::flush_packets() {
  while (!unflushed_streams_.empty()) {
    Stream& stream = take_front(unflushed_streams_);
    if (stream.output.empty()) continue;
    const auto [byte_count, is_closed] = stream.socket->send(stream.output);
    if (is_closed) {
      close_stream(stream);
      continue;
    }
    output_bytes_ -= byte_count;
    stream.is_socket_full = byte_count < stream.output.size();
    if (stream.is_socket_full) {
      stream.output.erase(stream.output.begin(), stream.output.begin() + byte_count);
    } else {
      stream.output = std::vector<std::byte>{};  // An idle stream keeps no memory.
    }
  }
}

}  // namespace keel::rpc
