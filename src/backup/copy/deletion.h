#pragma once

#include "backup/bucket/bucket.h"

namespace keel::backup {

// Deletes a complete or unfinished backup, and the packs of its volumes that no other needs. It may
// be repeated, and run beside any other creation or deletion, also of another cluster. Throws
// Error.
void delete_backup(const Bucket& bucket, const api::BackupInfo& backup);

}  // namespace keel::backup
