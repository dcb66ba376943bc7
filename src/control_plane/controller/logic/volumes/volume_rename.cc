#include "control_plane/controller/logic/volumes/volume_rename.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/volume_backups/backup_jobs.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "keel/status.h"

namespace keel::controller {

void check_name_unused(const Context& context, const std::string& name) {
  if (context.find_volume(name) == nullptr && find_snapshot(context, name) == nullptr) return;
  throw Error(StatusCode::kConflict,
              fmt::format("a volume or snapshot \"{}\" already exists; choose another name", name));
}

Transaction plan_rename(const Context& context, const VolumeRecord& volume,
                        const std::string& new_name) {
  const ClusterState& state = context.state;
  api::validate_new_name("new_name", new_name);
  check_name_unused(context, new_name);
  for (const SnapshotRecord* snapshot : list_snapshot_records(state, volume))
    check_name_unused(context, to_string(api::SnapshotName{new_name, snapshot->name}));
  // The record of an attached snapshot has the volume's name in its own.
  check_snapshots_unused(state, volume);
  // The job attaches each of its volumes by name.
  check_not_being_restored(context.state, volume);

  VolumeRecord renamed = volume;
  renamed.name = new_name;
  // ClusterState needs the new key first, or it would take the rename for a deletion.
  Transaction transaction = state.make_deletion(DeletionKind::kRename, get_record_key(volume),
                                                volume.tenant, volume.create_request_id);
  transaction.insert(transaction.begin(), state.make_write(std::move(renamed)));
  return transaction;
}

}  // namespace keel::controller
