#include "bench/load/block_ledger.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/geometry.h"

namespace keel::bench {
namespace {

// A multiple of the vector width, so that the pattern loops are vectorized at -O2.
constexpr std::size_t kPatternWordCount = kBlockBytes / sizeof(std::uint64_t) - 4;

// A table, unlike a recurrence, leaves no dependency between the iterations of those loops.
constexpr auto kPattern = [] {
  std::array<std::uint64_t, kPatternWordCount> pattern{};
  std::uint64_t word = 0;
  for (std::uint64_t& pattern_word : pattern) pattern_word = word += 0x9e3779b97f4a7c15;
  return pattern;
}();

struct [[gnu::may_alias]] Block {
  std::uint64_t volume_tag;
  std::uint64_t block_index;
  std::uint64_t version;
  std::uint64_t pattern_mask;
  std::uint64_t pattern[kPatternWordCount];
};
static_assert(sizeof(Block) == kBlockBytes);

// The multipliers are odd, so two blocks that differ in one header field differ in every word.
std::uint64_t compute_pattern_mask(const Block& block) {
  return block.volume_tag + block.block_index * 0xbf58476d1ce4e5b9 +
         block.version * 0x94d049bb133111eb;
}

void fill_pattern(Block& block) {
  const std::uint64_t mask = block.pattern_mask = compute_pattern_mask(block);
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kPatternWordCount; ++index) {
    block.pattern[index] = kPattern[index] ^ mask;
  }
}

bool is_pattern_intact(const Block& block) {
  const std::uint64_t mask = compute_pattern_mask(block);
  std::uint64_t difference = block.pattern_mask ^ mask;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kPatternWordCount; ++index) {
    difference |= block.pattern[index] ^ kPattern[index] ^ mask;
  }
  return difference == 0;
}

}  // namespace

BlockLedger::BlockLedger(std::uint64_t volume_tag, std::uint64_t block_count,
                         WriteOrder write_order)
    : volume_tag_(volume_tag), write_order_(write_order), blocks_(block_count) {}

void BlockLedger::start_write(std::uint64_t block_index, Version version, MutableBytes block) {
  auto& contents = *reinterpret_cast<Block*>(block.data());
  contents.volume_tag = volume_tag_;
  contents.block_index = block_index;
  contents.version = version;
  fill_pattern(contents);

  BlockState& state = blocks_[block_index];
  state.newest_version = version;
  if (state.pending_write_count++ == 0) state.first_concurrent_version = version;
}

void BlockLedger::acknowledge_write(std::uint64_t block_index, Version version) {
  BlockState& state = blocks_[block_index];
  const bool is_ordered = write_order_ == WriteOrder::kSubmission;
  state.oldest_version =
      std::max(state.oldest_version, is_ordered ? version : state.first_concurrent_version);
  --state.pending_write_count;
}

BlockLedger::Version BlockLedger::start_read(std::uint64_t block_index, MutableBytes block) const {
  // Buffers are reused, so a read that transfers nothing or only a prefix could otherwise pass.
  auto& contents = *reinterpret_cast<Block*>(block.data());
  contents.volume_tag = ~volume_tag_;
  contents.pattern[kPatternWordCount - 1] = 0;
  return blocks_[block_index].oldest_version;
}

std::optional<std::string> BlockLedger::check_read(std::uint64_t block_index,
                                                   Version oldest_version, Bytes block) const {
  const auto& contents = *reinterpret_cast<const Block*>(block.data());
  if (contents.volume_tag == ~volume_tag_) return "the read did not fill its buffer";
  if (contents.volume_tag == 0 &&
      std::all_of(block.begin(), block.end(), [](std::byte byte) { return byte == std::byte{}; })) {
    return "zero block, although the block has been written";
  }
  if (!is_pattern_intact(contents)) return "torn or corrupt block: it matches no single write";
  if (contents.volume_tag != volume_tag_ || contents.block_index != block_index) {
    return fmt::format("misplaced block: it has block_index={} and volume_tag={:x}, expected {:x}",
                       contents.block_index, contents.volume_tag, volume_tag_);
  }
  const Version newest_version = blocks_[block_index].newest_version;
  if (contents.version < oldest_version || contents.version > newest_version) {
    return fmt::format("{} block: it has version={}, expected {} to {}",
                       contents.version < oldest_version ? "stale" : "unwritten", contents.version,
                       oldest_version, newest_version);
  }
  return std::nullopt;
}

}  // namespace keel::bench
