#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/io/network.h"
#include "data_plane/qos/core_scheduler.h"
#include "data_plane/transport/datagram_port.h"
#include "data_plane/transport/output_queue.h"
#include "data_plane/transport/reorder_buffer.h"

namespace keel::transport {

// What the connections of one core share.
struct ConnectionContext {
  explicit ConnectionContext(qos::CoreScheduler& core_scheduler);

  qos::CoreScheduler& scheduler;
  // One receive buffer stays in the cache, and an idle connection needs none.
  const std::unique_ptr<std::byte[]> receive_buffer;
};

// A reliable, ordered exchange of frames over one TCP socket. While few frames are in flight, they
// travel in datagrams instead, which take less CPU time. See journal/datagrams.md.
//
// Receiving and sending are jobs of the core's scheduler. The kernel's time for a packet hardly
// depends on its size, so bulk frames wait for others to share it. See journal/batching.md.
class Connection : private io::SocketObserver, private DatagramPort::Receiver {
 public:
  // The largest payload that passes through the TCP stack as one packet, with room for IPv6.
  static constexpr std::size_t kPacketBytes = (64 << 10) - 128;
  static constexpr Duration kSlackMax = 4ms;  // See wire::FrameHeader::slack_us.

  // The connection stops receiving while more than `unsent_bytes_max` wait for the peer to read.
  Connection(ConnectionContext& context, std::size_t unsent_bytes_max);

  // Copies the frame, and fills in its sizes and checksum. Drops it if there is no socket.
  void send(const wire::FrameHeader& header, std::initializer_list<Bytes> body = {},
            Segments data = {}, qos::Priority priority = qos::Priority::kBulk);
  // Likewise, with the priority of `header`. It may share `data`, which must not change afterwards.
  void send_buffer(const wire::FrameHeader& header, std::initializer_list<Bytes> body,
                   const Buffer& data);
  // Input is read with the priority of the connection's most urgent recent request.
  void record_request_priority(qos::Priority priority);
  qos::Priority get_input_priority() const { return input_priority_.get(); }
  std::uint64_t get_received_frame_count() const { return received_frame_count_; }

 protected:
  // Includes the frames that wait to be sent.
  std::uint64_t get_sent_frame_count() const { return output_.get_frame_count(); }
  bool has_socket() const { return socket_ != nullptr; }
  void attach_socket(std::unique_ptr<io::Socket> socket);
  // Allows datagrams until the next disconnect. A client sends them once the shard has echoed a
  // padded probe, and a shard while the client's latest frame came in one.
  void attach_port(DatagramPort& port, const wire::Challenge& challenge, const Endpoint& peer = {});
  // Closes the socket and calls on_disconnect. It must not be called from on_frame.
  void disconnect();

  void postpone_padded_probe(TimePoint time) { next_probe_time_ = time; }
  // Uses only the stream until the shard echoes another padded probe.
  void suspend_datagrams() { may_send_datagrams_ = false; }
  // The shard's echo does not wait for a segment that the stream has lost. This probe has no
  // padding, because every connection behind a queue adds some to that queue.
  void send_probe() const { route_->send({.kind = wire::DatagramKind::kProbe}); }
  // Its echo also shows that the path carries a block in each direction.
  void send_padded_probe() const { route_->send_padded_probe(); }
  bool has_unread_datagrams() const { return route_ && route_->get_port().has_unread_input(); }

  // In on_frame: returns an upper bound on how long the frame has waited in the TCP socket.
  Duration get_input_age() const;
  // Whether this core has yet to read input that has arrived, or to send output that is due.
  bool is_waiting_for_core() const;

  // kAfterLoss is a datagram that reveals a missing frame in either direction.
  enum class Input : std::uint8_t { kStream, kDatagram, kAfterLoss };
  virtual void on_receive(Input /*input*/) {}
  virtual void on_datagram_sent() {}
  virtual void on_probe_echo() {}
  // Returns false if the frame violates the protocol, which disconnects.
  virtual bool on_frame(const wire::Frame& frame) = 0;
  // May destroy the connection.
  virtual void on_disconnect() = 0;

 private:
  // The frames that have been added since the last send.
  struct Batch {
    TimePoint start_time = kNever;
    TimePoint slack_end = kNever;  // The earliest of the frames'.
    qos::Priority priority = qos::Priority::kBulk;
    std::size_t due_bytes = 0;  // Unsent, up to the end of the last frame that must not wait.
    bool needs_stream = false;
  };

  void on_readable() final;
  void on_writable() final;
  void on_datagram(const wire::DatagramHeader& header, Bytes payload) final;

  bool is_shard() const { return route_ && route_->get_port().is_shard(); }
  Duration receive_stream();
  // Handles the buffered datagrams that are now in order. Returns false if one is invalid.
  bool handle_early_datagrams();
  bool handle_datagram_frames(Bytes frames);
  void request_repeat();
  // Consumes the complete frames at the front of `input`, until received_frame_count_ reaches
  // `frame_count_max`. Returns false if one is invalid.
  bool handle_frames(Bytes& input, std::uint64_t frame_count_max = UINT64_MAX);
  bool handle_frame(const wire::Frame& frame);

  void add_to_batch(const wire::FrameHeader& header, qos::Priority priority);
  void schedule_output();
  Duration send_output();
  Duration send_stream();
  void update_read_interest();

  qos::CoreScheduler& scheduler_;
  std::byte* const receive_buffer_;
  const std::size_t unsent_bytes_max_;
  std::unique_ptr<io::Socket> socket_;
  bool is_socket_full_ = false;
  bool is_receiving_ = true;
  bool may_send_datagrams_ = false;
  std::optional<DatagramPort::Route> route_;

  std::uint64_t received_frame_count_ = 0;
  ReorderBuffer reorder_buffer_;
  qos::RecentPriority input_priority_{10ms};

  OutputQueue output_;
  Batch batch_;
  qos::Job send_job_{[this] { return send_output(); }};
  Timer slack_timer_{[this] { schedule_output(); }};

  qos::Job receive_job_{[this] { return receive_stream(); }};
  TimePoint unread_input_time_ = kNever;   // From when the socket is readable until it is empty.
  std::vector<std::byte> buffered_input_;  // From the stream, and not yet handled.
  bool has_buffered_frames_ = false;       // Otherwise it is at most a part of one.
  TimePoint next_probe_time_;
  Timer repeat_timer_{[this] { request_repeat(); }};
};

}  // namespace keel::transport
