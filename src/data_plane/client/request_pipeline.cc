#include "data_plane/client/request_pipeline.h"

#include <algorithm>

#include "common/base/prefetch.h"
#include "data_plane/client/request_data.h"
#include "data_plane/qos/usage.h"

namespace keel::client {
namespace {

// A volume reports its cost to its balancer in steps of this size.
constexpr Duration kReportedCostMin = 200us;
// For each step of a block status, and for each of its runs.
constexpr Duration kMergeStepCost = 1us;
constexpr Duration kMergeCost = 40ns;

// A small conforming request passes at most this many queued requests,
constexpr std::size_t kOvertakenRequestCountMax = 128;
// and a large request issues a slice after this many have passed it.
constexpr std::uint32_t kOvertakeCountMax = 64;
// A stripe completes writes in order. So for this long after a small conforming request,
constexpr Duration kShortWindowDuration = 500ms;
// large conforming writes have only this much in flight for each stripe,
constexpr std::uint32_t kShortWindowBlockCount = 2 * kChunkBlockCount;
// unless they have waited this long, which shows that the window is too short for the reservation.
constexpr Duration kShortWindowDelayMax = 20ms;

// While this many volumes of the core have a burst, each keeps only a window of it in flight,
constexpr unsigned kJointBurstCountMin = 3;
// in which a burst of this many requests takes half of the budget,
constexpr std::uint32_t kBurstRequestCount = 64;
// at this latency or the measured one, whichever is higher.
constexpr Duration kBurstLatencyMin = 500us;

// Pieces that have passed the submission gate and wait for credit or a view leave together after a
// stall. With the gate's burst, this much of the caps stays within 5% of a second.
constexpr Duration kUnsentTimeMax = 20ms;

// A request of this age waits for something else than a queue, such as the only intact replica.
constexpr Duration kStuckTime = 200ms;
// Only this many of them are left out of the backlog, so that it is bounded if all shards stall.
constexpr std::uint32_t kStuckRequestCountMax = 32;
// After a piece of such a request has completed, they count as slow and not as stuck for this long.
constexpr Duration kSlowProgressTimeout = 1s;

constexpr Duration kRetryDelayMin = 100us;
constexpr std::chrono::microseconds kOverloadRetryDelay = 1ms;

std::uint32_t count_blocks(std::uint32_t transfer_bytes) {
  return std::max<std::uint32_t>(1, divide_rounding_up(transfer_bytes, kBlockBytes));
}

// Interleaving keeps a range contiguous within each stripe, so each needs at most one piece.
std::uint32_t count_pieces(const StripeLayout& layout, std::uint64_t offset_bytes,
                           std::uint64_t length_bytes) {
  const std::uint64_t chunk_count =
      divide_rounding_up(offset_bytes + length_bytes, kChunkBytes) - offset_bytes / kChunkBytes;
  return std::min<std::uint64_t>(chunk_count, layout.stripe_count);
}

// Returns the 4 KiB equivalents of `request`. One without data costs one for each of its stripes.
std::uint32_t count_blocks(const StripeLayout& layout, const Request& request) {
  return has_data(request.operation)
             ? count_blocks(request.length_bytes)
             : count_pieces(layout, request.offset_bytes, request.length_bytes);
}

// The next part of a request that passes the gate and the scheduler as one.
struct Slice {
  std::uint64_t offset_bytes = 0;
  std::uint64_t length_bytes = 0;
  std::uint32_t request_count = 0;  // One for the first slice.
  std::uint32_t transfer_bytes = 0;
};

Slice get_next_slice(const PendingRequest& pending) {
  const Request& request = pending.request;
  const std::uint64_t offset = request.offset_bytes + pending.issued_bytes;
  std::uint64_t length = request.length_bytes - pending.issued_bytes;
  if (has_data(request.operation))
    length = std::min<std::uint64_t>(length, kChunkBytes - offset % kChunkBytes);
  if (request.operation == Operation::kWrite || request.operation == Operation::kTrim) {
    if (offset % kBlockBytes != 0) {
      length = std::min<std::uint64_t>(length, kBlockBytes - offset % kBlockBytes);
    } else if (length > kBlockBytes) {
      length -= length % kBlockBytes;
    }
  }
  return {.offset_bytes = offset,
          .length_bytes = length,
          .request_count = pending.issued_bytes == 0 ? 1U : 0U,
          .transfer_bytes = static_cast<std::uint32_t>(has_data(request.operation) ? length : 0)};
}

}  // namespace

RequestPipeline::RequestPipeline(EngineContext& context, const wire::Lease& lease,
                                 const VolumeOptions& options,
                                 replication::HolderObserver& holder_observer,
                                 VolumeAccounting& accounting)
    : context_(context),
      accounting_(accounting),
      options_(options),
      layout_{static_cast<std::uint32_t>(lease.stripes.size())},
      is_read_only_(lease.stripes.front().capability.is_read_only != 0),
      base_snapshots_(lease.base_snapshots),
      size_bytes_(lease.size_bytes),
      submission_gate_(lease.stripes.front().capability.qos, qos::CapGate::kSubmissionBurst),
      completion_gate_(lease.stripes.front().capability.qos, qos::CapGate::kCompletionBurst),
      stripes_(context, lease, *this, holder_observer) {
  set_settings(lease.stripes.front().capability.qos);
}

RequestPipeline::~RequestPipeline() {
  end_burst();
  discard_pieces();
  while (!issued_.empty()) context_.requests.destroy(issued_.front());
}

void RequestPipeline::set_settings(const qos::Settings& settings) {
  backlog_limit_.set_reservation(settings.reservation_iops);
  for (qos::CapGate* gate : {&submission_gate_, &completion_gate_}) {
    gate->set_settings(options_.skips_pacing ? qos::Settings{} : settings);
  }
  if (!gated_.empty()) context_.timers.schedule(completion_timer_, kImmediately);
  if (std::exchange(settings_, settings) != settings) {
    // These passed the gate at the old caps, so no shard may count them against the new ones.
    stripes_.clear_cap_flags();
  }
  apply_reservation();
}

void RequestPipeline::limit_reservation(std::uint64_t reservation_iops_max) {
  reservation_iops_max_ = reservation_iops_max;
  apply_reservation();
}

void RequestPipeline::apply_reservation() {
  qos::Settings settings = settings_;
  settings.reservation_iops = std::min(settings.reservation_iops, reservation_iops_max_);
  arrival_curve_.set_settings(settings);
  // The gates enforce the caps, so the cores' schedulers only order.
  settings = {.reservation_iops = settings.reservation_iops, .weight = settings.weight};
  context_.scheduler.set_policy(flow_, {.settings = settings}, context_.timers.get_time());
  stripes_.set_settings(settings);
  link_once(context_.woken_pipelines, *this);
}

void RequestPipeline::set_p99_budget(Duration budget) {
  tier_priority_ = qos::get_tier_priority(budget);
  accounting_.set_p99_budget(budget);
}

void RequestPipeline::discard_bursts() {
  submission_gate_.discard_burst(context_.timers.get_time());
  completion_gate_.discard_burst(context_.timers.get_time());
}

void RequestPipeline::set_writes_blocked(bool are_writes_blocked) {
  are_writes_blocked_ = are_writes_blocked;
  if (are_writes_blocked) link_once(context_.woken_pipelines, *this);
}

void RequestPipeline::set_completions_withheld(bool are_completions_withheld) {
  are_completions_withheld_ = are_completions_withheld;
  if (!gated_.empty()) context_.timers.schedule(completion_timer_, kImmediately);
}

void RequestPipeline::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  link_once(context_.woken_pipelines, *this);
}

