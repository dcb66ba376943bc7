#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "control_plane/api/volume.h"

namespace keel::api {

// Part of the message with which a clone is refused as busy until a copy of its origin is complete.
inline constexpr char kImageCopyReason[] = "is being copied for its clones";

struct PublishImageRequest {
  std::string name;    // Without '@'. All tenants share the names of images.
  std::string origin;  // VOLUME@SNAPSHOT
  // The defaults are those of a new volume with the snapshot's size.
  std::optional<std::uint32_t> stripe_count;
  std::optional<std::uint32_t> copy_count;
  // A repeated request with the same value returns the same image. ControlClient chooses one if
  // absent.
  std::optional<std::string> request_id;
};

struct ImageInfo {
  std::string name;
  VolumeId volume_id{};
  bool is_pending = false;             // It cannot be cloned until its snapshot has been copied.
  std::optional<std::string> failure;  // Why that copy has failed. The image then stays pending.
  std::uint64_t size_bytes = 0;
  std::uint64_t allocated_bytes = 0;  // An upper bound of its data.
  std::uint32_t stripe_count = 0;
  std::uint32_t copy_count = 0;
  Health health = Health::kClean;
  std::uint32_t cache_count = 0;  // Further copies, on other shards or with other stripe counts.
};

}  // namespace keel::api
