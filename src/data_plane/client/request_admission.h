#pragma once

#include <cstdint>
#include <vector>

#include "data_plane/client/backlog_limit.h"
#include "data_plane/client/engine_context.h"
#include "data_plane/client/request_queue.h"
#include "data_plane/qos/cap_gate.h"

namespace keel::client {

// Decides which submissions of one volume are accepted, and tracks the backlog that they form.
class RequestAdmission {
 public:
  // It reads `queued`, `issued` and `submission_gate`, which must outlive it.
  RequestAdmission(EngineContext& context, const wire::Lease& lease, const VolumeOptions& options,
                   const RequestQueue& queued, const RequestList& issued,
                   const qos::CapGate& submission_gate);

  std::uint64_t get_size_bytes() const { return size_bytes_; }
  void set_size_bytes(std::uint64_t size_bytes) { size_bytes_ = size_bytes; }
  void set_reservation(std::uint64_t iops) { backlog_limit_.set_reservation(iops); }
  // See RequestPipeline::set_writes_blocked.
  bool are_writes_blocked() const { return are_writes_blocked_; }
  void set_writes_blocked(bool are_writes_blocked) { are_writes_blocked_ = are_writes_blocked; }

  bool is_valid(const Request& request) const;
  const wire::BaseSnapshot* find_base_snapshot(const Request& request) const;
  BacklogLimit::Backlog get_backlog() const;
  // Returns kOk, or kBusy with the delay before a retry.
  Status check_backlog(const BacklogLimit::Backlog& backlog, bool is_conforming) const;

  void record_refusal(bool is_backlog_conforming) {
    backlog_limit_.record_refusal(is_backlog_conforming, context_.core.get_time());
  }
  // `backlog` is the one that was checked.
  void record_acceptance(PendingRequest& pending, const BacklogLimit::Backlog& backlog);
  void record_piece_completion(const PendingRequest& pending);
  // `last_piece` has completed its request, which is still among the issued ones.
  void record_service(const PieceResult& last_piece);
  void record_completion(const PendingRequest& pending) {
    --request_count_;
    backlog_block_count_ -= pending.block_count;
  }

  std::uint32_t get_request_count() const { return request_count_; }  // The incomplete ones.
  Duration get_base_latency() const { return backlog_limit_.get_base_latency(); }
  // Returns whether a request has waited longer than `timeout` for others than its own caps.
  bool has_overdue_request(Duration timeout) const {
    return !issued_.empty() && get_age(issued_.front()) > timeout;
  }

 private:
  // Returns the age of an issued request, without the time behind its own caps.
  Duration get_age(const PendingRequest& pending) const;
  // Returns the oldest request but for a few that are stuck, or null.
  const PendingRequest* find_oldest_request() const;

  EngineContext& context_;
  const RequestQueue& queued_;
  const RequestList& issued_;
  const qos::CapGate& submission_gate_;
  const VolumeOptions options_;
  const std::vector<wire::BaseSnapshot> base_snapshots_;
  const bool is_read_only_;
  bool are_writes_blocked_ = false;
  std::uint32_t request_count_ = 0;
  std::uint64_t size_bytes_;
  std::uint64_t backlog_block_count_ = 0;       // Of all incomplete requests.
  TimePoint slow_progress_end_ = kImmediately;  // Until then, no request counts as stuck.
  BacklogLimit backlog_limit_{context_.stalls};
};

}  // namespace keel::client
