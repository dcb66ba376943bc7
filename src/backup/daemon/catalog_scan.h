#pragma once

#include "backup/bucket/bucket.h"
#include "control_plane/api/backup_client.h"

namespace keel::backup {

// Tells the controllers which backups the bucket has and their catalog lacks, and the reverse.
// Returns why descriptors are unreadable, or an empty string. Throws Error.
std::string scan_catalog(const Bucket& bucket, api::BackupClient& client);

}  // namespace keel::backup
