#include "front_ends/vhost/session.h"

#include "common/logging/log.h"
#include "front_ends/vhost/descriptor_check.h"

namespace keel::vhost {

Session::Session(DeviceContext& context, SessionStore& store, SavedSession saved_session)
    : context_(context),
      store_(store),
      socket_(std::move(saved_session.connection)),
      device_(context),
      saved_messages_(std::move(saved_session.setup_messages)) {}

Session::~Session() {
  if (needs_save()) save_session();
}

std::size_t Session::run_slice(std::size_t slice_bytes) {
  // A message that waits for the requests would hide the end of the connection.
  if (!is_closed_ && std::exchange(may_have_hung_up_, false) && socket_.has_hung_up()) close();
  if (is_closed_) return 0;
  const std::size_t cost = device_.run_slice(slice_bytes);
  try {
    if (watch_ == nullptr) watch_ = context_.poller.watch_edges(socket_.get_descriptor(), *this);
    device_.check_memory();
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

void Session::close() {
  is_closed_ = true;
  save_timer_.cancel();
  store_.clear();
  watch_.reset();
  device_.close();
}

reactor::FileDescriptor Session::release_descriptors(
    std::vector<reactor::FileDescriptor>& descriptors) {
  if (message_) message_->move_descriptors(descriptors);
  setup_log_.move_descriptors(descriptors);
  return socket_.release_descriptors(descriptors);
}

void Session::on_readable() {
  is_readable_ = may_have_hung_up_ = true;
  context_.request_slice();
}

bool Session::serve_message() {
  if (!message_) {
    if (!is_readable_) return false;
    const bool was_waiting = peeked_message_.has_value();
    if (!was_waiting && saved_messages_.empty()) peeked_message_ = socket_.peek_message();
    if (peeked_message_ && !device_.try_quiesce(*peeked_message_)) {
      if (!was_waiting) schedule_save();
      return !was_waiting;
    }
    peeked_message_.reset();
    receive_message();
    if (!message_) return true;
  }
  const MessageType type = message_->type;
  if (!device_.try_quiesce(*message_)) return false;
  check_descriptors(*message_);
  setup_log_.record_message(*message_);
  const auto reply = device_.handle_message(*std::exchange(message_, std::nullopt));
  if (reply && type == MessageType::kGetQueueBase) setup_log_.record_queue_stop(*reply);
  if (!device_.may_be_reconnecting()) setup_log_.record_reconnection_end();
  if (reply && !is_message_saved_) socket_.send(*reply);
  context_.request_slice();
  return true;
}

void Session::receive_message() {
  is_message_saved_ = !saved_messages_.empty();
  if (is_message_saved_) {
    message_ = std::move(saved_messages_.front());
    return saved_messages_.pop_front();
  }
  // The inherited copy of the setup stays valid until the next message.
  if (store_.is_restoring() && !socket_.is_readable()) {
    is_readable_ = false;
    return schedule_save();
  }
  save_timer_.cancel();
  store_.clear();
  message_ = socket_.receive();
  is_readable_ = message_.has_value();
  schedule_save();
}

bool Session::needs_save() const {
  return !is_closed_ && store_.is_empty() && !message_ && !socket_.has_partial_message() &&
         device_.is_recoverable();
}

void Session::schedule_save() {
  if (needs_save() || store_.is_restoring())
    context_.timers.schedule(save_timer_, context_.timers.get_time() + kSaveDelay);
}

void Session::save_session() try {
  if (store_.is_restoring()) return store_.finish_restoration();
  std::vector<const Message*> messages = setup_log_.list_messages();
  // An agent whose start fails stops before it has handled them all.
  for (const Message& message : saved_messages_) messages.push_back(&message);
  store_.save_session(socket_.get_descriptor(), messages);
} catch (const Error& error) {
  logging::log_warning("a vhost-user front end will have to reconnect after a restart",
                       {{"volume_id", context_.serial_number}, {"error", error.what()}});
}

}  // namespace keel::vhost
