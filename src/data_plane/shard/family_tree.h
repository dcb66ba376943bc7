#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "common/model/member.h"
#include "common/model/snapshot.h"

namespace keel::shard {

// The origins of the volumes that one store knows of. A Lineage proves that two members have the
// same writes; this shows that they may have, also where an ancestor is unknown.
class FamilyTree {
 public:
  void add_member(const MemberRecord& record);
  // `ancestors` is from a capability of the member that has `record`.
  void add_ancestors(const MemberRecord& record, const Ancestors& ancestors);

  // Whether the write that has `sequence` may be the same one in both volumes.
  bool may_share_write(VolumeId first_id, VolumeId second_id, Sequence sequence) const;

 private:
  // Returns the volume whose holder made that write, which is `volume_id` or an ancestor.
  std::optional<VolumeId> find_writer(VolumeId volume_id, Sequence sequence) const;

  absl::flat_hash_map<VolumeId, Origin> origins_;  // Zero for a volume that is no clone.
};

}  // namespace keel::shard
