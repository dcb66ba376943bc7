#pragma once

#include <memory>
#include <optional>

#include "data_plane/replication/combined_read_path.h"
#include "data_plane/replication/read_path.h"
#include "data_plane/replication/snapshot_taker.h"
#include "data_plane/replication/takeover.h"
#include "data_plane/replication/view_change.h"
#include "data_plane/replication/witness_replacement.h"
#include "data_plane/replication/write_path.h"

namespace keel::replication {

class Holder;

// The holders of one core share this context.
struct HolderContext {
  transport::ConnectionPool& connection_pool;
  BufferPool& buffer_pool;
  // These holders may have requests to send. The core calls Holder::send_requests on each, and
  // unlinks it.
  IntrusiveList<Holder, Holder> runnable;
  HedgeBudget hedge_budget{};
};

struct HolderCounters {
  HolderCounters& operator+=(const HolderCounters& other) {
    failover_count += other.failover_count;
    hedged_read_count += other.hedged_read_count;
    bypass_count += other.bypass_count;
    return *this;
  }

  std::uint64_t failover_count = 0;
  std::uint64_t hedged_read_count = 0;
  std::uint64_t bypass_count = 0;
};

class HolderObserver {
 public:
  virtual ~HolderObserver() = default;

  // The holder's report, is_fenced, has_promises, has_taken_over, is_flushed or is_witness_full may
  // have changed. The observer must not call the holder's mutating functions from here.
  virtual void on_stripe_change() = 0;
};

// What the holders of one volume on one core share.
struct HolderBinding {
  HolderContext& context;
  HolderObserver& observer;
  const qos::ServiceCounters& counters;
  VolumeConfirmations& confirmations;
};

// The lease holder's side of one stripe, and the only proposer of its views. It fails over without
// the control plane. docs/design/replication.md states the rules.
class Holder final : public ListNode<Holder>, private LinkObserver {
 public:
  Holder(const HolderBinding& binding, const wire::StripeGrant& grant);
  ~Holder() override { context_->hedge_budget.remove_stripe(); }

  // Each starts to load the next level of what an operation needs, and waits for the previous one.
  void prefetch_links() const;
  void prefetch_connections() const;

  // Queues `operation`. Overlapping writes take effect in the order of submission.
  void submit(StripeOperation& operation);
  // See ReadConfirmer::record_follower.
  void record_follower(StripeOperation& operation) {
    reads_.get_confirmer().record_follower(operation);
  }
  // Sends what it can.
  void send_requests();

  // The snapshot holds every write that has completed, and none that is submitted later.
  void start_snapshot(SnapshotId snapshot_id) { snapshots_.start_snapshot(snapshot_id); }

  void update_grant(const wire::StripeGrant& grant);
  const wire::StripeReport& get_report() const { return report_; }
  bool is_report_delayed() const { return report_delay_end_.has_value(); }
  HolderCounters get_counters() const;
  // Returns when reads or writes resumed after the last takeover, failover or rejoin.
  TimePoint get_view_start_time() const { return view_start_time_; }
  // Returns the round trip to a member of the quorum, without any queue.
  Duration get_base_round_trip() const {
    return group_.get_link(group_.get_quorum().get_slots().front()).channel.get_base_round_trip();
  }

  // No previous holder can confirm a read through this stripe any more.
  bool has_promises() const { return !takeover_; }
  // New writes wait until this call, after which no previous holder can confirm a new read.
  void set_exclusive();
  // No further write of a previous holder can take effect. That takes an accepted view: after the
  // promises alone, a later holder could still adopt a write that reached another member.
  bool has_taken_over() const { return group_.has_served(); }
  // Another holder has taken over, or this lease has used all its sequences.
  bool is_fenced() const { return fencing_view_id_ != ViewId{}; }
  ViewId get_fencing_view_id() const { return fencing_view_id_; }
  // Writes wait until the stale replicas rejoin or the witness has space again. It is also set
  // while reads are combined, because the stale replica has no space for the witness's blocks.
  bool is_witness_full() const { return is_witness_full_; }

  // Has the members settle their tails durably, so that the next holder has nothing to adopt.
  void start_flush();
  bool is_flushed() const { return is_flushed_; }

  // Whether the holder serves an accepted view, and runs no recovery, repair, bypass or flush.
  bool is_movable() const;
  // Fails unless the holder is movable and has no operation. Otherwise it closes its channels, as
  // an idle one does, and the next call must be enter_core, on the thread of any core.
  [[nodiscard]] bool try_leave_core();
  void enter_core(const HolderBinding& binding);

