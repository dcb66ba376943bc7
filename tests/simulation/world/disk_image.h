#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/geometry.h"

namespace keel::simulation {

// The durable contents of a disk, which outlive any SimulatedDevice. It is sparse, and copies share
// their blocks: a copy is a snapshot, and assigning it back is a rollback.
class DiskImage {
 public:
  // Unwritten blocks hold zeros if `garbage_seed` is zero, and otherwise arbitrary, stable bytes.
  DiskImage(std::uint64_t size_bytes, std::uint64_t size_limit_bytes,
            std::uint64_t garbage_seed = 0);

  std::uint64_t get_size_bytes() const { return size_bytes_; }
  std::uint64_t get_size_limit_bytes() const { return size_limit_bytes_; }
  // Both keep size_bytes <= size_limit_bytes, and never lower the size.
  void grow(std::uint64_t size_bytes);
  void set_size_limit(std::uint64_t size_limit_bytes);

  // Both transfer exactly one block. read_block returns false if the block is unreadable.
  bool read_block(std::uint64_t block_index, MutableBytes destination) const;
  void write_block(std::uint64_t block_index, Bytes source);
  std::vector<std::uint64_t> list_written_blocks() const;
  // Whether few of the block's bytes are zero. That tells encrypted data from a store's metadata.
  bool has_dense_data(std::uint64_t block_index) const;

  // Media faults, which last until the block is overwritten.
  void flip_bit(std::uint64_t block_index, std::uint32_t bit_index);
  void mark_unreadable(std::uint64_t block_index) { unreadable_blocks_.insert(block_index); }
  bool is_unreadable(std::uint64_t block_index) const {
    return unreadable_blocks_.contains(block_index);
  }
  bool has_unreadable_blocks() const { return !unreadable_blocks_.empty(); }

  // Makes every block unwritten.
  void wipe();

 private:
  static constexpr std::uint64_t kPageBlockCount = 32;
  using Block = std::array<std::byte, kBlockBytes>;
  using Page = std::array<std::shared_ptr<Block>, kPageBlockCount>;

  std::uint64_t size_bytes_;
  std::uint64_t size_limit_bytes_;
  std::uint64_t garbage_seed_;
  std::map<std::uint64_t, std::shared_ptr<Page>> pages_;
  std::set<std::uint64_t> unreadable_blocks_;
};

}  // namespace keel::simulation
