#include "data_plane/transport/channel.h"

#include <algorithm>

#include "common/base/assert.h"
#include "common/base/prefetch.h"
#include "data_plane/qos/arrival_curve.h"
#include "data_plane/transport/connection_pool.h"

namespace keel::transport {
namespace {

// A sync or repair may take minutes, and the observer does not see the reply to a second kOpen.
bool prevents_drain(wire::MessageType type) {
  using enum wire::MessageType;
  return type == kSync || type == kRepair || type == kOpen;
}

bool uses_startup_window(wire::MessageType type) {
  using enum wire::MessageType;
  return type == kRead || type == kAppend || type == kForward;
}

bool has_p99_budget(qos::Priority priority, std::uint32_t block_count) {
  return priority != qos::Priority::kBulk && block_count <= qos::ArrivalCurve::kSmallBlockCountMax;
}

// The time in a shard that the window for a volume's reservation covers.
constexpr Duration kReservedShardTime = 1ms;

}  // namespace

struct Channel::Successor final : ChannelObserver {
  explicit Successor(Channel& predecessor) : owner(predecessor), channel(owner.pool_, *this) {}

  void on_reply(const wire::Frame& /*frame*/) override { owner.move_if_drained(); }
  void on_reset() override {}
  void on_health_change() override {}