const replication::Holder* RequestPipeline::find_local_holder(std::uint64_t offset_bytes) const {
  return stripes_.find_local_holder(layout_.get_stripe_index(offset_bytes / kBlockBytes));
}

// An idle volume's state has usually left the cache. These misses overlap, and those of what the
// reply needs pass while the request is in flight. See journal/short-path.md.
void RequestPipeline::prefetch_cold_state(const Request& request) const {
  prefetch_object(context_);
  if (const auto* const holder = find_local_holder(request.offset_bytes)) prefetch_object(*holder);
  context_.requests.prefetch_next();
  context_.pieces.prefetch_next();
  stripes_.prefetch_cipher();
  accounting_.prefetch_histogram(request.operation);
}

Status RequestPipeline::submit(Request& request) {
  if (request_count_ == 0) prefetch_cold_state(request);
  if (!is_valid(request)) return {StatusCode::kInvalidArgument};
  const BacklogLimit::Backlog backlog = get_backlog();
  if (const Status status = check_backlog(request, backlog); !status.is_ok()) {
    accounting_.record_busy();
    backlog_limit_.record_refusal(bulk_count_ == 0, context_.core.get_time());
    // The curve measures the offered load.
    arrival_curve_.record_request(count_blocks(layout_, request), is_small(request),
                                  context_.core.get_time());
    // The application cannot submit, and so learn of a refusal, while its thread polls.
    context_.core.request_short_steps();
    return status;
  }
  PendingRequest& pending = context_.requests.create(request);
  if (request.operation == Operation::kBlockStatus) {
    pending.base_snapshot = find_base_snapshot(request);
    pending.allocation_map = std::make_unique<AllocationMap>(
        request.offset_bytes, request.length_bytes, pending.base_snapshot != nullptr);
  }
  queued_.push_back(pending);
  const std::uint32_t request_block_count = count_blocks(layout_, request);
  backlog_block_count_ += request_block_count;
  pending.backlog_block_count = backlog.block_count + request_block_count;
  pending.first_block_number = backlog_limit_.get_accepted_block_count();
  backlog_limit_.record_acceptance(request_block_count, context_.core.get_time());
  ++request_count_;
  ++queued_request_count_;
  queued_bytes_ += get_transfer_bytes(request);
  link_once(context_.woken_pipelines, *this);
  return {};
}

