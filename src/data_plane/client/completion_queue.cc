#include "data_plane/client/completion_queue.h"

#include <utility>

namespace keel::client {
namespace {

// For each step of a block status, and for each of its runs.
constexpr Duration kMergeStepCost = 1us;
constexpr Duration kMergeCost = 40ns;

}  // namespace

void CompletionQueue::set_settings(const qos::Settings& settings) {
  gate_.set_settings(settings);
  if (!gated_.empty()) core_.get_timers().schedule(timer_, kImmediately);
}

void CompletionQueue::set_withheld(bool are_completions_withheld) {
  are_completions_withheld_ = are_completions_withheld;
  if (!gated_.empty()) core_.get_timers().schedule(timer_, kImmediately);
}

void CompletionQueue::add_request(PendingRequest& pending) {
  if (pending.allocation_map) {
    merging_.push_back(pending);
    return schedule_merge_job();
  }
  gated_.push_back(pending);
  release_completions();
}

void CompletionQueue::take_requests(RequestList& requests) {
  requests.splice(requests.begin(), merging_);
  requests.splice(requests.begin(), gated_);
}

void CompletionQueue::schedule_merge_job() {
  if (merging_.empty()) return;
  core_.schedule(merge_job_,
                 merging_.front().is_conforming ? tier_priority_ : qos::Priority::kBulk);
}

Duration CompletionQueue::merge_listings() {
  if (merging_.empty()) return {};
  AllocationMap& map = *merging_.front().allocation_map;
  const auto run_count =
      static_cast<Duration::rep>(map.merge_runs(qos::CoreScheduler::kStepCost / kMergeCost));
  if (map.is_merged()) gated_.push_back(take_front(merging_));
  schedule_merge_job();
  release_completions();
  return kMergeStepCost + run_count * kMergeCost;
}

// After a stall, the requests in flight complete together. This gate spreads them, so that no
// window exceeds the caps at completion either; at other times it holds nothing. It charges whole
// requests, because the application sees no byte of one before its last piece.
void CompletionQueue::release_completions() {
  const TimePoint now = core_.get_time();
  // The replies that passed the gate before a stall of the core are sent only after it.
  const Duration stall_time = core_.get_stall_time();
  gate_.exclude_time(stall_time - std::exchange(excluded_stall_time_, stall_time), now);
  while (!gated_.empty() && !are_completions_withheld_) {
    const std::uint32_t byte_count = get_transfer_bytes(gated_.front().request);
    const TimePoint release_time = gate_.get_release_time(1, byte_count);
    if (release_time > now) return core_.get_timers().schedule(timer_, release_time);
    gate_.charge(1, byte_count, now);
    observer_.on_release(gated_.front());
  }
}

}  // namespace keel::client
