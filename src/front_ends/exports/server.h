#pragma once

#include <cstddef>

#include "data_plane/qos/arrival_curve.h"
#include "data_plane/qos/core_scheduler.h"
#include "front_ends/exports/memory_budget.h"
#include "front_ends/exports/payload_pool.h"

namespace keel::exports {

// A slice is what a connection receives or sends in one system call, and an export in one step of
// the core. A larger one saves system calls and wake-ups: see journal/nbd-slices.md.
inline constexpr std::size_t kShortSliceBytes = 32 << 10;  // Beside conforming requests.
inline constexpr std::size_t kLongSliceBytes = 256 << 10;

struct ServerOptions {
  // Further connections to an export are closed as soon as they are accepted.
  std::size_t export_connection_count_max = 128;
  // A connection is closed if its handshake takes longer.
  Duration negotiation_timeout = 30s;
  // A connection starts no request while its own requests, or those of all connections of its
  // export, hold this much memory. The last request may exceed a limit by kTransferBytesMax.
  std::size_t connection_memory_bytes_max = std::size_t{8} << 20;
  std::size_t export_memory_bytes_max = std::size_t{64} << 20;
  // See MemoryBudget.
  std::size_t shared_memory_bytes = std::size_t{256} << 20;
  // See PayloadPool.
  std::size_t preallocated_bytes = std::size_t{8} << 20;
};

class Server;

// An export's job on the core. It has its tier's priority while its work conforms to the volume's
// arrival curve.
class Task {
 public:
  virtual ~Task() = default;

  virtual void set_qos(const qos::Settings& settings, Duration p99_budget);
  qos::Priority get_priority(TimePoint now) const;

  // Does about `slice_bytes` of work and returns how much. It schedules itself again if more
  // remains.
  virtual std::size_t run_slice(std::size_t slice_bytes) = 0;

 private:
  friend class Server;

  // Otherwise its work conforms even if the volume's large requests do not, so it leaves the length
  // of the core's steps to the volume.
  virtual bool transfers_data() const { return true; }
  Duration run_step();

  qos::CoreScheduler* scheduler_ = nullptr;  // Set when the task is scheduled.
  qos::Job job_{[this] { return run_step(); }};
  qos::ArrivalCurve arrival_curve_;
  qos::Priority tier_priority_{};
  std::size_t unmetered_bytes_ = 0;
};

// Holds what the exports of one core share, and must outlive them. They perform I/O only through
// their sockets and read no clock. Only the thread that polls `scheduler` may use the server or
// them.
class Server {
 public:
  Server(qos::CoreScheduler& scheduler, const ServerOptions& options)
      : scheduler_(scheduler), options_(options), payloads_(options.preallocated_bytes) {}

  void schedule(Task& task) {
    if (task.job_.is_linked()) return;
    task.scheduler_ = &scheduler_;
    scheduler_.schedule(task.job_, task.get_priority(scheduler_.get_time()));
  }

  const ServerOptions& get_options() const { return options_; }
  qos::CoreScheduler& get_scheduler() { return scheduler_; }
  TimerQueue& get_timers() { return scheduler_.get_timers(); }
  PayloadPool& get_payloads() { return payloads_; }
  MemoryBudget& get_memory_budget() { return memory_budget_; }
  // For vhost-user-blk, which cannot split its writes, and so must not wait for paused socket
  // clients.
  MemoryBudget& get_ciphertext_budget() { return ciphertext_budget_; }

 private:
  qos::CoreScheduler& scheduler_;
  ServerOptions options_;
  PayloadPool payloads_;
  MemoryBudget memory_budget_{options_.shared_memory_bytes};
  MemoryBudget ciphertext_budget_{options_.shared_memory_bytes};
};

}  // namespace keel::exports
