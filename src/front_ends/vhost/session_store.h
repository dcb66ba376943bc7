#pragma once

#include <deque>
#include <optional>
#include <span>

#include "front_ends/vhost/message.h"

namespace keel::vhost {

struct SavedSession {
  MessageSocket connection;
  std::deque<Message> setup_messages{};  // See SetupLog.
};

// Keeps a front end's connection and setup, with all their descriptors, as unread packets of a Unix
// socket. If another process holds that socket, they outlive this one, and the next agent continues
// the session without a reconnection. See journal/agent-restart.md.
//
// The next agent may be of a later version, so the packets' layout must not change.
class SessionStore {
 public:
  // After so many incomplete restorations in a row, the next crash drops the session, because its
  // messages may be the cause, and would stop every volume of the host.
  static constexpr std::uint8_t kRestorationCountMax = 4;

  // Throws Error.
  SessionStore();

  // The socket that keeps the session alive.
  const reactor::FileDescriptor& get_descriptor() const { return reader_; }

  // The store must have no session. Throws Error, and then stays empty.
  void save_session(int connection, std::span<const Message* const> setup_messages);
  void clear();
  bool is_empty() const { return packet_count_ == 0; }

  // Empties the socket of an earlier store. Returns nothing unless it had a whole session,
  // whose front end is still connected. This store must be empty, and then keeps that session for
  // a crash during its restoration, up to kRestorationCountMax times.
  std::optional<SavedSession> inherit_session(const reactor::FileDescriptor& descriptor);
  // True from that until finish_restoration() or clear().
  bool is_restoring() const { return is_restoring_; }
  // Resets the count of restorations, and keeps the session.
  void finish_restoration();

 private:
  void save_inherited_session(const SavedSession& session, std::uint8_t restoration_count);

  reactor::FileDescriptor reader_;
  reactor::FileDescriptor writer_;
  std::size_t packet_count_ = 0;
  bool is_restoring_ = false;
};

}  // namespace keel::vhost
