#pragma once

#include <optional>
#include <vector>

#include "common/model/member.h"

namespace keel {

struct MemberRetention {
  MemberId member_id{};
  SnapshotRetention retention;
};

// The members of one store at one revision.
struct MemberList {
  Revision revision{};
  std::vector<MemberRecord> records;
  // If present, the list has only the changes since the store's reconciled revision.
  std::optional<std::vector<MemberId>> deleted_member_ids;
  std::vector<MemberRetention> retentions{};  // A member without an entry keeps its last one.
};

}  // namespace keel