const wire::BaseSnapshot* RequestPipeline::find_base_snapshot(const Request& request) const {
  const auto found = std::ranges::find(base_snapshots_, SnapshotId{request.base_snapshot_id},
                                       &wire::BaseSnapshot::snapshot_id);
  return found == base_snapshots_.end() ? nullptr : &*found;
}

bool RequestPipeline::is_valid(const Request& request) const {
  if (request.operation == Operation::kBlockStatus) {
    if (request.base_snapshot_id != 0 && find_base_snapshot(request) == nullptr) return false;
  } else if (is_read_only_ && request.operation != Operation::kRead) {
    return false;
  }
  return request.operation <= Operation::kBlockStatus && request.length_bytes > 0 &&
         request.offset_bytes < size_bytes_ &&
         request.length_bytes <= size_bytes_ - request.offset_bytes &&
         (!has_data(request.operation) ||
          (request.data != nullptr && request.length_bytes <= kTransferBytesMax));
}

Duration RequestPipeline::get_age(const PendingRequest& pending) const {
  return context_.core.get_time() - pending.timeline.arrival_time - pending.timeline.times.own_cap;
}

const PendingRequest* RequestPipeline::find_oldest_request() const {
  const std::uint32_t stuck_count_max =
      context_.timers.get_time() < slow_progress_end_ ? 0 : kStuckRequestCountMax;
  std::uint32_t stuck_count = 0;
  for (const PendingRequest& pending : issued_) {
    if (get_age(pending) < kStuckTime || ++stuck_count > stuck_count_max) return &pending;
  }
  return queued_.empty() ? nullptr : &queued_.front();
}

BacklogLimit::Backlog RequestPipeline::get_backlog() const {
  if (are_writes_blocked_) return {request_count_, backlog_block_count_, {}, backlog_block_count_};
  const PendingRequest* const oldest = find_oldest_request();
  if (oldest == nullptr) return {request_count_};
  const bool is_issued = oldest->issued_bytes == oldest->request.length_bytes;
  return {request_count_, backlog_limit_.get_accepted_block_count() - oldest->first_block_number,
          is_issued ? get_age(*oldest) : Duration{}, backlog_block_count_};
}

Status RequestPipeline::check_backlog(const Request& request,
                                      const BacklogLimit::Backlog& backlog) const {
  const TimePoint now = context_.core.get_time();
  if (options_.bounds_latency &&
      backlog_limit_.is_exceeded(backlog,
                                 arrival_curve_.get_conforming_time(is_small(request)) <= now, now))
    return {StatusCode::kBusy, kOverloadRetryDelay};
  const Duration wait = queued_.empty()
                            ? Duration{}
                            : submission_gate_.get_drain_time(queued_request_count_, queued_bytes_);
  if (request_count_ < options_.request_count_max && wait <= options_.queue_deadline) return {};
  // By then a good part of the backlog has left, so that the retry is likely to be accepted.
  const Duration delay = std::max({kRetryDelayMin, wait / 16, wait - options_.queue_deadline});
  return {StatusCode::kBusy, std::chrono::ceil<std::chrono::microseconds>(delay)};
}

