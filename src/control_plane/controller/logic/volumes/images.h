#pragma once

#include <map>

#include "control_plane/api/image.h"
#include "control_plane/controller/logic/state/context.h"

// An image volume is an unlisted copy of a snapshot, its source, under a key of its own. Clones of
// any tenant may fork from its only snapshot. It is either a published image, which is independent
// of its source once it is complete, or a cache, which gives clones other stores, another stripe
// count or another tenant than its source has. The leader fills it through a reader of the source.
// See journal/images.md.

namespace keel::controller {

// The tenant of image volumes and of their readers. It has no record, so no request can name it.
inline constexpr char kImageTenant[] = "@images";
inline constexpr std::size_t kImageVolumeCountMax = 4096;
// The leader fills this many image volumes at once, each on its own thread.
inline constexpr std::size_t kConcurrentCopyCountMax = 8;

inline bool is_image_reader(const VolumeRecord& volume) {
  return volume.is_reader && volume.tenant == kImageTenant;
}

std::uint64_t get_allocated_bytes(const SnapshotRecord& snapshot);
// Returns the snapshot of an image volume once all replicas have had it, and otherwise null.
const SnapshotRecord* find_image_snapshot(const ClusterState& state, const VolumeRecord& volume);
// Throws Error with kNotFound, or with kConflict if the image is pending.
const SnapshotRecord& get_image_snapshot(const ClusterState& state, const std::string& name);
std::vector<const VolumeRecord*> list_caches(const ClusterState& state,
                                             const SnapshotRecord& source);
bool has_image_records(const ClusterState& state);
// Returns the image volumes that the leader has yet to fill, the smallest first.
std::vector<const VolumeRecord*> list_unfilled_volumes(const ClusterState& state);

// Returns the record of a new cache, without stripes. Throws Error with kInsufficientCapacity at
// kImageVolumeCountMax.
VolumeRecord build_cache(const Context& context, const SnapshotRecord& source);
// Its clones keep their data.
Transaction plan_cache_deletion(const ClusterState& state, const VolumeRecord& volume);

// `request` must have a request_id. The reply is describe_image.
Transaction plan_publication(const Context& context, const api::PublishImageRequest& request);
// An image that does not exist counts as deleted. Its clones keep their data.
Transaction plan_image_deletion(const ClusterState& state, VolumeId volume_id);
// Ends one copy from these snapshots, which must ascend. It must be repeated until it is empty
// before they are deleted.
Transaction plan_image_reader_deletion(const ClusterState& state, VolumeId volume_id,
                                       std::span<const SnapshotId> snapshot_ids);
// Throws Error with kNotFound.
api::ImageInfo describe_image(const Context& context, const std::string& name);
std::vector<api::ImageInfo> list_images(const Context& context);

// The steps of a copy. `holder` must differ from that of every earlier attempt, which it fences.
// plan_copy_attachments throws Error with kNotFound if the volume or its source has been deleted.
struct CopyLeases {
  wire::Lease source;
  wire::Lease destination;
};
Transaction plan_copy_attachments(const Context& context, VolumeId volume_id,
                                  const std::string& holder);
CopyLeases build_copy_leases(const Context& context, VolumeId volume_id);
Transaction plan_copy_completion(const Context& context, VolumeId volume_id,
                                 std::uint64_t creation_time_ms);
Transaction plan_copy_failure(const ClusterState& state, VolumeId volume_id,
                              const std::string& failure);

// Deletes the caches that are of no further use, and the readers of copies that have ended.
class CacheCollector {
 public:
  // A cache without clones, or one whose copy has failed, is kept for this long.
  static constexpr Duration kSnapshotCacheTimeout = 30s;
  static constexpr Duration kImageCacheTimeout = 1h;

  Transaction plan_collection(const Context& context);

 private:
  std::map<VolumeId, TimePoint> unused_times_;  // Since when each cache has been unused.
};

}  // namespace keel::controller
