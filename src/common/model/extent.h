#pragma once

#include <array>
#include <cstdint>

#include "common/base/buffer_pool.h"
#include "common/base/geometry.h"
#include "common/base/ids.h"

namespace keel {

// The most writes in a tail, and the most data blocks in them. The same bounds hold for staging.
inline constexpr std::uint32_t kTailWriteCountMax = 512;
inline constexpr std::uint32_t kTailBlockCountMax = 1024;

// The most extents in one listing.
inline constexpr std::size_t kListedExtentCountMax = 256;

// kSnapshot is a marker without blocks: the writes before it are the snapshot. kLost stands for
// blocks in BlockState::kLost; only listings and merges have it.
enum class ExtentKind : std::uint32_t { kData, kTrim, kSnapshot, kLost };

// Consecutive blocks of a stripe that one write or trim set. BlockInfo is part of the wire format.
struct Extent {
  Sequence sequence{};
  std::uint64_t first_block = 0;
  std::uint64_t block_count = 0;  // For kData, at most kChunkBlockCount.
  ExtentKind kind = ExtentKind::kData;
  SnapshotId snapshot_id{};  // kSnapshot only

  std::uint64_t get_end_block() const { return first_block + block_count; }
  std::uint32_t get_data_block_count() const { return kind == ExtentKind::kData ? block_count : 0; }
  bool operator==(const Extent&) const = default;
};

inline Extent make_snapshot_marker(SnapshotId snapshot_id, Sequence sequence = {}) {
  return {.sequence = sequence, .kind = ExtentKind::kSnapshot, .snapshot_id = snapshot_id};
}

// A layer is a snapshot, named by its marker's sequence, or a member's live blocks. Any sequence
// selects the oldest layer whose name is at least as high.
inline constexpr Sequence kLiveLayer{UINT64_MAX};

using Checksums = std::array<std::uint32_t, kChunkBlockCount>;

// The store keeps the checksums as given, and verifies them when it reads.
struct Write {
  Extent extent;
  Buffer data;  // Empty for a trim.
  Checksums checksums{};
  bool is_verified = false;  // The caller has found `checksums` to be the CRC32C of `data`.
};

enum class BlockState : std::uint32_t {
  kZero,     // Trimmed, or with sequence zero never written. Its data is unspecified.
  kData,     // Verified against its checksum.
  kCorrupt,  // Unreadable, or fails its checksum. Its sequence and checksum are still valid.
  // The block's map page was corrupt. Its sequence is an upper bound, and any version that has at
  // least that sequence replaces it.
  kLost,
};

// BlockInfo is part of the wire format.
struct BlockInfo {
  Sequence sequence{};
  std::uint32_t checksum = 0;
  BlockState state = BlockState::kZero;
};

}  // namespace keel
