#pragma once

#include "backup/bucket/object_cipher.h"

// The contents of packs, indexes and checkpoints. See docs/reference/bucket-format.md. The decoders
// throw Error with kCorrupt.

namespace keel::backup {

struct Range {
  std::uint64_t offset_bytes = 0;
  std::uint64_t length_bytes = 0;

  std::uint64_t get_end() const { return offset_bytes + length_bytes; }
  bool operator==(const Range&) const = default;
};

// Changes of a volume. No two of the ranges overlap.
struct PackRanges {
  std::vector<Range> zero_ranges;
  std::vector<Range> data_ranges;
};

struct Pack {
  // The bytes of all data_ranges, in their order.
  MutableBytes get_data();

  PackRanges ranges;
  Object object;
};

struct PackReference {
  std::uint64_t backup_id = 0;  // The backup that has written it.
  std::uint64_t pack_id = 0;    // Random.
  std::uint64_t payload_bytes = 0;

  bool operator==(const PackReference&) const = default;
};

// The packs of a part of the volume, which lasts until the next segment's offset.
struct Segment {
  Range range;                        // It covers all ranges of `packs`.
  std::uint64_t allocated_bytes = 0;  // When it was last counted.
  std::vector<PackReference> packs;   // The oldest first.

  std::uint64_t get_stored_bytes() const;
  bool operator==(const Segment&) const = default;
};

// The volume's bytes below end_offset_bytes are zeros, overwritten by all packs in their order.
struct Index {
  std::uint64_t end_offset_bytes = 0;
  std::vector<Segment> segments;

  std::vector<PackReference> list_packs() const;
  bool operator==(const Index&) const = default;
};

// An unfinished index. It also keeps the packs of its base from being deleted.
struct Checkpoint {
  Index finished_part;
  std::uint64_t base_snapshot_id = 0;  // Zero for a full backup.
  Index base;
};

// The caller fills get_data().
Pack allocate_pack(PackRanges ranges);
Pack decode_pack(Object object);

Object encode_index(const Index& index);
Index decode_index(Bytes payload);
Object encode_checkpoint(const Checkpoint& checkpoint);
Checkpoint decode_checkpoint(Bytes payload);

}  // namespace keel::backup
