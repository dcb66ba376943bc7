#pragma once

#include <boost/intrusive/set.hpp>
#include <functional>
#include <utility>

#include "common/base/timer_queue.h"
#include "common/io/poller.h"
#include "data_plane/qos/burst_tracker.h"
#include "data_plane/qos/priority.h"
#include "data_plane/qos/time_scales.h"

namespace keel::qos {

// A recurring use of a core's CPU, such as reading one socket. Destroying it cancels it.
class Job : public boost::intrusive::set_base_hook<
                boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // `run_step` does a bounded amount of work and returns its estimated CPU time. It may schedule or
  // destroy the job.
  explicit Job(std::function<Duration()> run_step) : run_step_(std::move(run_step)) {}

  bool operator<(const Job& other) const { return key_ < other.key_; }

 private:
  friend class CoreScheduler;

  struct Key {
    Priority priority{};
    TimePoint deadline;

    auto operator<=>(const Key&) const = default;
  };

  std::function<Duration()> run_step_;
  Key key_;
};

// Shares the CPU of one core of a shard, a client or an agent, and holds the core's time and
// timers. Jobs run by priority, and within a priority by deadline. A deadline only orders: the core
// never waits for one. See journal/core-scheduler.md.
class CoreScheduler final : public io::Poller {
 public:
  // The CPU time between two looks at the sockets and the device, beside conforming requests.
  static constexpr Duration kStepCost = 20us;
  // While the core has other work, bulk input collects for this long, and output for twice as long.
  static constexpr Duration kBatchDelay = 200us;

  TimerQueue& get_timers() { return timers_; }
  BurstTracker& get_bursts() { return bursts_; }
  TimePoint get_time() const { return timers_.get_time(); }
  // Returns the total time for which the core was descheduled while jobs were waiting.
  Duration get_stall_time() const { return stall_time_; }
  // The thread leaves the core on purpose at `now`, and no completion waits to be sent. So the gap
  // until the next poll is no stall, unless one has already occurred since the last poll's start.
  void record_pause(TimePoint now);

  // Has `job` run one step, unless it is already scheduled to do so sooner.
  void schedule(Job& job, Priority priority, Duration delay = {});

  // Returns whether a job of `priority` would be the next to run, so that its work needs no job.
  bool may_run_at_once(Priority priority) const {
    return jobs_.empty() && bursts_.get_release_time(priority) <= get_time();
  }

  // Keeps steps short for a while, because a request may arrive that must not wait.
  void request_short_steps() { short_steps_end_ = get_time() + kProtectionTime; }
  bool has_short_steps() const { return get_time() < short_steps_end_; }
  // Returns the multiple of kStepCost that a step may take. Longer steps need fewer system calls.
  unsigned get_step_scale() const { return has_short_steps() ? 1 : kLongStepScale; }

  // No further job runs before the driver has polled the device and read the time again. Every job
  // that receives input calls this, because leases need a time that is later than the input.
  void end_poll() { is_poll_ended_ = true; }

  // The two halves of poll(). Each returns whether it had work.
  bool run_timers(TimePoint now);
  bool run_jobs() { return !jobs_.empty() && run_waiting_jobs(); }

  bool poll(TimePoint now) override;
  TimePoint get_next_deadline() const override;

 private:
  using JobSet = boost::intrusive::multiset<Job, boost::intrusive::constant_time_size<false>>;

  static constexpr unsigned kLongStepScale = 4;

  bool is_runnable(const Job& job) const {
    return bursts_.get_release_time(job.key_.priority) <= get_time();
  }
  // Returns the first job that the priority ceiling allows, or jobs_.end().
  JobSet::const_iterator find_runnable_job() const;
  bool run_waiting_jobs();
  Job& select_job();
  Job& find_earliest_job(bool includes_bulk);

  TimerQueue timers_;
  JobSet jobs_;
  BurstTracker bursts_;
  // The cost of the steps that have gone ahead of a less urgent job since one last had a turn, and
  // since the job with the earliest deadline last had one.
  Duration tier_preemption_cost_{};
  Duration preemption_cost_{};
  TimePoint short_steps_end_;
  Duration stall_time_{};
  bool has_postponed_jobs_ = false;  // In the last poll.
  bool is_poll_ended_ = false;
};

}  // namespace keel::qos
