#pragma once

#include <cstdint>
#include <vector>

#include "common/base/geometry.h"
#include "data_plane/wire/messages.h"
#include "keel/request.h"

namespace keel::client {

// Combines the listings of a volume's stripes into the answer to one block status request.
class AllocationMap {
 public:
  // With `lists_changes`, the listings hold only what changed since a snapshot.
  AllocationMap(std::uint64_t offset_bytes, std::uint64_t length_bytes, bool lists_changes)
      : lists_changes_(lists_changes),
        offset_bytes_(offset_bytes),
        end_bytes_(offset_bytes + length_bytes) {}

  // `list` answers a listing of the stripe that ends at `end_stripe_block`.
  void add_listing(StripeLayout layout, std::uint32_t stripe_index, const wire::ReceivedList& list,
                   std::uint64_t end_stripe_block);

  // After the last listing, merges up to `run_count_max` further runs, and returns their number.
  std::size_t merge_runs(std::size_t run_count_max);
  bool is_merged() const { return listings_.empty(); }
  // Requires is_merged(). Describes the prefix of the range that all listings cover.
  std::vector<VolumeExtent> take_extents();

 private:
  struct Run {
    std::uint64_t first_block = 0;
    std::uint64_t end_block = 0;
    bool is_allocated = false;
  };

  void limit_range(std::uint64_t end_block);
  void extend_to(std::uint64_t end_bytes, bool is_allocated, bool is_changed);

  const bool lists_changes_;
  // The part of the range that extents_ does not describe yet.
  std::uint64_t offset_bytes_;
  std::uint64_t end_bytes_;
  // The unmerged runs of each stripe in descending order, in a heap by their lowest block.
  std::vector<std::vector<Run>> listings_;
  std::vector<VolumeExtent> extents_;
};

}  // namespace keel::client
