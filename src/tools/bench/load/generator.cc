#include "tools/bench/load/generator.h"

#include <algorithm>

namespace keel::bench {

const VolumeLoad& Generator::add_load(const Workload& workload, BlockVerifier& verifier,
                                      Transport& transport, std::size_t volume_index) {
  return loads_.emplace_back(*this, workload, verifier, transport, volume_index);
}

void Generator::start(const Schedule& schedule) {
  if (std::ranges::none_of(loads_, &VolumeLoad::is_open_loop))
    poll_block_count_max_ = kPollBlockCount * std::min(loads_.size(), kClosedLoopCountMax);
  for (ScheduledLoad& load : loads_) {
    load.start(schedule, random_, completed_loads_);
    schedule_load(load);
  }
}

void Generator::poll(TimePoint now) {
  timers_.set_time(now);
  while (!completed_loads_.empty()) {
    auto& load = static_cast<ScheduledLoad&>(take_front(completed_loads_));
    load.record_completions(now);
    schedule_load(load);
  }
  poll_block_count_ = 0;
  while (poll_block_count_ < poll_block_count_max_ && timers_.run_due_timers(1)) {
  }
}

const VolumeLoad* Generator::find_stalled_load(TimePoint now, Duration timeout) const {
  const auto load = std::find_if(loads_.begin(), loads_.end(), [&](const VolumeLoad& candidate) {
    return candidate.get_stall_duration(now) > timeout;
  });
  return load == loads_.end() ? nullptr : &*load;
}

void Generator::run_slice(ScheduledLoad& load) {
  poll_block_count_ += load.run_slice(timers_.get_time());
  schedule_load(load);
}

void Generator::schedule_load(ScheduledLoad& load) {
  if (load.is_finished()) {
    load.timer.cancel();
    ++finished_load_count_;
    return;
  }
  // A load that still has work goes behind the others that are due, so they take turns.
  timers_.schedule(load.timer, std::max(load.get_next_deadline(), timers_.get_time()));
}

}  // namespace keel::bench
