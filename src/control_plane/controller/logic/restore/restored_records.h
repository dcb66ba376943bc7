#pragma once

#include <map>
#include <set>

#include "control_plane/controller/logic/state/records.h"

namespace keel::controller {

using Records = std::map<std::string, Record>;  // By key.

// A backup's records while the changes since the backup are applied to them.
class RestoredRecords {
 public:
  RestoredRecords(Records records, Revision backup_revision);

  Revision get_backup_revision() const { return backup_revision_; }
  // Returns zero if the backup's database had never been restored.
  Revision get_base_revision() const;
  std::string get_database_id() const;

  const std::map<VolumeId, VolumeRecord>& get_volumes() const { return volumes_; }
  // Both return null unless `tenant` has that volume. The second omits predecessors.
  VolumeRecord* find_volume(VolumeId volume_id, std::string_view tenant);
  VolumeRecord* find_current_volume(VolumeId lineage_id, std::string_view tenant);

  // Adds a volume whose members existed at `revision`, and its tenant. The verification finds its
  // snapshots. Unless it is a predecessor, it takes the name of its lineage's current volume, which
  // becomes a predecessor.
  void add_volume(VolumeRecord volume, Revision revision);
  // Also removes its snapshots. Any members that nodes still have become orphans.
  void remove_predecessor(VolumeId volume_id);
  // Also keeps the identifiers of the stores that the backup lacks.
  void raise_generations(const std::map<StoreId, std::uint64_t>& generations);
  // Sets the controllers that the lost database had at `revision`, unless later ones are known.
  void set_controllers(std::vector<std::string> names, Revision revision);
  void add_logged_volume(LoggedVolumeRecord volume);
  // A node whose removal the backup has gets the drain only once it has joined again.
  void set_drains(const DrainEffect& drain);
  void revoke_token(const security::Sha256& sha256);
  void set_cluster_key(security::ClusterKeyId id);

  // Returns the record of the phase kCollecting, without its base_revision.
  RestoreRecord make_restore_record() const;
  // Returns the other records that the restore writes. If a rotation has begun, the current cluster
  // key wraps all volume keys. Throws Error if `keys` lacks a key.
  Records finish_records(const security::ClusterKeys& keys) &&;

 private:
  Records records_;  // Without the volumes, because a rollback changes their keys.
  const Revision backup_revision_;
  std::map<VolumeId, VolumeRecord> volumes_;
  std::map<VolumeId, VolumeId> current_ids_;      // By lineage_id.
  std::map<VolumeId, Revision> added_revisions_;  // The arguments of add_volume.
  std::set<VolumeId> backup_lineage_ids_;
  std::map<std::string, DrainEffect> drains_;  // By node name.
  std::set<StoreId> added_store_ids_;
  std::vector<std::string> controller_names_;
  Revision controllers_revision_{};
};

}  // namespace keel::controller
