#include "data_plane/transport/channel.h"

#include <algorithm>

#include "common/base/assert.h"
#include "common/base/prefetch.h"
#include "data_plane/qos/arrival_curve.h"
#include "data_plane/transport/connection_pool.h"

namespace keel::transport {

Channel::Channel(ConnectionPool& pool, ChannelObserver& observer)
    : pool_(pool), observer_(observer), open_timer_([this] { send_open(); }) {}

Channel::~Channel() { close(); }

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

void Channel::prefetch() const {
  if (connection_ != nullptr) prefetch_object(*connection_);
}

std::uint32_t Channel::get_shard_backlog() const {
  return connection_ == nullptr ? 0 : connection_->get_backlog();
}

void Channel::send(wire::FrameHeader header, std::initializer_list<Bytes> body,
                   const Buffer& data) {
  KEEL_ASSERT(is_open_);
  transmit(header, body, data);
}

void Channel::send_open() {
  if (!connection_->rpc.is_established()) return;
  if (id_ == 0) id_ = connection_->register_channel(*this);
  const wire::OpenRequest request{
      .member_id = target_.member_id,
      .proof =
          wire::compute_proof(target_.signature, connection_->rpc.get_binding().client_challenge),
      .pull_scope = target_.pull_scope};
  transmit({.type = wire::MessageType::kOpen},
           {get_object_bytes(request), wire::encode_capability(target_.capability)}, {});
}

// Only the shard, and no man in the middle, can know the signature and share the connection's key.
bool Channel::has_valid_proof(const wire::Frame& frame) const {
  const auto reply = wire::read_body<wire::OpenReply>(frame);
  return reply && wire::verify_proof(target_.signature,
                                     connection_->rpc.get_binding().server_challenge, reply->proof);
}

bool Channel::handle_reply(const wire::Frame& frame) {
  const wire::FrameHeader& header = frame.header;
  if (header.credit > used_credit_) return false;
  used_credit_ -= header.credit;
  saturation_slack_us_ = header.slack_us;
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
    if (!has_valid_proof(frame)) return false;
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

rpc::ClientConnection* Channel::get_connection() const {
  return connection_ == nullptr ? nullptr : &connection_->rpc;
}

void Channel::set_verdict(rpc::Verdict verdict) {
  verdict_ = verdict;
  if (verdict >= rpc::Verdict::kStalled) connection_->record_stall();
}

Health Channel::get_health() const {
  using enum rpc::Verdict;
  if (connection_ == nullptr) return Health::kGood;
  if (is_refused_) return Health::kRefused;
  const rpc::ClientConnection& rpc = connection_->rpc;
  // After an outage of this host, the member that answers last gets its rounds like any other.
  const bool is_being_judged = rpc.is_established() && (verdict_ == kLate || verdict_ == kStalled);
  if (connection_->is_unreachable() && !is_being_judged) return Health::kUnreachable;
  if (rpc.is_late() && verdict_ == kFailed) return Health::kSilent;
  if ((rpc.get_server_status() & wire::kStatusHungMedia) != 0) return Health::kHungMedia;
  if (!rpc.is_late()) return Health::kGood;
  const bool is_stalled =
      verdict_ == kStalled || (verdict_ == kLate && connection_->is_stall_likely());
  return is_stalled ? Health::kStalled : Health::kLate;
}

bool Channel::is_congested() const {
  return used_credit_ >= wire::kCreditWindowMin && connection_->rpc.is_congested();
}

std::uint32_t Channel::get_path_credit() const {
  const double block_count =
      target_.capability.qos.reservation_iops * (get_base_round_trip() / 1.0s);
  return std::min<double>(block_count, wire::kPathCreditMax);
}

bool Channel::has_overtaken(const Channel& other) const {
  const rpc::ClientConnection* const suspect = other.get_connection();
  return suspect == nullptr || !suspect->is_late() || other.connection_->is_stall_likely() ||
         connection_->rpc.get_answered_probe_time(/*is_padded=*/false) >=
             std::max(suspect->get_late_since(), connection_->get_silence_end());
}

bool Channel::is_slow() const {
  return connection_ != nullptr && (connection_->rpc.get_server_status() & wire::kStatusSlow) != 0;
}

Duration Channel::get_round_trip() const {
  return is_open_ ? connection_->rpc.get_window().get_round_trip() : Duration{};
}

Duration Channel::get_timeout() const {
  return connection_ == nullptr ? Duration{} : connection_->rpc.get_timeout();
}

Duration Channel::get_base_round_trip() const {
  return is_open_ ? connection_->rpc.get_window().get_base_round_trip() : Duration{};
}

bool Channel::needs_new_packet() const { return !is_open_ || connection_->rpc.needs_new_packet(); }

Duration Channel::get_media_time() const {
  return connection_ == nullptr ? Duration{} : connection_->get_media_time();
}

void Channel::record_media_time(Duration sample) { connection_->record_media_time(sample); }

void Channel::transmit(wire::FrameHeader header, std::initializer_list<Bytes> body,
                       const Buffer& data) {
  header.channel_id = id_;
  header.credit = std::max<std::uint16_t>(header.credit, 1);
  used_credit_ += header.credit;
  pool_.edit_request(header);
  if (header.priority != qos::Priority::kBulk) pool_.get_scheduler().request_short_steps();
  const bool has_order = is_ordered(header.type);
  const rpc::Urgency urgency = get_urgency(header);
  const Duration slack =
      std::max<std::uint16_t>(urgency == rpc::Urgency::kBulk ? header.slack_us : 0,
                              saturation_slack_us_) *
      1us;
  const rpc::MessageId message_id = connection_->rpc.send_request(
      make_head(header, body), data,
      {urgency, has_order ? last_ordered_request_ : last_open_request_,
       std::min(slack, kSlackMax)});
  if (has_order) last_ordered_request_ = message_id;
  // The start of this silence was not reported to a channel without requests.
  if (connection_->rpc.is_late() && verdict_ == rpc::Verdict::kGood && is_open_)
    observer_.on_health_change();
  if (header.type == wire::MessageType::kOpen) last_open_request_ = message_id;
}

void Channel::reset() {
  open_timer_.cancel();
  if (id_ != 0) {
    if (connection_->rpc.is_established()) transmit({.type = wire::MessageType::kClose}, {}, {});
    connection_->unregister_channel(std::exchange(id_, 0));
  }
  used_credit_ = 0;
  saturation_slack_us_ = 0;
  last_ordered_request_ = last_open_request_ = {};
  is_open_ = false;
}

}  // namespace keel::transport
