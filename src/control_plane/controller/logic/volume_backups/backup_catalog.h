#pragma once

#include "control_plane/controller/logic/state/context.h"

// The catalog has a record for each backup that is being created or deleted, and caches the
// descriptors of the bucket's complete backups.

namespace keel::controller {

Write make_write(const ClusterState& state, BackupRecord backup);
Write make_backup_removal(const ClusterState& state, const std::string& backup_id);

// Throws Error with kNotFound unless the context's tenant has the backup.
const BackupRecord& get_backup(const Context& context, const std::string& backup_id);
// Without `tenant`, the page covers all.
api::BackupPage list_backup_page(const ClusterState& state, std::optional<std::string_view> tenant,
                                 const std::string& start_after);

// Returns the snapshot of `member`, or null if it is deleted or not taken yet.
const SnapshotRecord* find_member_snapshot(const ClusterState& state,
                                           const api::BackupMember& member);
// Returns the members of complete backups from which `backup` may be incremental.
std::vector<api::BackupMember> list_bases(const ClusterState& state, const api::BackupInfo& backup);
// Makes the volume's next backup a full one. It must precede a change of its snapshots' data, and
// follows the discovery of a damaged backup.
Transaction plan_base_invalidation(const ClusterState& state, const std::string& tenant,
                                   VolumeId lineage_id);

Transaction plan_catalog_update(const ClusterState& state, const api::BackupCatalogUpdate& update);

// Removes some of the tenant's jobs, which a later tenant of the same name would see. Throws Error
// with kConflict if it has backups or schedules.
Transaction plan_tenant_job_removal(const ClusterState& state, const std::string& tenant);

}  // namespace keel::controller
