#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/model/quorum.h"
#include "data_plane/qos/settings.h"

namespace keel::api {

// Names of volumes, tenants, tokens, tiers, nodes, failure domains and holders are UTF-8 text of 1
// to this many bytes, without control characters.
inline constexpr std::size_t kNameBytesMax = 255;
// Each tenant has its own names for volumes. This one always exists.
inline constexpr char kDefaultTenant[] = "default";
inline constexpr std::uint64_t kSectorBytes = 512;
inline constexpr std::uint32_t kPageVolumeCountMax = 1000;

// Throws Error with kInvalidArgument, naming `parameter`, unless `name` is a valid name.
void validate_name(std::string_view parameter, std::string_view name);
// The same for a name that is about to be stored. Only this one rejects U+0080 to U+009F, which the
// names from earlier releases may contain.
void validate_new_name(std::string_view parameter, std::string_view name);

// Returns the name for a message: in quotes, followed by the tenant unless that is the default one.
std::string format_volume_name(std::string_view tenant, std::string_view name);

// Returns 16 hexadecimal digits.
std::string format_volume_id(VolumeId volume_id);

struct Tier {
  std::string name;
  qos::Settings qos;
  std::uint64_t p99_budget_us = 0;
  std::uint32_t copy_count = kCopyCountMin;  // Of its new volumes.

  bool operator==(const Tier&) const = default;
};

// Text that a volume carries for its users. The key is a name without "=", and the value is a name
// or empty.
struct Label {
  std::string key;
  std::string value;

  bool operator==(const Label&) const = default;
};

struct CreateVolumeRequest {
  std::string name;
  std::uint64_t size_bytes = 0;     // A multiple of kSectorBytes, up to kVolumeBytesMax.
  std::optional<std::string> tier;  // Defaults to the controller's default tier.
  // Overrides of the tier. A limit below the tier's reservation lowers the reservation, unless
  // reservation_iops is given.
  std::optional<std::uint64_t> reservation_iops;
  std::optional<std::uint64_t> limit_iops;
  std::optional<std::uint64_t> limit_bytes_per_second;
  std::optional<std::uint64_t> weight;
  std::optional<std::uint32_t> stripe_count;  // Defaults to a function of the size and the caps.
  // A repeated request with the same value succeeds again. ControlClient chooses one if absent.
  std::optional<std::string> request_id;
  // VOLUME@SNAPSHOT makes the volume a clone of that snapshot. A size_bytes of zero then stands for
  // the snapshot's size, and without `tier` the clone starts from its parent's tier and overrides.
  // Text without '@' names a published image, whose clone has the defaults of an empty volume.
  std::optional<std::string> origin;
  // Assigns the volume to this compute host, and places it on that host's stores.
  std::optional<std::string> host_name;
  // Defaults to the tier's. A clone starts with its parent's, and is converted if this differs.
  std::optional<std::uint32_t> copy_count;
  std::vector<Label> labels;
  // The tenant of the snapshot in `origin`, if it is not the request's. It needs the role admin.
  std::optional<std::string> origin_tenant;
};

// What a creation would do now.
struct CreationPreview {
  std::uint64_t size_bytes = 0;
  std::string tier;
  qos::Settings qos;
  std::uint32_t stripe_count = 0;
  std::uint32_t further_volume_count = 0;  // How many more such volumes would fit after it.
  // Why the next one would not. If it is absent, the count has stopped early, and more may fit.
  std::optional<std::string> refusal;
};

// The rates that a volume can override.
enum class Rate : std::uint8_t { kReservationIops, kLimitIops, kLimitBytesPerSecond, kWeight };

std::string_view to_string(Rate rate);

struct RateOverrides {
  std::optional<std::uint64_t> reservation_iops;
  std::optional<std::uint64_t> limit_iops;
  std::optional<std::uint64_t> limit_bytes_per_second;
  std::optional<std::uint64_t> weight;

