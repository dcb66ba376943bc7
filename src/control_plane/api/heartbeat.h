#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/endpoint.h"
#include "common/model/member_list.h"
#include "common/model/release.h"
#include "common/model/shard_report.h"
#include "data_plane/qos/cost_model.h"
#include "data_plane/qos/usage.h"
#include "data_plane/wire/capability.h"
#include "data_plane/wire/messages.h"

namespace keel::api {

inline constexpr std::size_t kNodeShardCountMax = 256;
// The controller keeps this many corrupt_member_ids of all stores of a node,
inline constexpr std::size_t kCorruptMemberCountMax = 16'384;
// and this many holder_silences.
inline constexpr std::size_t kHolderSilenceCountMax = 16'384;

struct StoreHeartbeat {
  StoreId store_id{};
  // Must be durable. Only StoreDirective::next_generation changes it, so a store that was rolled
  // back or displaced never overtakes the controller's record.
  std::uint64_t generation = 0;
  Endpoint endpoint;
  std::uint64_t capacity_iops = 0;
  std::uint32_t replica_cost_percent = 100;  // See qos::CostModel.
  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;
  Revision reconciled_revision{};
  ShardStatistics statistics;
  ReservedDemand demand;                 // Since the previous heartbeat.
  std::uint64_t overcommitted_iops = 0;  // The part of capacity_iops that the shard does not have.
  bool has_slow_device = false;          // See media::MonitoredDevice.
  std::optional<bool> is_waiting_for_space{};  // See io::Device. Absent means false.
  std::optional<bool> has_failing_device{};    // See store::DeviceHealth. Absent means false.
  // The lowest corrupt member that statistics.corrupt_member_ids omits, if any.
  std::optional<MemberId> first_omitted_member_id{};
};

// Whether the member is listed as corrupt, or may be one that the list omits. Requires
// truncate_lists.
bool may_be_corrupt(const StoreHeartbeat& store, MemberId member_id);

// Shortens the lists of one of a node's `store_count` stores, so that neither the heartbeat nor the
// node's record exceeds a size limit. The shortest silences are kept.
void truncate_lists(StoreHeartbeat& store, std::size_t store_count);

// The start of a page of a store's inventory.
struct InventoryCursor {
  MemberId first_member_id{};
  Revision base_revision{};  // That of the restore which asks for it, and has the earlier pages.
};

// One page of a store's members, in the order of their identifiers.
struct StoreInventory {
  StoreId store_id{};
  std::vector<InventoryEntry> entries;
  InventoryCursor cursor{};                  // That of the last directive.
  std::optional<MemberId> next_member_id{};  // Absent in the last page.
};

// The space that one replica's data occupies.
struct MemberAllocation {
  StoreId store_id{};
  MemberId member_id{};
  std::uint64_t allocated_bytes = 0;
};

enum class OfflineCause : std::uint8_t {
  kBlank,        // The shard's path holds no store.
  kMissing,      // The controller records this instead of kBlank if the node has lost a store.
  kQuarantined,  // The store is damaged or refused.
  kFailed,       // The device cannot be opened, read or written.
};

// A shard without an open store.
struct OfflineShard {
  std::uint32_t shard_index = 0;
  OfflineCause cause = OfflineCause::kBlank;
  Endpoint endpoint;
  std::string reason;  // The text names the shard's path.
};

// A store with a lower generation was rolled back.
struct StoreGeneration {
  StoreId store_id{};
  std::uint64_t generation = 0;

  bool operator==(const StoreGeneration&) const = default;
};

struct RecordedGenerations {
  std::vector<StoreGeneration> stores;
  wire::Digest
      signature{};  // Under the cluster secret, because they can refuse other nodes' stores.

  bool operator==(const RecordedGenerations&) const = default;
};

struct Heartbeat {
  std::string node_name;
  std::string failure_domain;  // Empty means the node's name.
  // Random and not zero, new for each start of the node's process.
  std::uint64_t instance_id = 0;
  // Rises with each heartbeat of an instance, from 1, so that a delayed one changes nothing.
  std::uint64_t heartbeat_number = 0;
  // The stores are in shard order. The members of a store that the node no longer lists are
  // replaced at once.
  std::vector<StoreHeartbeat> stores;
  std::vector<OfflineShard> offline_shards;  // The shards that `stores` omits, in shard order.
  // A store has an entry if its last directive had needs_inventory.
  std::vector<StoreInventory> inventories;
  // A request that omits it has the controller's.
  std::optional<std::uint64_t> protocol_version = wire::kProtocolVersion;
  // Any subset of the node's replicas. The node's record does not store it.
  std::optional<std::vector<MemberAllocation>> allocations{};
  // Whether a controller may have accepted a store of the node. Absent means false.
  std::optional<bool> has_had_store{};
  // The last effect_revision in a reply, also to an earlier process, or zero. No request waits for
  // a node that omits it.
  std::optional<Revision> effect_revision{};
  // The last recorded_generations in a reply, also to an earlier process. Absent if the previous
  // heartbeat has got them.
  std::optional<RecordedGenerations> recorded_generations{};
  std::optional<Release> release = get_release();  // A request that omits it has the controller's.
};

struct StoreDirective {
  StoreId store_id{};
  // The store must not serve. The node quarantines it. Nothing of this heartbeat was recorded.
  bool is_refused = false;
  std::string refusal_reason;
  std::optional<MemberList> members;  // Absent if unchanged since reconciled_revision.
  RecoveryBudget recovery_budget;
  std::uint64_t witness_space_bytes = 0;       // For Shard::set_witness_space.
  std::vector<VolumeId> queried_volume_ids{};  // For Shard::set_queried_volumes.
  bool needs_inventory = false;  // The database was restored, so the store may know more than it.
  InventoryCursor inventory_cursor{};
  // The recorded generation was issued to this process, so no other copy of the store has it. A
  // restored database lacks the generations that expose a rolled-back store, so one that does not
  // serve yet also waits until its members have been compared with the others.
  bool may_start_serving = true;
  // The store makes it durable before its next heartbeat. Zero if this one was not recorded.
  std::uint64_t next_generation = 0;
  wire::NodeKey node_key{};                         // The shard verifies capabilities with it.
  FeatureLevel feature_level = kFirstFeatureLevel;  // The cluster's.
};

struct HeartbeatReply {
  std::vector<StoreDirective> stores;  // In the order of Heartbeat::stores.
  // No quarantined store can hold the last copy of anything, so the node formats them.
  bool may_format_quarantined = false;
  // The node has lost no store, so its blank shards are new ones, and it formats them.
  bool may_format_blank = false;
  // The revision of the last change that a restore needs from the audit logs. The node repeats it,
  // so that a restore notices logs that end before it.
  std::optional<Revision> effect_revision{};
  // Those of the stores of this node and two others. The node keeps them for a restore, whose
  // backup and logs have older ones. Absent during a restore, and if etcd may have been emptied.
  std::optional<RecordedGenerations> recorded_generations{};
  // A request may wait until nodes have stored effect_revision. The node then sends the same
  // heartbeat again with that value, and ignores the reply. Absent means false.
  std::optional<bool> needs_repetition{};
};

}  // namespace keel::api
