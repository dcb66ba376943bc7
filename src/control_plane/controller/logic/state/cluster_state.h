#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <map>
#include <memory>
#include <set>

#include "common/base/time.h"
#include "control_plane/controller/logic/placement/booking.h"
#include "control_plane/controller/logic/state/backup_table.h"
#include "control_plane/controller/logic/state/family_index.h"
#include "control_plane/controller/logic/state/host_index.h"
#include "control_plane/controller/logic/state/member_log.h"
#include "control_plane/controller/logic/state/observation_gaps.h"
#include "control_plane/controller/logic/state/orphan_table.h"
#include "control_plane/controller/logic/state/partner_counts.h"
#include "control_plane/controller/logic/state/records.h"
#include "control_plane/controller/logic/state/released_space.h"

namespace keel::controller {

// The part of a MemberRecord that a store's index needs. A fleet has millions.
struct MemberEntry {
  VolumeId volume_id{};
  std::uint32_t stripe_index = 0;
  MemberRole role = MemberRole::kReplica;
};

// What ClusterState derives about one store from its node's record and from all volumes.
struct StoreEntry {
  // Scans of many volumes read these first fields, which share a cache line with the map's key.
  bool is_current = false;  // The node's latest heartbeat lists the store.
  // node_state is also kDraining for a draining store of an active node.
  api::NodeState node_state = api::NodeState::kActive;
  // How often the node's current process has stopped listing the store, since the snapshot.
  std::uint32_t failure_count = 0;
  // The local time and the revision of the last heartbeat that showed the store to work, if one was
  // applied since the snapshot. A node repeats the last report of a hung store, which shows
  // nothing.
  std::optional<TimePoint> heartbeat_time;
  Revision heartbeat_revision{};
  DomainId domain_id{};
  NodeHash node_hash{};

  StoreRecord record;
  std::string node_name;
  std::string failure_domain;
  std::uint32_t shard_index = 0;
  Revision start_revision{};  // The node's.
  // The node's heartbeats since heartbeat_time, and the time of the last of them.
  std::uint32_t repeated_report_count = 0;
  TimePoint repeated_report_time;

  absl::btree_map<MemberId, MemberEntry> members;
  std::uint64_t reader_member_count = 0;  // Of `members`.
  MemberLog member_log;
  std::set<VolumeId> queried_volume_ids;  // Its volumes with LeaseRecord::is_report_requested.
  Booking booking;
  std::uint64_t pending_bytes = 0;  // The sum of get_pending_bytes, without candidates.
  // The part of pending_bytes whose members leave the store before their resize is granted.
  std::uint64_t leaving_pending_bytes = 0;
  ReleasedSpace released_space;
  // The most that deleted witnesses may still hold. It counts only while the store is up, and so
  // for seconds, which needs no durable record.
  ReleasedSpace released_witness_space;
  std::uint64_t orphan_bytes = 0;  // What its OrphanRecords occupy.
  // These members have the store as their destination, and no candidate yet.
  std::uint32_t arriving_member_count = 0;
  // Replicas that are being copied to and from the store.
  std::uint32_t incoming_rebuild_count = 0;
  std::uint32_t outgoing_rebuild_count = 0;
  PartnerCounts partner_counts;
  std::uint64_t sync_bytes_per_second = 0;  // What it has pulled over its last few heartbeats.
  // The last heartbeats that showed a pull by the store, a pull from it, and its return.
  TimePoint pull_time = kImmediately;
  TimePoint send_time = kImmediately;
  TimePoint return_time = kImmediately;

  StoreId get_id() const { return record.heartbeat.store_id; }
  bool has_failing_device() const { return record.heartbeat.has_failing_device.value_or(false); }
  std::uint64_t count_members() const { return members.size() + arriving_member_count; }
};

// Returns whether volumes miss their reservations because too much of them is on the store. A store
// may be slower than its capacity_iops; one that misses half of it has a fault instead.
inline bool is_overloaded(const StoreEntry& store) {
  const api::StoreHeartbeat& heartbeat = store.record.heartbeat;
  return heartbeat.demand.unmet_iops > 0 &&
         heartbeat.demand.demand_iops > heartbeat.capacity_iops / 2;
}

struct NodeEntry {
  NodeRecord record;
  std::optional<TimePoint> heartbeat_time;  // Absent if none was applied since the snapshot.
  // The time of the last change of record.state, if one was applied.
  std::optional<TimePoint> state_time;
};

// Readers count only in stripe_count, and predecessors also in snapshot_count.
struct VolumeTotals {
  std::uint64_t volume_count = 0;
  std::uint64_t snapshot_count = 0;
  std::uint64_t attached_count = 0;
  std::uint64_t stripe_count = 0;
  std::uint64_t reserved_iops = 0;
};

// Each kind has its own DeletionsRecords, so that frequent ones evict no deleted volume.
enum class DeletionKind : std::uint8_t { kVolume, kRename, kSnapshot };

// All records at exactly one revision, with indexes. A controller keeps one as its cache of etcd.
// With can_commit and apply_writes, a test can use one as the database, and copies as stale caches.
class ClusterState {
 public:
  // The keys are results of qualify_name.
  using VolumeMap = std::map<std::string, std::shared_ptr<const VolumeRecord>, std::less<>>;
  using SnapshotMap = std::map<SnapshotId, SnapshotRecord>;

