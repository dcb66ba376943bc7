#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/geometry.h"

namespace keel::bench {

// Generates the contents of one volume's blocks and checks every byte that is read back. A block
// holds the volume's tag, its own index, a version, and a pattern derived from all three.
//
// A read may return a version unless the write of another version both follows it and was
// acknowledged before the read started. A block reads as zeros before its first write, and
// after a trim.
class BlockVerifier {
 public:
  using Version = std::uint64_t;

  enum class WriteOrder : std::uint8_t {
    kSubmission,   // Overlapping writes take effect in submission order, as in the native API.
    kUnspecified,  // Concurrent writes take effect in any order, as in NBD.
  };

  // `volume_tag` must differ between volumes and between runs. `block_bytes` is the unit of
  // requests: kBlockBytes, or a multiple of 512 below it.
  BlockVerifier(std::uint64_t volume_tag, std::uint64_t block_count, WriteOrder write_order,
                std::uint32_t block_bytes = kBlockBytes);

  std::uint64_t get_block_count() const { return blocks_.size(); }
  std::uint32_t get_block_bytes() const { return block_bytes_; }

  // Whether a write of any of the blocks has ever started.
  bool has_written(std::uint64_t first_block, std::uint32_t block_count) const;

  // Writes must be submitted in the order of their versions.
  Version create_version() { return ++last_version_; }
  // Fills `block`, which is aligned to 8 bytes like the other `block` parameters.
  void start_write(std::uint64_t block_index, Version version, MutableBytes block);
  void acknowledge_write(std::uint64_t block_index, Version version);
  // Records a trim of all blocks, which no other request was concurrent with.
  void acknowledge_trim() { trim_version_ = create_version(); }

  // Invalidates the previous contents of `block`. Returns the oldest version the read may return.
  Version start_read(std::uint64_t block_index, MutableBytes block) const;
  // Returns a description of the defect if `block` is wrong.
  std::optional<std::string> check_read(std::uint64_t block_index, Version oldest_version,
                                        Bytes block) const;

 private:
  struct BlockState {
    Version oldest_version = 0;
    Version newest_version = 0;
    // The first write since the block last had no write in flight. Every older write was
    // acknowledged before any write that is now in flight started.
    Version first_concurrent_version = 0;
    std::uint32_t pending_write_count = 0;
  };

  std::uint64_t volume_tag_;
  WriteOrder write_order_;
  std::uint32_t block_bytes_;
  Version last_version_ = 0;
  Version trim_version_ = 0;  // The version of a zero block.
  std::vector<BlockState> blocks_;
};

// The part of a block of kBlockBytes from which BlockVerifier derives the rest.
using BlockSeed = std::array<std::uint64_t, 3>;

// Returns nothing unless a BlockVerifier may have written all of `block`.
std::optional<BlockSeed> compress_block(Bytes block);
void expand_block(const BlockSeed& seed, MutableBytes block);

}  // namespace keel::bench
