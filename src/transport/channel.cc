#include "transport/channel.h"

#include <algorithm>

#include "base/assert.h"
#include "transport/connection_pool.h"

namespace keel::transport {

Channel::Channel(ConnectionPool& pool, ChannelObserver& observer)
    : pool_(pool), observer_(observer), open_timer_([this] { send_open(); }) {}

void Channel::open(const ChannelTarget& target) {
  if (connection_ != nullptr &&
      (target.endpoint != target_.endpoint || target.member_id != target_.member_id)) {
    const bool was_open = is_open_;
    close();
    if (was_open) observer_.on_reset();
  }
  if (connection_ != nullptr && target.capability == target_.capability) return;
  target_ = target;
  if (connection_ == nullptr) {
    connection_ = &pool_.get_connection(target.endpoint);
    connection_->add_channel(*this);
  }
  // Otherwise the reply to the kOpen that is in flight would stand for the new capability too.
  if (!is_open_) reset();
  send_open();
}

void Channel::close() {
  if (connection_ == nullptr) return;
  reset();
  std::exchange(connection_, nullptr)->remove_channel(*this);
  is_refused_ = false;
}

Health Channel::get_health() const {
  if (connection_ == nullptr) return Health::kGood;
  return is_refused_ ? Health::kGone : connection_->get_health();
}

std::uint32_t Channel::get_shard_backlog() const {
  return connection_ == nullptr ? 0 : connection_->get_backlog();
}

void Channel::send(wire::FrameHeader header, std::initializer_list<Bytes> body, Bytes data) {
  KEEL_ASSERT(is_open_);
  transmit(header, body, data);
}

void Channel::send_open() {
  if (!connection_->is_established()) return;
  if (id_ == 0) id_ = connection_->register_channel(*this);
  const wire::OpenRequest request{
      .member_id = target_.member_id,
      .capability = target_.capability,
      .proof = wire::compute_proof(target_.signature, connection_->get_challenge())};
  transmit({.type = wire::MessageType::kOpen}, {get_object_bytes(request)}, {});
}

void Channel::transmit(wire::FrameHeader header, std::initializer_list<Bytes> body, Bytes data) {
  header.channel_id = id_;
  header.credit = std::max<std::uint8_t>(header.credit, 1);
  used_credit_ += header.credit;
  connection_->record_request(header.credit);
  connection_->send(header, body, {&data, 1});
  if (header.has_priority != 0) connection_->prioritize_output();
  if (header.type == wire::MessageType::kRead || header.type == wire::MessageType::kAppend) {
    set_priority(header.has_priority != 0);
  }
}

void Channel::set_priority(bool has_priority) {
  if (std::exchange(has_priority_, has_priority) == has_priority) return;
  connection_->add_priority_channels(has_priority ? 1 : -1);
}

bool Channel::handle_reply(const wire::Frame& frame) {
  const wire::FrameHeader& header = frame.header;
  if (header.credit > used_credit_) return false;
  used_credit_ -= header.credit;
  connection_->record_reply(header.credit);
  if (used_credit_ == 0) set_priority(false);
  credit_window_ = std::clamp<std::uint32_t>(header.credit_window, wire::kCreditWindowMin,
                                             wire::kCreditWindowMax);

  const bool is_open_reply = header.type == wire::MessageType::kOpen;
  if (header.result == wire::Result::kUnknownMember ||
      (is_open_reply && header.result != wire::Result::kOk)) {
    is_refused_ = header.result != wire::Result::kBusy;
    const bool was_open = is_open_;
    reset();
    pool_.schedule_retry(open_timer_, open_backoff_);
    was_open ? observer_.on_reset() : observer_.on_health_change();
    return true;
  }
  if (is_open_reply) {
    if (is_open_) return true;
    is_open_ = true;
    is_refused_ = false;
    open_backoff_.reset();
  }
  if (!is_open_) return false;
  observer_.on_reply(frame);
  return true;
}

void Channel::handle_disconnect() {
  const bool was_open = is_open_;
  reset();
  was_open ? observer_.on_reset() : observer_.on_health_change();
}

void Channel::reset() {
  open_timer_.cancel();
  if (id_ != 0) connection_->unregister_channel(std::exchange(id_, 0));
  connection_->record_reply(std::exchange(used_credit_, 0));
  set_priority(false);
  is_open_ = false;
}

}  // namespace keel::transport