  // Applies the writes of one transaction, which this controller learned of at `now`.
  void apply_writes(Revision revision, const Transaction& writes, TimePoint now);
  // Builds a snapshot: call load_record for all nodes before any volume, then finish_snapshot.
  void load_record(const std::string& key, Revision key_revision, const Record& record);
  void finish_snapshot(Revision revision, TimePoint now);

  // The state has followed the database without interruption since this time. Nothing counts as
  // silent for the time before it, when the controller itself may have been the cause.
  TimePoint get_observation_start() const { return observation_start_; }
  // The same, apart from the observation gaps.
  TimePoint get_first_observation_time() const { return first_observation_time_; }
  void restart_observation(TimePoint now) { first_observation_time_ = observation_start_ = now; }
  // Ends an interruption that began at `start_time`.
  void resume_observation(TimePoint start_time, TimePoint now) {
    add_observation_gap(start_time, now);
    observation_start_ = now;
  }
  const ObservationGaps& get_observation_gaps() const { return observation_gaps_; }
  void add_observation_gap(TimePoint start_time, TimePoint end_time) {
    observation_gaps_.add_gap(start_time, end_time);
  }

  Revision get_revision() const { return revision_; }
  Revision get_key_revision(std::string_view key) const;  // Zero if the key does not exist.
  bool can_commit(const Transaction& transaction) const;

  // Return writes that are conditional on this state's version of the key.
  Write make_write(std::string_view key, Record record) const;
  Write make_write(VolumeRecord volume) const;
  Write make_write(SnapshotRecord snapshot) const;
  Write make_write(NodeRecord node) const;
  Write make_admission_write() const {
    return make_write(kAdmissionKey, AdmissionRecord{admission_.recovery, /*claim_id=*/{}});
  }
  // Keeps the I/O account of a record that is being deleted for its tenant, if it needs that.
  void add_deleted_io(const VolumeRecord& volume, Transaction& transaction) const;
  // Deletes the volume, and keeps its I/O totals for its tenant.
  Transaction make_deletion(const VolumeRecord& volume) const;
  Transaction make_deletion(DeletionKind kind, std::string_view record_key, std::string_view tenant,
                            std::string_view create_request_id) const;
  // Records in `transaction` the space that it frees by deleting volumes, snapshots or orphans.
  Transaction add_releases(Transaction transaction) const;
  // Returns whether what this request created has been deleted or renamed recently.
  bool is_deleted_creation(std::string_view tenant, std::string_view request_id) const;

  const VolumeMap& get_volumes() const { return volumes_; }
  const VolumeRecord* find_volume(std::string_view name,
                                  std::string_view tenant = api::kDefaultTenant) const;
  const VolumeRecord* find_volume(VolumeId volume_id) const;
  // Throws Error with kNotFound.
  const VolumeRecord& get_volume(std::string_view name,
                                 std::string_view tenant = api::kDefaultTenant) const;
  // Readers, and volumes that are held for repair, need fencing, have a pending snapshot, or have a
  // stripe that is not clean or is being changed.
  const std::set<VolumeId>& get_unsettled_volume_ids() const { return unsettled_volume_ids_; }
  // Returns when a stripe of the volume last began to need a copy, or kImmediately if none has
  // since the snapshot.
  TimePoint get_repair_start_time(VolumeId volume_id) const {
    const auto entry = repair_start_times_.find(volume_id);
    return entry == repair_start_times_.end() ? kImmediately : entry->second;
  }
  const std::set<VolumeId>& get_repair_volume_ids() const { return repair_volume_ids_; }
  // Returns the members that the stripe's next takeover would not trust, because no holder has
  // checked them since their stores were opened. Status and maintenance both rely on this.
  SlotSet list_unconfirmed_slots(const VolumeRecord& volume, const StripeRecord& stripe) const;
  // The volumes that have such a member.
  const std::set<VolumeId>& get_unconfirmed_volume_ids() const { return unconfirmed_volume_ids_; }
  const std::set<VolumeId>& get_held_volume_ids(const std::string& holder) const;
  // The number of attachments of each. No count is zero.
  const std::map<HolderRelease, std::uint64_t>& get_holder_releases() const {
    return holder_releases_;
  }
  const VolumeTotals& get_volume_totals() const { return volume_totals_; }

