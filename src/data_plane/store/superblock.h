#pragma once

#include "data_plane/store/components.h"

namespace keel::store {

enum class DeviceContents : std::uint8_t { kBlank, kStore, kDamagedStore, kUnsupportedStore };

inline std::uint32_t get_format_version(FeatureLevel level) {
  return kFormatVersion + level - kFirstFeatureLevel;
}
inline std::uint32_t get_format_version_max() {
  return get_format_version(get_release().highest_level);
}

// Sets `contents`. For kStore and kUnsupportedStore, also sets store.superblock.
Task read_superblock(Components& store, DeviceContents& contents);

// Writes store.superblock to both copies in turn. A crash leaves one of them valid, and after a
// completed update either copy alone is current.
Task write_superblock(Components& store);

// Tells bad sectors in both superblocks from a dead device: writes them, unless that is deferred,
// and fails the store if all reads still fail. store.superblock must name the last checkpoint.
Task rewrite_superblocks(Components& store);

bool is_valid_superblock(Bytes block);

}  // namespace keel::store
