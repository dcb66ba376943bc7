#include "front_ends/vhost/export.h"

#include "common/logging/log.h"

namespace keel::vhost {
namespace {

// The CPU time of an accept or a message with its system calls, in the unit of a slice.
constexpr std::size_t kControlCostBytes = 32 << 10;

}  // namespace

// The connection of one front end. The socket stays open until no request is in flight, so that no
// write takes effect once the front end has seen the end.
class Export::Session : private io::SocketObserver {
 public:
  Session(DeviceContext& context, reactor::FileDescriptor connection)
      : context_(context), socket_(std::move(connection)), device_(context) {}

  std::size_t run_slice(std::size_t slice_bytes) {
    if (is_closed_) return 0;
    const std::size_t cost = device_.run_slice(slice_bytes);
    try {
      if (watch_ == nullptr) watch_ = context_.poller.watch_edges(socket_.get_descriptor(), *this);
      device_.announce_size();
      return cost + (serve_message() ? kControlCostBytes : 0);
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kUnavailable) {
        logging::log_warning("closed the connection of a vhost-user front end",
                             {{"volume_id", context_.serial_number}, {"error", error.what()}});
      }
      close();
      return cost + kControlCostBytes;
    }
  }

  void close() {
    is_closed_ = true;
    watch_.reset();
    device_.close();
  }

  bool is_alive() const { return !is_closed_ && !socket_.has_hung_up(); }
  bool is_finished() const { return is_closed_ && !device_.has_requests_in_flight(); }

 private:
  void on_readable() override {
    is_readable_ = true;
    context_.request_slice();
  }

  // Returns whether it made a system call.
  bool serve_message() {
    if (!message_) {
      if (!is_readable_) return false;
      message_ = socket_.receive();
      is_readable_ = message_.has_value();
      if (!message_) return true;
    }
    if (!device_.try_quiesce(message_->type)) return false;
    if (const auto reply = device_.handle_message(*std::exchange(message_, std::nullopt)))
      socket_.send(*reply);
    context_.request_slice();
    return true;
  }

  DeviceContext& context_;
  MessageSocket socket_;
  std::unique_ptr<reactor::Watch> watch_;
  bool is_readable_ = false;
  Device device_;
  std::optional<Message> message_;  // Waits for the device to quiesce.
  bool is_closed_ = false;
};

Export::Export(nbd::Server& server, QueuePoller& poller, Unmapper& unmapper,
               std::string serial_number, nbd::Volume& volume,
               std::unique_ptr<io::Listener> listener)
    : context_{.poller = poller,
               .timers = server.get_timers(),
               .memory_budget = server.get_memory_budget(),
               .unmapper = &unmapper,
               .volume = volume,
               .serial_number = std::move(serial_number),
               .request_slice = [this, &server] { server.schedule(*this); }},
      listener_(std::move(listener)) {
  listener_->set_observer(*this);
}

Export::~Export() = default;

void Export::close() {
  listener_.reset();
  is_listener_ready_ = false;
  next_connection_ = {};
  if (session_ != nullptr) session_->close();
  context_.request_slice();
}

std::size_t Export::run_slice(std::size_t slice_bytes) {
  std::size_t cost = is_listener_ready_ ? kControlCostBytes : 0;
  if (std::exchange(is_listener_ready_, false)) accept_connection();
  if (session_ != nullptr) {
    cost += session_->run_slice(slice_bytes);
    if (session_->is_finished()) session_.reset();
  }
  if (session_ == nullptr && next_connection_.is_valid()) {
    session_ = std::make_unique<Session>(context_, std::move(next_connection_));
    context_.request_slice();
  }
  return cost;
}

void Export::on_readable() {
  is_listener_ready_ = true;
  context_.request_slice();
}

void Export::accept_connection() {
  std::unique_ptr<io::Socket> socket = listener_->accept();
  if (socket == nullptr) return;
  if (session_ != nullptr) {
    if (session_->is_alive()) {
      return logging::log_warning("refused a second vhost-user front end for one volume",
                                  {{"volume_id", context_.serial_number}});
    }
    session_->close();
  }
  next_connection_ = reactor::Reactor::release_socket(std::move(socket));
}

}  // namespace keel::vhost
