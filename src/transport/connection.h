#pragma once

#include <initializer_list>
#include <memory>
#include <vector>

#include "io/network.h"
#include "transport/output_batch.h"
#include "transport/service_queue.h"
#include "wire/frame.h"

namespace keel::transport {

class ConnectionSet;
struct ReadableTag;
struct UnflushedTag;

using Segments = std::span<const Bytes>;

// Frames over one socket. Frames share system calls, as OutputBatch decides.
class Connection : private io::SocketObserver,
                   public ServiceEntry<ReadableTag>,
                   public ListNode<UnflushedTag> {
 public:
  // The connection stops receiving while more than `unsent_bytes_max` wait for the peer to read.
  Connection(ConnectionSet& set, std::size_t unsent_bytes_max);

  // Copies the frame, and fills in its sizes and checksum. Drops it if there is no socket.
  void send(wire::FrameHeader header, std::initializer_list<Bytes> body = {}, Segments data = {});
  // Has the frames sent so far leave with the next flush, even if the core is busy.
  void expedite();

 protected:
  // A backlogged connection has so many requests waiting on this side that receiving more is not
  // urgent.
  void set_backlogged(bool is_backlogged);

  bool has_socket() const { return socket_ != nullptr; }
  void attach_socket(std::unique_ptr<io::Socket> socket);
  // Closes the socket and calls on_disconnect. It must not be called from on_frame.
  void disconnect();

  virtual void on_receive() {}
  // Returns false if the frame violates the protocol, which disconnects.
  virtual bool on_frame(const wire::Frame& frame) = 0;
  // May destroy the connection.
  virtual void on_disconnect() = 0;

 private:
  friend class ConnectionSet;

  void on_readable() final;
  void on_writable() final;

  void receive(MutableBytes scratch);
  // Consumes the complete frames at the front of `input`. Returns false if one is invalid.
  bool handle_frames(Bytes& input);
  std::size_t get_unsent_bytes() const { return output_.size() - sent_bytes_; }
  std::size_t get_due_bytes() const;
  void flush();
  void update_read_interest();

  ConnectionSet& set_;
  const std::size_t unsent_bytes_max_;
  std::unique_ptr<io::Socket> socket_;
  std::vector<std::byte> partial_frame_;
  std::vector<std::byte> output_;
  std::size_t sent_bytes_ = 0;  // The prefix of output_ that the socket has taken.
  OutputBatch batch_;
  bool is_socket_full_ = false;
  bool is_receiving_ = true;
  bool is_backlogged_ = false;
};

// The connections of one core. They share one receive buffer, which therefore stays in the cache,
// and an idle connection needs none.
class ConnectionSet {
 public:
  ConnectionSet();

  // Each serves a bounded number of connections, and returns whether it served any.
  bool receive(TimePoint now);
  bool flush(TimePoint now);

  bool has_work() const { return !readable_.is_empty() || !unflushed_.empty(); }

 private:
  friend class Connection;

  std::unique_ptr<std::byte[]> scratch_;
  ServiceQueue<Connection, ReadableTag> readable_;
  IntrusiveList<Connection, UnflushedTag> unflushed_;
  TimePoint time_;        // Of the last receive or flush.
  bool is_busy_ = false;  // Whether a frame was received or buffered since the last flush.
};

}  // namespace keel::transport
