#pragma once

#include <map>
#include <memory>
#include <set>

#include "control_plane/controller/logic/state/records.h"

// Effects are the committed changes that nodes cannot report after a restore, and whose loss would
// be unsafe: revocations, key rotations, drains, and the sizes, rates, hosts, attachments and
// rollbacks of volumes. Each states a result and not a request. See
// journal/bugs/replayed-rollback-replaces-other-volume.md.

namespace keel::controller {

struct VolumeEffect {
  LoggedVolumeRecord state;
  bool is_deleted = false;
  // Only the records of a rolled-back volume are kept whole, because a backup may lack them.
  std::shared_ptr<const VolumeRecord> record;
};

using api::StoreGeneration;

// The effects after previous_revision and up to `revision`.
struct Effects {
  Revision previous_revision{};  // Zero for a checkpoint, which has the whole state.
  Revision revision{};
  std::vector<VolumeEffect> volumes;
  std::vector<security::Sha256> revoked_tokens;
  std::optional<security::ClusterKeyId> cluster_key_id;
  // Every heartbeat changes these, so only checkpoints and periodic results have all of them.
  // Other results have those of a node with a new store.
  std::vector<StoreGeneration> generations;
  // In the checkpoint of a restored database, the fields of its RestoreRecord.
  std::optional<Revision> base_revision;
  std::optional<Revision> backup_revision;
  std::vector<DrainEffect> drains{};
  std::string database_id{};  // See IdentityRecord.
  // In the checkpoint of a restored database: no effect lies between this
  // revision and `revision`. At the end of the restore, it is its complete_revision or zero.
  std::optional<Revision> preceding_revision{};
  // All controllers, in a checkpoint and when one has first started or was removed.
  std::optional<std::vector<std::string>> controller_names{};

  bool is_checkpoint() const { return previous_revision == Revision{}; }
  bool has_change() const {
    return is_checkpoint() || !volumes.empty() || !revoked_tokens.empty() || cluster_key_id ||
           !drains.empty() || controller_names;
  }
};

// Derives the effects from the database's transactions. It returns none during a restore, whose
// records are unverified, and a checkpoint when the restore has finished.
class EffectTracker {
 public:
  // Call load_record for each key of a snapshot, and then finish_snapshot.
  void load_record(const std::string& key, Revision key_revision, const Record& record);
  void finish_snapshot(Revision revision) { revision_ = revision; }

  // Controllers are no records. Call it before finish_snapshot, or before the apply_writes of the
  // revision that has the controller's heartbeat or its removal.
  void set_controller(const std::string& name, bool exists);

  // Returns nothing if `writes` has no effect, unless `is_periodic` is set.
  std::optional<Effects> apply_writes(Revision revision, const Transaction& writes,
                                      bool is_periodic = false);
  std::optional<Effects> make_checkpoint();

  const std::string& get_database_id() const { return database_id_; }

 private:
  bool is_restoring() const { return restore_.phase != api::RestorePhase::kFinished; }
  std::optional<Effects> make_checkpoint(Revision preceding_revision);
  std::vector<VolumeEffect> apply_volume_writes(const Transaction& writes);
  void apply_other_record(const Record& record, Effects& effects);
  std::vector<StoreGeneration> list_generations() const;

  Revision revision_{};
  Revision reported_revision_{};                 // That of the last result.
  std::map<std::string, VolumeEffect> volumes_;  // By record key.
  std::set<security::Sha256> revoked_tokens_;
  std::optional<security::ClusterKeyId> cluster_key_id_;
  // By node name.
  std::map<std::string, std::vector<StoreGeneration>> generations_;
  std::map<std::string, DrainEffect> drains_;
  std::set<std::string> controller_names_;
  bool have_controllers_changed_ = false;  // Since the last result.
  RestoreRecord restore_;
  std::string database_id_;
};

}  // namespace keel::controller
