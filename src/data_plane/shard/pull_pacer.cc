#include "data_plane/shard/pull_pacer.h"

#include <algorithm>
#include <utility>
#include "data_plane/qos/time_scales.h"

namespace keel::shard {
namespace {

// The pulls that were outstanding when a pause began must not prolong it by seconds.
constexpr Duration kPauseMax = 100ms;
constexpr std::uint32_t kReservedPullBlockCountMin = 2;

}  // namespace

void PullPacer::set_reservation(std::uint64_t blocks_per_second) {
  reservation_iops_ = blocks_per_second;
  reservation_meter_.set_reservation(blocks_per_second, timers_.get_time());
}

void PullPacer::pause(Duration duration) {
  const TimePoint now = timers_.get_time();
  pause_end_ = std::min(std::max(pause_end_, now) + duration, now + kPauseMax);
}

void PullPacer::enqueue(Pull& pull, std::uint32_t block_count) {
  pull.paced_block_count_ = block_count;
  waiting_.push_back(pull);
  schedule_next_pull();
}

// A bulk pull can wait long for the network's window, so it counts only once it has arrived.
void PullPacer::record_reply(Pull& pull) {
  if (pull.source_ == nullptr) return;
  if (!pull.is_reserved_)
    reservation_meter_.record_request(pull.paced_block_count_, busy_start_, timers_.get_time());
  end_reservation(pull);
}

void PullPacer::end_reservation(Pull& pull) {
  if (std::exchange(pull.is_reserved_, false))
    pull.source_->reserved_block_count -= pull.paced_block_count_;
}

void PullPacer::release(Pull& pull) {
  end_reservation(pull);
  pull.unlink();
  if (Source* const source = std::exchange(pull.source_, nullptr)) {
    outstanding_block_count_ -= pull.paced_block_count_;
    source->outstanding_block_count -= pull.paced_block_count_;
    if (source->outstanding_block_count == 0) {
      waiting_.splice(waiting_.begin(), source->deferred);
      sources_.erase(pull.get_source());
    } else if (!source->deferred.empty()) {
      waiting_.push_front(take_front(source->deferred));
    }
  }
  schedule_next_pull();
}

void PullPacer::schedule_next_pull() {
  if (waiting_.empty() || outstanding_block_count_ >= kOutstandingBlockCountMax)
    return timer_.cancel();
  timers_.schedule(timer_, std::max({tag_.get_time(), pause_end_, timers_.get_time()}));
}

void PullPacer::send_next_pull() {
  Pull& pull = take_front(waiting_);
  Source& source = sources_[pull.get_source()];
  if (source.outstanding_block_count < kOutstandingBlockCountMax - outstanding_block_count_) {
    send_pull(pull, source);
  } else {
    source.deferred.push_back(pull);
  }
  schedule_next_pull();
}

void PullPacer::send_pull(Pull& pull, Source& source) {
  const TimePoint now = timers_.get_time();
  if (outstanding_block_count_ == 0) busy_start_ = now;
  // This bounds the queue that recovery causes on a link that cannot carry its reservation.
  const std::uint64_t reserved_block_count_max =
      reservation_iops_ * (pull.get_base_round_trip() + qos::kRecoveryCredit) / 1s;
  pull.is_reserved_ = reservation_meter_.get_due_time() <= now &&
                      source.reserved_block_count <= reserved_block_count_max;
  if (pull.is_reserved_) {
    pull.paced_block_count_ = std::min<std::uint64_t>(
        pull.paced_block_count_,
        std::max<std::uint64_t>(reserved_block_count_max / 4, kReservedPullBlockCountMin));
    source.reserved_block_count += pull.paced_block_count_;
    reservation_meter_.record_request(pull.paced_block_count_, busy_start_, now);
  }
  pull.source_ = &source;
  source.outstanding_block_count += pull.paced_block_count_;
  outstanding_block_count_ += pull.paced_block_count_;
  tag_.charge(pull.paced_block_count_, now - qos::kRecoveryCredit);
  pull.send_request(pull.paced_block_count_, pull.is_reserved_);
}

}  // namespace keel::shard
