#include "data_plane/shard/lineage.h"

#include <algorithm>

namespace keel::shard {

Lineage::Lineage(const MemberRecord& record, const Ancestors& ancestors)
    : stripe_index_(record.stripe_index),
      origins_{{{record.volume_id, kLiveLayer}, record.origin}} {
  std::ranges::copy(ancestors, origins_.end() - ancestors.size());
}

Sequence Lineage::find_shared_sequence(const Lineage& other) const {
  if (stripe_index_ != other.stripe_index_ || origins_.front() == other.origins_.front()) return {};
  for (const auto& [volume_id, sequence] : origins_) {
    if (volume_id == VolumeId{}) break;
    for (const Origin& other_origin : other.origins_)
      if (other_origin.volume_id == volume_id) return std::min(sequence, other_origin.sequence);
  }
  return {};
}

}  // namespace keel::shard
