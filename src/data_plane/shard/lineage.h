#pragma once

#include <array>

#include "data_plane/store/member_store.h"

namespace keel::shard {

// Whose writes one stripe of a volume consists of: all of its own, and those of each ancestor up to
// a sequence.
class Lineage {
 public:
  Lineage(const MemberRecord& record, const Ancestors& ancestors);

  // Returns a sequence up to which both stripes have the same writes. It is zero if they are
  // unrelated, and also if they are the same stripe, whose former members may have diverged.
  Sequence find_shared_sequence(const Lineage& other) const;

 private:
  std::uint32_t stripe_index_;
  // The volume itself, its origin and its ancestors. Unused entries are zero.
  std::array<Origin, 2 + kAncestorCountMax> origins_;
};

}  // namespace keel::shard