bool RequestPipeline::has_filled_windows(unsigned window_count) const {
  // A small request must not wait for the large ones that its volume has in flight.
  const std::uint32_t extra_block_count = queued_.front().is_budgeted() ? 2 * kChunkBlockCount : 0;
  // Enough to fill every stripe's credit windows. The rest waits unsplit and unencrypted.
  const std::uint64_t block_count_max =
      std::uint64_t{2} * wire::kCreditWindowMax * layout_.stripe_count +
      settings_.reservation_iops * backlog_limit_.get_base_latency() / 1s;
  return active_block_count_ >= window_count * block_count_max + extra_block_count ||
         submission_gate_.get_drain_time(issued_request_count_,
                                         std::uint64_t{active_block_count_} * kBlockBytes) >=
             window_count * qos::kInFlightTimeMax ||
         submission_gate_.get_drain_time(unsent_request_count_,
                                         std::uint64_t{unsent_block_count_} * kBlockBytes) >=
             window_count * kUnsentTimeMax;
}

// Makes a queued request the first, unless it overlaps one that it would pass. Returns whether it
// did.
bool RequestPipeline::move_to_front(PendingRequest& pending) {
  const Request& request = pending.request;
  const auto overlaps_request = [&](const PendingRequest& earlier) {
    return earlier.request.offset_bytes < request.offset_bytes + request.length_bytes &&
           request.offset_bytes < earlier.request.offset_bytes + earlier.request.length_bytes;
  };
  const auto position = queued_.iterator_to(pending);
  if (std::any_of(queued_.begin(), position, overlaps_request)) return false;
  queued_.splice(queued_.begin(), queued_, position);
  return true;
}

// Blocked writes fill the window, so the first request that is not a write gets a second window.
// Returns whether that request is now the first in the queue.
bool RequestPipeline::overtake_blocked_writes() {
  if (!are_writes_blocked_ || has_filled_windows(2)) return false;
  const auto next = std::find_if(queued_.begin(), queued_.end(), [](const PendingRequest& pending) {
    return pending.request.operation != Operation::kWrite;
  });
  return next != queued_.end() && move_to_front(*next);
}

// The p99 budget also covers the small requests of a volume that sends large ones.
void RequestPipeline::overtake_large_request() {
  if (queued_budgeted_count_ == 0 || is_small(queued_.front().request) || are_writes_blocked_ ||
      overtake_count_ >= kOvertakeCountMax) {
    return;
  }
  std::size_t index = 0;
  for (PendingRequest& pending : queued_) {
    if (index++ > kOvertakenRequestCountMax) return;
    if (!pending.is_budgeted()) continue;
    if (move_to_front(pending)) ++overtake_count_;
    return;
  }
}

// It is false while a small request waits behind the large one.
bool RequestPipeline::must_leave_room_for_small_requests() const {
  const PendingRequest& first = queued_.front();
  const TimePoint now = context_.timers.get_time();
  return active_block_count_ >= kShortWindowBlockCount * layout_.stripe_count &&
         queued_budgeted_count_ == 0 && first.is_conforming &&
         first.request.operation == Operation::kWrite && !are_writes_blocked_ &&
         now < budgeted_arrival_time_ + kShortWindowDuration &&
         now < first.timeline.arrival_time + kShortWindowDelayMax;
}

// A submission does not know the time, so a request arrives with the poll that follows it.
void RequestPipeline::record_arrivals() {
  auto next = queued_.end();
  while (next != queued_.begin() && !std::prev(next)->timeline.has_arrived()) --next;
  for (; next != queued_.end(); ++next) {
    accounting_.record_arrival(next->timeline);
    next->is_conforming = arrival_curve_.record_request(
        count_blocks(layout_, next->request), is_small(next->request), context_.core.get_time());
    if (next->is_conforming) context_.core.request_short_steps();
    bulk_count_ += !next->is_conforming;
    if (!next->is_budgeted()) continue;
    ++queued_budgeted_count_;
    ++budgeted_count_;
    budgeted_arrival_time_ = context_.core.get_time();
  }
  update_burst();
}

