#pragma once

#include <cstring>
#include <vector>

#include "store/failure.h"
#include "store/format.h"

namespace keel::store {

inline void append_bytes(std::vector<std::byte>& output, Bytes bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

inline StoredMemberRecord encode_member_record(const MemberRecord& record) {
  return {record.member_id, record.volume_id, record.stripe_index,
          static_cast<std::uint32_t>(record.role), record.known_revision};
}

// Throws a Failure if `record` is invalid.
inline MemberRecord decode_member_record(const StoredMemberRecord& record) {
  if (record.role > static_cast<std::uint32_t>(MemberRole::kWitness)) {
    throw make_damage("member_id={} has the unknown role={}", to_integer(record.member_id),
                      record.role);
  }
  return {record.member_id, record.volume_id, record.stripe_index,
          static_cast<MemberRole>(record.role), record.known_revision};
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

  StoredWrite read_write() {
    StoredWrite write{.extent = read<Extent>(), .pointers = {}};
    const Extent& extent = write.extent;
    if (!is_valid(extent)) {
      throw make_damage("invalid extent with kind={} layer={} first_block={} block_count={}",
                        to_integer(extent.kind), extent.layer, extent.first_block,
                        extent.block_count);
    }
    for (std::uint32_t index = 0; index < extent.get_data_block_count(); ++index) {
      write.pointers[index] = read<BlockPointer>();
    }
    return write;
  }

  Subtree read_subtree() {
    const auto subtree = read<Subtree>();
    if (subtree.level < kLeafLevel || subtree.level > kLevelMax) {
      throw make_damage("a map has level={}, expected 1 to {}", subtree.level, kLevelMax);
    }
    return subtree;
  }

 private:
  Bytes bytes_;
};

}  // namespace keel::store
