#include "data_plane/transport/datagram_port.h"

#include <cstring>

#include "common/base/prefetch.h"
#include "data_plane/transport/transfer_cost.h"

namespace keel::transport {
namespace {

constexpr std::array<std::byte, kBlockBytes + 256> kProbePadding{};
constexpr Duration kReceiveInterval = 3 * qos::CoreScheduler::kStepCost;
// A route is at the start of its connection, and a request uses this much of a shard's connection.
constexpr std::size_t kConnectionBytes = 22 * kCacheLineBytes;

}  // namespace

DatagramPort::Route::Route(DatagramPort& port, Receiver& receiver, const wire::Challenge& challenge,
                           const Endpoint& peer)
    : port_(port), receiver_(receiver), challenge_(challenge), peer_(peer) {
  port_.routes_[challenge_] = this;
}

DatagramPort::Route::~Route() { port_.routes_.erase(challenge_); }

void DatagramPort::Route::send_to(const Endpoint& destination, wire::DatagramHeader header,
                                  Bytes payload) const {
  header.challenge = challenge_;
  header.sender = port_.sender_;
  if (!port_.socket_) return;
  if (!port_.is_shard()) port_.routes_.prefetch(challenge_);  // For the reply.
  const MutableBytes packet =
      port_.socket_->start_packet(destination, sizeof header + payload.size());
  std::memcpy(packet.data(), &header, sizeof header);
  if (!payload.empty()) std::memcpy(&packet[sizeof header], payload.data(), payload.size());
  port_.socket_->queue_packet(packet.size());
  port_.socket_->flush_packets();
}

void DatagramPort::Route::send_padded_probe() const {
  send({.kind = wire::DatagramKind::kProbe}, kProbePadding);
}

DatagramPort::DatagramPort(qos::CoreScheduler& scheduler, std::unique_ptr<io::PacketPort> socket,
                           wire::Sender sender)
    : scheduler_(scheduler), socket_(std::move(socket)), sender_(sender) {
  if (socket_) socket_->set_observer(*this);
}

// A datagram's priority is known only once it has been read. But on a busy core one is always
// waiting, so the requests of the last batch first get some time to finish.
void DatagramPort::on_readable() {
  if (scheduler_.get_time() >= receive_time_ + kReceiveInterval) {
    scheduler_.schedule(receive_job_, qos::Priority::kHighest);
  } else {
    scheduler_.schedule(receive_job_, qos::Priority::kLowestTier, kReceiveInterval);
  }
}

Duration DatagramPort::receive_datagrams() {
  scheduler_.end_poll();
  receive_time_ = scheduler_.get_time();
  const std::span datagrams = socket_->receive_packets();
  was_batch_full_ = datagrams.size() >= io::PacketPort::kBatchPacketCount;
  Duration cost{};
  for (const io::ReceivedPacket& datagram : datagrams) {
    deliver_datagram(datagram);
    cost += get_receive_cost(datagram.bytes.size());
  }
  return cost;
}

void DatagramPort::deliver_datagram(const io::ReceivedPacket& datagram) {
  wire::DatagramHeader header;
  if (datagram.bytes.size() > wire::kDatagramBytesMax) return;
  if (!wire::BodyReader{datagram.bytes}.read(header) || header.sender == sender_) return;
  const auto entry = routes_.find(header.challenge);
  if (entry == routes_.end()) return;
  Route& route = *entry->second;
  if (is_shard()) prefetch_bytes(&route, kConnectionBytes);
  // A replayed datagram must not redirect the replies, so a probe's source gets only the echo.
  const Bytes payload = datagram.bytes.subspan(sizeof(header));
  if (is_shard() && header.kind == wire::DatagramKind::kProbe)
    route.send_to(datagram.source, {.kind = wire::DatagramKind::kProbe}, payload);
  if (is_shard() && header.sent_frame_count > route.peer_frame_count_) {
    route.peer_frame_count_ = header.sent_frame_count;
    route.peer_ = datagram.source;
  }
  route.receiver_.on_datagram(header, payload);
}

}  // namespace keel::transport