  const SnapshotMap& get_snapshots(VolumeId volume_id) const;
  // Returns the group's snapshots that still exist, by member_index.
  std::vector<const SnapshotRecord*> list_group_members(SnapshotGroupId group_id) const;
  const std::set<VolumeId>& get_snapshotting_volume_ids() const { return snapshotting_volume_ids_; }
  const std::set<VolumeId>& get_standby_volume_ids() const { return standby_volume_ids_; }
  // The clones and readers of the volume's own snapshots.
  const std::set<VolumeId>& get_clone_ids(VolumeId volume_id) const;
  // Returns the volume as whose snapshot or predecessor users know `volume`, or else `volume`.
  const VolumeRecord& get_current_volume(const VolumeRecord& volume) const;
  // Returns the predecessors of `volume`, and then `volume`. A predecessor itself has none.
  std::vector<const VolumeRecord*> list_lineage(const VolumeRecord& volume) const;
  bool has_lineage(VolumeId lineage_id) const {
    return volumes_by_id_.contains(lineage_id) || successor_ids_.contains(lineage_id) ||
           predecessor_ids_.contains(lineage_id);
  }
  // A database that has never had a volume may have replaced a lost one. That it lacks a volume
  // then proves no deletion.
  bool has_volume_history() const {
    return !volumes_.empty() || !deletions_.empty() || restore_.base_revision != Revision{};
  }
  // The number of volume keys that each cluster key wraps. No count is zero.
  const std::map<security::ClusterKeyId, std::uint64_t>& get_wrapped_key_counts() const {
    return wrapped_key_counts_;
  }
  // Counts volumes and snapshots.
  std::uint64_t get_family_size(VolumeId family_id) const;
  FamilyStores list_family_stores(const FamilyKey& key) const {
    return family_index_.list_stores(key, find_volume(key.family_id));
  }
  // Returns the volumes of HostIndex::list_volume_ids, in the order of get_volumes.
  std::vector<const VolumeRecord*> list_host_volumes(std::string_view name) const;
  HostStores list_host_stores(const std::string& host_name) const {
    return host_index_.list_stores(host_name);
  }

  const std::map<std::string, TenantRecord>& get_tenants() const { return tenants_; }
  // Throws Error with kNotFound.
  const TenantRecord& get_tenant(const std::string& name) const;
  api::TenantUsage get_tenant_usage(const std::string& name) const;
  // Returns the tenant's DeletedIoRecords, by key.
  std::map<std::string, DeletedIoRecord> list_deleted_io(std::string_view tenant) const;
  const std::map<security::Sha256, TokenRecord>& get_tokens() const { return tokens_; }
  const std::optional<ClusterKeyRecord>& get_cluster_key() const { return cluster_key_; }

  const std::map<std::string, NodeEntry, std::less<>>& get_nodes() const { return nodes_; }
  const NodeEntry* find_node(std::string_view name) const;
  // Throws Error with kNotFound.
  const NodeEntry& get_node(std::string_view name) const;
  // Includes the members that are to move there.
  std::uint64_t count_members(const NodeRecord& node) const;

  // Every store that a node or a volume has named, in a deterministic order.
  const std::vector<StoreId>& get_store_ids() const { return store_ids_; }
  const StoreEntry* find_store(StoreId store_id) const;
  const StoreEntry& get_store(StoreId store_id) const { return stores_.at(store_id); }
  // The result lacks known_revision.
  MemberRecord build_member_record(MemberId member_id, const MemberEntry& entry) const;
  // Returns get_demand for `slot`, with the final failure domains of the stripe's replicas.
  Demand get_member_demand(const VolumeRecord& volume, const StripeRecord& stripe,
                           std::uint32_t slot) const;
  // Calls visitor(store_id, demand) for the stripe's members, candidate and destinations.
  void visit_demands(const VolumeRecord& volume, const StripeRecord& stripe, auto&& visitor) const {
    visit_members(stripe, [&](const Member& member, std::uint32_t slot) {
      const Demand demand = get_member_demand(volume, stripe, slot);
      visitor(member.store_id, demand);
      if (member.destination && !stripe.is_replacing(slot)) visitor(*member.destination, demand);
    });
  }

  const RestoreRecord& get_restore() const { return restore_; }
  bool is_restoring() const { return restore_.phase != api::RestorePhase::kFinished; }
  bool precedes_restore(Revision revision) const { return revision < restore_.base_revision; }
  const std::set<VolumeId>& get_unverified_volume_ids() const { return unverified_volume_ids_; }
  const OrphanTable& get_orphans() const { return orphans_; }
  // The keys are results of get_logged_volume_key.
  const std::map<std::string, LoggedVolumeRecord>& get_logged_volumes() const {
    return logged_volumes_;
  }