// A conforming request may depend on a bulk one of its volume, which the ceiling would defer.
void RequestPipeline::update_burst() {
  if (budgeted_count_ == 0 || bulk_count_ > 0) return end_burst();
  if (burst_priority_ || budgeted_count_ < qos::BurstTracker::kRequestCountMin) return;
  burst_priority_ = tier_priority_;
  context_.core.get_bursts().start_burst(tier_priority_, context_.core.get_time());
}

void RequestPipeline::end_burst() {
  if (const auto priority = std::exchange(burst_priority_, std::nullopt))
    context_.core.get_bursts().end_burst(*priority, context_.core.get_time());
}

// The volumes of a tier share a connection, which is a FIFO queue. The rest of their bursts waits
// here instead, where the requests of other volumes can pass it.
bool RequestPipeline::has_filled_burst_window() const {
  if (!burst_priority_ || are_writes_blocked_ ||
      context_.core.get_bursts().get_burst_count() < kJointBurstCountMin)
    return false;
  const Duration budget = std::max<Duration>(qos::get_tier_budget(tier_priority_), 1us);
  const Duration latency = std::max(kBurstLatencyMin, backlog_limit_.get_base_latency());
  // The second term is what the reservation has in flight at a latency of a whole budget.
  const double window = std::max({2.0 * kBurstRequestCount * latency / budget,
                                  1.0 * settings_.reservation_iops * budget / 1s,
                                  double{qos::BurstTracker::kRequestCountMin}});
  return issued_request_count_ >= window;
}

// Returns whether the next slice has passed the submission gate, and so must enter the scheduler.
bool RequestPipeline::prepare_next_slice() {
  record_arrivals();
  if (is_scheduled_ || is_paused_ || queued_.empty()) return false;
  overtake_large_request();
  if (has_filled_windows(1) && !overtake_blocked_writes()) return false;
  if (must_leave_room_for_small_requests()) return false;
  const TimePoint now = context_.timers.get_time();
  const auto wait_until = [this](TimePoint time) {
    context_.timers.schedule(submission_timer_, time);
    return false;
  };
  // Requests for a stalled stripe must not hold the window for long.
  if (const TimePoint deadline = queued_.front().timeline.arrival_time + kShortWindowDelayMax;
      now < deadline && has_filled_burst_window())
    return wait_until(deadline);
  const Slice slice = get_next_slice(queued_.front());
  const TimePoint release_time =
      submission_gate_.get_release_time(slice.request_count, slice.transfer_bytes);
  accounting_.set_gate_closed(release_time > now);
  if (release_time > now) return wait_until(release_time);
  submission_gate_.charge(slice.request_count, slice.transfer_bytes, now);

  const Request& request = queued_.front().request;
  block_count = has_data(request.operation)
                    ? count_blocks(slice.transfer_bytes)
                    : count_pieces(layout_, slice.offset_bytes, slice.length_bytes);
  cost = find_local_holder(slice.offset_bytes) == nullptr && has_data(request.operation)
             ? ExecutorLink::kPieceCost
             : estimate_slice_cost(request.operation, block_count);
  cost += std::exchange(uncharged_search_cost_, {});
  priority = queued_.front().is_conforming ? tier_priority_ : qos::Priority::kBulk;
  is_scheduled_ = true;
  return true;
}

void RequestPipeline::schedule_next_slice() {
  if (prepare_next_slice()) context_.scheduler.enqueue(flow_, *this, context_.timers.get_time());
}

void RequestPipeline::issue_or_schedule_slice() {
  if (queued_request_count_ != 1 || queued_.empty()) return schedule_next_slice();
  const replication::Holder* const holder = find_local_holder(queued_.front().request.offset_bytes);
  if (holder != nullptr) holder->prefetch_links();
  if (!prepare_next_slice()) return;
  if (holder != nullptr) holder->prefetch_connections();
  const TimePoint now = context_.timers.get_time();
  if (queued_.front().is_budgeted() && context_.scheduler.is_idle() &&
      context_.core.may_run_at_once(priority) &&
      context_.scheduler.try_dispatch_on_arrival(flow_, *this, now))
    return issue_slice();
  context_.scheduler.enqueue(flow_, *this, now);
}

