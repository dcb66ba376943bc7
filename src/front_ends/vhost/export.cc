#include "front_ends/vhost/export.h"

#include "common/logging/log.h"

namespace keel::vhost {
namespace {

constexpr Duration kAcceptRetryDelay = 10ms;

}  // namespace

Export::Export(exports::Server& server, QueuePoller& poller, Unmapper& unmapper,
               std::string serial_number, exports::Volume& volume,
               std::unique_ptr<io::Listener> listener, SessionStore session_store,
               std::optional<SavedSession> saved_session)
    : context_{.poller = poller,
               .timers = server.get_timers(),
               .memory_budget = server.get_ciphertext_budget(),
               .unmapper = &unmapper,
               .volume = volume,
               .serial_number = std::move(serial_number),
               .request_slice = [this, &server] { server.schedule(*this); }},
      listener_(std::move(listener)),
      closer_(unmapper),
      session_store_(std::move(session_store)) {
  listener_->set_observer(*this);
  if (saved_session) start_session(*std::move(saved_session));
}

Export::~Export() { remove_finished_session(); }

void Export::set_qos(const qos::Settings& settings, Duration p99_budget) {
  Task::set_qos(settings, p99_budget);
  context_.completion_gate.set_settings(settings);
  context_.request_slice();  // Completions may wait for the former caps.
}

void Export::close() {
  listener_.reset();
  is_listener_ready_ = false;
  accept_timer_.cancel();
  closer_.start_closing(std::move(next_connection_));
  if (session_) session_->close();
  context_.request_slice();
}

std::size_t Export::run_slice(std::size_t slice_bytes) {
  std::size_t cost = is_listener_ready_ ? Session::kControlCostBytes : 0;
  if (std::exchange(is_listener_ready_, false)) accept_connection();
  if (session_) {
    cost += session_->run_slice(slice_bytes);
    remove_finished_session();
  }
  if (!session_ && next_connection_.is_valid())
    start_session({MessageSocket{std::move(next_connection_)}});
  return cost;
}

void Export::start_session(SavedSession saved_session) {
  session_.emplace(context_, session_store_, std::move(saved_session));
  context_.request_slice();
}

void Export::remove_finished_session() {
  if (!session_ || !session_->is_finished()) return;
  std::vector<reactor::FileDescriptor> descriptors;
  reactor::FileDescriptor connection = session_->release_descriptors(descriptors);
  session_.reset();
  closer_.start_closing(std::move(connection), std::move(descriptors));
}

void Export::on_readable() {
  is_listener_ready_ = true;
  context_.request_slice();
}

void Export::accept_connection() {
  if (closer_.is_full())
    return context_.timers.schedule(accept_timer_, context_.timers.get_time() + kAcceptRetryDelay);
  std::unique_ptr<io::Socket> socket = listener_->accept();
  if (socket == nullptr) return;
  reactor::FileDescriptor connection = reactor::Reactor::release_socket(std::move(socket));
  if (session_) {
    if (session_->is_alive()) {
      closer_.start_closing(std::move(connection));
      return logging::log_warning("refused a second vhost-user front end for one volume",
                                  {{"volume_id", context_.serial_number}});
    }
    session_->close();
  }
  closer_.start_closing(std::exchange(next_connection_, std::move(connection)));
}

}  // namespace keel::vhost
