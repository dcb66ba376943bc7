#pragma once

#include <deque>
#include <memory>
#include <thread>

#include "common/base/timer_queue.h"
#include "common/reactor/reactor.h"
#include "front_ends/agent/connected_clients.h"

namespace keel::agent {

// A thread that adds clients to ConnectedClients, because a core must not wait for a file system.
class ClientRecorder {
 public:
  // `clients` must outlive the recorder.
  explicit ClientRecorder(ConnectedClients& clients);
  ~ClientRecorder() { reactor_.stop(); }

  // Thread-safe. The recorder's thread runs `on_finished`, in the order of the calls.
  void start_recording(VolumeId volume_id, pid_t process_id, reactor::Reactor::Task on_finished);

 private:
  ConnectedClients& clients_;
  reactor::Reactor reactor_;
  std::jthread thread_;
};

// The listener of an export's Unix socket. It returns a connection only after `recorder` has
// recorded its process, so the next agent knows every client that this one has answered.
class RecordingListener final : public io::Listener {
 public:
  // After this time a connection is returned anyway, so that a hung file system blocks no client.
  static constexpr Duration kRecordTimeout = 2s;
  // Further connections wait in the socket's backlog.
  static constexpr std::size_t kPendingCountMax = 128;

  // `reactor` must outlive `recorder`, and all references must outlive the listener.
  RecordingListener(reactor::Reactor& reactor, TimerQueue& timers, ClientRecorder& recorder,
                    VolumeId volume_id, reactor::FileDescriptor descriptor);

  void set_observer(io::SocketObserver& observer) override;
  std::unique_ptr<io::Socket> accept() override;

 private:
  void add_connection(reactor::FileDescriptor connection);
  // Lets accept() return the first `connection_count` connections of this listener.
  void release_connections(std::uint64_t connection_count);
  bool has_released_connection() const { return returned_count_ < released_count_; }
  std::uint64_t get_accepted_count() const { return returned_count_ + connections_.size(); }

  reactor::Reactor& reactor_;
  TimerQueue& timers_;
  ClientRecorder& recorder_;
  const VolumeId volume_id_;
  std::unique_ptr<io::Listener> listener_;
  io::SocketObserver* observer_ = nullptr;
  std::deque<reactor::FileDescriptor> connections_;  // Accepted and not yet returned.
  std::uint64_t returned_count_ = 0;
  std::uint64_t released_count_ = 0;
  Timer timeout_timer_{[this] { release_connections(get_accepted_count()); }};
  // The recorder's callbacks have weak references to it.
  const std::shared_ptr<RecordingListener*> self_ = std::make_shared<RecordingListener*>(this);
};

}  // namespace keel::agent