void RequestPipeline::issue_slice() {
  is_scheduled_ = false;
  PendingRequest& pending = queued_.front();
  const Slice slice = get_next_slice(pending);
  if (const auto next = std::next(queued_.begin());
      next != queued_.end() && next->request.operation == Operation::kWrite &&
      find_local_holder(next->request.offset_bytes) != nullptr)
    prefetch_request_data(next->request, next->request.offset_bytes);
  const std::uint64_t first_chunk = slice.offset_bytes / kChunkBytes;
  const std::uint32_t piece_count = count_pieces(layout_, slice.offset_bytes, slice.length_bytes);
  for (std::uint32_t index = 0; index < piece_count; ++index) {
    const std::uint32_t stripe_index = (first_chunk + index) % layout_.stripe_count;
    const PieceDescriptor piece{
        .pending = &pending,
        .request = &pending.request,
        .offset_bytes = slice.offset_bytes,
        .length_bytes = slice.length_bytes,
        .base_sequence = pending.base_snapshot == nullptr
                             ? Sequence{}
                             : pending.base_snapshot->sequences[stripe_index],
        .arrival_time = pending.timeline.arrival_time,
        .slack_us = static_cast<std::uint16_t>(
            pending.is_conforming
                ? overhead_us_
                : slack_.get_duration(stripe_index, context_.get_saturation_time()) / 1us),
        .stripe_index = static_cast<std::uint8_t>(stripe_index),
        .operation = pending.request.operation,
        .priority = priority,
        .is_first_part = slice.request_count > 0 && index == 0,
        .ends_volume = slice.offset_bytes + slice.length_bytes == size_bytes_};
    ++pending.piece_count;
    active_block_count_ += piece.get_transfer_block_count();
    unsent_block_count_ += piece.get_transfer_block_count();
    uncharged_search_cost_ += stripes_.start_piece(piece);
  }
  unsent_request_count_ += slice.request_count;
  const Duration slice_cost = estimate_slice_cost(pending.request.operation, block_count);
  context_.own_cost += slice_cost;
  if ((unreported_cost_ += slice_cost) >= kReportedCostMin)
    balancer_.record_cost(std::exchange(unreported_cost_, {}));
  if (!is_small(pending.request)) overtake_count_ = 0;
  pending.issued_bytes += slice.length_bytes;
  queued_bytes_ -= slice.transfer_bytes;
  if (pending.issued_bytes == pending.request.length_bytes) {
    accounting_.record_issue(pending.timeline);
    issued_.push_back(take_front(queued_));
    --queued_request_count_;
    queued_budgeted_count_ -= pending.is_budgeted();
    ++issued_request_count_;
  }
  if (!queued_.empty()) schedule_next_slice();
}

void RequestPipeline::on_pieces_sent(std::uint32_t request_count, std::uint32_t sent_block_count) {
  unsent_request_count_ -= request_count;
  unsent_block_count_ -= sent_block_count;
  if (!queued_.empty() && !is_scheduled_) link_once(context_.woken_pipelines, *this);
}

void RequestPipeline::update_backlog_limit(const PieceResult& last_piece) {
  const PendingRequest& completed = *last_piece.pending;
  backlog_limit_.record_completion(
      {.found_block_count = completed.backlog_block_count,
       .end_block_number = completed.first_block_number + count_blocks(layout_, completed.request),
       .arrival_time = completed.timeline.arrival_time,
       .times = completed.timeline.times,
       .base_round_trip = last_piece.base_round_trip,
       .is_oldest = are_writes_blocked_ || &completed == find_oldest_request()},
      request_count_, context_.timers.get_time());
}

