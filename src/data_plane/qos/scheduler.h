#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/intrusive_list.h"
#include "common/base/time.h"
#include "data_plane/qos/priority.h"
#include "data_plane/qos/rate_tag.h"
#include "data_plane/qos/remote_counter.h"
#include "data_plane/qos/service.h"
#include "data_plane/qos/settings.h"
#include "data_plane/qos/tag_heap.h"
#include "data_plane/qos/usage_meter.h"

namespace keel::qos {

struct FlowPolicy {
  // The share of the reservation that admission booked here. Nobody's skew can take it.
  double base_iops = 0;
  // The promises to the whole volume, across all its shards. A limit of zero is no limit.
  Settings settings;
  // The fraction of the volume's stripes that this scheduler serves.
  double stripe_share = 1;
  // What the limit tag allows beyond settings.limit_bytes_per_second.
  std::uint64_t padding_bytes_per_second = 0;
  // The base share serves base_iops replicated requests, or this percentage as many of the others.
  std::uint32_t replica_cost_percent = 100;
  // How much of an unused byte limit the flow keeps. The default exceeds both cap gates' bursts.
  Duration limit_credit = 100ms;
  bool has_shared_limit = false;  // Enables Scheduler::charge_shared_limit.

  bool operator==(const FlowPolicy&) const = default;
};

// Returns the policy of a volume on a shard where admission booked `share` of its reservation.
FlowPolicy make_shard_policy(const Settings& settings, double share,
                             std::uint32_t replica_cost_percent = 100);

// Virtual time per nanosecond of cost at weight 1. It resolves kWeightMax to 0.1%.
inline constexpr std::uint64_t kWeightScale = std::uint64_t{1} << 20;

constexpr std::uint64_t get_weight_scale(const Settings& settings) {
  return kWeightScale / std::clamp<std::uint64_t>(settings.weight, 1, kWeightMax);
}

class Flow;

// Derive from it to be scheduled. Its owner keeps it alive while it is queued.
struct ScheduledRequest : ListNode<Flow> {
  Duration cost{};                // Charged against the weight.
  std::uint32_t block_count = 1;  // 4 KiB equivalents, charged against the reservation.
  // Whether this is the first part of an application request, which limit_iops counts.
  bool is_first_part = true;
  bool has_whole_blocks = false;  // Whether limit_bytes_per_second counts all of block_count.
  bool is_replicated = false;     // Whether a second shard serves the same request.
  bool is_view_change = false;    // Whether all I/O of a stripe waits for it.
  // A conforming request passes the bulk requests of its own flow too.
  Priority priority = Priority::kBulk;
  // The volume's counters at submission. A flow that this scheduler alone serves leaves them zero.
  ServiceCounters counters;
  Phase phase = Phase::kWeight;  // Set by dispatch.
};

// The queue and the tags of one volume or background class. It must be empty when destroyed,
// unless its scheduler is never used again.
class Flow {
 public:
  bool is_empty() const { return conforming_requests_.empty() && bulk_requests_.empty(); }
  ScheduledRequest& get_first_request() {
    return (conforming_requests_.empty() ? bulk_requests_ : conforming_requests_).front();
  }
  const FlowPolicy& get_policy() const { return policy_; }
  TimePoint get_pause_end() const { return pause_end_; }
  std::optional<Usage> take_usage() { return meter_.take_usage(); }

 private:
  friend class Scheduler;

  // Each class of requests is served in FIFO order.
  auto& get_queue(const ScheduledRequest& request) {
    return request.priority == Priority::kBulk ? bulk_requests_ : conforming_requests_;
  }

  IntrusiveList<ScheduledRequest, Flow> conforming_requests_;
  IntrusiveList<ScheduledRequest, Flow> bulk_requests_;
  std::uint64_t queued_block_count_ = 0;
  bool is_competing_ = false;  // Whether it is in the weight heap.
  HeapPosition conforming_position_;
  HeapPosition base_position_;
  HeapPosition shifted_position_;
  HeapPosition surplus_position_;
  HeapPosition weight_position_;
  HeapPosition limited_position_;

