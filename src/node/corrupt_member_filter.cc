#include "node/corrupt_member_filter.h"

#include <algorithm>
#include <set>

namespace keel::node {

std::vector<MemberId> CorruptMemberFilter::select_members(const std::vector<MemberId>& member_ids) {
  std::set new_ids(member_ids.begin(), member_ids.end());
  std::erase_if(ordered_ids_, [&](MemberId member_id) { return new_ids.erase(member_id) == 0; });
  ordered_ids_.insert(ordered_ids_.begin(), new_ids.begin(), new_ids.end());
  const std::size_t count = std::min(ordered_ids_.size(), api::kCorruptMemberCountMax);
  return {ordered_ids_.begin(), ordered_ids_.begin() + static_cast<std::ptrdiff_t>(count)};
}

}  // namespace keel::node
