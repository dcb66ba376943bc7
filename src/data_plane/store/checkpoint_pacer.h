#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace keel::store {

// Spreads a checkpoint's writes over time. Flash delays reads by the write rate of the last 100 ms
// or so, and an unpaced checkpoint writes five times as fast as a fully booked shard's commits. See
// journal/checkpoint-pacing.md.
class CheckpointPacer {
 public:
  // The counts are the totals so far. A page is paid for by kTimePerPage, or by two committed
  // blocks.
  void record_writes(std::uint64_t page_count, std::uint64_t committed_block_count, TimePoint now) {
    paid_time_ =
        std::max(paid_time_, now) +
        kTimePerPage * static_cast<Duration::rep>(page_count - page_count_) -
        kTimePerPage / 2 * static_cast<Duration::rep>(committed_block_count - block_count_);
    page_count_ = page_count;
    block_count_ = committed_block_count;
  }
  // Forgets the pages that were written while the checkpoint was not paced.
  void cancel_debt() { paid_time_ = {}; }
  TimePoint get_resume_time() const { return paid_time_ - kBurstPageCount * kTimePerPage; }

 private:
  static constexpr Duration kTimePerPage = 125us;
  static constexpr Duration::rep kBurstPageCount = 512;

  TimePoint paid_time_;  // By then, the pages so far are paid for.
  std::uint64_t page_count_ = 0;
  std::uint64_t block_count_ = 0;
};

}  // namespace keel::store
