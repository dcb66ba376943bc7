#pragma once

#include <functional>

#include "backup/bucket/bucket.h"
#include "backup/copy/block_volume.h"
#include "common/base/time.h"

namespace keel::backup {

// See journal/bucket-format.md for these values. No reader depends on them.
struct UploadPolicy {
  std::uint64_t pack_bytes = 8 << 20;
  std::uint64_t segment_bytes = 256 << 20;
  // A segment is written anew once it exceeds either of these, or stores twice its data.
  std::uint64_t segment_bytes_max = 1 << 30;
  std::size_t segment_pack_count_max = 256;
  Duration checkpoint_interval = 1s;  // For each MiB of the checkpoint.
};

struct UploadRequest {
  std::string backup_id;
  std::uint32_t attempt_number = 0;
  // The snapshots from which the volume can list changes, and the backups that may have one.
  std::vector<Snapshot> base_snapshots;
  std::vector<api::BackupMember> bases;
  // Gets the bytes that all attempts have uploaded so far.
  std::function<void(std::uint64_t)> on_progress;
  UploadPolicy policy;
};

// Writes the packs and the index of `volume`, and records them in `member`, which must describe its
// snapshot. It continues from the checkpoint of an earlier attempt. Throws Error.
void upload_volume(const Bucket& bucket, BlockVolume& volume, const UploadRequest& request,
                   api::BackupMember& member);
// Call it once the controllers have the member's index_id.
void delete_checkpoints(const Bucket& bucket, const std::string& backup_id, VolumeId lineage_id);

}  // namespace keel::backup
