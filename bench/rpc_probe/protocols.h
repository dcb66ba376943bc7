#pragma once

#include <functional>

#include "common/base/assert.h"
#include "data_plane/rpc/client_connection.h"
#include "data_plane/rpc/server.h"
#include "timed_core.h"

// Each protocol has a Server, and a Client that sends it reads or writes. Like a shard, a server
// fills a buffer for each read and keeps the data of each write in one.

namespace keel::rpc_probe {

struct Workload {
  bool is_write = false;
  bool is_bulk = false;
  std::uint32_t block_count = 1;
  std::size_t peer_count = 1;
  std::size_t depth = 1;

  std::uint32_t get_request_block_count() const { return is_write ? block_count : 0; }
  std::uint32_t get_reply_block_count() const { return is_write ? 0 : block_count; }
};

// As large as a frame's header and the body of a read's reply.
inline constexpr std::array<std::byte, 96> kHead{};

inline Buffer fill_buffer(BufferPool& buffers, std::uint32_t block_count) {
  static const std::vector<std::byte> media(kChunkBytes, std::byte{1});
  return buffers.copy(Bytes{media}.first(block_count * kBlockBytes));
}

using ReplyCallback = std::function<void()>;

struct RpcProtocol {
  class Server {
   public:
    Server(TimedCore& core, std::unique_ptr<io::Listener> listener, const Workload& workload)
        : server_(core.scheduler, core.buffers, std::move(listener), {},
                  [&core, &workload](rpc::ServerConnection& connection) {
                    connection.mark_authenticated();
                    return std::make_unique<Handler>(core, connection, workload);
                  }) {}

   private:
    struct Handler final : rpc::RequestHandler {
      Handler(TimedCore& server_core, rpc::ServerConnection& client, const Workload& requests)
          : core(server_core), connection(client), workload(requests) {}

      void on_request(const rpc::Message& request) override {
        const Buffer data =
            request.buffer ? request.buffer->share() : core.buffers.copy(request.data);
        KEEL_ASSERT(data.get_block_count() == workload.get_request_block_count());
        connection.send_reply({kHead}, fill_buffer(core.buffers, workload.get_reply_block_count()),
                              {.urgency = request.urgency});
      }

      TimedCore& core;
      rpc::ServerConnection& connection;
      const Workload& workload;
    };

    rpc::Server server_;
  };

  class Client final : private rpc::ConnectionObserver {
   public:
    Client(TimedCore& core, const Endpoint& server, const Workload& workload,
           ReplyCallback& callback)
        : workload_(workload),
          callback_(callback),
          client_(core.scheduler, core.buffers, core, {}),
          last_writes_(workload.peer_count) {
      while (connections_.size() < workload.peer_count) {
        rpc::ConnectionObserver& observer = *this;
        connections_.push_back(std::make_unique<rpc::ClientConnection>(client_, server, observer));
        while (!connections_.back()->is_established()) core.run_once();
      }
    }

    void send_request(std::size_t peer_index, const Buffer& data) {
      rpc::ClientConnection& connection = *connections_[peer_index];
      connection.prefetch();
      const rpc::MessageId id =
          connection.send_request({kHead}, data,
                                  {workload_.is_bulk ? rpc::Urgency::kBulk : rpc::Urgency::kPrompt,
                                   last_writes_[peer_index]});
      if (workload_.is_write) last_writes_[peer_index] = id;
    }

   private:
    void on_established() override {}
    void on_reply(const rpc::Message& reply) override {
      KEEL_ASSERT(reply.data.size() == workload_.get_reply_block_count() * kBlockBytes);
      callback_();
    }
    void on_disconnect() override { KEEL_ASSERT(false); }

    const Workload& workload_;
    ReplyCallback& callback_;
    rpc::Client client_;
    std::vector<rpc::MessageId> last_writes_;
    std::vector<std::unique_ptr<rpc::ClientConnection>> connections_;
  };
};

// The limit: the same bytes in as few packets, without a MAC, reassembly or any state. The first
// byte of a packet says whether it ends a message. A lost packet would stop it.
struct BareProtocol {
  class End : private io::SocketObserver {
   public:
    End(TimedCore& core, std::unique_ptr<io::PacketPort> port,
        std::function<void(const Endpoint&)> handle_message)
        : core_(core), port_(std::move(port)), handle_message_(std::move(handle_message)) {
      port_->set_observer(*this);
    }

    void send_message(const Endpoint& destination, const Buffer& data) {
      const std::size_t bytes_max = port_->get_packet_bytes_max(destination);
      Bytes rest = data.get_bytes();
      for (std::size_t head_bytes = kHead.size(); head_bytes + rest.size() > 0; head_bytes = 0) {
        const MutableBytes packet = port_->start_packet(destination, bytes_max);
        const std::size_t data_bytes = std::min(rest.size(), bytes_max - head_bytes - 1);
        std::copy_n(rest.begin(), data_bytes, packet.begin() + 1 + head_bytes);
        rest = rest.subspan(data_bytes);
        packet[0] = std::byte{rest.empty()};
        port_->queue_packet(1 + head_bytes + data_bytes);
      }
      core_.scheduler.schedule(send_job_, qos::Priority::kHighest);
    }

   private:
    void on_readable() override { core_.scheduler.schedule(receive_job_, qos::Priority::kHighest); }

    TimedCore& core_;
    const std::unique_ptr<io::PacketPort> port_;
    const std::function<void(const Endpoint&)> handle_message_;
    qos::Job receive_job_{[this] {
      for (const io::ReceivedPacket& packet : port_->receive_packets()) {
        if (packet.bytes[0] != std::byte{}) handle_message_(packet.source);
      }
      return Duration{};
    }};
    qos::Job send_job_{[this] {
      port_->flush_packets();
      return Duration{};
    }};
  };

  class Server {
   public:
    Server(TimedCore& core, std::unique_ptr<io::Listener> listener, const Workload& workload)
        : end_(
              core, listener->open_packet_port(), [this, &core, &workload](const Endpoint& source) {
                const Buffer data = fill_buffer(core.buffers, workload.block_count);
                workload.is_write ? end_.send_message(source, {}) : end_.send_message(source, data);
              }) {}

   private:
    End end_;
  };

  class Client {
   public:
    Client(TimedCore& core, const Endpoint& server, const Workload& /*workload*/,
           ReplyCallback& callback)
        : server_(server),
          end_(core, core.open_packet_port(kAnyIpv4Endpoint),
               [&callback](const Endpoint& /*source*/) { callback(); }) {}

    void send_request(std::size_t /*peer_index*/, const Buffer& data) {
      end_.send_message(server_, data);
    }

   private:
    const Endpoint server_;
    End end_;
  };
};

}  // namespace keel::rpc_probe