  // Closes the channels and forgets all operations, without completing them.
  void stop();
  // After stop(), opens the channels again, only so that the replies update get_fencing_view_id.
  void query_promises();

 private:
  enum class State : std::uint8_t {
    kTakingOver,        // takeover_ recovers the history.
    kViewBroken,        // A request was lost or refused. Nothing is resent within a view.
    kChangingView,      // view_change_ waits for the members.
    kViewChangeFailed,  // The replies to view_change_ do not count any more.
    kServing,           // Writes start only in this state.
    kFenced,
    kStopped,
  };

  void on_reply(MemberLink& link, const wire::Frame& frame) override;
  void on_reset(MemberLink& link) override;
  void on_link_change() override { request_step(); }
  void on_fenced(ViewId promised_view_id) override;

  bool is_serving() const { return state_ == State::kServing; }
  // Adopted writes may have been acknowledged, and only the first accepted view settles them.
  bool may_read() const {
    const bool awaits_view =
        state_ == State::kChangingView || (state_ == State::kViewChangeFailed && is_sync_refused_);
    return is_serving() || (awaits_view && group_.has_served());
  }
  // Asserts that the holder may go from its present state to `state`.
  void set_state(State state);
  void break_view();
  void start_reads_without_view();
  void request_step();
  // Does all work other than reads and writes. Their successful replies need no step.
  void run_step();
  void inspect_members();
  void confirm_members();
  void release_witnesses();
  void advance_takeover();
  void check_view();
  // Whether a conforming write waits for a view whose new member has stalled, and need not in a
  // view of `previous`.
  bool is_rejoin_stalled(Quorum previous) const;
  // Starts or ends a provisional view, and returns whether one runs.
  bool check_provisional_view();
  // Returns whether a failover waits until `time`, which it chooses if that is kNever.
  bool postpone_idle_failover(TimePoint time);
  void bypass_member(std::uint32_t slot);
  bool prefers_bypass() const;
  void record_failover();
  void propose_view(Quorum quorum);
  void check_idle();
  bool flush_members();
  // Whether all members in `slots` are silent or unreachable. A refusal is an answer.
  bool are_members_silent(SlotSet slots) const;
  // Returns the witnesses that have not committed the present view.
  SlotSet list_uncommitted_witnesses() const;
  bool needs_replica_renewal() const;
  void update_report();

  void handle_renewal(MemberLink& link, const wire::FrameHeader& header);
  // Returns false if a working member does not give this reply.
  bool handle_view_reply(MemberLink& link, const wire::Frame& frame);
  // `link` has answered a request of the view change with the error in `header`.
  void handle_view_refusal(const MemberLink& link, const wire::FrameHeader& header);
  void enter_accepted_view();

  // enter_core must rebind every member that refers to a core or to a HolderBinding.
  HolderContext* context_;
  HolderObserver* observer_;
  Timer timer_;
  StripeGroup group_;
  BlockRepair repair_;
  Recovery recovery_;
  Bypass bypass_;
  ReadPath reads_;
  CombinedReadPath combined_reads_;
  WritePath writes_;
  SnapshotTaker snapshots_;
  WitnessReplacement witness_replacement_;
  std::unique_ptr<Takeover> takeover_;
  std::unique_ptr<ViewChange> view_change_;

  State state_ = State::kTakingOver;
  // Writes wait for a view change, so it has the priority of the latest operation.
  qos::Priority priority_ = qos::Priority::kBulk;
  bool needs_step_ = true;
  bool needs_connection_ = true;
  bool is_flush_requested_ = false;
  bool is_flushed_ = false;
  bool is_witness_full_ = false;
  // Only a refused sync has caused kViewChangeFailed, so a current replica still serves reads.
  bool is_sync_refused_ = false;
  ViewId fencing_view_id_{};
  std::optional<MemberId> full_member_id_;  // See wire::StripeReport.
  TimePoint view_start_time_;
  TimePoint activity_time_;
  TimePoint inspection_time_;
  TimePoint idle_failover_time_ = kNever;  // kNever unless a failover is being postponed.
  Duration rejoin_timeout_;
  HolderCounters counters_;  // Without those that the present reads_ and bypass_ have.
  wire::StripeReport report_;
  // After a bypass, report_ stays as it was until the stripe is clean again, or until this time.
  std::optional<TimePoint> report_delay_end_;
};

}  // namespace keel::replication
