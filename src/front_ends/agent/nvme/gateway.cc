#include "front_ends/agent/nvme/gateway.h"

#include <fmt/core.h>

#include "common/logging/log.h"
#include "common/reactor/socket_setup.h"
#include "common/reactor/thread.h"
#include "front_ends/agent/nvme/host_history.h"
#include "front_ends/agent/nvme/local_peer.h"
#include "front_ends/nvme/address.h"
#include "keel/status.h"

namespace keel::agent {
namespace {

constexpr Duration kWarningInterval = 10s;

}  // namespace

NvmeGateway::Connection::Connection(NvmeGateway& owner, std::unique_ptr<io::Socket> stream,
                                    TimePoint now)
    : gateway(owner), socket(std::move(stream)), deadline(now + kHandshakeTimeout) {
  socket->set_observer(*this);
}

void NvmeGateway::listen() {
  const std::lock_guard lock(thread_mutex_);
  if (is_stopped_ || thread_.joinable()) return;
  reactor::FileDescriptor descriptor;
  try {
    descriptor = reactor::open_tcp_listener(endpoint_);
  } catch (const Error& error) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{}; check the agent's nvme_address and nvme_port, which needs "
                            "CAP_NET_BIND_SERVICE if it is below 1024",
                            error.what()));
  }
  reactor_ = std::make_unique<reactor::Reactor>();
  listener_ = reactor_->adopt_listener(std::move(descriptor));
  listener_->set_observer(*this);
  reactor_->add_poller(*this);
  thread_ = reactor::start_thread("nvme-gateway", std::nullopt,
                                  [this] { reactor_->run_until_stopped(); });
}

void NvmeGateway::stop() {
  const std::lock_guard lock(thread_mutex_);
  is_stopped_ = true;
  if (!thread_.joinable()) return;
  reactor_->stop();
  thread_.join();
  connections_.clear();
  listener_.reset();
}

void NvmeGateway::add_target(const std::string& public_nqn, Target target) {
  const std::lock_guard lock(targets_mutex_);
  targets_[public_nqn] = std::move(target);
}

void NvmeGateway::remove_target(const std::string& public_nqn) {
  const std::lock_guard lock(targets_mutex_);
  targets_.erase(public_nqn);
}

bool NvmeGateway::poll(TimePoint now) {
  const bool has_work = get_next_deadline() <= now;
  if (std::exchange(has_new_connection_, false)) accept_connection(now);
  while (!ready_connections_.empty()) {
    const auto position = take_front(ready_connections_).position;
    const nvme::Handshake::State state = position->handshake.receive_input(*position->socket);
    if (state == nvme::Handshake::State::kSucceeded) route_connection(*position);
    if (state != nvme::Handshake::State::kIncomplete) connections_.erase(position);
  }
  while (!connections_.empty() &&
         (connections_.front().deadline <= now || connections_.size() > kHandshakeCountMax)) {
    connections_.pop_front();
  }
  return has_work;
}

TimePoint NvmeGateway::get_next_deadline() const {
  if (has_new_connection_ || !ready_connections_.empty()) return kImmediately;
  return connections_.empty() ? kNever : connections_.front().deadline;
}

void NvmeGateway::accept_connection(TimePoint now) try {
  std::unique_ptr<io::Socket> socket = listener_->accept();
  if (socket == nullptr) return;
  reactor::FileDescriptor descriptor = reactor::Reactor::release_socket(std::move(socket));
  check_peer(descriptor);
  Connection& connection =
      connections_.emplace_back(*this, reactor_->adopt_socket(std::move(descriptor)), now);
  connection.node.position = std::prev(connections_.end());
} catch (const Error& error) {
  log_refusal(error.what());
}

// `nvme connect` shows the secret to all local users in its command line.
void NvmeGateway::check_peer(const reactor::FileDescriptor& connection) const {
  const std::optional<uid_t> user = find_peer_user(connection);
  if (user && (*user == 0 || *user == geteuid())) return;
  if (!user && !endpoint_.is_loopback() && has_remote_peer(connection)) return;
  throw Error(StatusCode::kPermissionDenied,
              user ? fmt::format("it belongs to the local user {}, not to root", *user)
                   : "it has closed or is bound to a device, or the kernel lacks tcp_diag");
}

void NvmeGateway::route_connection(Connection& connection) try {
  nvme::ConnectRequest request = connection.handshake.get_request();
  // The lookup's time depends only on this hash of the secret.
  const std::string public_nqn = nvme::get_public_nqn(request.subsystem_nqn);
  std::unique_lock lock(targets_mutex_);
  auto target = targets_.find(public_nqn);
  if (target == targets_.end()) {
    lock.unlock();
    nvme::refuse_connect(*connection.socket, request, nvme::kInvalidSubsystem);
    return log_refusal("no attachment has its subsystem NQN");
  }
  const std::filesystem::path history_path = target->second.history_path;
  lock.unlock();
  request.is_fenced =
      !admit_nvme_host(history_path, public_nqn, request.host_nqn, request.queue_id == 0);
  if (request.is_fenced && request.queue_id == 0)
    log_warning("fenced an NVMe host", "another host has replaced " + request.host_nqn);
  reactor::FileDescriptor socket = reactor::Reactor::release_socket(std::move(connection.socket));
  lock.lock();
  target = targets_.find(public_nqn);
  if (target != targets_.end()) target->second.take_connection(std::move(socket), request);
} catch (const Error& error) {
  log_refusal(error.what());
}

void NvmeGateway::log_warning(const char* message, std::string_view reason) {
  const TimePoint now = BootClock::now();
  if (now < next_warning_time_) return;
  next_warning_time_ = now + kWarningInterval;
  logging::log_warning(message, {{"reason", std::string{reason}}});
}

}  // namespace keel::agent