  Channel& owner;
  Channel channel;
};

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
  cancel_move();
  if (connection_ == nullptr) {
    connection_ = &pool_.get_connection({target.endpoint, traffic_class_});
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

Health Channel::get_health() const {
  if (connection_ == nullptr) return Health::kGood;
  return is_refused_ ? Health::kRefused : connection_->get_estimator().get_health();
}

bool Channel::is_slow() const {
  return connection_ != nullptr && connection_->get_estimator().is_slow();
}

Duration Channel::get_round_trip() const {
  return connection_ == nullptr ? Duration{} : connection_->get_estimator().get_round_trip();
}

Duration Channel::get_delay() const {
  return connection_ == nullptr ? Duration{} : connection_->get_delay();
}

bool Channel::is_delayed() const { return used_credit_ > 0 && connection_->is_delayed(); }

Duration Channel::get_media_time() const {
  if (connection_ == nullptr) return {};
  return connection_->get_estimator().get_media_time(pool_.get_timers().get_time());
}

void Channel::record_media_time(Duration sample) {
  connection_->get_estimator().record_media_time(sample, pool_.get_timers().get_time());
}

std::uint32_t Channel::get_shard_backlog() const {
  return connection_ == nullptr ? 0 : connection_->get_backlog();
}

double Channel::get_congestion() const {
  return connection_ == nullptr ? 0 : connection_->get_congestion_detector().get_congestion();
}

QueueState Channel::get_queue_state() const { return connection_->get_queue_state(); }

void Channel::measure_queue(unsigned repeat_count) { connection_->measure_queue(repeat_count); }

bool Channel::admits_request(qos::Priority priority, std::uint32_t block_count,
                             bool is_reserved) const {
  return has_credit() &&
         (has_p99_budget(priority, block_count) ||
          fits_startup_window(block_count, is_reserved || priority != qos::Priority::kBulk));
}

// Whatever queue others cause, the window carries twice the reservation, all of which may go to
// this stripe. Requests above the reservation get only the stripe's share, since no rate bounds
// them.
bool Channel::fits_startup_window(std::uint32_t block_count, bool is_reserved) const {
  const std::uint32_t window = startup_window_.get_block_count();
  if (used_credit_ < wire::kCreditWindowMin || used_credit_ + block_count <= window ||
      window >= credit_window_ || pool_.skips_startup_window())
    return true;
  const wire::Capability& capability = target_.capability;
  const double seconds = (get_round_trip() + kReservedShardTime) / 1.0s;
  const std::uint32_t share_count = is_reserved ? 1 : capability.stripe_count;
  return used_credit_ * share_count < 2 * seconds * capability.qos.reservation_iops;
}

void Channel::send(wire::FrameHeader header, std::initializer_list<Bytes> body,
                   const Buffer& data) {
  KEEL_ASSERT(is_open_);
  transmit(header, body, data);
}

void Channel::send_open() {
  if (!connection_->is_established()) return;
  if (id_ == 0) id_ = connection_->register_channel(*this);
  const wire::OpenRequest request{
      .member_id = target_.member_id,
      .capability = target_.capability,
      .proof = wire::compute_proof(target_.signature, connection_->get_challenge()),
      .pull_scope = target_.pull_scope};
  transmit({.type = wire::MessageType::kOpen}, {get_object_bytes(request)}, {});
}

void Channel::transmit(wire::FrameHeader header, std::initializer_list<Bytes> body,
                       const Buffer& data) {
  header.channel_id = id_;
  header.credit = std::max<std::uint8_t>(header.credit, 1);
  used_credit_ += header.credit;
  connection_->record_request(header.credit, prevents_drain(header.type));
  pool_.edit_request(header);
  connection_->send_buffer(header, body, data);
  drain_blocker_count_ += prevents_drain(header.type);
  if (header.type == wire::MessageType::kRead || header.type == wire::MessageType::kAppend ||
      header.priority != qos::Priority::kBulk) {
    classify_request(header);
  }
  if (!uses_startup_window(header.type)) return;
  startup_window_.check_expiry(pool_.get_timers().get_time());
  startup_window_.record_use(used_credit_, pool_.get_timers().get_time());
  // The window must also grow for the bulk requests that may follow a conforming one.
  if (has_p99_budget(header.priority, header.credit) ||
      fits_startup_window(header.credit, /*is_reserved=*/false))
    return;
  startup_window_.record_limit(used_credit_);
  measure_queue();
  has_backlog_ping_ = false;
  schedule_backlog_check();
}

void Channel::schedule_backlog_check() {
  TimerQueue& timers = pool_.get_timers();
  timers.schedule(backlog_timer_, timers.get_time() + StartupWindow::kBacklogTime / 2);
}

// The first reply may wait behind the backlog of the volume's other stripes.
void Channel::check_backlog() {
  if (connection_->has_unanswered_ping() || get_queue_state() != QueueState::kEmpty) return;
  // The last ping may have preceded the data.
  if (!std::exchange(has_backlog_ping_, true)) {
    measure_queue();
    return schedule_backlog_check();
  }
  startup_window_.record_backlog();
  observer_.on_health_change();
}

void Channel::classify_request(const wire::FrameHeader& header) {
  const VolumeId volume_id = target_.capability.volume_id;
  const bool is_conforming = header.priority != qos::Priority::kBulk;
  connection_->record_request_priority(header.priority);
  if (is_conforming) {
    connection_->record_priority_request(volume_id, header.priority);
  } else {
    connection_->record_bulk_request(header.credit);
  }
  const TrafficClass next_class = classifier_.record_request(
      header.priority, header.credit, connection_->get_neighbor_traffic(volume_id),
      pool_.get_timers().get_time());
  if (next_class == traffic_class_) return cancel_move();
  if (!successor_) successor_ = std::make_unique<Successor>(*this);
  if (successor_->channel.connection_ != nullptr) return;
  successor_->channel.traffic_class_ = next_class;
  successor_->channel.open(target_);
}

// Requests stay in order, because none is sent on the next connection until all are answered.
bool Channel::is_draining() const {
  return successor_ && successor_->channel.is_open_ && drain_blocker_count_ == 0;
}

void Channel::move_if_drained() {
  if (used_credit_ > 0 || !is_draining()) return;
  Channel& next = successor_->channel;
  // The observer is not told of a move, so the health must stay the same.
  if (next.get_health() == get_health() && next.is_slow() == is_slow()) {
    next.connection_->get_congestion_detector().adopt_base_round_trip(
        connection_->get_congestion_detector());
    std::swap(connection_, next.connection_);
    std::swap(id_, next.id_);
    swap_nodes(next);
    traffic_class_ = next.traffic_class_;
    connection_->reassign_channel(id_, *this);
  }
  next.close();
}

void Channel::cancel_move() {
  if (successor_) successor_->channel.close();
}

bool Channel::handle_reply(const wire::Frame& frame) {
  const wire::FrameHeader& header = frame.header;
  if (header.credit > used_credit_) return false;
  if (uses_startup_window(header.type)) {
    backlog_timer_.cancel();
    startup_window_.record_reply(
        header.credit, header.shard_times.queue_us * 1us + header.shard_times.media_us * 1us,
        get_queue_state());
    startup_window_.record_use(used_credit_, pool_.get_timers().get_time());
  }
  used_credit_ -= header.credit;
  const bool is_drain_blocker = prevents_drain(header.type) && drain_blocker_count_ > 0;
  drain_blocker_count_ -= is_drain_blocker;
  connection_->record_reply(header.credit, is_drain_blocker);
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
  move_if_drained();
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
  cancel_move();
  open_timer_.cancel();
  backlog_timer_.cancel();
  if (id_ != 0) connection_->unregister_channel(std::exchange(id_, 0));
  connection_->record_reply(std::exchange(used_credit_, 0), std::exchange(drain_blocker_count_, 0));
  is_open_ = false;
}

}  // namespace keel::transport