void RequestPipeline::on_piece_completion(PieceResult&& result) {
  PendingRequest& pending = *result.pending;
  if (result.code != StatusCode::kOk) pending.code = result.code;
  if (result.listing) {
    pending.allocation_map->add_listing(layout_, result.stripe_index, result.listing->list,
                                        result.listing->end_block);
  }
  if (get_age(pending) >= kStuckTime)
    slow_progress_end_ = context_.timers.get_time() + kSlowProgressTimeout;
  if (!pending.is_conforming && result.send_time != kNever)
    slack_.record_queue_time(result.stripe_index, result.shard_times.queue_us * 1us);
  active_block_count_ -= result.transfer_block_count;
  if (active_block_count_ == 0) slack_.record_idle_volume();
  const bool is_last_piece =
      --pending.piece_count == 0 && pending.issued_bytes == pending.request.length_bytes;
  if (is_last_piece) {
    accounting_.record_service(pending.timeline, result);
    update_backlog_limit(result);
    if (pending.is_budgeted()) {
      const RequestTimes& times = pending.timeline.times;
      overhead_us_ = std::min<Duration::rep>(
          (times.client_queue + times.network + times.shard_queue) / 1us, UINT16_MAX);
    }
  }
  if (!queued_.empty()) link_once(context_.woken_pipelines, *this);
  if (!is_last_piece) return;
  if (pending.is_marked && --marked_request_count_ == 0)
    context_.timers.schedule(*mark_timer_, kImmediately);
  pending.unlink();
  --issued_request_count_;
  if (pending.allocation_map) {
    merging_.push_back(pending);
    return schedule_merge_job();
  }
  gated_.push_back(pending);
  release_completions();
}

void RequestPipeline::schedule_merge_job() {
  if (merging_.empty()) return;
  context_.core.schedule(merge_job_,
                         merging_.front().is_conforming ? tier_priority_ : qos::Priority::kBulk);
}

Duration RequestPipeline::merge_listings() {
  if (merging_.empty()) return {};
  AllocationMap& map = *merging_.front().allocation_map;
  const auto run_count =
      static_cast<Duration::rep>(map.merge_runs(qos::CoreScheduler::kStepCost / kMergeCost));
  if (map.is_merged()) gated_.push_back(take_front(merging_));
  schedule_merge_job();
  release_completions();
  return kMergeStepCost + run_count * kMergeCost;
}

// After a stall, the requests in flight complete together. This gate spreads them, so that no
// window exceeds the caps at completion either; at other times it holds nothing. It charges whole
// requests, because the application sees no byte of one before its last piece.
void RequestPipeline::release_completions() {
  const TimePoint now = context_.timers.get_time();
  // The replies that passed the gate before a stall of the core are sent only after it.
  const Duration stall_time = context_.core.get_stall_time();
  completion_gate_.exclude_time(stall_time - std::exchange(excluded_stall_time_, stall_time), now);
  while (!gated_.empty() && !are_completions_withheld_) {
    const std::uint32_t byte_count = get_transfer_bytes(gated_.front().request);
    const TimePoint release_time = completion_gate_.get_release_time(1, byte_count);
    if (release_time > now) return context_.timers.schedule(completion_timer_, release_time);
    completion_gate_.charge(1, byte_count, now);
    accounting_.record_completion(gated_.front().request, gated_.front().timeline);
    complete_request(gated_.front());
  }
}

void RequestPipeline::complete_request(PendingRequest& pending) {
  Request& request = pending.request;
  const Status status{pending.code};
  if (pending.allocation_map && status.is_ok())
    request.extents = pending.allocation_map->take_extents();
  budgeted_count_ -= pending.is_budgeted();
  bulk_count_ -= pending.timeline.has_arrived() && !pending.is_conforming;
  update_burst();
  context_.requests.destroy(pending);
  backlog_block_count_ -= count_blocks(layout_, request);
  if (--request_count_ == 0 && idle_timer_ != nullptr) {
    context_.timers.schedule(*std::exchange(idle_timer_, nullptr), kImmediately);
  }
  request.on_completion(status);
}

void RequestPipeline::mark_mutations(Timer& timer) {
  mark_timer_ = &timer;
  for (auto* const requests : {&issued_, &queued_}) {
    for (PendingRequest& pending : *requests) {
      const Operation operation = pending.request.operation;
      if (operation == Operation::kWrite || operation == Operation::kTrim)
        marked_request_count_ += !std::exchange(pending.is_marked, true);
    }
  }
}

void RequestPipeline::fail_requests(StatusCode code) {
  discard_pieces();
  while (!issued_.empty()) {
    issued_.front().code = code;
    complete_request(issued_.front());
  }
}

// Afterwards every request is in issued_.
void RequestPipeline::discard_pieces() {
  if (std::exchange(is_scheduled_, false)) {
    context_.scheduler.cancel(flow_, *this, context_.timers.get_time());
  }
  balancer_.stop();
  stripes_.discard_pieces();
  issued_.splice(issued_.begin(), merging_);
  issued_.splice(issued_.begin(), gated_);
  issued_.splice(issued_.end(), queued_);
}

}  // namespace keel::client
