#pragma once

#include <optional>
#include <vector>

#include "store/member_store.h"

namespace keel::node {

struct MemberRetention {
  MemberId member_id{};
  store::SnapshotRetention retention;
};

// The members of one store at one revision.
struct MemberList {
  Revision revision{};
  std::vector<store::MemberRecord> records;
  // If present, the list has only the changes since the store's reconciled revision.
  std::optional<std::vector<MemberId>> deleted_member_ids;
  std::vector<MemberRetention> retentions{};  // A member without an entry keeps its last one.
};

}  // namespace keel::node
