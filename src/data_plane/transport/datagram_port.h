#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>

#include "common/io/packet_port.h"
#include "data_plane/qos/core_scheduler.h"
#include "data_plane/wire/datagram.h"

namespace keel::transport {

// The UDP socket that the connections of one core share. It must outlive their DatagramRoutes.
class DatagramPort final : private io::SocketObserver {
 public:
  class Receiver {
   public:
    virtual ~Receiver() = default;

    // May destroy the receiver and its route.
    virtual void on_datagram(const wire::DatagramHeader& header, Bytes payload) = 0;
  };

  // One connection's use of the port.
  class Route {
   public:
    // A shard's route has no `peer` at first: it answers to the source of the latest datagram.
    Route(DatagramPort& port, Receiver& receiver, const wire::Challenge& challenge,
          const Endpoint& peer);
    Route(const Route&) = delete;
    Route& operator=(const Route&) = delete;
    ~Route();

    const DatagramPort& get_port() const { return port_; }
    // Fills in the challenge and the sender.
    void send(wire::DatagramHeader header, Bytes payload = {}) const {
      send_to(peer_, header, payload);
    }
    // A padded probe is as large as a write, so it also fails on a path that drops IP fragments.
    void send_padded_probe() const;

   private:
    friend class DatagramPort;

    void send_to(const Endpoint& destination, wire::DatagramHeader header, Bytes payload) const;

    DatagramPort& port_;
    Receiver& receiver_;
    const wire::Challenge challenge_;
    Endpoint peer_;
    std::uint64_t peer_frame_count_ = 0;  // The highest DatagramHeader::sent_frame_count.
  };

  // `sender` is this core's role. Without a `socket`, every datagram is lost.
  DatagramPort(qos::CoreScheduler& scheduler, std::unique_ptr<io::PacketPort> socket,
               wire::Sender sender);

  bool is_shard() const { return sender_ == wire::Sender::kShard; }
  bool has_unread_input() const { return receive_job_.is_linked(); }
  // Whether more datagrams were waiting than the last step could take.
  bool has_backlog() const { return has_unread_input() && was_batch_full_; }

 private:
  void on_readable() override;
  Duration receive_datagrams();
  void deliver_datagram(const io::ReceivedPacket& datagram);

  qos::CoreScheduler& scheduler_;
  const std::unique_ptr<io::PacketPort> socket_;
  const wire::Sender sender_;
  qos::Job receive_job_{[this] { return receive_datagrams(); }};
  TimePoint receive_time_;
  bool was_batch_full_ = false;
  absl::flat_hash_map<wire::Challenge, Route*> routes_;
};

}  // namespace keel::transport
