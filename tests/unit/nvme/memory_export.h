#pragma once

#include <deque>
#include <list>
#include <string>

#include "front_ends/nvme/export.h"
#include "front_ends/nvme/initiator.h"
#include "unit/exports/memory_volume.h"
#include "unit/nbd/memory_socket.h"

namespace keel::nvme {

using nbd::Channel;

// An export whose volume and hosts are in memory. It runs the handshakes, and fences each host
// whose NQN starts with "replaced".
class MemoryExport : private io::SocketObserver {
 private:
  std::deque<Channel> channels_;

 public:
  MemoryExport(exports::Server& server, exports::MemoryVolume initial_volume)
      : volume(std::move(initial_volume)), nvme_export(server, "public", "serial", volume) {}

  Channel& connect() {
    Channel& channel = channels_.emplace_back();
    handshakes_.push_back({std::make_unique<nbd::MemorySocket>(channel)});
    handshakes_.back().socket->set_observer(*this);  // So the channel counts as open.
    return channel;
  }

  // Does what the gateway and a reactor do in each iteration.
  void deliver_readiness() {
    handshakes_.remove_if([this](PendingConnection& connection) {
      const Handshake::State state = connection.handshake.receive_input(*connection.socket);
      if (state == Handshake::State::kSucceeded) {
        ConnectRequest request = connection.handshake.get_request();
        request.is_fenced = request.host_nqn.starts_with("replaced");
        nvme_export.add_connection(std::move(connection.socket), std::move(request));
      }
      return state != Handshake::State::kIncomplete;
    });
    for (Channel& channel : channels_) channel.deliver_readiness();
  }

  exports::MemoryVolume volume;
  Export nvme_export;

 private:
  struct PendingConnection {
    std::unique_ptr<io::Socket> socket;
    Handshake handshake;
  };

  void on_readable() override {}

  std::list<PendingConnection> handshakes_;
};

template <Packed T>
void write_pdu(Channel& channel, PduType type, const T& header, Bytes data = {},
               const PduFormat& format = {}) {
  Message message;
  message.append_pdu(format, type, header, data);
  for (const io::Segment& segment : message.get_segments()) channel.write(segment.bytes);
}

// Writes a command with `data` in its capsule.
inline void write_command(Channel& channel, Submission submission, Bytes data = {},
                          const PduFormat& format = {}) {
  if (!data.empty()) {
    submission.data = {.length_bytes = static_cast<std::uint32_t>(data.size()),
                       .type = DescriptorType::kInCapsule};
  }
  write_pdu(channel, PduType::kCommand, submission, data, format);
}

struct ConnectParameters {
  std::uint16_t queue_id = 0;
  std::uint16_t controller_id = kAnyControllerId;
  std::uint32_t queue_depth = 16;
  std::string host_nqn = "host";
  Initialization initialization{};
};

inline void write_handshake(Channel& channel, const ConnectParameters& parameters) {
  write_pdu(channel, PduType::kInitializeRequest, parameters.initialization);
  ConnectData data{.controller_id = parameters.controller_id};
  parameters.host_nqn.copy(data.host_nqn.data(), data.host_nqn.size());
  write_command(
      channel,
      make_fabrics_command(FabricsType::kConnect, std::uint32_t{parameters.queue_id} << 16,
                           parameters.queue_depth - 1),
      get_object_bytes(data), {parameters.initialization.digests});
}

inline Submission make_configuration(std::uint32_t value) {
  return make_fabrics_command(FabricsType::kPropertySet, 0,
                              static_cast<std::uint32_t>(Property::kConfiguration), value);
}

}  // namespace keel::nvme
