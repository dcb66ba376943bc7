#include "tools/bench/load/block_verifier.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "common/base/geometry.h"

namespace keel::bench {
namespace {

// The header has this many words, and the pattern a multiple of it. The pattern loops take that
// many at a time, so that they are vectorized at -O2.
constexpr std::size_t kVectorWordCount = 4;

constexpr std::size_t count_pattern_words(std::size_t block_bytes) {
  return block_bytes / sizeof(std::uint64_t) - kVectorWordCount;
}

constexpr std::size_t kPatternWordCount = count_pattern_words(kBlockBytes);

// A table, unlike a recurrence, leaves no dependency between the iterations of those loops.
constexpr auto kPattern = [] {
  std::array<std::uint64_t, kPatternWordCount> pattern{};
  std::uint64_t word = 0;
  for (std::uint64_t& pattern_word : pattern) pattern_word = word += 0x9e3779b97f4a7c15;
  return pattern;
}();

// A smaller block is a prefix of it.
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

void fill_pattern(Block& block, std::size_t word_count) {
  const std::uint64_t mask = block.pattern_mask = compute_pattern_mask(block);
#pragma GCC unroll 2
  for (std::size_t first = 0; first < word_count; first += kVectorWordCount) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kVectorWordCount; ++index) {
      block.pattern[first + index] = kPattern[first + index] ^ mask;
    }
  }
}

bool is_pattern_intact(const Block& block, std::size_t word_count) {
  const std::uint64_t mask = compute_pattern_mask(block);
  std::array<std::uint64_t, kVectorWordCount> differences{block.pattern_mask ^ mask};
#pragma GCC unroll 2
  for (std::size_t first = 0; first < word_count; first += kVectorWordCount) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kVectorWordCount; ++index) {
      differences[index] |= block.pattern[first + index] ^ kPattern[first + index] ^ mask;
    }
  }
  return differences == decltype(differences){};
}

}  // namespace

BlockVerifier::BlockVerifier(std::uint64_t volume_tag, std::uint64_t block_count,
                             WriteOrder write_order, std::uint32_t block_bytes)
    : volume_tag_(volume_tag),
      write_order_(write_order),
      block_bytes_(block_bytes),
      blocks_(block_count) {}

bool BlockVerifier::has_written(std::uint64_t first_block, std::uint32_t block_count) const {
  return std::ranges::any_of(std::span{blocks_}.subspan(first_block, block_count),
                             [](const BlockState& state) { return state.newest_version > 0; });
}

void BlockVerifier::start_write(std::uint64_t block_index, Version version, MutableBytes block) {
  auto& contents = *reinterpret_cast<Block*>(block.data());
  contents.volume_tag = volume_tag_;
  contents.block_index = block_index;
  contents.version = version;
  fill_pattern(contents, count_pattern_words(block_bytes_));

  BlockState& state = blocks_[block_index];
  state.newest_version = version;
  if (state.pending_write_count++ == 0) state.first_concurrent_version = version;
}

void BlockVerifier::acknowledge_write(std::uint64_t block_index, Version version) {
  BlockState& state = blocks_[block_index];
  const bool is_ordered = write_order_ == WriteOrder::kSubmission;
  state.oldest_version =
      std::max(state.oldest_version, is_ordered ? version : state.first_concurrent_version);
  --state.pending_write_count;
}

BlockVerifier::Version BlockVerifier::start_read(std::uint64_t block_index,
                                                 MutableBytes block) const {
  // Buffers are reused, so a read that transfers nothing or only a prefix could otherwise pass.
  auto& contents = *reinterpret_cast<Block*>(block.data());
  contents.volume_tag = ~volume_tag_;
  contents.pattern[count_pattern_words(block_bytes_) - 1] = 0;
  return std::max(blocks_[block_index].oldest_version, trim_version_);
}

std::optional<std::string> BlockVerifier::check_read(std::uint64_t block_index,
                                                     Version oldest_version, Bytes block) const {
  const auto& contents = *reinterpret_cast<const Block*>(block.data());
  if (contents.volume_tag == ~volume_tag_) return "the read did not fill its buffer";
  if (contents.volume_tag == 0 &&
      std::all_of(block.begin(), block.end(), [](std::byte byte) { return byte == std::byte{}; })) {
    if (oldest_version == trim_version_) return std::nullopt;
    return "zero block, although the block has been written";
  }
  if (!is_pattern_intact(contents, count_pattern_words(block_bytes_))) {
    return "torn or corrupt block: it matches no single write";
  }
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

std::optional<BlockSeed> compress_block(Bytes block) {
  const auto& contents = *reinterpret_cast<const Block*>(block.data());
  if (contents.pattern_mask != compute_pattern_mask(contents) ||
      !is_pattern_intact(contents, kPatternWordCount))
    return std::nullopt;
  return BlockSeed{contents.volume_tag, contents.block_index, contents.version};
}

void expand_block(const BlockSeed& seed, MutableBytes block) {
  auto& contents = *reinterpret_cast<Block*>(block.data());
  contents.volume_tag = seed[0];
  contents.block_index = seed[1];
  contents.version = seed[2];
  fill_pattern(contents, kPatternWordCount);
}

}  // namespace keel::bench
