#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/geometry.h"
#include "simulation/world/random.h"

namespace keel::simulation {

// Identifies the data of one write. kZeros is the content of unwritten and trimmed space.
enum class ContentId : std::uint64_t { kZeros };

// The registers [first, end).
struct RegisterRange {
  std::uint32_t first = 0;
  std::uint32_t end = 0;

  bool contains(RegisterRange other) const { return first <= other.first && other.end <= end; }
};

// Divides the used part of a volume into registers, the units that requests cover wholly or not at
// all. The volume may be huge: only a few windows of consecutive blocks are used. Each block has
// kBlockRegisterCount registers of unequal size, so requests have sector and byte alignments.
class RegisterLayout {
 public:
  static constexpr std::uint32_t kBlockRegisterCount = 3;

  // The windows are disjoint, and include the first and, if there are several, the last block.
  RegisterLayout(std::uint64_t volume_block_count, std::uint32_t window_count,
                 std::uint32_t window_block_count, Random& random);

  std::uint64_t get_volume_bytes() const { return volume_block_count_ * kBlockBytes; }
  std::uint32_t get_register_count() const { return volume_blocks_.size() * kBlockRegisterCount; }
  std::uint32_t get_window_count() const { return volume_blocks_.size() / window_block_count_; }
  RegisterRange get_window(std::uint32_t window_index) const;
  // Returns the registers of the block that contains `register_index`.
  static RegisterRange get_block_registers(std::uint32_t register_index);

  std::uint64_t get_volume_block(std::uint32_t register_index) const {
    return volume_blocks_[register_index / kBlockRegisterCount];
  }
  std::uint64_t get_offset_bytes(std::uint32_t register_index) const;
  std::uint64_t get_end_bytes(std::uint32_t register_index) const;

  // `bytes` are the volume's bytes from `offset_bytes`, and include the register.
  void encode_content(ContentId content_id, std::uint32_t register_index,
                      std::uint64_t offset_bytes, MutableBytes bytes) const;
  // Returns nothing if encode_content cannot have produced the register's bytes.
  std::optional<ContentId> decode_content(std::uint32_t register_index, std::uint64_t offset_bytes,
                                          Bytes bytes) const;

 private:
  std::uint64_t volume_block_count_;
  std::uint32_t window_block_count_;
  std::vector<std::uint64_t> volume_blocks_;
  std::array<std::uint32_t, kBlockRegisterCount + 1> boundaries_;  // Offsets within a block.
};

}  // namespace keel::simulation
