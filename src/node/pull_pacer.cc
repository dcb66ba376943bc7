#include "node/pull_pacer.h"

#include <utility>

namespace keel::node {
namespace {

// Makes up for late timers and brief stalls of a source.
constexpr Duration kCredit = 15ms;

}  // namespace

void PullPacer::set_rate(double blocks_per_second) { tag_.set_rate(blocks_per_second); }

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
  timers_.schedule(timer_, std::max(tag_.get_time(), timers_.get_time()));
}

void PullPacer::send_next_pull() {
  Pull& pull = take_front(waiting_);
  outstanding_block_count_ += pull.paced_block_count_;
  tag_.charge(pull.paced_block_count_, timers_.get_time() - kCredit);
  pull.send_request();
  schedule_next_pull();
}

}  // namespace keel::node
