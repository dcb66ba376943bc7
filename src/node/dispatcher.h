#pragma once

#include "base/intrusive_list.h"
#include "base/timer_queue.h"
#include "node/batching_policy.h"
#include "qos/device_queue.h"
#include "qos/priority_meter.h"
#include "qos/scheduler.h"
#include "store/store.h"

namespace keel::node {

// Work that uses the shard's media or CPU, and therefore waits for the scheduler.
class Task : public qos::ScheduledRequest {
 public:
  virtual ~Task() = default;

  // From here until Dispatcher::release, the task's cost counts as outstanding in the device.
  virtual void run() = 0;

 private:
  friend class Dispatcher;

  qos::Flow* flow_ = nullptr;  // While the task is queued.
  bool is_outstanding_ = false;
  bool uses_priority_room_ = false;
};

class CommitWaiter : public ListNode<CommitWaiter> {
 public:
  virtual ~CommitWaiter() = default;
  virtual void on_commit() = 0;

 private:
  friend class Dispatcher;

  store::CommitIndex commit_index_{};
};

// The only way to a shard's store: starts tasks in tag order while the device queue has room, and
// reports group commits.
class Dispatcher {
 public:
  Dispatcher(store::Store& store, const TimerQueue& timers, const qos::CostModel& cost_model)
      : store_(store), timers_(timers), cost_model_(cost_model), device_queue_(cost_model) {}

  qos::Scheduler& get_scheduler() { return scheduler_; }
  BatchingPolicy& get_batching_policy() { return batching_policy_; }

  // `flow` must outlive the task's time in the queue. A task with priority may run, and be
  // destroyed, before this returns.
  void enqueue(qos::Flow& flow, Task& task);
  // Withdraws a queued task, or returns the cost of one that has run. Otherwise does nothing.
  void release(Task& task);

  // Calls waiter.on_commit from a later poll, once all mutations so far are durable.
  void wait_for_commit(CommitWaiter& waiter);

  // Each returns whether it did any work.
  bool complete_commits();
  bool run_tasks();

  TimePoint get_next_deadline() const;
  // Returns when a task with priority last arrived.
  TimePoint get_priority_time() const { return priority_time_; }
  // Whether bulk work must run in short steps.
  bool is_protecting() const {
    return timers_.get_time() < priority_time_ + qos::PriorityMeter::kProtectionTime;
  }

 private:
  void start_task(Task& task, bool uses_priority_room);
  bool has_durable_waiter() const;
  std::optional<qos::Phase> get_last_phase() const;
  Duration get_media_cost() const;

  store::Store& store_;
  const TimerQueue& timers_;
  const qos::CostModel cost_model_;
  qos::Scheduler scheduler_;
  qos::DeviceQueue device_queue_;
  BatchingPolicy batching_policy_;
  TimePoint priority_time_ = kImmediately - qos::PriorityMeter::kProtectionTime;
  IntrusiveList<CommitWaiter, CommitWaiter> commit_waiters_;  // By commit index.
};

}  // namespace keel::node
