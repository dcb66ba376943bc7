#include "data_plane/shard/pull_pacer.h"

#include <utility>

namespace keel::shard {
namespace {

// Makes up for late timers and brief stalls of a source.
constexpr Duration kCredit = 15ms;
// The pulls that were outstanding when a pause began must not prolong it by seconds.
constexpr Duration kPauseMax = 100ms;

}  // namespace

void PullPacer::pause(Duration duration) {
  const TimePoint now = timers_.get_time();
  pause_end_ = std::min(std::max(pause_end_, now) + duration, now + kPauseMax);
}

void PullPacer::enqueue(Pull& pull, std::uint32_t block_count) {
  pull.paced_block_count_ = block_count;
  waiting_.push_back(pull);
  schedule_next_pull();
}

void PullPacer::release(Pull& pull) {
  const std::uint32_t block_count = std::exchange(pull.paced_block_count_, 0);
  if (!pull.is_linked()) outstanding_block_count_ -= block_count;
  pull.unlink();
  schedule_next_pull();
}

void PullPacer::schedule_next_pull() {
  if (waiting_.empty() || outstanding_block_count_ >= kOutstandingBlockCountMax)
    return timer_.cancel();
  timers_.schedule(timer_, std::max({tag_.get_time(), pause_end_, timers_.get_time()}));
}

void PullPacer::send_next_pull() {
  Pull& pull = take_front(waiting_);
  outstanding_block_count_ += pull.paced_block_count_;
  tag_.charge(pull.paced_block_count_, timers_.get_time() - kCredit);
  pull.send_request();
  schedule_next_pull();
}

}  // namespace keel::shard
