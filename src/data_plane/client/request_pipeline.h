#pragma once

#include <cstdint>

#include "data_plane/client/batching_slack.h"
#include "data_plane/client/burst_window.h"
#include "data_plane/client/completion_queue.h"
#include "data_plane/client/core_balancer.h"
#include "data_plane/client/request_admission.h"
#include "data_plane/qos/arrival_curve.h"
#include "data_plane/qos/cap_gate.h"

namespace keel::client {

// The path of one volume's requests through the client:
//
//   RequestAdmission -> RequestQueue -> submission gate -> the core's scheduler
//                    -> StripeSet -> CompletionQueue
//
// The pipeline cuts the first queued request into slices, and decides when each may proceed. It is
// itself the scheduler's request, and stands for the next slice.
class RequestPipeline final : public SliceSource,
                              public ListNode<RequestPipeline>,
                              private PieceObserver,
                              private CompletionObserver {
 public:
  RequestPipeline(EngineContext& context, const wire::Lease& lease, const VolumeOptions& options,
                  replication::HolderObserver& holder_observer, VolumeAccounting& accounting);
  ~RequestPipeline() override;

  StripeSet& get_stripes() { return stripes_; }
  CoreBalancer& get_balancer() { return balancer_; }

  std::uint64_t get_size_bytes() const { return admission_.get_size_bytes(); }
  void set_size_bytes(std::uint64_t size_bytes) { admission_.set_size_bytes(size_bytes); }
  void set_settings(const qos::Settings& settings);
  // See AttachedVolume::limit_reservation.
  void limit_reservation(std::uint64_t reservation_iops_max);
  void set_p99_budget(Duration budget);
  // The previous holder may have used the gates' bursts until now.
  void discard_bursts();
  // While writes wait for space indefinitely, other requests may overtake them.
  void set_writes_blocked(bool are_writes_blocked);
  // While this is set, requests are carried out, but only fail_requests completes any.
  void set_completions_withheld(bool are_completions_withheld) {
    completions_.set_withheld(are_completions_withheld);
  }

  [[gnu::always_inline]] void prefetch() const {
    prefetch_hot_members(*this, stripes_);
    stripes_.prefetch();
  }
  Status submit(Request& request);
  std::uint32_t get_request_count() const { return admission_.get_request_count(); }
  bool is_idle() const { return get_request_count() == 0; }
  bool has_overdue_request(Duration timeout) const {
    return admission_.has_overdue_request(timeout);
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
  void on_release(PendingRequest& pending) override;

  void prefetch_cold_state(const Request& request) const;
  // Returns the holder of the stripe at `offset_bytes`, or null if that runs on a helper.
  const replication::Holder* find_local_holder(std::uint64_t offset_bytes) const;
  void set_paused(bool is_paused);
  void apply_reservation();
  void record_arrivals();
  bool has_filled_burst_window() const;
  bool has_filled_windows(unsigned window_count) const;
  bool prepare_next_slice();
  bool overtake_blocked_writes();
  bool must_leave_room_for_small_requests() const;
  void complete_request(PendingRequest& pending);
  void discard_pieces();

  EngineContext& context_;
  VolumeAccounting& accounting_;
  const StripeLayout layout_;
  const bool skips_pacing_;

  RequestQueue queued_;
  RequestList issued_;  // Split completely, and with incomplete pieces.
  std::uint32_t issued_request_count_ = 0;
  BurstWindow burst_{context_.core};

  qos::Settings settings_;
  std::uint64_t reservation_iops_max_ = UINT64_MAX;
  qos::CapGate submission_gate_;
  qos::Flow flow_;
  qos::ArrivalCurve arrival_curve_;
  qos::Priority tier_priority_{};
  RequestAdmission admission_;
  BatchingSlack slack_{layout_.stripe_count};
  std::uint16_t overhead_us_ = 0;  // See wire::FrameHeader::slack_us.
  bool is_scheduled_ = false;
  bool is_paused_ = false;  // While stripes move between cores.

  std::uint32_t active_block_count_ = 0;  // Of the incomplete pieces.
  // Of the pieces that have never been sent.
  std::uint32_t unsent_request_count_ = 0;
  std::uint32_t unsent_block_count_ = 0;
  Duration unreported_cost_{};        // Of the slices that balancer_ has yet to hear of.
  Duration uncharged_search_cost_{};  // The next slice pays for it.

  Timer* idle_timer_ = nullptr;
  CompletionQueue completions_;

  // Of this member and the later ones, a lone request uses only the first bytes.
  StripeSet stripes_;
  CoreBalancer balancer_{context_, stripes_, [this](bool is_paused) { set_paused(is_paused); }};
  Timer submission_timer_{[this] { schedule_next_slice(); }};
  Timer* mark_timer_ = nullptr;
  std::uint32_t marked_request_count_ = 0;
};

}  // namespace keel::client
