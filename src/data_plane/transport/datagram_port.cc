#include "data_plane/transport/datagram_port.h"

#include "data_plane/transport/transfer_cost.h"

namespace keel::transport {
namespace {

constexpr std::array<std::byte, kBlockBytes + 256> kProbePadding{};

}  // namespace

DatagramPort::Route::Route(DatagramPort& port, Receiver& receiver, const wire::Challenge& challenge,
                           const Endpoint& peer)
    : port_(port), receiver_(receiver), challenge_(challenge), peer_(peer) {
  port_.routes_[challenge_] = this;
}

DatagramPort::Route::~Route() { port_.routes_.erase(challenge_); }

void DatagramPort::Route::send_frames(std::uint64_t frame_index, Bytes frames) const {
  const wire::DatagramHeader header{challenge_, frame_index, port_.sender_};
  port_.socket_->send(peer_, get_object_bytes(header), frames);
}

void DatagramPort::Route::send_probe() const {
  const wire::DatagramHeader header{
      .challenge = challenge_, .sender = port_.sender_, .is_probe = 1};
  if (port_.socket_) port_.socket_->send(peer_, get_object_bytes(header), kProbePadding);
}

DatagramPort::DatagramPort(qos::CoreScheduler& scheduler,
                           std::unique_ptr<io::DatagramSocket> socket, wire::Sender sender)
    : scheduler_(scheduler), socket_(std::move(socket)), sender_(sender) {
  if (socket_) socket_->set_observer(*this);
}

// A datagram's priority is known only once it has been read.
void DatagramPort::on_readable() { scheduler_.schedule(receive_job_, qos::Priority::kHighest); }

Duration DatagramPort::receive_datagrams() {
  scheduler_.end_poll();
  const std::span datagrams = socket_->receive(
      {storage_.get(), kBatchSize * wire::kDatagramBytesMax}, wire::kDatagramBytesMax);
  was_batch_full_ = datagrams.size() == kBatchSize;
  Duration cost{};
  for (const io::ReceivedDatagram& datagram : datagrams) {
    deliver_datagram(datagram);
    cost += get_receive_cost(datagram.bytes.size());
  }
  return cost;
}

void DatagramPort::deliver_datagram(const io::ReceivedDatagram& datagram) {
  wire::DatagramHeader header;
  if (!wire::BodyReader{datagram.bytes}.read(header) || header.sender == sender_) return;
  const auto entry = routes_.find(header.challenge);
  if (entry == routes_.end()) return;
  Route& route = *entry->second;
  // A replayed datagram must not redirect the replies. A probe's source gets only the echo, because
  // the next datagram with frames sets the peer again.
  if (is_shard() && (header.frame_index > route.frame_index_ || header.is_probe != 0)) {
    route.frame_index_ = std::max(route.frame_index_, header.frame_index);
    route.peer_ = datagram.source;
  }
  route.receiver_.on_datagram(header, datagram.bytes.subspan(sizeof(header)));
}

}  // namespace keel::transport
