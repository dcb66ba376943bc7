#pragma once

#include <initializer_list>
#include <memory>
#include <vector>

#include "base/intrusive_list.h"
#include "io/network.h"
#include "transport/output_batch.h"
#include "wire/frame.h"

namespace keel::transport {

class ConnectionSet;
struct ReadableTag;
struct UnflushedTag;

using Segments = std::span<const Bytes>;

// Frames over one socket. Frames share system calls, as OutputBatch decides.
class Connection : private io::SocketObserver,
                   public ListNode<ReadableTag>,
                   public ListNode<UnflushedTag> {
 public:
  // The connection stops receiving while more than `unsent_bytes_max` wait for the peer to read.
  Connection(ConnectionSet& set, std::size_t unsent_bytes_max);

  // Copies the frame, and fills in its sizes and checksum. Drops it if there is no socket.
  void send(wire::FrameHeader header, std::initializer_list<Bytes> body = {}, Segments data = {});
  // Has the frames sent so far leave with the next ConnectionSet::flush_priority.
  void prioritize_output();

 protected:
  bool has_socket() const { return socket_ != nullptr; }
  void attach_socket(std::unique_ptr<io::Socket> socket);
  // Closes the socket and calls on_disconnect. It must not be called from on_frame.
  void disconnect();

  // In on_frame: returns an upper bound on how long the frame has waited in the socket.
  Duration get_input_age() const;
  // Whether this core has yet to read input that has arrived, or to send output that is due.
  bool is_waiting_for_core() const {
    return ListNode<ReadableTag>::is_linked() ||
           (ListNode<UnflushedTag>::is_linked() && get_due_bytes() > 0);
  }

  // Whether the next input may hold a priority request, or the reply to one.
  virtual bool expects_priority_input(TimePoint /*now*/) const { return false; }
  virtual void on_receive() {}
  // Returns false if the frame violates the protocol, which disconnects.
  virtual bool on_frame(const wire::Frame& frame) = 0;
  // May destroy the connection.
  virtual void on_disconnect() = 0;

 private:
  friend class ConnectionSet;

  // Linked from when the socket becomes readable until a receive call empties it.
  struct UnreadInput : ListNode<> {
    TimePoint start_time;
  };

  void on_readable() final;
  void on_writable() final;

  // Returns the number of bytes received.
  std::size_t receive(std::size_t byte_count_max);
  // Consumes the complete frames at the front of `input`. Returns false if one is invalid.
  bool handle_frames(Bytes& input);
  std::size_t get_unsent_bytes() const { return output_.size() - sent_bytes_; }
  std::size_t get_due_bytes() const;
  void request_flush();
  void flush(std::size_t byte_count_max);
  void update_read_interest();

  ConnectionSet& set_;
  const std::size_t unsent_bytes_max_;
  std::unique_ptr<io::Socket> socket_;
  std::vector<std::byte> partial_frame_;
  std::vector<std::byte> output_;
  std::size_t sent_bytes_ = 0;      // The prefix of output_ that the socket has taken.
  std::size_t priority_bytes_ = 0;  // Unsent, up to the end of the last frame with priority.
  OutputBatch batch_;
  bool is_socket_full_ = false;
  bool is_receiving_ = true;
  UnreadInput unread_input_;
  bool has_priority_input_ = false;
};

// The connections of one core. They share one receive buffer, which therefore stays in the cache,
// and an idle connection needs none. Those with priority frames are served by separate calls.
class ConnectionSet {
 public:
  ConnectionSet();

  // Each serves a bounded number of the connections with priority, and returns how many.
  unsigned receive_priority(TimePoint now);
  unsigned flush_priority(TimePoint now);

  // Each serves a bounded number of the others, and returns whether it served any.
  bool receive(TimePoint now);
  bool flush(TimePoint now);
  // The same, for about one packet in all. With `is_idle`, output waits only for its slack.
  bool receive_step(TimePoint now);
  bool flush_step(TimePoint now, bool is_idle);

  // Returns the longest time for which a socket has had unread input.
  Duration get_input_age(TimePoint now) const;
  bool has_priority_input() const { return !priority_readable_.empty(); }
  // Returns when a core without other work has a connection to serve.
  TimePoint get_next_deadline() const;

 private:
  friend class Connection;

  using ReadableList = IntrusiveList<Connection, ReadableTag>;
  using UnflushedList = IntrusiveList<Connection, UnflushedTag>;

  unsigned receive_from(ReadableList& connections, TimePoint now);
  unsigned flush_due(UnflushedList& connections, unsigned count_max, std::size_t byte_count_max,
                     bool is_idle);

  std::unique_ptr<std::byte[]> scratch_;
  ReadableList priority_readable_;
  ReadableList readable_;
  UnflushedList priority_unflushed_;
  UnflushedList unflushed_;
  TimePoint time_;                                        // Of the last receive or flush.
  IntrusiveList<Connection::UnreadInput> unread_inputs_;  // By start_time.
  bool is_busy_ = false;  // Whether a frame was received or buffered since the last flush.
};

}  // namespace keel::transport
