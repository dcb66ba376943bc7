#pragma once

#include <functional>

#include "backup/bucket/bucket.h"

namespace keel::backup {

// Deletes a complete or unfinished backup, and the packs of its volumes that no other needs. It may
// be repeated, and run beside any other creation or deletion, also of another cluster. Throws
// Error.
void delete_backup(const Bucket& bucket, const api::BackupInfo& backup);

// Deletes the objects of the volume's unfinished backups that a restore of the control plane has
// dropped. Only the cluster that has the volume may call it, because only its catalog has the
// backups that are being created. Throws Error.
void delete_lost_backups(const Bucket& bucket, VolumeId lineage_id,
                         const std::function<bool(const std::string&)>& is_in_catalog);

}  // namespace keel::backup
