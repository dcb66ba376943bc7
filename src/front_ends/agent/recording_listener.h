#pragma once

#include <list>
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

  // Thread-safe. The recorder's thread runs `on_finished`, in the order of the calls. A process
  // that has ended counts as recorded.
  void start_recording(VolumeId volume_id, pid_t process_id,
                       absl::AnyInvocable<void(bool is_recorded)> on_finished);

 private:
  ConnectedClients& clients_;
  reactor::Reactor reactor_;
  std::jthread thread_;
};

// The listener of an export's Unix socket. It returns a connection only after `recorder` has
// recorded its process, so the next agent knows every client that this one has answered.
class RecordingListener final : public io::Listener {
 public:
  static constexpr Duration kRetryDelay = 1s;  // After the record has failed.
  // A further connection closes the oldest whose record has failed, or waits in the socket's
  // backlog.
  static constexpr std::size_t kPendingCountMax = 128;

  // `reactor` must outlive `recorder`, and all references must outlive the listener.
  RecordingListener(reactor::Reactor& reactor, TimerQueue& timers, ClientRecorder& recorder,
                    VolumeId volume_id, reactor::FileDescriptor descriptor);

  void set_observer(io::SocketObserver& observer) override;
  std::unique_ptr<io::Socket> accept() override;

 private:
  struct PendingConnection {
    enum class State : std::uint8_t { kRecording, kFailed, kRecorded };

    reactor::FileDescriptor descriptor;
    pid_t process_id = 0;
    State state = State::kRecording;
  };

  void add_connection(reactor::FileDescriptor descriptor);
  void start_recording(PendingConnection& connection);
  void finish_recording(PendingConnection& connection, bool is_recorded);
  void repeat_failed_recordings();
  std::list<PendingConnection>::iterator find_connection(PendingConnection::State state);

  reactor::Reactor& reactor_;
  TimerQueue& timers_;
  ClientRecorder& recorder_;
  const VolumeId volume_id_;
  std::unique_ptr<io::Listener> listener_;
  io::SocketObserver* observer_ = nullptr;
  // A client that is recorded already overtakes one whose record fails.
  std::list<PendingConnection> connections_;
  Timer retry_timer_{[this] { repeat_failed_recordings(); }};
  // The recorder's callbacks have weak references to it.
  const std::shared_ptr<RecordingListener*> self_ = std::make_shared<RecordingListener*>(this);
};

}  // namespace keel::agent
