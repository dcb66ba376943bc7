#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/geometry.h"
#include "keel/request.h"
#include "wire/messages.h"

namespace keel::client {

// Combines the listings of a volume's stripes into the answer to one block status request.
class AllocationMap {
 public:
  // `list` answers a listing of the stripe that ends at `end_stripe_block`.
  void add_listing(StripeLayout layout, std::uint32_t stripe_index, const wire::ReceivedList& list,
                   std::uint64_t end_stripe_block);

  // Describes the prefix of the range that all listings cover.
  std::vector<VolumeExtent> get_extents(std::uint64_t offset_bytes, std::uint64_t length_bytes);

 private:
  std::vector<std::pair<std::uint64_t, std::uint64_t>> allocated_runs_;  // [first, end) blocks
  std::uint64_t end_block_ = kStripeBlockCountMax;
};

}  // namespace keel::client
