#pragma once

#include <cstdint>

#include "common/base/ids.h"
#include "common/model/snapshot.h"

namespace keel {

enum class MemberRole : std::uint8_t { kReplica, kWitness };

// The identity of a member, which never changes.
struct MemberRecord {
  MemberId member_id{};
  VolumeId volume_id{};
  std::uint32_t stripe_index = 0;
  MemberRole role = MemberRole::kReplica;
  Revision known_revision{};  // A control-plane revision at which the member existed.
  Origin origin{};
};

// The protocol state that a member persists beside its blocks and its tail.
struct MemberState {
  ViewId promised_view_id{};
  ViewId accepted_view_id{};
  Sequence settled_through{};
  Sequence delta_base{};
};

}  // namespace keel
