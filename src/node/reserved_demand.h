#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace keel::node {

inline constexpr std::size_t kBusiestMemberCountMax = 16;

struct MemberDemand {
  MemberId member_id{};
  std::uint64_t demand_iops = 0;

  bool operator==(const MemberDemand&) const = default;
};

// What one shard must serve, in 4 KiB equivalents a second, for each of its volumes to get the
// lesser of its reservation and its offered load at its present skew.
struct ReservedDemand {
  std::uint64_t demand_iops = 0;
  std::uint64_t unmet_iops = 0;   // The part that waits in this shard's queue.
  std::uint64_t served_iops = 0;  // Reserved or not.
  // The largest first. Omits members below 1% of the demand.
  std::vector<MemberDemand> busiest_members;
};

// What a member and its volume did in one interval.
struct MemberActivity {
  MemberId member_id{};
  std::uint64_t reservation_iops = 0;
  std::uint64_t block_count = 0;
  std::uint64_t volume_block_count = 0;  // On all shards, according to the holder.
  Duration queue_time{};                 // The sum over the member's requests.
};

ReservedDemand estimate_demand(std::span<const MemberActivity> activities, Duration interval);

}  // namespace keel::node
