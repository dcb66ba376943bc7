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
  explicit AllocationMap(bool lists_changes) : lists_changes_(lists_changes) {}

  // `list` answers a listing of the stripe that ends at `end_stripe_block`.
  void add_listing(StripeLayout layout, std::uint32_t stripe_index, const wire::ReceivedList& list,
                   std::uint64_t end_stripe_block);

  // Describes the prefix of the range that all listings cover.
  std::vector<VolumeExtent> get_extents(std::uint64_t offset_bytes, std::uint64_t length_bytes);

 private:
  struct Run {
    std::uint64_t first_block = 0;
    std::uint64_t end_block = 0;
    bool is_allocated = false;
  };

  const bool lists_changes_;
  std::vector<Run> runs_;
  std::uint64_t end_block_ = kStripeBlockCountMax;
};

}  // namespace keel::client