  // Each tag is the start tag of the first request: a request is charged after its dispatch, so a
  // large one never has to accumulate credit.
  RateTag base_tag_;
  RateTag shifted_tag_;
  // Like shifted_tag_, but remembers more remote service. Before its time, Phase::kShifted serves
  // the flow only after those that still lack their reservations.
  RateTag total_service_tag_;
  RateTag view_change_tag_;
  RateTag request_limit_tag_;
  RateTag byte_limit_tag_;
  RateTag shared_limit_tag_;              // See Scheduler::charge_shared_limit.
  std::uint64_t weight_tag_ = 0;          // In the scheduler's virtual time.
  std::uint64_t weight_scale_ = 0;        // Virtual time per nanosecond of cost.
  TimePoint pause_end_;                   // It is not served in Phase::kWeight before this time.
  TimePoint turn_time_ = kImmediately;    // Of its last dispatch.
  std::uint32_t prepaid_read_count_ = 0;  // See Scheduler::take_prepaid_read.

  RemoteCounter delta_;
  Restriction restriction_;
  UsageMeter meter_;
  FlowPolicy policy_;
};

enum class SchedulerRole : std::uint8_t {
  kShard,
  // Flows have no base shares, their reservations may exceed the core's capacity, and each has one
  // request queued at a time.
  kClient,
};

// Orders the requests of many flows in the phases of docs/design/qos.md. Performs no I/O, reads no
// clock, and allocates only when the number of non-empty flows reaches a new maximum. All
// operations take amortized O(log flow_count).
class Scheduler {
 public:
  explicit Scheduler(SchedulerRole role = SchedulerRole::kShard) : role_(role) {}
  virtual ~Scheduler() = default;

  // Must precede the flow's first request. It may be repeated while requests are queued.
  void set_policy(Flow& flow, const FlowPolicy& policy, TimePoint now);
  // Forgets the ServiceCounters, the usage and the restriction of the flow's last lease holder.
  void reset_counters(Flow& flow);
  // A confinement lasts until reset_counters, whatever later restrictions say.
  void set_restriction(Flow& flow, const Restriction& restriction, TimePoint now);

  virtual void enqueue(Flow& flow, ScheduledRequest& request, TimePoint now);
  // Has the effect of enqueue and dispatch_conforming if those would return `request` and no other
  // conforming request waits, but enters no heap. Otherwise it returns false: then call enqueue.
  [[nodiscard]] virtual bool try_dispatch_on_arrival(Flow& flow, ScheduledRequest& request,
                                                     TimePoint now);
  // Moves a queued bulk request to the end of its flow's conforming requests.
  void raise_priority(Flow& flow, ScheduledRequest& request, Priority priority, TimePoint now);
  // Removes a queued request without charging it.
  virtual void cancel(Flow& flow, ScheduledRequest& request, TimePoint now);

  // These take effect after the flow's next dispatch, and leave its reservation alone.
  // Charges work that was unknown at dispatch against the flow's weight.
  void add_cost(Flow& flow, Duration cost) const { add_weight_debt(flow, cost, cost); }
  // The same for a small `cost`, which must not cancel the debt of requests of `request_cost`.
  void add_cost(Flow& flow, Duration cost, Duration request_cost) const {
    add_weight_debt(flow, cost, request_cost);
  }
  // Keeps the flow out of Phase::kWeight for a further `duration`, even if nobody competes.
  static void pause(Flow& flow, Duration duration, TimePoint now);
  // Counts blocks that another flow has been served against the byte limit of `flow`, which then
  // gets correspondingly less in Phase::kWeight.
  static void charge_shared_limit(Flow& flow, std::uint32_t block_count, TimePoint now);
  // Returns the pause that gives `flow` its weighted share of a throttled resource, if `duration`
  // is that of the heaviest flow which has recently used it.
  Duration scale_pause(const Flow& flow, Duration duration, TimePoint now);

  // Removes and returns the next request that is eligible in a phase up to `last_phase`, or null.
  virtual ScheduledRequest* dispatch(TimePoint now, Phase last_phase = Phase::kWeight);
  // Dispatches in Phase::kWeight if the reserved phases have long kept that from a turn. Else
  // returns null.
  ScheduledRequest* dispatch_starved(TimePoint now);
  // Removes and returns the next conforming request, whatever its tags are, or null. The tightest
  // tier goes first, and its flows take turns.
  ScheduledRequest* dispatch_conforming(TimePoint now);
  // Returns the priority of that request, or Priority::kBulk if there is none.
  Priority get_first_priority(TimePoint now) const;
  // Likewise, but also while overdue reservations make conforming requests wait for dispatch().
  Priority get_waiting_priority() const;

