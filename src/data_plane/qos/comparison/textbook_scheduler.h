#pragma once

#include <absl/container/node_hash_map.h>

#include "data_plane/qos/scheduler.h"

namespace keel::qos {

// FIFO, mClock or dmClock as published, for benchmarks that compare them with Scheduler. The
// functions are those of Scheduler. It keeps the tags of every flow that it has seen.
class TextbookScheduler {
 public:
  explicit TextbookScheduler(Algorithm algorithm) : algorithm_(algorithm) {}

  Algorithm get_algorithm() const { return algorithm_; }
  bool is_empty() const { return get_next_dispatch_time(Phase::kWeight) == kNever; }

  void enqueue(const Flow& flow, ScheduledRequest& request, TimePoint now);
  void cancel(const Flow& flow, ScheduledRequest& request, TimePoint now);
  // Serves reservations in Phase::kShifted.
  ScheduledRequest* dispatch(TimePoint now, Phase last_phase);
  TimePoint get_next_dispatch_time(Phase last_phase) const;

 private:
  struct FlowState {
    IntrusiveList<ScheduledRequest, Flow> requests;
    const Flow* flow = nullptr;  // Valid while there are requests.
    FlowPolicy policy;
    RateTag reservation_tag;
    RateTag request_limit_tag;
    RateTag byte_limit_tag;
    std::uint64_t weight_tag = 0;
    RemoteCounter delta;
    RemoteCounter rho;
    RemoteCounter request_count;
    HeapPosition reservation_position;
    HeapPosition weight_position;
    HeapPosition limited_position;
  };

  static void set_policy(FlowState& state, const FlowPolicy& policy);
  void charge_remote_service(FlowState& state, const ScheduledRequest& request,
                             TimePoint now) const;
  void charge_weight(FlowState& state, Duration cost, Duration request_cost) const;
  ScheduledRequest* dispatch_first_request(FlowState& state, Phase phase, TimePoint now);
  void schedule_flow(FlowState& state, TimePoint now);

  const Algorithm algorithm_;
  IntrusiveList<ScheduledRequest, Flow> fifo_requests_;
  absl::node_hash_map<const Flow*, FlowState> states_;
  TagHeap<FlowState, &FlowState::reservation_position> reservation_heap_;
  // Each non-empty flow is in one of these: by weight tag, or by the time that its limits allow.
  TagHeap<FlowState, &FlowState::weight_position> weight_heap_;
  TagHeap<FlowState, &FlowState::limited_position> limited_heap_;
  std::uint64_t virtual_time_ = 0;
};

}  // namespace keel::qos
