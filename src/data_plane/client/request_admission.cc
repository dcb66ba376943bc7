#include "data_plane/client/request_admission.h"

#include <algorithm>

namespace keel::client {
namespace {

// A request of this age waits for something else than a queue, such as the only intact replica.
constexpr Duration kStuckTime = 200ms;
// Only this many of them are left out of the backlog, so that it is bounded if all shards stall.
constexpr std::uint32_t kStuckRequestCountMax = 32;
// After a piece of such a request has completed, they count as slow and not as stuck for this long.
constexpr Duration kSlowProgressTimeout = 1s;

constexpr Duration kRetryDelayMin = 100us;
constexpr std::chrono::microseconds kOverloadRetryDelay = 1ms;

}  // namespace

RequestAdmission::RequestAdmission(EngineContext& context, const wire::Lease& lease,
                                   const VolumeOptions& options, const RequestQueue& queued,
                                   const RequestList& issued, const qos::CapGate& submission_gate)
    : context_(context),
      queued_(queued),
      issued_(issued),
      submission_gate_(submission_gate),
      options_(options),
      base_snapshots_(lease.base_snapshots),
      is_read_only_(lease.stripes.front().capability.is_read_only != 0),
      size_bytes_(lease.size_bytes) {}

const wire::BaseSnapshot* RequestAdmission::find_base_snapshot(const Request& request) const {
  const auto found = std::ranges::find(base_snapshots_, SnapshotId{request.base_snapshot_id},
                                       &wire::BaseSnapshot::snapshot_id);
  return found == base_snapshots_.end() ? nullptr : &*found;
}

bool RequestAdmission::is_valid(const Request& request) const {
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

Duration RequestAdmission::get_age(const PendingRequest& pending) const {
  return context_.core.get_time() - pending.timeline.arrival_time - pending.timeline.times.own_cap;
}

const PendingRequest* RequestAdmission::find_oldest_request() const {
  const std::uint32_t stuck_count_max =
      context_.timers.get_time() < slow_progress_end_ ? 0 : kStuckRequestCountMax;
  std::uint32_t stuck_count = 0;
  for (const PendingRequest& pending : issued_) {
    if (get_age(pending) < kStuckTime || ++stuck_count > stuck_count_max) return &pending;
  }
  return queued_.is_empty() ? nullptr : &queued_.get_first();
}

BacklogLimit::Backlog RequestAdmission::get_backlog() const {
  if (are_writes_blocked_) return {request_count_, backlog_block_count_, {}, backlog_block_count_};
  const PendingRequest* const oldest = find_oldest_request();
  if (oldest == nullptr) return {request_count_};
  return {request_count_, backlog_limit_.get_accepted_block_count() - oldest->first_block_number,
          oldest->is_issued() ? get_age(*oldest) : Duration{}, backlog_block_count_};
}

Status RequestAdmission::check_backlog(const BacklogLimit::Backlog& backlog,
                                       bool is_conforming) const {
  const TimePoint now = context_.core.get_time();
  if (options_.bounds_latency && backlog_limit_.is_exceeded(backlog, is_conforming, now))
    return {StatusCode::kBusy, kOverloadRetryDelay};
  const Duration wait = queued_.is_empty()
                            ? Duration{}
                            : submission_gate_.get_drain_time(queued_.get_request_count(),
                                                              queued_.get_unissued_bytes());
  if (request_count_ < options_.request_count_max && wait <= options_.queue_deadline) return {};
  // By then a good part of the backlog has left, so that the retry is likely to be accepted.
  const Duration delay = std::max({kRetryDelayMin, wait / 16, wait - options_.queue_deadline});
  return {StatusCode::kBusy, std::chrono::ceil<std::chrono::microseconds>(delay)};
}

void RequestAdmission::record_acceptance(PendingRequest& pending,
                                         const BacklogLimit::Backlog& backlog) {
  ++request_count_;
  backlog_block_count_ += pending.block_count;
  pending.backlog_block_count = backlog.block_count + pending.block_count;
  pending.first_block_number = backlog_limit_.get_accepted_block_count();
  backlog_limit_.record_acceptance(pending.block_count, context_.core.get_time());
}

void RequestAdmission::record_piece_completion(const PendingRequest& pending) {
  if (get_age(pending) >= kStuckTime)
    slow_progress_end_ = context_.timers.get_time() + kSlowProgressTimeout;
}

void RequestAdmission::record_service(const PieceResult& last_piece) {
  const PendingRequest& completed = *last_piece.pending;
  backlog_limit_.record_completion(
      {.found_block_count = completed.backlog_block_count,
       .end_block_number = completed.first_block_number + completed.block_count,
       .arrival_time = completed.timeline.arrival_time,
       .times = completed.timeline.times,
       .base_round_trip = last_piece.base_round_trip,
       .is_oldest = are_writes_blocked_ || &completed == find_oldest_request(),
       .block_count = completed.block_count},
      request_count_, context_.timers.get_time());
}

}  // namespace keel::client