  const BackupTable& get_backup_table() const { return backup_table_; }

  FeatureLevel get_feature_level() const { return feature_level_; }
  const std::optional<LeaderRecord>& get_leader() const { return leader_; }
  const TombstoneRecord* find_tombstone(const std::string& key) const;
  const AdmissionRecord& get_admission() const { return admission_; }

 private:
  void apply_record(const std::string& key, Revision revision, const Record& record,
                    std::optional<TimePoint> now);
  void apply_node(NodeRecord record, Revision revision, std::optional<TimePoint> now);
  void apply_volume(std::string_view name, const VolumeRecord* record, Revision revision,
                    std::optional<TimePoint> now);
  // Returns whether the store has yet to confirm the deletions of `release`.
  bool is_pending(const SpaceRelease& release) const;
  void index_volume(const VolumeRecord& volume, bool is_added);
  void index_usage(const VolumeRecord& volume, bool is_added);
  void index_lineage(const VolumeRecord& volume, bool is_added);
  void drop_deleted_snapshots(const VolumeRecord& previous, const VolumeRecord* next);
  void index_stripe(const VolumeRecord& volume, std::uint32_t stripe_index, bool is_added);
  void book_stripe(const VolumeRecord& volume, std::uint32_t stripe_index, bool is_added);
  void set_location(StoreEntry& store, DomainId domain_id, NodeHash node_hash);
  void index_queried_volume(const VolumeRecord& volume, bool is_added);
  void index_store_opening(const StoreEntry& store);
  StoreEntry& get_or_create_store(StoreId store_id);

  Revision revision_{};
  TimePoint first_observation_time_;
  TimePoint observation_start_;
  ObservationGaps observation_gaps_;
  absl::flat_hash_map<std::string, Revision> key_revisions_;
  VolumeMap volumes_;
  absl::flat_hash_map<VolumeId, std::shared_ptr<const VolumeRecord>> volumes_by_id_;
  std::set<VolumeId> unsettled_volume_ids_;
  std::set<VolumeId> repair_volume_ids_;
  absl::flat_hash_map<VolumeId, TimePoint> repair_start_times_;  // Of unsettled volumes.
  std::set<VolumeId> unconfirmed_volume_ids_;
  absl::flat_hash_map<std::string, std::set<VolumeId>> held_volume_ids_;  // By holder.
  std::map<HolderRelease, std::uint64_t> holder_releases_;
  VolumeTotals volume_totals_;
  absl::node_hash_map<VolumeId, SnapshotMap> snapshots_;
  // The members' keys in snapshots_, by group_id and member_index.
  absl::btree_map<std::pair<SnapshotGroupId, std::uint32_t>, std::pair<VolumeId, SnapshotId>>
      group_members_;
  std::set<VolumeId> snapshotting_volume_ids_;
  std::set<VolumeId> standby_volume_ids_;
  absl::flat_hash_map<VolumeId, std::set<VolumeId>> clone_ids_;        // By parent.
  absl::flat_hash_map<VolumeId, std::set<VolumeId>> predecessor_ids_;  // By lineage_id.
  absl::flat_hash_map<VolumeId, VolumeId> successor_ids_;              // The latest, by lineage_id.
  absl::flat_hash_map<VolumeId, std::uint64_t> family_sizes_;
  std::map<security::ClusterKeyId, std::uint64_t> wrapped_key_counts_;
  FamilyIndex family_index_;
  HostIndex host_index_;
  std::map<std::string, TenantRecord> tenants_{{api::kDefaultTenant, {}}};
  absl::flat_hash_map<std::string, api::TenantUsage> tenant_usages_;
  std::map<security::Sha256, TokenRecord> tokens_;
  std::optional<ClusterKeyRecord> cluster_key_;
  std::map<std::string, NodeEntry, std::less<>> nodes_;
  absl::node_hash_map<StoreId, StoreEntry> stores_;
  std::vector<StoreId> store_ids_;
  absl::flat_hash_map<std::string, DeletionsRecord> deletions_;  // By key.
  std::map<std::string, DeletedIoRecord> deleted_io_;            // By key.
  RestoreRecord restore_;
  std::set<VolumeId> unverified_volume_ids_;
  OrphanTable orphans_;
  std::map<std::string, LoggedVolumeRecord> logged_volumes_;
  BackupTable backup_table_;
  FeatureLevel feature_level_ = kFirstFeatureLevel;
  std::optional<LeaderRecord> leader_;
  AdmissionRecord admission_;
  absl::flat_hash_map<std::string, TombstoneRecord> tombstones_;  // By key.
};

}  // namespace keel::controller
