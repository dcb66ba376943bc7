#pragma once

#include <vector>

#include "control_plane/api/heartbeat.h"

namespace keel::node {

// Chooses the members of one store that a heartbeat lists as corrupt. It prefers those that became
// corrupt last, so that members which nobody can repair do not hide them.
class CorruptMemberFilter {
 public:
  // Returns at most api::kCorruptMemberCountMax of `member_ids`, which are all corrupt members.
  std::vector<MemberId> select_members(const std::vector<MemberId>& member_ids);

 private:
  std::vector<MemberId> ordered_ids_;  // The previous call's `member_ids`, newest first.
};

}  // namespace keel::node
