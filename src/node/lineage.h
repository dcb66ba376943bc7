#pragma once

#include <array>

#include "store/member_store.h"

namespace keel::node {

// Whose writes one stripe of a volume consists of: all of its own, and those of each ancestor up to
// a sequence.
class Lineage {
 public:
  Lineage(const store::MemberRecord& record, const store::Ancestors& ancestors);

  // Returns a sequence up to which both stripes have the same writes. It is zero if they are
  // unrelated, and also if they are the same stripe, whose former members may have diverged.
  Sequence find_shared_sequence(const Lineage& other) const;

 private:
  std::uint32_t stripe_index_;
  // The volume itself, its origin and its ancestors. Unused entries are zero.
  std::array<store::Origin, 2 + store::kAncestorCountMax> origins_;
};

}  // namespace keel::node
