#pragma once

#include <memory>
#include <optional>

#include "front_ends/vhost/device.h"
#include "front_ends/vhost/session_store.h"
#include "front_ends/vhost/setup_log.h"

namespace keel::vhost {

// The connection of one front end. The socket stays open until no request is in flight, so that no
// write takes effect once the front end has seen the end.
//
// The session is in its store only between messages, so one that waits for the requests in flight
// stays in the socket. If the process crashes at another time, the connection closes, and the front
// end reconnects.
class Session : private io::SocketObserver {
 public:
  // The CPU time of an accept or a message with its system calls, in the unit of a slice.
  static constexpr std::size_t kControlCostBytes = 32 << 10;
  // A setup is many messages in a row, and is saved once.
  static constexpr Duration kSaveDelay = 10ms;

  // A new connection has no setup messages. `context` and `store` must outlive the session.
  Session(DeviceContext& context, SessionStore& store, SavedSession saved_session);
  // Saves the session without the delay, unless it is closed.
  ~Session() override;

  // See exports::Task.
  std::size_t run_slice(std::size_t slice_bytes);
  void close();
  // Appends a descriptor of each file that the front end has sent, and returns the connection. It
  // requires is_finished(), and only the destructor may follow.
  reactor::FileDescriptor release_descriptors(std::vector<reactor::FileDescriptor>& descriptors);

  bool has_stale_memory() const { return device_.has_stale_memory(); }
  bool is_alive() const { return !is_closed_ && !socket_.has_hung_up(); }
  bool is_finished() const { return is_closed_ && !device_.has_requests_in_flight(); }

 private:
  void on_readable() override;
  // Returns whether it made a system call.
  bool serve_message();
  void receive_message();
  bool needs_save() const;
  void schedule_save();
  void save_session();

  DeviceContext& context_;
  SessionStore& store_;
  MessageSocket socket_;
  std::unique_ptr<reactor::Watch> watch_;
  bool is_readable_ = true;
  bool may_have_hung_up_ = false;
  Device device_;
  // Destroyed before device_, so that the Unmapper drops the last reference to the guest's memory.
  SetupLog setup_log_;
  std::deque<Message> saved_messages_;  // Those that this device has yet to handle.
  // Both wait for the device to quiesce. Only a message that arrives in parts is received first.
  std::optional<Message> peeked_message_;
  std::optional<Message> message_;
  bool is_message_saved_ = false;  // Then the previous agent has sent its reply.
  Timer save_timer_{[this] { save_session(); }};
  bool is_closed_ = false;
};

}  // namespace keel::vhost
