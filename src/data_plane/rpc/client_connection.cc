#include "data_plane/rpc/client_connection.h"

#include <algorithm>
#include <bit>

#include "common/base/assert.h"

namespace keel::rpc {
namespace {

constexpr Duration kHelloTimeout = 10ms;
constexpr Duration kHandshakeRoundTripMax = 1s;
// After this silence, hellos and probes also try TCP. All the clients of a paused shard do so at
// once, so it must exceed the usual pauses.
constexpr Duration kTcpDelay = 100ms;
// The search for a larger MTU, or for a way back to UDP, backs off to this many sweeps.
constexpr std::uint32_t kDiscoverySweepCountMax = 64;
constexpr std::uint8_t kBackoffCountMax = 24;
constexpr int kLossCountMax = 8;
constexpr int kStallTimeoutCount = 4;  // With their backoff, they take about 3 ms.
// Each step of excess probes beyond those of two stalls doubles the minimum timeout. Reordering
// looks like loss, which suspends the other backoff. See journal/bugs/probe-storm.md.
constexpr int kStallProbeCount = 28;
constexpr int kSilenceProbeCountMax = 12;  // Further probes of one silence are not excess.
constexpr int kExcessProbeCountStep = 4;
constexpr int kExcessProbeCountMax = kStallProbeCount + 9 * kExcessProbeCountStep;
// A shard's queue can delay prompt replies for hundreds of milliseconds, and the detection of a
// failure takes several timeouts. See journal/bugs/backlog-slows-failover.md.
constexpr Duration kLearnedDelayMax = 20ms;
// For this many prompt requests after a loss, one in kEarlyProbeRequestCount may have an early
// probe.
constexpr std::uint16_t kLossyRequestCount = 1024;
constexpr std::uint8_t kEarlyProbeRequestCount = 8;
// Requests that are on average more than this many sharing delays apart seldom share a packet.
constexpr int kSharingIntervalFactor = 2;
constexpr Duration kSharingDelayMax = 16 * kLongRoundTrip;
constexpr Duration kLocalRoundTripMax = CongestionWindow::kLocalRoundTripMax;
constexpr Duration kUnsharedRoundTripMax = 5 * kLongRoundTrip;  // The largest p99 budget.

std::size_t get_index(Urgency urgency) { return static_cast<std::size_t>(urgency); }

std::uint32_t get_timestamp_us(TimePoint time) { return time.time_since_epoch() / 1us; }

Duration apply_backoff(Duration timeout, unsigned count) {
  return std::min(timeout * (1 << count), std::max(timeout, kSweepInterval));
}

// The delays of a long path have a heavy tail, which the learned timeout takes for stalls. On a
// local network, a queue must not delay the detection of a failure or a loss, so the base bounds
// the result. See journal/fleet-one-transport.md.
Duration get_jitter_allowance(const CongestionWindow& window) {
  const Duration round_trip = window.get_typical_round_trip();
  const Duration base = window.get_base_round_trip();
  if (base <= kLocalRoundTripMax || round_trip < std::max(kLongRoundTrip, base)) return {};
  return std::min({4 * (round_trip - base), 32 * (base - kLocalRoundTripMax), kLearnedDelayMax});
}

void increment_backoff(std::uint8_t& count) { count += count < kBackoffCountMax ? 1 : 0; }

}  // namespace

ClientConnection::ClientConnection(Client& client, const Endpoint& server,
                                   ConnectionObserver& observer)
    : Connection(client, Role::kClient),
      client_(client),
      observer_(observer),
      late_since_(get_time()),
      server_(server),
      reconnect_backoff_(kHelloTimeout, kSweepInterval) {
  start_handshake({});
}

ClientConnection::~ClientConnection() {
  if (is_established_) send_control_packet(PacketType::kClose, path_);
}

MessageId ClientConnection::send_request(HeadParts head, const Buffer& data,
                                         const SendOptions& options) {
  KEEL_ASSERT(is_established_);
  const std::size_t index = get_index(options.urgency);
  const bool may_wait =
      options.urgency == Urgency::kBulk || unanswered_counts_[0] + unanswered_counts_[1] > 0;
  ++unanswered_counts_[index];
  backoff_counts_[index] = 0;
  const Duration slack = std::max(may_wait ? options.slack : Duration{}, choose_sharing_delay());
  if (timeout_count_ == 0)
    set_deadline(std::min(deadline_, get_time() + slack + get_timeout(options.urgency)));
  if (lossy_request_count_ > 0 && options.urgency == Urgency::kPrompt) schedule_early_probe(slack);
  return send_message(head, data, options, slack);
}

// Where packets limit a network, waiting for as long as its queue shortens that queue by as much.
// The lowest recent round trip misses most of the queue of a machine that lacks CPU time, so the
// typical one counts too. See journal/packet-sharing.md and journal/fleet-one-transport.md.
Duration ClientConnection::get_sharing_delay() const {
  if (!is_established_ || !is_path_long()) return {};
  const Duration base = window_.get_base_round_trip();
  Duration queue_delay = std::min(window_.get_foreign_queue_delay(), kSharingDelayMax);
  if (base > kLocalRoundTripMax) {
    const Duration excess =
        window_.get_typical_round_trip() - std::max(kUnsharedRoundTripMax, base * 3 / 2);
    queue_delay = std::max(queue_delay, std::min(excess, 3 * kSharingDelayMax));
  }
  return std::min(base / kSharingDelayDivisor, kLongRoundTrip) + queue_delay;
}

Duration ClientConnection::choose_sharing_delay() {
  if (!is_path_long()) return {};
  const Duration delay = get_sharing_delay();
  const TimePoint previous_time = std::exchange(request_time_, get_time());
  const TimePoint interval_start = std::max(previous_time, get_time() - 8 * kSharingDelayMax);
  request_interval_ += (get_time() - interval_start - request_interval_) / 8;
  // The next request may depend on the reply to the only one.
  if (unanswered_counts_[0] + unanswered_counts_[1] == 1) return {};
  return request_interval_ <= kSharingIntervalFactor * delay ? delay : Duration{};
}

void ClientConnection::reset() {
  if (!is_established_) return;
  is_reset_due_ = true;
  client_.get_timers().schedule(timer_, get_time());
}

void ClientConnection::report_violation() {
  ++client_.statistics_.protocol_violation_count;
  reset();
}

void ClientConnection::handle_packet(const PacketHeader& header, MutableBytes packet,
                                     const Path& source) {
  if (is_reset_due_) return;
  const Bytes body = packet.subspan(sizeof(header));
  if (header.type == PacketType::kRefusal) return handle_refusal(body);
  if (header.type == PacketType::kWelcome) return handle_welcome(packet, source);
  if (!is_established_) {
    ++client_.statistics_.unknown_connection_packet_count;
    return;
  }
  if (header.type == PacketType::kUnknownConnection) return handle_unknown_connection(body);
  sender_.prefetch_sent_message();
  const ReceiveResult result = receive_packet(header, packet, source, open_packet(header, packet));
  if (result == ReceiveResult::kViolation) return disconnect();
  if (result != ReceiveResult::kAccepted) return;
  if (header.type == PacketType::kClose) return disconnect();
  restart_timer();
}

void ClientConnection::on_arrival(const Arrival& arrival) {
  const PacketHeader& header = arrival.header;
  const TimePoint now = get_time();
  const bool is_probe_answer = header.type == PacketType::kProbeAnswer;
  if ((header.flags & kFlagTimestamp) != 0) {
    // A clock that has stood still can make it negative.
    const auto sample_us = static_cast<std::int32_t>(get_timestamp_us(now) - header.timestamp_us);
    if (sample_us >= 0) {
      const Duration sample = std::max(sample_us, 1) * 1us;
      // The time that a packet has waited for this core is no queue in the network.
      const bool has_waited = now - sample < absence_end_ && now <= absence_end_ + absence_time_;
      window_.record_round_trip(sample, now, has_waited ? absence_time_ : Duration{});
      if (is_probe_answer) {
        // No queue delays the probes, so those of earlier stalls must not slow the next detection.
        if (sample <= kTimeoutMin)
          excess_probe_count_ = std::min<int>(excess_probe_count_, kSilenceProbeCountMax);
        // The timestamp has whole microseconds.
        answered_probe_times_[0] = std::max(answered_probe_times_[0], now - sample + 2us);
        if (header.packet_bytes >= kBasePacketBytes) answered_probe_times_[1] = now - sample + 2us;
      }
    }
  }
  if (last_deferrable_number_ &&
      static_cast<std::int32_t>(header.received_below - *last_deferrable_number_) > 0)
    last_deferrable_number_.reset();
  const std::uint32_t lost_count = arrival.ack.lost_packet_count;
  window_.record_packets(arrival.ack.acknowledged_packet_count + 1, lost_count);
  if ((header.flags & kFlagWindowFull) != 0 || sender_.is_window_full())
    window_.record_full_window();
  if (arrival.is_newest) {
    credit_bytes_ = header.window_kib * 1024U;
    timeout_exponent_ = header.flags >> kTimeoutExponentShift;
  }
  sender_.set_window_bytes(std::min(window_.get_bytes(), credit_bytes_));

  update_path(arrival);
  learn_timeout(/*has_loss=*/lost_count > 0 || arrival.follows_gap || has_missing_packets());
  if (lost_count > 0 || arrival.follows_gap) lossy_request_count_ = kLossyRequestCount;
  // The samples of a stall would otherwise remain the round trip of an idle connection.
  if (timeout_count_ >= kStallTimeoutCount && !is_path_long()) send_probe(path_, 0);
  receive_time_ = now;
  silence_probe_count_ = 0;
  listener_state_ = ListenerState::kUnchecked;
  timeout_count_ = 0;
  awaits_probe_answer_ = is_last_probe_refused_ = was_probe_refused_ = false;
  const bool has_new_status = arrival.is_newest && server_status_ != header.server_status;
  if (has_new_status) server_status_ = header.server_status;
  if (has_new_status && is_late() == mtu_.is_blocked()) observer_.on_health_change();
  set_late(mtu_.is_blocked());
}

void ClientConnection::on_missing_packets(std::uint32_t packet_count) {
  window_.record_packets(0, packet_count);
  if (!uses_tcp() && has_server_lost_large_packet_) record_loss(PathMtu::Direction::kToClient);
}

void ClientConnection::on_message(const Message& message) {
  if (is_reset_due_) return;
  const std::size_t index = get_index(message.urgency);
  if (unanswered_counts_[index] == 0) return report_violation();
  --unanswered_counts_[index];
  excess_probe_count_ -= excess_probe_count_ > 0 ? 1 : 0;
  backoff_counts_[index] = 0;
  if (lossy_request_count_ > 0 && unanswered_counts_[get_index(Urgency::kPrompt)] == 0)
    early_probe_timer_.cancel();
  observer_.on_reply(message);
}

void ClientConnection::complete_header(PacketHeader& header) {
  header.timestamp_us = get_timestamp_us(get_time());
  header.window_kib = std::min(window_.get_bytes(), credit_bytes_) / 1024;
  header.path_packet_bytes = packet_bytes_;
  if (is_path_long()) header.flags |= kFlagLongPath;
  if (get_sharing_delay() > kLongRoundTrip) header.flags |= kFlagLongQueue;
  if ((header.flags & kFlagWindowFull) != 0) window_.record_full_window();
  static_assert(offsetof(PacketHeader, flags) == io::PacketPort::kDeferrableByteIndex &&
                kFlagDeferrable == io::PacketPort::kDeferrableMask);
  // A packet that overtook one of its own connection would make that count as lost.
  if (sender_.has_bulk_in_flight() || last_deferrable_number_) {
    header.flags |= kFlagDeferrable;
    last_deferrable_number_ = header.number;
  }
}

void ClientConnection::on_sweep() {
  if (!is_established_) return;
  Statistics& statistics = client_.statistics_;
  ++statistics.path_sample_count;
  statistics.long_path_sample_count += is_path_long() ? 1 : 0;
  statistics.base_round_trip_sum_us += window_.get_base_round_trip() / 1us;
  statistics.typical_round_trip_sum_us += window_.get_typical_round_trip() / 1us;
  if (timeout_count_ > 0) return;
  if (is_key_exhausted()) return reset();
  // A connection that the server ends at once, for example for lack of a proof, keeps backing off.
  if (get_time() >= hello_time_ + kSweepInterval) reconnect_backoff_.reset();
  recent_silence_count_ /= 2;
  excess_probe_count_ /= 2;
  // Few packets would take minutes to lower a timeout that an earlier congestion has raised.
  if (!std::exchange(has_used_half_timeout_, false))
    for (Duration& timeout : timeouts_) timeout -= timeout / 4;
  // The server keeps the last replies until it hears of their arrival.
  if (has_unacknowledged_input() && get_time() >= receive_time_ + kSweepInterval) request_ack();
  if (server_status_ != 0 || get_time() >= receive_time_ + kKeepaliveInterval) request_probe();
  sweep_count_ = uses_tcp() || mtu_.needs_probes() ? sweep_count_ + 1 : 0;
  if (std::has_single_bit(sweep_count_) ||
      (sweep_count_ > 0 && sweep_count_ % kDiscoverySweepCountMax == 0)) {
    discover_mtu();
  }
}

// The handshake.

void ClientConnection::start_handshake(Duration delay) {
  hello_ = client_.key_exchange_.make_greeting(get_id());
  timeout_count_ = 0;
  timer_.cancel();
  set_deadline(get_time() + delay);
}

void ClientConnection::send_hello() {
  const auto send_on = [&](const Path& path) {
    client_.send_handshake_packet(path, PacketType::kHello, 0, get_object_bytes(hello_),
                                  kHelloBytes);
  };
  // The first one gives the round trip, which is too long rather than too short after a loss.
  if (timeout_count_ == 0) hello_time_ = get_time();
  const Path udp_path = client_.get_udp_path(server_);
  if (udp_path.port != nullptr) send_on(udp_path);
  if (udp_path.port == nullptr || get_time() >= hello_time_ + kTcpDelay)
    send_on({&client_.stream_port_, server_});
  const Duration timeout = apply_backoff(kHelloTimeout, timeout_count_);
  increment_backoff(timeout_count_);
  set_deadline(get_time() + timeout / 2 + draw_duration(client_.random_, timeout / 2));
}

void ClientConnection::handle_refusal(Bytes body) {
  Refusal refusal;
  if (!take_object(body, refusal) || refusal.nonce != hello_.nonce) {
    ++client_.statistics_.forged_packet_count;
    return;
  }
  if (is_established_ || timeout_count_ == 0) {
    ++client_.statistics_.replayed_packet_count;
    return;
  }
  // The nonce stays, so a forged refusal does not invalidate a welcome that follows it.
  timeout_count_ = 0;
  set_deadline(get_time() +
               std::min<std::uint64_t>(refusal.retry_delay_us, kSweepInterval / 1us) * 1us);
  if (negotiate_offers(hello_.offer, refusal.offer)) {
    ++client_.statistics_.busy_handshake_count;
  } else {
    ++client_.statistics_.incompatible_handshake_count;
    observer_.on_incompatible_server(refusal.offer);
  }
}

void ClientConnection::handle_welcome(MutableBytes packet, const Path& source) {
  Statistics& statistics = client_.statistics_;
  Greeting welcome;
  if (Bytes body = packet.subspan(sizeof(PacketHeader));
      !take_object(body, welcome) || body.size() != sizeof(Tag)) {
    ++statistics.forged_packet_count;
    return;
  }
  if (is_established_) {
    ++(get_key().open_packet(packet, Role::kServer, 0) ? statistics.replayed_packet_count
                                                       : statistics.forged_packet_count);
    return;
  }
  const auto session = client_.key_exchange_.derive_session(Role::kClient, hello_, welcome);
  if (!session || !PacketKey{session->secret}.open_packet(packet, Role::kServer, 0)) {
    ++statistics.forged_packet_count;
    return;
  }
  ++statistics.handshake_count;
  binding_ = session->binding;
  agreement_ = session->agreement;
  start_session(session->secret, welcome.connection_id, {source.port, server_});
  is_established_ = true;
  late_since_ = kNever;
  listener_state_ = ListenerState::kUnchecked;
  receive_time_ = get_time();
  timeout_count_ = 0;
  window_ = CongestionWindow{client_.initial_window_bytes_};
  // The time since the first hello includes any outage of the server, and sets the first timeout.
  window_.record_round_trip(
      std::clamp<Duration>(get_time() - hello_time_, 1us, kHandshakeRoundTripMax), get_time());
  credit_bytes_ = CongestionWindow::kInitialBytes;
  sender_.set_window_bytes(credit_bytes_);
  sweep_count_ = 0;
  if (uses_tcp()) packet_bytes_ = io::PacketPort::kPacketBytesMax;
  // All clients of a restarted server return at once, so they keep a size that they have found.
  if (uses_tcp() || mtu_.get_packet_bytes() == kBasePacketBytes || mtu_.needs_probes()) {
    const Path udp_path = client_.get_udp_path(server_);
    mtu_ = {udp_path.port == nullptr ? 0 : udp_path.port->get_packet_bytes_max(server_),
            io::get_payload_bytes_max(1500, server_)};
    discover_mtu();
  }
  restart_timer();
  observer_.on_established();
}

// Nothing authenticates this packet. So it takes effect only if it answers two probes in a row, and
// the server has been silent for kTcpDelay.
void ClientConnection::handle_unknown_connection(Bytes body) {
  Tag tag;
  if (!take_object(body, tag) || (tag != probe_tags_[0] && tag != probe_tags_[1])) {
    ++client_.statistics_.forged_packet_count;
    return;
  }
  if (timeout_count_ == 0 || std::exchange(is_last_probe_refused_, true)) return;
  if (get_time() >= silence_start_ + kTcpDelay) set_deadline(get_time() + get_timeout());
}

// A probe on that stream would overtake the packets in the server's socket, and have them repeated.
void ClientConnection::check_listener() {
  if (!is_established_ || listener_state_ != ListenerState::kUnchecked) return;
  listener_state_ = ListenerState::kChecked;
  client_.stream_port_.open_stream(server_);
}

void ClientConnection::handle_stream_end(const Endpoint& server) {
  if (listener_state_ != ListenerState::kChecked || server != server_) return;
  listener_state_ = ListenerState::kClosed;
  observer_.on_health_change();
}

void ClientConnection::disconnect() {
  end_session();
  is_established_ = is_reset_due_ = false;
  awaits_probe_answer_ = is_last_probe_refused_ = was_probe_refused_ = false;
  server_status_ = 0;
  last_deferrable_number_.reset();
  unanswered_counts_ = {};
  backoff_counts_ = {};
  late_since_ = std::min(late_since_, get_time());
  start_handshake(reconnect_backoff_.draw_delay(client_.random_));
  observer_.on_disconnect();
}

// The path.

void ClientConnection::update_path(const Arrival& arrival) {
  using enum PathMtu::Direction;
  const std::size_t packet_bytes = arrival.header.packet_bytes;
  const bool is_probe_answer = arrival.header.type == PacketType::kProbeAnswer;
  if (client_.is_stream(arrival.source)) {
    // Other packets over UDP prove nothing, because only one of its directions may be blocked.
    const bool has_udp_failed = udp_answer_time_ < silence_start_ || mtu_.is_blocked();
    if (uses_tcp() || !is_probe_answer || !has_udp_failed) return;
    // After a stall of both paths, either may answer first. So TCP must answer a further probe.
    tcp_answer_time_ = std::min(tcp_answer_time_, get_time());
    if (!mtu_.is_blocked() && answered_probe_times_[0] <= tcp_answer_time_) return;
    mtu_.reset();
    mtu_.record_probe_answer(kBasePacketBytes);
    path_.port = arrival.source.port;
    packet_bytes_ = io::PacketPort::kPacketBytesMax;
    return request_ack();  // It moves the server to the new path.
  }
  if (is_probe_answer || arrival.ack.acknowledged_packet_count > 0) tcp_answer_time_ = kNever;
  if (is_probe_answer) {
    mtu_.record_probe_answer(packet_bytes);
    udp_answer_time_ = get_time();
  }
  if (uses_tcp()) {
    if (!is_probe_answer || packet_bytes < kBasePacketBytes) return;
    path_.port = arrival.source.port;
    request_ack();
  } else {
    has_server_lost_large_packet_ = (arrival.header.flags & kFlagLargeLoss) != 0;
    if (arrival.ack.largest_lost_bytes > kSmallPacketBytesMax) record_loss(kToServer);
    mtu_.record_delivery(kToServer, arrival.ack.largest_packet_bytes);
    mtu_.record_delivery(kToClient, packet_bytes);
  }
  packet_bytes_ = mtu_.get_packet_bytes();
}

void ClientConnection::record_loss(PathMtu::Direction direction) {
  if (!mtu_.record_loss(direction)) return;
  packet_bytes_ = mtu_.get_packet_bytes();
  discover_mtu();
}

void ClientConnection::discover_mtu() {
  const Path udp_path = client_.get_udp_path(server_);
  if (udp_path.port == nullptr) return;
  // An answer that a later one overtakes is discarded, so the largest goes last.
  for (const std::size_t packet_bytes : mtu_.get_probe_sizes()) {
    if (packet_bytes >= mtu_.get_packet_bytes()) send_probe(udp_path, packet_bytes);
  }
  if (mtu_.is_blocked()) send_probe({&client_.stream_port_, server_}, kBasePacketBytes);
}

void ClientConnection::send_probe(const Path& path, std::size_t packet_bytes, std::uint8_t flags) {
  ++client_.statistics_.probe_count;
  probe_tags_[client_.is_stream(path) ? 1 : 0] =
      send_control_packet(PacketType::kProbe, path, packet_bytes, flags);
}

void ClientConnection::probe_server(std::size_t packet_bytes, std::uint8_t flags) {
  send_probe(path_, packet_bytes, flags);
  // The stripes of a core probe a dead server often, which must not delay its verdict.
  if (timeout_count_ > 0 && silence_probe_count_ < kSilenceProbeCountMax) {
    ++silence_probe_count_;
    if (excess_probe_count_ < kExcessProbeCountMax) ++excess_probe_count_;
  }
  if (timeout_count_ == 0 ||
      (get_time() < silence_start_ + kTcpDelay && (uses_tcp() || tcp_answer_time_ == kNever)))
    return;
  const Path other_path =
      uses_tcp() ? client_.get_udp_path(server_) : Path{&client_.stream_port_, server_};
  if (other_path.port != nullptr) send_probe(other_path, kBasePacketBytes);
}

void ClientConnection::request_probe(bool is_padded) {
  if (!is_established_ || get_time() < probe_time_ + get_timeout() / 2) return;
  probe_time_ = get_time();
  probe_server(is_padded ? kBasePacketBytes : 0, kFlagAckRequested);
  awaits_probe_answer_ = true;
  if (timeout_count_ == 0) set_deadline(std::min(deadline_, get_time() + get_timeout()));
}

// The timer.

Duration ClientConnection::get_timeout(Urgency urgency) const {
  const Duration round_trip = is_established_ ? window_.get_round_trip() : Duration{};
  // The queue that bulk messages keep is no jitter.
  const bool has_bulk = unanswered_counts_[get_index(Urgency::kBulk)] > 0;
  const Duration minimum = round_trip + round_trip / 4 + get_sharing_delay() +
                           (has_bulk ? Duration{} : get_jitter_allowance(window_)) +
                           kTimeoutMin * (1 << timeout_exponent_);
  const int backoff_count =
      std::max(excess_probe_count_ - kStallProbeCount, 0) / kExcessProbeCountStep;
  Duration learned = timeouts_[get_index(urgency)];
  if (urgency == Urgency::kPrompt && window_.get_base_round_trip() < kLongRoundTrip)
    learned = std::min(learned, minimum + kLearnedDelayMax);
  // It learns nothing while a prompt request is unanswered.
  if (urgency == Urgency::kBulk) learned = std::max(learned, get_timeout(Urgency::kPrompt));
  return std::max(learned, apply_backoff(minimum, backoff_count));
}

// Tracks a quantile: the timeout rises by 1/4 after each false alarm, and falls by 1/1024
// otherwise, which balances when 0.5% of the waits exceed it. So probes add a bounded load on any
// network. A silence of two timeouts is a stall, which the timeout must not learn to tolerate.
void ClientConnection::learn_timeout(bool has_loss) {
  const bool is_prompt = unanswered_counts_[get_index(Urgency::kPrompt)] > 0;
  const Urgency urgency = is_prompt ? Urgency::kPrompt : Urgency::kBulk;
  const std::size_t index = get_index(urgency);
  recent_loss_count_ = std::clamp(recent_loss_count_ + (has_loss ? 1 : -1), 0, kLossCountMax);
  has_used_half_timeout_ |=
      !has_loss && (timeout_count_ > 0 || deadline_ < get_time() + timeouts_[index] / 2);
  if (has_loss) {
    backoff_counts_ = {};
  } else if (timeout_count_ == 0) {
    timeouts_[index] -= timeouts_[index] / 1024;
  } else if (unanswered_counts_[index] > 0) {
    if (backoff_counts_[index] == 0 && timeout_count_ == 1 && recent_loss_count_ == 0)
      timeouts_[index] = std::min(get_timeout(urgency) * 5 / 4, kSweepInterval);
    increment_backoff(backoff_counts_[index]);
    // The answer has found the bulk requests in the server too.
    if (is_prompt) increment_backoff(backoff_counts_[get_index(Urgency::kBulk)]);
  }
}

void ClientConnection::restart_timer() {
  if (is_reset_due_) return;
  TimePoint deadline = awaits_probe_answer_ ? get_time() + get_timeout() : kNever;
  for (const Urgency urgency : {Urgency::kBulk, Urgency::kPrompt}) {
    const std::size_t index = get_index(urgency);
    if (unanswered_counts_[index] == 0) continue;
    deadline = std::min(deadline,
                        get_time() + apply_backoff(get_timeout(urgency), backoff_counts_[index]));
  }
  if (deadline == kNever) timer_.cancel();
  set_deadline(deadline);
}

void ClientConnection::set_deadline(TimePoint deadline) {
  deadline_ = deadline;
  has_deferred_timeout_ = false;
  client_.get_timers().schedule(timer_, deadline);
}

void ClientConnection::handle_timeout() {
  const TimePoint now = get_time();
  if (is_reset_due_) {
    send_control_packet(PacketType::kClose, path_);
    return disconnect();
  }
  if (now < deadline_) return client_.get_timers().schedule(timer_, deadline_);
  if (!is_established_) return send_hello();
  if (const Duration delay = now - deadline_; delay > CongestionWindow::kTargetDelayMin) {
    absence_end_ = now;
    // It began at some time before the deadline.
    absence_time_ = delay + std::min(get_timeout(), 4 * delay);
  }
  if (timeout_count_ == 0 && !has_deferred_timeout_) overdue_time_ = deadline_;
  // If this core was the one that stalled, the answer is waiting in its socket.
  if (!has_deferred_timeout_ && has_unread_input()) {
    set_deadline(now + qos::CoreScheduler::kStepCost / 2);
    has_deferred_timeout_ = true;
    return;
  }

  if (timeout_count_ == 0) silence_start_ = now;
  if (is_last_probe_refused_ && was_probe_refused_ && now >= silence_start_ + kTcpDelay)
    return disconnect();
  if (now >= silence_start_ + kIdleTimeout) {
    ++client_.statistics_.expired_connection_count;
    return disconnect();
  }
  was_probe_refused_ = std::exchange(is_last_probe_refused_, false);
  // Behind a queue, padding would add more load than the requests do.
  probe_server(0, /*flags=*/0);
  // On a lossy path, an unanswered probe is no sign of a stalled server.
  if (recent_loss_count_ > kLossCountMax / 2) probe_server(0, /*flags=*/0);
  set_deadline(now +
               apply_backoff(get_timeout(), std::max(timeout_count_ - recent_loss_count_, 0)));
  increment_backoff(timeout_count_);
  constexpr std::size_t kPromptIndex = static_cast<std::size_t>(Urgency::kPrompt);
  if (std::exchange(awaits_probe_answer_, true) ||
      (unanswered_counts_[kPromptIndex] > 0 && backoff_counts_[kPromptIndex] == 0)) {
    set_late(true);
  }
}

// A server with many connections lengthens the timeout beyond most p99 budgets, and only a probe
// reveals the loss of an exchange's last packet. See journal/lossy-lone-requests.md.
void ClientConnection::schedule_early_probe(Duration slack) {
  --lossy_request_count_;
  early_probe_timer_.cancel();  // This request reveals the loss of an earlier one.
  early_probe_pause_count_ -= early_probe_pause_count_ > 0 ? 1 : 0;
  if (early_probe_pause_count_ > 0 || timeout_exponent_ == 0 || is_path_long()) return;
  client_.get_timers().schedule(early_probe_timer_, get_time() + slack + get_timeout() / 2);
}

// It is no timeout, so it makes the server neither late nor subject to a FailureDetector.
void ClientConnection::send_early_probe() {
  if (unanswered_counts_[get_index(Urgency::kPrompt)] == 0 || timeout_count_ > 0 || is_reset_due_ ||
      has_unread_input()) {
    return;
  }
  early_probe_pause_count_ = kEarlyProbeRequestCount;
  send_probe(path_, 0, /*flags=*/0);
}

void ClientConnection::set_late(bool is_now_late) {
  if (is_now_late == is_late()) return;
  late_since_ = is_now_late ? get_time() : kNever;
  if (!is_now_late) increment_backoff(recent_silence_count_);
  observer_.on_health_change();
}

}  // namespace keel::rpc
