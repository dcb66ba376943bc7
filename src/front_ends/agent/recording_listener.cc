#include "front_ends/agent/recording_listener.h"

#include <sys/socket.h>

#include "common/logging/log.h"
#include "common/reactor/thread.h"
#include "keel/status.h"

namespace keel::agent {

ClientRecorder::ClientRecorder(ConnectedClients& clients)
    : clients_(clients), thread_(reactor::start_thread("client-recorder", std::nullopt, [this] {
        reactor_.run_until_stopped();
      })) {}

void ClientRecorder::start_recording(VolumeId volume_id, pid_t process_id,
                                     reactor::Reactor::Task on_finished) {
  reactor_.post([this, volume_id, process_id, on_finished = std::move(on_finished)]() mutable {
    try {
      if (const std::optional<ClientProcess> process = find_client_process(process_id))
        clients_.add_client({volume_id, *process});
    } catch (const Error& error) {
      logging::log_warning("cannot record a connected client yet", {{"error", error.what()}});
    }
    on_finished();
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
  if (!has_released_connection()) {
    if (connections_.size() == kPendingCountMax) return nullptr;
    if (std::unique_ptr<io::Socket> socket = listener_->accept())
      add_connection(reactor::Reactor::release_socket(std::move(socket)));
    return nullptr;
  }
  std::unique_ptr<io::Socket> socket = reactor_.adopt_socket(std::move(connections_.front()));
  connections_.pop_front();
  ++returned_count_;
  if (has_released_connection()) observer_->on_readable();
  return socket;
}

void RecordingListener::add_connection(reactor::FileDescriptor connection) {
  ucred peer{};
  socklen_t peer_bytes = sizeof(peer);
  if (getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &peer_bytes) != 0) return;
  connections_.push_back(std::move(connection));
  timers_.schedule(timeout_timer_, timers_.get_time() + kRecordTimeout);
  auto release = [weak_self = std::weak_ptr{self_}, connection_count = get_accepted_count()] {
    if (const auto self = weak_self.lock()) (*self)->release_connections(connection_count);
  };
  recorder_.start_recording(volume_id_, peer.pid,
                            [&reactor = reactor_, release] { reactor.post(release); });
}

void RecordingListener::release_connections(std::uint64_t connection_count) {
  if (connection_count <= released_count_) return;
  released_count_ = connection_count;
  timeout_timer_.cancel();
  if (released_count_ < get_accepted_count())
    timers_.schedule(timeout_timer_, timers_.get_time() + kRecordTimeout);
  observer_->on_readable();
}

}  // namespace keel::agent