  // Returns the earliest time at which dispatch(time, last_phase) returns a request, or kNever.
  virtual TimePoint get_next_dispatch_time(Phase last_phase = Phase::kWeight) const;
  // Returns whether no request is queued.
  virtual bool is_idle() const { return weight_heap_.is_empty() && limited_heap_.is_empty(); }
  // Returns the queued blocks that wait for other flows, and not for a limit of their own.
  std::uint64_t get_backlog_block_count() const { return backlog_block_count_; }

 private:
  void add_queued_blocks(Flow& flow, std::int64_t block_count);
  void set_competing(Flow& flow, bool is_competing);
  static std::uint64_t get_weight_credit(const Flow& flow);
  void charge_remote_service(Flow& flow, const ScheduledRequest& request, TimePoint now) const;
  // Returns the first flow of `heap`, unless turn_flow_ keeps its turn with a tag up to `tag_max`.
  Flow& select_flow(const auto& heap, std::uint64_t tag_max) const;
  void restart_reserved_run(TimePoint now);
  void release_limited_flows(TimePoint now);
  ScheduledRequest* dispatch_by_weight(TimePoint now);
  ScheduledRequest* dispatch_first_request(Flow& flow, Phase phase, TimePoint now);
  static Phase get_conforming_phase(const Flow& flow, TimePoint now);
  void charge_request(Flow& flow, ScheduledRequest& request, Phase phase, TimePoint now);
  void finish_dispatch(const Flow& flow, TimePoint now);
  static TimePoint get_limit_time(const Flow& flow, const ScheduledRequest& request);
  static TimePoint get_weight_time(const Flow& flow, TimePoint limit_time);
  static bool take_prepaid_read(Flow& flow, const ScheduledRequest& request);
  // Returns when a flow is next due for the service that conforming requests must not take away:
  // its base share on a shard, and its reservation on a client core.
  TimePoint get_guarantee_time() const;
  void check_guarantees(TimePoint now);
  bool has_overdue_guarantee(TimePoint now) const;
  void schedule_flow(Flow& flow, TimePoint earliest_time, TimePoint now);
  void schedule_by_weight(Flow& flow);
  void add_weight_debt(Flow& flow, Duration cost, Duration request_cost) const;

  const SchedulerRole role_;
  // The flows whose first request conforms and is within their limits, by priority and turn.
  TagHeap<Flow, &Flow::conforming_position_> conforming_heap_;
  // The non-empty flows, by the time at which they may be dispatched in a reserved phase.
  TagHeap<Flow, &Flow::base_position_> base_heap_;
  TagHeap<Flow, &Flow::shifted_position_> shifted_heap_;
  // Follows shifted_heap_ with the service that no reservation needs: the base share of a flow that
  // is ahead of its whole reservation, and the shifted phase of such a flow or of a demoted one.
  TagHeap<Flow, &Flow::surplus_position_> surplus_heap_;
  // Each non-empty flow is in one of these: by weight tag, or by the time that its limits allow.
  TagHeap<Flow, &Flow::weight_position_> weight_heap_;
  TagHeap<Flow, &Flow::limited_position_> limited_heap_;

  // The highest weight tag dispatched in Phase::kWeight, less the credit of its flow. Every idle
  // flow resumes at this tag, so none starts behind a lighter one. See journal/weights.md.
  std::uint64_t virtual_time_ = 0;
  std::uint64_t backlog_block_count_ = 0;
  TimePoint turn_time_;           // Of the last dispatch.
  Duration reserved_run_cost_{};  // Since Phase::kWeight last had a turn, or no flow.
  TimePoint reserved_run_start_;
  Flow* turn_flow_ = nullptr;  // Of the last dispatch, while it has requests.
  std::uint32_t turn_block_count_ = 0;
  std::uint64_t conforming_turn_count_ = 0;
  TimePoint guarantees_met_time_;          // When get_guarantee_time() was last in the future.
  std::uint64_t paused_weight_scale_ = 0;  // Of the heaviest flow that scale_pause has seen,
  TimePoint paused_weight_end_;            // until this time.
};

}  // namespace keel::qos
