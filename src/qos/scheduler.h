#pragma once

#include <cstdint>

#include "base/intrusive_list.h"
#include "base/time.h"
#include "qos/service.h"
#include "qos/settings.h"

namespace keel::qos {

struct FlowPolicy {
  // The share of the reservation that admission booked here. Nobody's skew can take it.
  double base_iops = 0;
  // The promises to the whole volume, across all its shards.
  Settings settings;
};

class Flow;

// Derive from it to be scheduled. Its owner keeps it alive while it is queued.
struct ScheduledRequest : ListNode<Flow> {
  Duration cost{};                // Charged against the weight.
  std::uint32_t block_count = 1;  // 4 KiB equivalents, charged against the reservation.
  // Whether this is the first part of an application request, which limit_iops counts.
  bool is_first_part = true;
  // The volume's counters at submission. A flow that this scheduler alone serves leaves them zero.
  ServiceCounters counters;
  Phase phase = Phase::kWeight;  // Set by dispatch.
};

// The FIFO queue and the tags of one volume or background class. It must be empty when destroyed,
// unless its scheduler is never used again.
class Flow {};

// Orders the requests of many flows. Performs no I/O, reads no clock, and does not allocate once
// its flows have been seen. All operations take O(log flow_count).
class Scheduler {
 public:
  // Must precede the flow's first request. It may be repeated while requests are queued.
  void set_policy(Flow& flow, const FlowPolicy& policy, TimePoint now);
  // Forgets the last ServiceCounters of `flow`, because a new lease holder counts from zero.
  void reset_counters(Flow& flow);

  void enqueue(Flow& flow, ScheduledRequest& request, TimePoint now);
  // Removes a queued request without charging it.
  void cancel(Flow& flow, ScheduledRequest& request, TimePoint now);

  // Removes and returns the next request that is eligible in a phase up to `last_phase`, or null.
  ScheduledRequest* dispatch(TimePoint now, Phase last_phase = Phase::kWeight);
  // Returns the earliest time at which dispatch(time, last_phase) returns a request, or kNever.
  TimePoint get_next_dispatch_time(Phase last_phase = Phase::kWeight) const;
};

}  // namespace keel::qos
