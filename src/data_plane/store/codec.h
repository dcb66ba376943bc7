#pragma once

#include <cstring>
#include <vector>

#include "data_plane/store/failure.h"
#include "data_plane/store/format.h"

namespace keel::store {

inline void append_bytes(std::vector<std::byte>& output, Bytes bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

inline StoredMemberRecord encode_member_record(const MemberRecord& record) {
  return {record.member_id,      record.volume_id,
          record.stripe_index,   static_cast<std::uint32_t>(record.role),
          record.known_revision, record.origin};
}

inline void append_retention(std::vector<std::byte>& output, const SnapshotRetention& retention) {
  const std::span kept_ids{retention.kept_snapshot_ids};
  append_bytes(output,
               get_object_bytes(RetentionHeader{retention.last_snapshot_id,
                                                static_cast<std::uint32_t>(kept_ids.size())}));
  append_bytes(output, std::as_bytes(kept_ids));
}

// Throws a Failure if `record` is invalid.
inline MemberRecord decode_member_record(const StoredMemberRecord& record) {
  if (record.role > static_cast<std::uint32_t>(MemberRole::kWitness)) {
    throw make_damage("member_id={} has the unknown role={}", to_integer(record.member_id),
                      record.role);
  }
  return {record.member_id,      record.volume_id,
          record.stripe_index,   static_cast<MemberRole>(record.role),
          record.known_revision, record.origin};
}

// Parses untrusted metadata. Throws a Failure if it is truncated or invalid.
class Decoder {
 public:
  explicit Decoder(Bytes bytes) : bytes_(bytes) {}

  bool is_at_end() const { return bytes_.empty(); }

  Bytes read_bytes(std::size_t size_bytes) {
    if (size_bytes > bytes_.size()) {
      throw make_damage("metadata has {} bytes left, expected {}", bytes_.size(), size_bytes);
    }
    const Bytes result = bytes_.first(size_bytes);
    bytes_ = bytes_.subspan(size_bytes);
    return result;
  }

  template <Packed T>
  T read() {
    T object;
    std::memcpy(static_cast<void*>(&object), read_bytes(sizeof(T)).data(), sizeof(T));
    return object;
  }

  // `count` is untrusted, so the result grows only with the bytes that exist.
  template <Packed T>
  std::vector<T> read_array(std::uint64_t count) {
    std::vector<T> elements;
    while (elements.size() < count) elements.push_back(read<T>());
    return elements;
  }

  StoredWrite read_write() {
    StoredWrite write{.extent = read<Extent>(), .pointers = {}};
    const Extent& extent = write.extent;
    if (!is_valid(extent)) {
      throw make_damage("invalid extent with kind={} first_block={} block_count={}",
                        to_integer(extent.kind), extent.first_block, extent.block_count);
    }
    for (std::uint32_t index = 0; index < extent.get_data_block_count(); ++index) {
      write.pointers[index] = read<BlockPointer>();
    }
    return write;
  }

  SnapshotRetention read_retention() {
    const auto header = read<RetentionHeader>();
    SnapshotRetention retention{header.last_snapshot_id, {}};
    while (retention.kept_snapshot_ids.size() < header.kept_count) {
      retention.kept_snapshot_ids.push_back(read<SnapshotId>());
    }
    return retention;
  }

  CorruptRange read_corrupt_range() {
    auto range = read<CorruptRange>();
    // Format 2 has a count of zero for one corrupt block, and then that block's layer and sequence.
    if (range.block_count == 0)
      range = {range.member_id, range.first_block, 1, DamageKind::kCorrupt};
    if (range.first_block >= kStripeBlockCountMax ||
        range.block_count > kStripeBlockCountMax - range.first_block) {
      throw make_damage("invalid corrupt range with first_block={} block_count={}",
                        range.first_block, range.block_count);
    }
    return range;
  }

  Subtree read_subtree() { return check_subtree(read<Subtree>()); }

  StoredLayer read_layer(Sequence previous_sequence) {
    const auto layer = read<StoredLayer>();
    check_subtree(layer.root);
    if (layer.sequence <= previous_sequence) {
      throw make_damage("a layer has sequence={}, expected more than {}",
                        to_integer(layer.sequence), to_integer(previous_sequence));
    }
    return layer;
  }

 private:
  static Subtree check_subtree(const Subtree& subtree) {
    if (subtree.level < kLeafLevel || subtree.level > kLevelMax) {
      throw make_damage("a map has level={}, expected 1 to {}", subtree.level, kLevelMax);
    }
    return subtree;
  }

  Bytes bytes_;
};

}  // namespace keel::store
