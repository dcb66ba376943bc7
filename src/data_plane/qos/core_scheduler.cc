#include "data_plane/qos/core_scheduler.h"

namespace keel::qos {
namespace {

constexpr unsigned kTimersPerPollMax = 32;
// After this much more urgent work, the job with the earliest deadline gets a step whatever its
// priority. Checkpoints and handshakes are bulk, and conforming requests depend on them.
constexpr Duration kPreemptionCostMax = 4 * CoreScheduler::kStepCost;
// A lower tier waits this long for a tighter one before they take turns.
constexpr Duration kTierDelayMax = 100us;
// A shorter stall and the completion gate's burst together stay within 5% of a second.
constexpr Duration kStallTimeMin = 14ms;

}  // namespace

void CoreScheduler::schedule(Job& job, Priority priority, Duration delay) {
  const Job::Key key{priority, get_time() + delay};
  if (job.is_linked()) {
    if (job.key_ <= key) return;
    jobs_.erase(jobs_.iterator_to(job));
  }
  job.key_ = key;
  jobs_.insert(job);
}

bool CoreScheduler::run_timers(TimePoint now) {
  if (std::exchange(has_postponed_jobs_, false) && now - get_time() > kStallTimeMin)
    stall_time_ += now - get_time();
  timers_.set_time(now);
  return timers_.run_due_timers(kTimersPerPollMax);
}

void CoreScheduler::record_pause(TimePoint now) {
  if (now - get_time() <= kStallTimeMin) has_postponed_jobs_ = false;
}

bool CoreScheduler::run_waiting_jobs() {
  auto runnable = find_runnable_job();
  if (runnable == jobs_.end()) return false;
  is_poll_ended_ = false;
  // The last step may start just below this bound, so a poll takes about one whole step on average.
  const Duration cost_max = get_step_scale() * kStepCost / 2;
  for (Duration cost{}; runnable != jobs_.end();) {
    Job& selected = select_job();
    Job& job = &selected == &*runnable || is_runnable(selected) ? selected : *runnable.unconst();
    const bool is_first = &job == &*jobs_.begin();
    const bool is_preempting = job.key_.priority != jobs_.rbegin()->key_.priority;
    jobs_.erase(jobs_.iterator_to(job));
    const Duration step_cost = job.run_step_();
    cost += step_cost;
    preemption_cost_ = is_preempting ? preemption_cost_ + step_cost : 0ns;
    tier_preemption_cost_ = is_preempting && is_first ? tier_preemption_cost_ + step_cost : 0ns;
    if (cost >= cost_max || is_poll_ended_ || jobs_.empty()) break;
    runnable = find_runnable_job();
  }
  has_postponed_jobs_ = !jobs_.empty();
  return true;
}

bool CoreScheduler::poll(TimePoint now) {
  const bool has_run_timers = run_timers(now);
  return run_jobs() || has_run_timers;
}

TimePoint CoreScheduler::get_next_deadline() const {
  if (find_runnable_job() != jobs_.end()) return kImmediately;
  return std::min(timers_.get_next_deadline(),
                  jobs_.empty() ? kNever : bursts_.get_release_time(jobs_.begin()->key_.priority));
}

CoreScheduler::JobSet::const_iterator CoreScheduler::find_runnable_job() const {
  if (jobs_.empty() || is_runnable(*jobs_.begin())) return jobs_.begin();
  const auto job = jobs_.lower_bound(
      Priority::kLowestTier,
      [](const Job& other, Priority priority) { return other.key_.priority < priority; });
  return job != jobs_.end() && is_runnable(*job) ? job : jobs_.end();
}

// On a nearly saturated core, the tightest tier would take all the time with unbatched requests. So
// after a step's worth of its work, a lower tier that has waited takes a step.
Job& CoreScheduler::select_job() {
  if (preemption_cost_ >= kPreemptionCostMax) {
    preemption_cost_ = {};
    return find_earliest_job(/*includes_bulk=*/true);
  }
  Job& first = *jobs_.begin();
  if (tier_preemption_cost_ < kStepCost) return first;
  Job& earliest = find_earliest_job(/*includes_bulk=*/false);
  return earliest.key_.deadline + kTierDelayMax < first.key_.deadline ? earliest : first;
}

Job& CoreScheduler::find_earliest_job(bool includes_bulk) {
  const auto is_before = [](Priority priority, const Job& job) {
    return priority < job.key_.priority;
  };
  auto earliest = jobs_.begin();
  for (auto next = earliest;
       next != jobs_.end() && (includes_bulk || next->key_.priority != Priority::kBulk);
       next = jobs_.upper_bound(next->key_.priority, is_before)) {
    if (next->key_.deadline < earliest->key_.deadline) earliest = next;
  }
  return *earliest;
}

}  // namespace keel::qos
