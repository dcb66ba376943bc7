#pragma once

#include "common/base/intrusive_list.h"
#include "common/base/time.h"
#include "data_plane/qos/service.h"

namespace keel::shard {

// Decides when a shard may keep a long device queue, for large group commits: only while each of
// its active volumes is backlogged, and so would wait in the scheduler instead.
class BatchingPolicy {
 public:
  class VolumeState : public ListNode<VolumeState> {
    friend class BatchingPolicy;

    TimePoint backlog_end_;
    TimePoint activity_end_;
  };

  // `other_block_count` is that of the other unanswered requests to the same member.
  void record_dispatch(VolumeState& volume, qos::Phase phase, std::uint32_t other_block_count,
                       TimePoint now) {
    if (phase == qos::Phase::kWeight && other_block_count >= kBacklogBlockCount) {
      volume.backlog_end_ = now + kBacklogTimeout;
    }
    if (now < volume.backlog_end_) return volume.unlink();
    // Moving the volume writes to two others, which are not in the cache.
    if (volume.is_linked() && volume.activity_end_ + kActivityResolution > now + kActivityTimeout)
      return;
    volume.unlink();
    volume.activity_end_ = now + kActivityTimeout;
    latency_sensitive_volumes_.push_back(volume);
  }

  bool may_batch(TimePoint now) const {
    return latency_sensitive_volumes_.empty() ||
           now >= latency_sensitive_volumes_.back().activity_end_;
  }

 private:
  static constexpr std::uint32_t kBacklogBlockCount = 7;
  static constexpr Duration kBacklogTimeout = 100ms;
  static constexpr Duration kActivityTimeout = 2s;
  static constexpr Duration kActivityResolution = 100ms;

  IntrusiveList<VolumeState, VolumeState> latency_sensitive_volumes_;  // By activity_end_.
};

}  // namespace keel::shard
