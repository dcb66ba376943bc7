#pragma once

#include <functional>

#include "backup/bucket/bucket.h"
#include "backup/copy/block_volume.h"

namespace keel::backup {

// Downloads and authenticates the packs of `member`, and writes them to `volume` unless that is
// null. The volume must be new, or have all packs up to `done_bytes` from earlier calls.
// `on_progress` gets values for a later call's done_bytes. Throws Error.
void download_volume(const Bucket& bucket, const api::BackupMember& member, BlockVolume* volume,
                     std::uint64_t done_bytes,
                     const std::function<void(std::uint64_t)>& on_progress);

}  // namespace keel::backup
