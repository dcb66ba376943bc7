#pragma once

#include <cstdint>
#include <vector>

#include "common/base/ids.h"
#include "common/model/member.h"
#include "common/model/member_sizes.h"

namespace keel {

// The scheduler class of resync, rebuild and repair, in 4 KiB blocks per second.
struct RecoveryBudget {
  std::uint64_t reservation_iops = 0;
  std::uint64_t limit_iops = 0;
};

// How long ago a volume's holder last sent a request to a shard.
struct HolderSilence {
  VolumeId volume_id{};
  std::uint64_t silence_ms = 0;
};

// Counters are cumulative since the shard started.
struct ShardStatistics {
  std::uint64_t time_us = 0;  // On the shard's clock, so that two readings give exact rates.
  std::uint64_t connection_count = 0;
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t busy_count = 0;
  std::uint64_t synced_bytes = 0;     // Data that this shard pulled from other members.
  std::uint64_t sync_sent_bytes = 0;  // Data that other members pulled from this shard.
  // The listings of its own syncs, and of other members'. Each takes one block of a budget.
  std::uint64_t sync_listing_count = 0;
  std::uint64_t sync_sent_listing_count = 0;
  std::uint64_t forwarded_bytes = 0;  // Data that holders forwarded to stale members here.
  std::uint64_t scrubbed_bytes = 0;
  std::uint64_t scrub_pass_count = 0;  // The first may have begun before the shard started.
  std::uint64_t repaired_block_count = 0;
  std::uint64_t corrupt_page_count = 0;      // See store::Store::get_corrupt_page_count.
  std::vector<MemberId> corrupt_member_ids;  // Members with corrupt blocks that await repair.
  MemberSizes member_sizes;
  // One entry for each queried volume that has had a request.
  std::vector<HolderSilence> holder_silences;
};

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

// What a store tells a restored control plane about one of its members.
struct InventoryEntry {
  MemberRecord record;
  MemberState state;
  Sequence last_sequence{};  // Including the tail.
  std::uint64_t allocated_bytes = 0;
  std::vector<SnapshotSummary> snapshots;
  SnapshotRetention retention{};

  bool is_witness() const { return record.role == MemberRole::kWitness; }
};

}  // namespace keel
