#pragma once

#include <cstddef>

#include "base/intrusive_list.h"
#include "base/timer_queue.h"
#include "io/poller.h"
#include "nbd/payload_pool.h"
#include "nbd/reply_batch.h"
#include "qos/priority_meter.h"

namespace keel::nbd {

// A slice is what a connection receives or sends in one system call, and an export in one poll. It
// bounds the wait of the core's other exports. While none of those has had work for
// kExclusiveDelay, a larger slice saves system calls and wake-ups: see journal/nbd-slices.md.
inline constexpr std::size_t kSliceBytes = 64 << 10;
inline constexpr std::size_t kExclusiveSliceBytes = 256 << 10;
inline constexpr Duration kExclusiveDelay = 1s;
// The slice of an export above its reservation, while one within its reservation is active.
inline constexpr std::size_t kBulkSliceBytes = 32 << 10;

struct ServerOptions {
  // Further connections to an export are closed as soon as they are accepted.
  std::size_t export_connection_count_max = 128;
  // A connection is closed if its handshake takes longer.
  Duration negotiation_timeout = 30s;
  // A connection starts no request while its own requests, or those of all connections of its
  // export, hold this much memory. The last request may exceed a limit by kTransferBytesMax.
  std::size_t connection_memory_bytes_max = std::size_t{8} << 20;
  std::size_t export_memory_bytes_max = std::size_t{64} << 20;
  // See PayloadPool.
  std::size_t preallocated_bytes = std::size_t{8} << 20;
};

// Work that a Server runs in round-robin order.
class Task : public ListNode<Task> {
 public:
  virtual ~Task() = default;

  // The reservation bounds the work for which the task has priority.
  void set_qos(const qos::Settings& settings) { meter_.set_settings(settings); }
  bool has_priority(TimePoint now) const { return meter_.has_credit(now); }

  // Does about `slice_bytes` of work and returns how much. It schedules itself again if more
  // remains.
  virtual std::size_t run_slice(std::size_t slice_bytes) = 0;

 private:
  friend class Server;

  qos::PriorityMeter meter_;
  std::size_t unmetered_bytes_ = 0;
};

// Runs the Exports of one core and holds what they share. It must outlive them. Performs I/O only
// through their sockets and reads no clock. Only the thread that polls it may use it or them.
class Server : public io::Poller {
 public:
  explicit Server(const ServerOptions& options)
      : options_(options), payloads_(options.preallocated_bytes) {}

  // Runs one slice of each task that was scheduled before the call. While tasks with priority are
  // active, only one of the others runs.
  bool poll(TimePoint now) override;
  TimePoint get_next_deadline() const override;
  // Has the next poll leave out that one slice, unless the previous two did.
  void skip_bulk_slice() { is_skip_requested_ = true; }
  // Returns whether the last poll ran it.
  bool has_run_bulk_slice() const { return has_run_bulk_slice_; }

  void schedule(Task& task) {
    if (!task.is_linked()) ready_tasks_.push_back(task);
  }

  // Whether the core has other work. Without any, the next poll releases all held replies.
  void set_core_busy(bool is_busy) { is_core_busy_ = is_busy; }
  // Starts `batch`, unless the core has time for each reply or `task` has priority.
  void offer_batch(const Task& task, ReplyBatch& batch);

  const ServerOptions& get_options() const { return options_; }
  TimerQueue& get_timers() { return timers_; }
  PayloadPool& get_payloads() { return payloads_; }

 private:
  bool run_priority_tasks(TimePoint now);
  void run_task(Task& task, std::size_t slice_bytes, TimePoint now);

  ServerOptions options_;
  TimerQueue timers_;
  PayloadPool payloads_;
  IntrusiveList<Task, Task> ready_tasks_;
  IntrusiveList<Task, Task> bulk_tasks_;  // Ready, and without priority.
  TimePoint protection_end_;
  bool is_skip_requested_ = false;
  unsigned skipped_slice_count_ = 0;
  bool has_run_bulk_slice_ = false;
  IntrusiveList<ReplyBatch> held_batches_;  // By deadline.
  bool is_core_busy_ = false;

  const Task* last_task_ = nullptr;  // Only compared: it may have been destroyed.
  TimePoint last_run_time_;
  TimePoint other_task_run_time_;  // When a task other than last_task_ last ran.
};

}  // namespace keel::nbd
