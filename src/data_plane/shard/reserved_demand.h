#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/model/shard_report.h"

namespace keel::shard {

// What a member and its volume did in one interval.
struct MemberActivity {
  MemberId member_id{};
  std::uint64_t reservation_iops = 0;
  std::uint64_t block_count = 0;
  std::uint64_t volume_block_count = 0;  // On all shards, according to the holder.
  Duration queue_time{};                 // The sum over the member's requests.
};

ReservedDemand estimate_demand(std::span<const MemberActivity> activities, Duration interval);

}  // namespace keel::shard
