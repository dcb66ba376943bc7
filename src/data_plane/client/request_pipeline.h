#pragma once

#include <cstdint>
#include <optional>

#include "data_plane/client/backlog_limit.h"
#include "data_plane/client/batching_slack.h"
#include "data_plane/client/core_balancer.h"
#include "data_plane/qos/arrival_curve.h"
#include "data_plane/qos/cap_gate.h"

namespace keel::client {

// The path of one volume's requests through the client:
//
//   queue -> submission gate -> the core's scheduler -> executors -> completion gate
//
// The pipeline itself is the scheduler's request: it stands for the next slice of its first
// request.
class RequestPipeline final : public SliceSource,
                              public ListNode<RequestPipeline>,
                              private PieceObserver {
 public:
  RequestPipeline(EngineContext& context, const wire::Lease& lease, const VolumeOptions& options,
                  replication::HolderObserver& holder_observer, VolumeAccounting& accounting);
  ~RequestPipeline() override;

  StripeSet& get_stripes() { return stripes_; }
  CoreBalancer& get_balancer() { return balancer_; }

  std::uint64_t get_size_bytes() const { return size_bytes_; }
  void set_size_bytes(std::uint64_t size_bytes) { size_bytes_ = size_bytes; }
  void set_settings(const qos::Settings& settings);
  // See AttachedVolume::limit_reservation.
  void limit_reservation(std::uint64_t reservation_iops_max);
  void set_p99_budget(Duration budget);
  // The previous holder may have used the gates' bursts until now.
  void discard_bursts();
  // While writes wait for space indefinitely, other requests may overtake them.
  void set_writes_blocked(bool are_writes_blocked);
  // While this is set, requests are carried out, but only fail_requests completes any.
  void set_completions_withheld(bool are_completions_withheld);

  [[gnu::always_inline]] void prefetch() const {
    prefetch_hot_members(*this, stripes_);
    stripes_.prefetch();
  }
  Status submit(Request& request);
  std::uint32_t get_request_count() const { return request_count_; }
  bool is_idle() const { return request_count_ == 0; }
  // Returns whether a request has waited longer than `timeout` for others than its own caps.
  bool has_overdue_request(Duration timeout) const {
    return !issued_.empty() && get_age(issued_.front()) > timeout;
  }
  // Schedules `timer` when the pipeline next becomes idle.
  void set_idle_timer(Timer& timer) { idle_timer_ = &timer; }
  // Marks the incomplete writes and trims, and schedules `timer` when none of them remains.
  void mark_mutations(Timer& timer);
  bool has_marked_mutations() const { return marked_request_count_ > 0; }
  // Completes every request with `code`. The holders must have been stopped.
  void fail_requests(StatusCode code);

  // Enters the scheduler if the first request can proceed.
  void schedule_next_slice();
  // Likewise, but issues a lone conforming request at once if nothing else on the core waits.
  void issue_or_schedule_slice();
  void issue_slice() override;

 private:
  void on_pieces_sent(std::uint32_t request_count, std::uint32_t sent_block_count) override;
  void on_piece_completion(PieceResult&& result) override;

  void prefetch_cold_state(const Request& request) const;
  // Returns the holder of the stripe at `offset_bytes`, or null if that runs on a helper.
  const replication::Holder* find_local_holder(std::uint64_t offset_bytes) const;
  void set_paused(bool is_paused);
  void apply_reservation();
  bool is_valid(const Request& request) const;
  const wire::BaseSnapshot* find_base_snapshot(const Request& request) const;
  Status check_backlog(const Request& request, const BacklogLimit::Backlog& backlog) const;
  // Returns the age of an issued request, without the time behind its own caps.
  Duration get_age(const PendingRequest& pending) const;
  // Returns the oldest request but for a few that are stuck, or null.
  const PendingRequest* find_oldest_request() const;
  BacklogLimit::Backlog get_backlog() const;
  void record_arrivals();
  void update_burst();
  void end_burst();
  bool has_filled_burst_window() const;
  bool has_filled_windows(unsigned window_count) const;
  bool prepare_next_slice();
  bool move_to_front(PendingRequest& pending);
  bool overtake_blocked_writes();
  void overtake_large_request();
  bool must_leave_room_for_small_requests() const;
  void update_backlog_limit(const PieceResult& last_piece);
  void schedule_merge_job();
  Duration merge_listings();
  void release_completions();
  void complete_request(PendingRequest& pending);
  void discard_pieces();

  EngineContext& context_;
  VolumeAccounting& accounting_;
  const VolumeOptions options_;
  const StripeLayout layout_;
  const bool is_read_only_;
  const std::vector<wire::BaseSnapshot> base_snapshots_;
  std::uint64_t size_bytes_;

  IntrusiveList<PendingRequest, PendingRequest> queued_;  // Not yet split completely.
  IntrusiveList<PendingRequest, PendingRequest> issued_;
  IntrusiveList<PendingRequest, PendingRequest> merging_;  // Block status with all its listings.
  IntrusiveList<PendingRequest, PendingRequest> gated_;    // Waiting for the completion gate.
  std::uint32_t request_count_ = 0;
  std::uint32_t queued_request_count_ = 0;
  std::uint32_t issued_request_count_ = 0;
  std::uint32_t queued_budgeted_count_ = 0;         // Of the requests that are small and conform.
  TimePoint budgeted_arrival_time_ = kImmediately;  // Of the last such request.
  std::uint32_t overtake_count_ = 0;                // Since a large request last issued a slice.
  std::uint32_t budgeted_count_ = 0;  // Of the incomplete requests that are small and conform.
  std::uint32_t bulk_count_ = 0;      // Of the incomplete requests that do not conform.
  std::optional<qos::Priority> burst_priority_;  // Set during a burst. See qos::BurstTracker.
  std::uint64_t queued_bytes_ = 0;
  std::uint64_t backlog_block_count_ = 0;  // Of all incomplete requests.

  qos::Settings settings_;
  std::uint64_t reservation_iops_max_ = UINT64_MAX;
  qos::CapGate submission_gate_;
  qos::Flow flow_;
  qos::ArrivalCurve arrival_curve_;
  qos::Priority tier_priority_{};
  BacklogLimit backlog_limit_{context_.stalls};
  TimePoint slow_progress_end_ = kImmediately;  // Until then, no request counts as stuck.
  BatchingSlack slack_{layout_.stripe_count};
  std::uint16_t overhead_us_ = 0;  // See wire::FrameHeader::slack_us.
  bool is_scheduled_ = false;
  bool is_paused_ = false;  // While stripes move between cores.
  bool are_writes_blocked_ = false;
  bool are_completions_withheld_ = false;

  std::uint32_t active_block_count_ = 0;  // Of the incomplete pieces.
  // Of the pieces that have never been sent.
  std::uint32_t unsent_request_count_ = 0;
  std::uint32_t unsent_block_count_ = 0;
  Duration unreported_cost_{};        // Of the slices that balancer_ has yet to hear of.
  Duration uncharged_search_cost_{};  // The next slice pays for it.

  qos::CapGate completion_gate_;
  Duration excluded_stall_time_{};
  Timer* idle_timer_ = nullptr;

  // Of this member and the later ones, a lone request uses only the first bytes.
  StripeSet stripes_;
  CoreBalancer balancer_{context_, stripes_, [this](bool is_paused) { set_paused(is_paused); }};
  Timer submission_timer_{[this] { schedule_next_slice(); }};
  Timer completion_timer_{[this] { release_completions(); }};
  qos::Job merge_job_{[this] { return merge_listings(); }};
  Timer* mark_timer_ = nullptr;
  std::uint32_t marked_request_count_ = 0;
};

}  // namespace keel::client
