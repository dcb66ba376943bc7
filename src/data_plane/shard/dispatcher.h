#pragma once

#include "common/base/intrusive_list.h"
#include "common/base/timer_queue.h"
#include "data_plane/qos/comparison/selectable_scheduler.h"
#include "data_plane/qos/core_scheduler.h"
#include "data_plane/qos/cost_estimator.h"
#include "data_plane/qos/device_queue.h"
#include "data_plane/shard/batching_policy.h"
#include "data_plane/shard/growth_queue.h"
#include "data_plane/store/store.h"

namespace keel::shard {

// Work that uses the shard's media or CPU, and therefore waits for the scheduler.
class Task : public qos::ScheduledRequest {
 public:
  virtual ~Task() = default;

  // From here until Dispatcher::release, the task's cost counts as outstanding in the device.
  virtual void start_work() = 0;
  // Whether it may need free space, or must follow the tasks of its flow that do.
  virtual bool is_write() const { return false; }

  // Whether neither a reservation nor a budget required its dispatch.
  bool is_optional() const {
    return phase == qos::Phase::kWeight && priority == qos::Priority::kBulk;
  }

 private:
  friend class Dispatcher;

  qos::Flow* flow_ = nullptr;                  // While the task is in the scheduler.
  std::optional<Duration> sample_start_time_;  // From the CostEstimator.
  bool is_outstanding_ = false;
};

class CommitWaiter : public ListNode<CommitWaiter> {
 public:
  virtual ~CommitWaiter() = default;
  virtual void on_commit() = 0;

 private:
  friend class Dispatcher;

  store::CommitIndex commit_index_{};
};

// The only way to a shard's store: starts conforming tasks, and the others in tag order, while the
// device queue has room, and reports group commits.
class Dispatcher {
 public:
  Dispatcher(store::Store& store, qos::CoreScheduler& core, const qos::CostModel& cost_model)
      : store_(store),
        core_(core),
        cost_model_(cost_model),
        device_queue_(cost_model),
        cost_estimator_(cost_model) {}

  qos::SelectableScheduler& get_scheduler() { return scheduler_; }
  BatchingPolicy& get_batching_policy() { return batching_policy_; }
  qos::CostEstimator& get_cost_estimator() { return cost_estimator_; }
  const qos::CostEstimator& get_cost_estimator() const { return cost_estimator_; }

  // `flow` must outlive the task's time in the queue.
  void enqueue(qos::Flow& flow, Task& task);
  // Like enqueue, but starts a conforming task at once if it would be the next one anyway. So
  // `task` may have been destroyed on return.
  void start_or_enqueue(qos::Flow& flow, Task& task);
  // Makes a bulk task that has not started a conforming one.
  void raise_priority(Task& task, qos::Priority priority);
  // Withdraws a queued task, or returns the cost of one that has run. Otherwise does nothing.
  void release(Task& task);

  // Calls waiter.on_commit from a later poll, once all mutations so far are durable.
  void wait_for_commit(CommitWaiter& waiter);

  // Each returns whether it did any work.
  bool complete_commits();
  // Starts the conforming tasks, and schedules a job for the others.
  bool start_tasks() { return has_waiting_task() && start_waiting_tasks(); }

  // Returns the queued blocks that show saturation. Those that wait for pacing do not.
  std::uint64_t get_backlog_block_count() const;
  TimePoint get_next_deadline() const;

 private:
  bool has_waiting_task() const { return !scheduler_.is_idle() || !growth_queue_.is_empty(); }
  bool start_waiting_tasks();
  Duration start_bulk_tasks();
  void record_priority(qos::Priority priority);
  void start_or_defer_task(qos::ScheduledRequest& request);
  void start_task(Task& task);
  bool can_start_deferred_task() const;
  void start_deferred_task();
  bool has_conforming_room(qos::Priority priority) const;
  bool can_start_conforming_task() const;
  TimePoint get_bulk_start_time() const;
  bool has_durable_waiter() const;
  std::optional<qos::Phase> get_last_phase() const;
  Duration get_media_cost() const;

  store::Store& store_;
  qos::CoreScheduler& core_;
  const qos::CostModel cost_model_;
  qos::SelectableScheduler scheduler_;
  qos::DeviceQueue device_queue_;
  qos::CostEstimator cost_estimator_;
  BatchingPolicy batching_policy_;
  GrowthQueue growth_queue_;
  qos::RecentPriority tightest_tier_{qos::kProtectionTime};
  qos::Job bulk_job_{[this] { return start_bulk_tasks(); }};
  IntrusiveList<CommitWaiter, CommitWaiter> commit_waiters_;  // By commit index.
};

}  // namespace keel::shard
