#include "data_plane/client/request_pipeline.h"

#include <algorithm>

#include "common/base/prefetch.h"
#include "data_plane/client/request_data.h"
#include "data_plane/qos/time_scales.h"
#include "data_plane/qos/usage.h"

namespace keel::client {
namespace {

// A volume reports its cost to its balancer in steps of this size.
constexpr Duration kReportedCostMin = 200us;
// A stripe completes writes in order. So beside small conforming requests, large conforming writes
// have only this much in flight for each stripe, until their wait shows that it is too little for
// the reservation.
constexpr std::uint32_t kShortWindowBlockCount = 2 * kChunkBlockCount;

// Pieces that have passed the submission gate and wait for credit or a view leave together after a
// stall. With the gate's burst, this much of the caps stays within 5% of a second.
constexpr Duration kUnsentTimeMax = 20ms;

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
      layout_{static_cast<std::uint32_t>(lease.stripes.size())},
      skips_pacing_(options.skips_pacing),
      submission_gate_(lease.stripes.front().capability.qos, qos::CapGate::kSubmissionBurst),
      admission_(context, lease, options, queued_, issued_, submission_gate_),
      completions_(context.core, *this, lease.stripes.front().capability.qos),
      stripes_(context, lease, *this, holder_observer) {
  set_settings(lease.stripes.front().capability.qos);
}

RequestPipeline::~RequestPipeline() {
  discard_pieces();
  while (!issued_.empty()) context_.requests.destroy(issued_.front());
}

void RequestPipeline::set_settings(const qos::Settings& settings) {
  admission_.set_reservation(settings.reservation_iops);
  const qos::Settings caps = skips_pacing_ ? qos::Settings{} : settings;
  submission_gate_.set_settings(caps);
  completions_.set_settings(caps);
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
  completions_.set_tier_priority(tier_priority_);
  accounting_.set_p99_budget(budget);
}

void RequestPipeline::discard_bursts() {
  submission_gate_.discard_burst(context_.timers.get_time());
  completions_.discard_burst();
}

void RequestPipeline::set_writes_blocked(bool are_writes_blocked) {
  admission_.set_writes_blocked(are_writes_blocked);
  if (are_writes_blocked) link_once(context_.woken_pipelines, *this);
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
  if (is_idle()) prefetch_cold_state(request);
  if (!admission_.is_valid(request)) return {StatusCode::kInvalidArgument};
  const TimePoint now = context_.core.get_time();
  const BacklogLimit::Backlog backlog = admission_.get_backlog();
  const bool is_conforming = arrival_curve_.get_conforming_time(is_small(request)) <= now;
  if (const Status status = admission_.check_backlog(backlog, is_conforming); !status.is_ok()) {
    accounting_.record_busy();
    admission_.record_refusal(!burst_.has_bulk_requests());
    // The curve measures the offered load.
    arrival_curve_.record_request(count_blocks(layout_, request), is_small(request), now);
    // The application cannot submit, and so learn of a refusal, while its thread polls.
    context_.core.request_short_steps();
    return status;
  }
  PendingRequest& pending = context_.requests.create(request, count_blocks(layout_, request));
  if (request.operation == Operation::kBlockStatus) {
    pending.base_snapshot = admission_.find_base_snapshot(request);
    pending.allocation_map = std::make_unique<AllocationMap>(
        request.offset_bytes, request.length_bytes, pending.base_snapshot != nullptr);
  }
  queued_.add_request(pending);
  admission_.record_acceptance(pending, backlog);
  link_once(context_.woken_pipelines, *this);
  return {};
}

bool RequestPipeline::has_filled_windows(unsigned window_count) const {
  // A small request must not wait for the large ones that its volume has in flight.
  const std::uint32_t extra_block_count =
      queued_.get_first().is_budgeted() ? 2 * kChunkBlockCount : 0;
  // Enough to fill every stripe's credit windows. The rest waits unsplit and unencrypted.
  const std::uint64_t block_count_max =
      std::uint64_t{2} * wire::kCreditWindowMax * layout_.stripe_count +
      settings_.reservation_iops * admission_.get_base_latency() / 1s;
  return active_block_count_ >= window_count * block_count_max + extra_block_count ||
         submission_gate_.get_drain_time(issued_request_count_,
                                         std::uint64_t{active_block_count_} * kBlockBytes) >=
             window_count * qos::kInFlightTimeMax ||
         submission_gate_.get_drain_time(unsent_request_count_,
                                         std::uint64_t{unsent_block_count_} * kBlockBytes) >=
             window_count * kUnsentTimeMax;
}

// Blocked writes fill the window, so the first request that is not a write gets a second window.
// Returns whether that request is now the first in the queue.
bool RequestPipeline::overtake_blocked_writes() {
  return admission_.are_writes_blocked() && !has_filled_windows(2) && queued_.overtake_writes();
}

bool RequestPipeline::has_filled_burst_window() const {
  return !admission_.are_writes_blocked() &&
         burst_.is_filled(issued_request_count_, settings_.reservation_iops,
                          admission_.get_base_latency());
}

// It is false while a small request waits behind the large one.
bool RequestPipeline::must_leave_room_for_small_requests() const {
  const PendingRequest& first = queued_.get_first();
  const TimePoint now = context_.timers.get_time();
  return active_block_count_ >= kShortWindowBlockCount * layout_.stripe_count &&
         queued_.get_budgeted_count() == 0 && first.is_conforming &&
         first.request.operation == Operation::kWrite && !admission_.are_writes_blocked() &&
         now < burst_.get_last_budgeted_arrival() + qos::kProtectionTime &&
         now < first.timeline.arrival_time + qos::kReservationSkewMax;
}

// A submission does not know the time, so a request arrives with the poll that follows it.
void RequestPipeline::record_arrivals() {
  queued_.record_arrivals([this](PendingRequest& pending) {
    accounting_.record_arrival(pending.timeline);
    pending.is_conforming = arrival_curve_.record_request(
        pending.block_count, is_small(pending.request), context_.core.get_time());
    if (pending.is_conforming) context_.core.request_short_steps();
    burst_.record_arrival(pending);
  });
  burst_.update_burst(tier_priority_);
}

// Returns whether the next slice has passed the submission gate, and so must enter the scheduler.
bool RequestPipeline::prepare_next_slice() {
  record_arrivals();
  if (is_scheduled_ || is_paused_ || queued_.is_empty()) return false;
  if (!admission_.are_writes_blocked()) queued_.overtake_large_request();
  if (has_filled_windows(1) && !overtake_blocked_writes()) return false;
  if (must_leave_room_for_small_requests()) return false;
  const TimePoint now = context_.timers.get_time();
  const auto wait_until = [this](TimePoint time) {
    context_.timers.schedule(submission_timer_, time);
    return false;
  };
  // Requests for a stalled stripe must not hold the window for long.
  if (const TimePoint deadline =
          queued_.get_first().timeline.arrival_time + qos::kReservationSkewMax;
      now < deadline && has_filled_burst_window())
    return wait_until(deadline);
  const Slice slice = get_next_slice(queued_.get_first());
  const TimePoint release_time =
      submission_gate_.get_release_time(slice.request_count, slice.transfer_bytes);
  accounting_.set_gate_closed(release_time > now);
  if (release_time > now) return wait_until(release_time);
  submission_gate_.charge(slice.request_count, slice.transfer_bytes, now);

  const Request& request = queued_.get_first().request;
  block_count = has_data(request.operation)
                    ? count_blocks(slice.transfer_bytes)
                    : count_pieces(layout_, slice.offset_bytes, slice.length_bytes);
  cost = find_local_holder(slice.offset_bytes) == nullptr && has_data(request.operation)
             ? ExecutorLink::kPieceCost
             : estimate_slice_cost(request.operation, block_count);
  cost += std::exchange(uncharged_search_cost_, {});
  priority = queued_.get_first().is_conforming ? tier_priority_ : qos::Priority::kBulk;
  is_scheduled_ = true;
  return true;
}

void RequestPipeline::schedule_next_slice() {
  if (prepare_next_slice()) context_.scheduler.enqueue(flow_, *this, context_.timers.get_time());
}

void RequestPipeline::issue_or_schedule_slice() {
  if (queued_.get_request_count() != 1 || queued_.is_empty()) return schedule_next_slice();
  const replication::Holder* const holder =
      find_local_holder(queued_.get_first().request.offset_bytes);
  if (holder != nullptr) holder->prefetch_links();
  if (!prepare_next_slice()) return;
  if (holder != nullptr) holder->prefetch_connections();
  const TimePoint now = context_.timers.get_time();
  if (queued_.get_first().is_budgeted() && context_.scheduler.is_idle() &&
      context_.core.may_run_at_once(priority) &&
      context_.scheduler.try_dispatch_on_arrival(flow_, *this, now))
    return issue_slice();
  context_.scheduler.enqueue(flow_, *this, now);
}

void RequestPipeline::issue_slice() {
  is_scheduled_ = false;
  PendingRequest& pending = queued_.get_first();
  const Slice slice = get_next_slice(pending);
  if (const PendingRequest* const next = queued_.find_second();
      next != nullptr && next->request.operation == Operation::kWrite &&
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
        .ends_volume = slice.offset_bytes + slice.length_bytes == get_size_bytes()};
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
  if (queued_.record_slice(slice.length_bytes)) {
    accounting_.record_issue(pending.timeline);
    issued_.push_back(pending);
    ++issued_request_count_;
  }
  if (!queued_.is_empty()) schedule_next_slice();
}

void RequestPipeline::on_pieces_sent(std::uint32_t request_count, std::uint32_t sent_block_count) {
  unsent_request_count_ -= request_count;
  unsent_block_count_ -= sent_block_count;
  if (!queued_.is_empty() && !is_scheduled_) link_once(context_.woken_pipelines, *this);
}

void RequestPipeline::on_piece_completion(PieceResult&& result) {
  PendingRequest& pending = *result.pending;
  if (result.code != StatusCode::kOk) pending.code = result.code;
  if (result.listing) {
    pending.allocation_map->add_listing(layout_, result.stripe_index, result.listing->list,
                                        result.listing->end_block);
  }
  admission_.record_piece_completion(pending);
  if (!pending.is_conforming && result.send_time != kNever)
    slack_.record_queue_time(result.stripe_index, result.shard_times.queue_us * 1us);
  active_block_count_ -= result.transfer_block_count;
  if (active_block_count_ == 0) slack_.record_idle_volume();
  const bool is_last_piece = --pending.piece_count == 0 && pending.is_issued();
  if (is_last_piece) {
    accounting_.record_service(pending.timeline, result);
    admission_.record_service(result);
    if (pending.is_budgeted()) {
      const RequestTimes& times = pending.timeline.times;
      overhead_us_ = std::min<Duration::rep>(
          (times.client_queue + times.network + times.shard_queue) / 1us, UINT16_MAX);
    }
  }
  if (!queued_.is_empty()) link_once(context_.woken_pipelines, *this);
  if (!is_last_piece) return;
  if (pending.is_marked && --marked_request_count_ == 0)
    context_.timers.schedule(*mark_timer_, kImmediately);
  pending.unlink();
  --issued_request_count_;
  completions_.add_request(pending);
}

void RequestPipeline::on_release(PendingRequest& pending) {
  accounting_.record_completion(pending.request, pending.timeline);
  complete_request(pending);
}

void RequestPipeline::complete_request(PendingRequest& pending) {
  Request& request = pending.request;
  const Status status{pending.code};
  if (pending.allocation_map && status.is_ok())
    request.extents = pending.allocation_map->take_extents();
  burst_.record_completion(pending);
  burst_.update_burst(tier_priority_);
  admission_.record_completion(pending);
  context_.requests.destroy(pending);
  if (is_idle() && idle_timer_ != nullptr) {
    context_.timers.schedule(*std::exchange(idle_timer_, nullptr), kImmediately);
  }
  request.on_completion(status);
}

void RequestPipeline::mark_mutations(Timer& timer) {
  mark_timer_ = &timer;
  for (auto* const requests : {&issued_, &queued_.get_requests()}) {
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
  completions_.take_requests(issued_);
  issued_.splice(issued_.end(), queued_.get_requests());
}

}  // namespace keel::client
