#include "front_ends/agent/recording_listener.h"

#include <sys/socket.h>

#include <algorithm>

#include "common/logging/log.h"
#include "common/reactor/thread.h"
#include "keel/status.h"

namespace keel::agent {

ClientRecorder::ClientRecorder(ConnectedClients& clients)
    : clients_(clients), thread_(reactor::start_thread("client-recorder", std::nullopt, [this] {
        reactor_.run_until_stopped();
      })) {}

void ClientRecorder::start_recording(VolumeId volume_id, pid_t process_id,
                                     absl::AnyInvocable<void(bool is_recorded)> on_finished) {
  reactor_.post([this, volume_id, process_id, on_finished = std::move(on_finished)]() mutable {
    bool is_recorded = false;
    try {
      const std::optional<ClientProcess> process = find_client_process(process_id);
      is_recorded = !process || clients_.add_client({volume_id, *process});
    } catch (const Error& error) {
      logging::log_warning("cannot record a connected client yet", {{"error", error.what()}});
    }
    on_finished(is_recorded);
  });
}

RecordingListener::RecordingListener(reactor::Reactor& reactor, TimerQueue& timers,
                                     ClientRecorder& recorder, VolumeId volume_id,
                                     reactor::FileDescriptor descriptor)
    : reactor_(reactor),
      timers_(timers),
      recorder_(recorder),
      volume_id_(volume_id),
      listener_(reactor.adopt_listener(std::move(descriptor))) {}

void RecordingListener::set_observer(io::SocketObserver& observer) {
  observer_ = &observer;
  listener_->set_observer(observer);
}

std::unique_ptr<io::Socket> RecordingListener::accept() {
  const auto connection = find_connection(PendingConnection::State::kRecorded);
  if (connection == connections_.end()) {
    const bool is_full = connections_.size() == kPendingCountMax;
    const auto failed = find_connection(PendingConnection::State::kFailed);
    if (is_full && failed == connections_.end()) return nullptr;
    if (std::unique_ptr<io::Socket> socket = listener_->accept()) {
      if (is_full) connections_.erase(failed);
      add_connection(reactor::Reactor::release_socket(std::move(socket)));
    }
    return nullptr;
  }
  std::unique_ptr<io::Socket> socket = reactor_.adopt_socket(std::move(connection->descriptor));
  connections_.erase(connection);
  if (find_connection(PendingConnection::State::kRecorded) != connections_.end())
    observer_->on_readable();
  return socket;
}

void RecordingListener::add_connection(reactor::FileDescriptor descriptor) {
  ucred peer{};
  socklen_t peer_bytes = sizeof(peer);
  if (getsockopt(descriptor.get(), SOL_SOCKET, SO_PEERCRED, &peer, &peer_bytes) != 0) return;
  connections_.push_back({std::move(descriptor), peer.pid});
  start_recording(connections_.back());
}

void RecordingListener::start_recording(PendingConnection& connection) {
  connection.state = PendingConnection::State::kRecording;
  recorder_.start_recording(
      volume_id_, connection.process_id,
      [&reactor = reactor_, weak_self = std::weak_ptr{self_}, &connection](bool is_recorded) {
        reactor.post([weak_self, &connection, is_recorded] {
          if (const auto self = weak_self.lock())
            (*self)->finish_recording(connection, is_recorded);
        });
      });
}

void RecordingListener::finish_recording(PendingConnection& connection, bool is_recorded) {
  using enum PendingConnection::State;
  connection.state = is_recorded ? kRecorded : kFailed;
  if (is_recorded) return observer_->on_readable();
  if (!retry_timer_.is_linked()) timers_.schedule(retry_timer_, timers_.get_time() + kRetryDelay);
}

void RecordingListener::repeat_failed_recordings() {
  for (PendingConnection& connection : connections_)
    if (connection.state == PendingConnection::State::kFailed) start_recording(connection);
}

std::list<RecordingListener::PendingConnection>::iterator RecordingListener::find_connection(
    PendingConnection::State state) {
  return std::ranges::find(connections_, state, &PendingConnection::state);
}

}  // namespace keel::agent
