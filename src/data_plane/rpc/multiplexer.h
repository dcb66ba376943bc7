#pragma once

#include <array>
#include <list>
#include <memory>
#include <vector>

#include "common/base/intrusive_list.h"
#include "data_plane/qos/core_scheduler.h"
#include "data_plane/rpc/handshake.h"
#include "data_plane/rpc/message_receiver.h"
#include "data_plane/rpc/message_sender.h"
#include "data_plane/rpc/statistics.h"
#include "data_plane/rpc/stream_port.h"

namespace keel::rpc {

class Connection;

// The way to a peer.
struct Path {
  io::PacketPort* port = nullptr;
  Endpoint peer;
};

// A received packet, whose size is that in its header.
struct IncomingPacket {
  PacketHeader header;
  MutableBytes bytes;
  Path source;
};

// The tag of the lists of Connections that wait to send.
struct OutputTag;

// What a connection has to send, in the order of urgency.
enum class OutputClass : std::uint8_t {
  kPrompt,   // Prompt messages, lost fragments or an acknowledgment.
  kFull,     // Bulk messages that fill a burst.
  kPartial,  // Fewer. While the core has other work, more may join them.
};

// What a Client and a Server have in common: the ports of one core, the jobs that receive from and
// send to them, and the table that finds a packet's connection. Only that core may use it.
class Multiplexer {
 public:
  // The low 16 bits of a connection_id are its index in the table, and the others are random.
  static constexpr std::size_t kConnectionCountMax = 1 << 16;

  Multiplexer(const Multiplexer&) = delete;
  Multiplexer& operator=(const Multiplexer&) = delete;

  const Statistics& get_statistics() const { return statistics_; }
  std::size_t get_connection_count() const { return connections_.size() - free_indexes_.size(); }

 protected:
  Multiplexer(qos::CoreScheduler& scheduler, BufferPool& buffers,
              std::unique_ptr<StreamPort> stream_port, const Offer& offer);
  virtual ~Multiplexer();

  TimerQueue& get_timers() const { return scheduler_.get_timers(); }
  TimePoint get_time() const { return scheduler_.get_time(); }
  io::PacketPort& add_port(std::unique_ptr<io::PacketPort> port);
  bool is_stream(const Path& path) const { return path.port == &stream_port_; }
  bool has_unread_input() const;

  // Returns the new connection_id. The table must not be full.
  std::uint32_t add_connection(Connection& connection);
  void remove_connection(std::uint32_t connection_id);
  Connection* find_connection(std::uint32_t connection_id) const;
  // Returns the table, whose free entries are null.
  std::span<Connection* const> get_connections() const { return connections_; }

  // Sends a packet of `packet_bytes` that belongs to no established connection: `body`, zeros and,
  // if there is a `key`, a server's tag.
  void send_handshake_packet(const Path& path, PacketType type, std::uint32_t connection_id,
                             Bytes body, std::size_t packet_bytes, PacketKey* key = nullptr);
  // Has the send job run, which also flushes the packets that have been queued outside it.
  void schedule_flush();
  void flush_ports();

  // Returns whether the port's next batch is more urgent than the core's other work.
  virtual bool on_packets(std::span<const IncomingPacket> packets) = 0;

  qos::CoreScheduler& scheduler_;
  Statistics statistics_;
  std::size_t batch_packet_count_ = 0;  // Of the last receive step.
  const KeyExchange key_exchange_;
  StreamPort& stream_port_;

 private:
  friend class Connection;

  struct Port final : io::SocketObserver {
    Port(Multiplexer& owner, std::unique_ptr<io::PacketPort> packet_port);
    void on_readable() override;

    Multiplexer& multiplexer;
    const std::unique_ptr<io::PacketPort> port;
    qos::Job receive_job;
    TimePoint receive_time;
  };
  using OutputList = IntrusiveList<Connection, OutputTag>;

  Duration receive_packets(Port& port);
  // Fills incoming_packets_, and returns the estimated cost of the batch.
  Duration read_batch(Port& port);
  OutputList& get_output_list(OutputClass output_class) {
    return output_lists_[static_cast<std::size_t>(output_class)];
  }
  void schedule_output(Connection& connection, OutputClass output_class);
  Duration send_prompt_output();
  Duration send_bulk_output(OutputClass output_class, qos::Job& job);
  void schedule_jobs();
  void sweep_connections();

  MessageSender::Pools sender_pools_;
  MessageReceiver::Pools receiver_pools_;
  std::list<Port> ports_;
  std::vector<IncomingPacket> incoming_packets_;  // Only a member so that its memory is reused.
  std::vector<Connection*> connections_;
  std::vector<const void*> key_addresses_;  // Of connections_, for prefetching.
  std::vector<std::uint16_t> free_indexes_;
  std::array<OutputList, 3> output_lists_;  // By OutputClass.
  bool is_in_job_ = false;  // The job sends the prompt output and flushes before it ends.
  bool has_queued_packets_ = false;
  qos::Job prompt_job_{[this] { return send_prompt_output(); }};
  qos::Job full_job_{[this] { return send_bulk_output(OutputClass::kFull, full_job_); }};
  qos::Job partial_job_{[this] { return send_bulk_output(OutputClass::kPartial, partial_job_); }};
  std::size_t sweep_index_ = 0;
  Timer sweep_timer_{[this] { sweep_connections(); }};
};

}  // namespace keel::rpc
