#pragma once

#include <cstdint>
#include <span>

#include "data_plane/rpc/number_set.h"
#include "data_plane/rpc/packet.h"

namespace keel::rpc {

// The numbers of the packets that one end of a connection has received, or that their sender has
// given up. It also decides when a gap is a loss: at once on a path that keeps the order of its
// packets, and otherwise after the delay by which packets have recently been overtaken.
class ReplayWindow {
 public:
  bool contains(std::uint64_t number) const { return numbers_.contains(number); }
  std::uint64_t get_first_missing() const { return numbers_.get_first_missing(); }
  std::uint64_t get_end() const { return numbers_.get_end(); }
  std::span<const NumberSet::Range> get_ranges() const { return numbers_.get_ranges(); }
  // Returns the ranges whose preceding gaps count as losses.
  std::span<const NumberSet::Range> get_ranges_after_losses() const;

  // Returns false, and does not insert `number`, if that would exceed the limit of gaps.
  [[nodiscard]] bool insert(std::uint64_t number, std::uint64_t tracked_from, TimePoint now) {
    numbers_.insert(0, tracked_from);
    if (number != numbers_.get_end()) return insert_out_of_order(number, now);
    numbers_.insert(number, number + 1);
    return true;
  }

  // Returns the number of packets that have newly been found lost. Call it after each insertion
  // that leaves a gap, and at get_loss_deadline().
  std::uint64_t detect_losses(TimePoint now);
  TimePoint get_loss_deadline() const {
    return suspect_end_ > lost_end_ ? gap_time_ + reorder_delay_ : kNever;
  }

 private:
  bool insert_out_of_order(std::uint64_t number, TimePoint now);

  NumberSet numbers_{kFirstNumber};
  // The gaps below lost_end_ are losses. Those below suspect_end_ have existed since gap_time_.
  std::uint64_t lost_end_ = 0;
  std::uint64_t suspect_end_ = 0;
  TimePoint gap_time_;
  Duration reorder_delay_{};
};

}  // namespace keel::rpc
