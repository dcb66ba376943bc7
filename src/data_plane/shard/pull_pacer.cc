#include "data_plane/shard/pull_pacer.h"

#include <algorithm>
#include <set>
#include <utility>

#include "common/base/geometry.h"

namespace keel::shard {
namespace {

// Makes up for late timers and brief stalls of a source.
constexpr Duration kCredit = 15ms;
// The pulls that were outstanding when a pause began must not prolong it by seconds.
constexpr Duration kPauseMax = 100ms;
// Bounds the queue that recovery causes on a link that cannot carry its reservation.
constexpr Duration kOwnQueueTimeMax = 20ms;
// A drain costs at most one latency, so they are this many latencies apart.
constexpr int kDrainIntervalFactor = 8;
// A source whose replies have found no queue for this long shows that this shard's link has none.
constexpr Duration kPromptTimeMin = 20ms;
// That holds for this long after its last reply, since its next pull may wait behind slow ones.
constexpr Duration kPromptSourceLifetime = 2s;
// Whole pulls may fill only two thirds of the window.
constexpr double kReservedWindowFactor = 1.5;
// A reply is overdue after this time, which exceeds the queue that recovery causes on its own link.
constexpr Duration kOverdueTime = 50ms;
// Bounds the CPU time of the searches that find no extra pull.
constexpr Duration kExtraSearchInterval = 5ms;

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

// One stall of a source does not count as a queue.
Duration PullPacer::get_reserved_latency_max() const {
  return std::ranges::min(base_latencies_) + kOwnQueueTimeMax;
}

// Only a pull that is alone in the network shows how much of the latency others cause.
void PullPacer::record_latency(const Pull& pull) {
  const TimePoint now = timers_.get_time();
  const Duration latency = now - pull.send_time_;
  if (pull.measures_base_latency_) {
    base_latencies_ = {base_latencies_.back(), latency};
    const Duration base_latency = std::ranges::min(base_latencies_);
    base_latency_expiry_ = now + kDrainIntervalFactor * base_latency;
    reply_latency_ = std::max(reply_latency_, base_latency);
  }
  const Duration latency_max = get_reserved_latency_max();
  reply_latency_ += (std::min(latency, latency_max) - reply_latency_) / 8;
  if (latency > latency_max && now >= base_latency_expiry_) is_draining_ = true;
}

std::uint32_t PullPacer::get_window_block_count() const {
  const double reserved_block_count =
      std::min<double>(kReservedWindowFactor * reservation_iops_ * (reply_latency_ / 1.0s),
                       kOutstandingBlockCountMax);
  return std::max(network_window_.get_block_count(),
                  static_cast<std::uint32_t>(reserved_block_count));
}

std::uint32_t PullPacer::get_pull_block_count_max() const {
  return std::min(get_window_block_count() / 2, kChunkBlockCount);
}

bool PullPacer::is_network_window_full() const {
  return awaited_block_count_ + get_pull_block_count_max() > get_window_block_count();
}

bool PullPacer::is_limited_by_network() const {
  return is_network_window_full() || get_pull_block_count_max() < kChunkBlockCount;
}

bool PullPacer::compare_sources(const Endpoint& source, transport::QueueState state) {
  const TimePoint now = timers_.get_time();
  const bool has_prompt_source = now < prompt_reply_time_ + kPromptSourceLifetime;
  if (has_prompt_source && source != prompt_source_)
    return prompt_reply_time_ >= prompt_start_ + kPromptTimeMin;
  if (!has_prompt_source) prompt_start_ = now;
  prompt_source_ = source;
  prompt_reply_time_ = state == transport::QueueState::kEmpty ? now : kImmediately;
  return false;
}

void PullPacer::record_reply(Pull& pull, transport::QueueState state) {
  if (pull.awaited_block_count_ == 0) return;
  // All sources share the window, so a slow one must neither shrink nor drain it.
  if (!compare_sources(pull.get_source(), state)) {
    record_latency(pull);
  } else if (state != transport::QueueState::kEmpty) {
    state = transport::QueueState::kSuspected;
  }
  // Recovery yields sooner than volumes, whose weights a false alarm would override.
  if (state == transport::QueueState::kMeasured) state = transport::QueueState::kConfirmed;
  network_window_.record_reply(pull.awaited_block_count_, /*shard_time=*/{}, state);
  network_window_.record_use(awaited_block_count_, timers_.get_time());
  stop_awaiting(pull);
  schedule_next_pull();
}

void PullPacer::release(Pull& pull) {
  stop_awaiting(pull);
  const std::uint32_t block_count = std::exchange(pull.paced_block_count_, 0);
  if (!pull.ListNode<Pull>::is_linked()) outstanding_block_count_ -= block_count;
  pull.ListNode<Pull>::unlink();
  schedule_next_pull();
}

void PullPacer::stop_awaiting(Pull& pull) {
  awaited_block_count_ -= std::exchange(pull.awaited_block_count_, 0);
  pull.ListNode<AwaitedTag>::unlink();
  if (&pull == extra_pull_) extra_pull_ = nullptr;
}

// The extra pull does not count, so that it does not prolong a drain.
bool PullPacer::has_awaited_regular_pull() const {
  return awaited_block_count_ > (extra_pull_ == nullptr ? 0 : extra_pull_->awaited_block_count_);
}

PullPacer::Pull* PullPacer::find_extra_pull() {
  std::set<Endpoint> awaited_sources;
  for (const Pull& pull : awaited_) awaited_sources.insert(pull.get_source());
  const auto found = std::ranges::find_if(
      waiting_, [&](const Pull& pull) { return !awaited_sources.contains(pull.get_source()); });
  return found == waiting_.end() ? nullptr : &*found;
}

void PullPacer::schedule_next_pull() {
  if (!has_awaited_regular_pull()) is_draining_ = false;
  if (waiting_.empty() || outstanding_block_count_ >= kOutstandingBlockCountMax)
    return timer_.cancel();
  TimePoint send_time = std::max({tag_.get_time(), pause_end_, timers_.get_time()});
  if (must_wait_for_replies()) {
    if (extra_pull_ != nullptr) return timer_.cancel();
    send_time =
        std::max({send_time, awaited_.front().send_time_ + kOverdueTime, extra_search_time_});
  }
  timers_.schedule(timer_, send_time);
}

void PullPacer::send_next_pull() {
  if (!must_wait_for_replies()) {
    send_pull(waiting_.front());
  } else if (Pull* const pull = find_extra_pull()) {
    if (pull->needs_source()) extra_pull_ = pull;
    send_pull(*pull);
  } else {
    extra_search_time_ = timers_.get_time() + kExtraSearchInterval;
  }
  schedule_next_pull();
}

void PullPacer::send_pull(Pull& pull) {
  pull.ListNode<Pull>::unlink();
  if (pull.needs_source()) {
    network_window_.check_expiry(timers_.get_time());
    pull.paced_block_count_ = std::min(pull.paced_block_count_, get_pull_block_count_max());
    pull.send_time_ = timers_.get_time();
    pull.measures_base_latency_ = !has_awaited_regular_pull();
    pull.awaited_block_count_ = pull.paced_block_count_;
    awaited_block_count_ += pull.awaited_block_count_;
    awaited_.push_back(pull);
    network_window_.record_use(awaited_block_count_, timers_.get_time());
    if (is_limited_by_network()) network_window_.record_limit(awaited_block_count_);
  }
  outstanding_block_count_ += pull.paced_block_count_;
  tag_.charge(pull.paced_block_count_, timers_.get_time() - kCredit);
  pull.send_request(pull.paced_block_count_);
}

}  // namespace keel::shard