  bool operator==(const RateOverrides&) const = default;
};

// Absent fields stay as they are, so overrides outlive a change of tier.
struct UpdateVolumeRequest {
  std::string name;
  std::optional<std::uint64_t> size_bytes;  // At least the current size.
  std::optional<std::string> tier;
  std::optional<std::uint64_t> reservation_iops;
  std::optional<std::uint64_t> limit_iops;
  std::optional<std::uint64_t> limit_bytes_per_second;
  std::optional<std::uint64_t> weight;
  std::vector<Rate> reset_rates;  // Overrides to remove, so that the tier's values apply.
  // A repeated request with the same value changes nothing. ControlClient chooses one if absent.
  std::optional<std::string> request_id;
  // Selects the volume instead of `name`, which may pass to another volume before a retry.
  // ControlClient looks it up if absent.
  std::optional<VolumeId> volume_id;
  std::optional<std::string> new_name;
  std::vector<Label> labels;  // These are added, or replace those with their keys.
  std::vector<std::string> removed_label_keys;
  // Without it, a volume that has its tier's copy_count gets that of a new tier.
  std::optional<std::uint32_t> copy_count;
};

// Adds a compute host to a volume's host_names, or removes it.
struct AssignmentRequest {
  VolumeId volume_id{};
  std::string host_name;
  // A repeated request with the same value changes nothing. ControlClient chooses one.
  std::optional<std::string> request_id;
  // A removal also ends that host's attachments of the volume and of its snapshots.
  std::optional<bool> is_forced;
};

// The settings of a volume that admission books.
struct Allocation {
  std::uint64_t size_bytes = 0;
  std::uint64_t reservation_iops = 0;

  bool operator==(const Allocation&) const = default;
};

// The values are ordered from the best to the worst. A volume has the health of its worst stripe.
enum class Health : std::uint8_t {
  kClean,
  // A member has restarted, and no holder has checked it since. A takeover may need all members.
  kUnconfirmed,
  // A member is stale, corrupt, unreachable or being replaced.
  kDegraded,
  // No majority of the members is reachable.
  kUnavailable,
};

// Returns the value in snake case, such as "degraded".
std::string_view to_string(Health health);

enum class SlotRole : std::uint8_t { kReplica, kWitness, kCandidate };

std::string_view to_string(SlotRole role);

struct MemberInfo {
  MemberId member_id{};
  SlotRole role = SlotRole::kReplica;
  StoreId store_id{};
  std::string node_name;
  std::uint32_t shard_index = 0;
  bool is_live = false;  // The member's store is up and has not lost it.
};

struct StripeInfo {
  Health health = Health::kClean;
  std::uint64_t membership_version = 0;
  std::vector<MemberInfo> members;  // In slot order: the replicas, the witnesses, any candidate.
};

struct VolumeInfo {
  std::string name;
  std::string tenant;
  VolumeId volume_id{};
  std::uint64_t size_bytes = 0;
  std::string tier;
  qos::Settings qos;
  std::uint64_t p99_budget_us = 0;
  std::uint32_t stripe_count = 0;
  std::uint32_t copy_count = 0;
  Health health = Health::kClean;
  std::optional<std::string> holder;  // Absent while the volume is detached.
  bool is_held_for_repair = false;    // A controller has the lease, until a client needs it.
  LeaseEpoch lease_epoch{};
  RateOverrides overrides;
  // An increase that is admitted, and takes effect once members have moved to stores with free
  // capacity.
  std::optional<Allocation> pending_allocation;
  // There is a pending_allocation or a pending_copy_count, or the holder has not confirmed the
  // latest update.
  bool is_update_pending = false;
  std::optional<std::string> origin;  // The snapshot of a clone, which may have been deleted since.
  std::uint32_t snapshot_count = 0;
  // The lease_epoch of the attach whose client has the lease, or gets it back after a repair.
  std::optional<LeaseEpoch> attach_epoch;
  std::optional<std::string> standby_holder;  // The other host of a live migration.
  std::vector<std::string> host_names;        // The hosts that it is assigned to.
  // The names of the unlisted volumes that keep its snapshots from before its rollbacks.
  std::vector<std::string> predecessors;
  std::optional<std::string> successor;            // Of such a volume.
  std::vector<StripeInfo> stripes;                 // Empty in a VolumePage.
  std::optional<LeaseEpoch> standby_attach_epoch;  // The attach_epoch of standby_holder.
  std::optional<std::string> source_holder;        // Of a live migration: holder or standby_holder.
  std::optional<VolumeId> lineage_id;              // The volume_id before the first rollback.
  std::vector<Label> labels;                       // Sorted by key.
  std::optional<std::uint32_t> pending_copy_count;  // The volume is being converted to it.
};

// The volumes that a listing covers.
enum class TenantScope : std::uint8_t { kOne, kAll };

// Volumes in the byte order of their tenants and names.
struct VolumePage {
  std::vector<VolumeInfo> volumes;
  std::optional<std::string> next_start_after;  // Absent on the last page.
};

}  // namespace keel::api
