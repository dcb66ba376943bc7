#pragma once

#include <cstdint>
#include <vector>

#include "common/model/member_sizes.h"
#include "common/model/shard_report.h"
#include "data_plane/shard/reserved_demand.h"

namespace keel::shard {

// What a heartbeat reports about the members of a shard. Visiting a member takes about 1 µs of
// cache misses, so the shard collects this in steps, between requests. See
// journal/false-failovers.md.
struct MemberSurvey {
  struct ReplicaSize {
    MemberId member_id{};
    std::uint64_t allocated_bytes = 0;
  };

  void fill_statistics(ShardStatistics& statistics) const {
    statistics.corrupt_member_ids = corrupt_member_ids;
    statistics.member_sizes = sizes;
  }

  MemberId next_member_id{};
  bool is_complete = false;

  std::vector<MemberId> corrupt_member_ids;
  MemberSizes sizes;
  std::vector<ReplicaSize> replica_sizes;
  std::vector<MemberActivity> activities;
  Duration activity_interval{};  // From the completion of the previous survey to that of this one.
};

}  // namespace keel::shard
