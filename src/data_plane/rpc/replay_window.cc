#include "data_plane/rpc/replay_window.h"

#include <algorithm>

namespace keel::rpc {
namespace {

constexpr std::size_t kRangeCountMax = 1024;

}  // namespace

std::span<const NumberSet::Range> ReplayWindow::get_ranges_after_losses() const {
  const std::span ranges = get_ranges();
  return {ranges.begin(),
          std::ranges::lower_bound(ranges, lost_end_, {}, &NumberSet::Range::begin)};
}

bool ReplayWindow::insert_out_of_order(std::uint64_t number, TimePoint now) {
  if (get_ranges().size() >= kRangeCountMax && number != get_first_missing()) return false;
  // The packet was only late. A new gap may be younger than gap_time_, so it tells nothing.
  if (number < suspect_end_) reorder_delay_ = std::max(reorder_delay_, (now - gap_time_) * 5 / 4);
  numbers_.insert(number, number + 1);
  return true;
}

std::uint64_t ReplayWindow::detect_losses(TimePoint now) {
  std::uint64_t lost_count = 0;
  for (;;) {
    if (get_first_missing() >= suspect_end_) lost_end_ = suspect_end_;
    if (suspect_end_ == lost_end_) {
      if (get_ranges().empty() || get_ranges().back().begin < lost_end_) break;
      suspect_end_ = get_end();
      gap_time_ = now;
    }
    if (now < get_loss_deadline()) break;
    std::uint64_t gap_begin = get_first_missing();
    for (const NumberSet::Range& range : get_ranges()) {
      if (range.begin >= lost_end_ && range.begin < suspect_end_)
        lost_count += range.begin - gap_begin;
      gap_begin = range.end;
    }
    lost_end_ = suspect_end_;
  }
  if (lost_count > 0) reorder_delay_ -= reorder_delay_ / 8;
  return lost_count;
}

}  // namespace keel::rpc
