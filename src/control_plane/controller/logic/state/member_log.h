#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <optional>
#include <set>

#include "common/base/ids.h"

namespace keel::controller {

// The recent additions and removals of one store's members.
class MemberLog {
 public:
  // Anything may have changed up to `revision`.
  void start_at(Revision revision) {
    start_revision_ = revision;
    changes_.clear();
  }

  void record_change(Revision revision, MemberId member_id) {
    if (changes_.full()) start_revision_ = changes_.front().first;
    changes_.push_back({revision, member_id});
  }

  // The members have not changed since this revision.
  Revision get_last_revision() const {
    return changes_.empty() ? start_revision_ : changes_.back().first;
  }

  // Returns the members that changed after `revision`, or nothing if the log starts later.
  std::optional<std::set<MemberId>> list_changes(Revision revision) const {
    if (revision < start_revision_) return std::nullopt;
    std::set<MemberId> member_ids;
    for (const auto& [change_revision, member_id] : changes_)
      if (change_revision > revision) member_ids.insert(member_id);
    return member_ids;
  }

 private:
  static constexpr std::size_t kChangeCountMax = 128;

  Revision start_revision_{};
  boost::circular_buffer<std::pair<Revision, MemberId>> changes_{kChangeCountMax};
};

}  // namespace keel::controller
