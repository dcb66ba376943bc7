#include "simulation/history/register_layout.h"

#include <algorithm>
#include <cstring>

#include "common/base/assert.h"

namespace keel::simulation {
namespace {

constexpr std::uint32_t kSectorBytes = 512;

// A register repeats this pattern, which makes misplaced and partly written data recognizable.
struct Pattern {
  ContentId content_id{};
  std::uint64_t register_index = 0;
};

Pattern make_pattern(ContentId content_id, std::uint32_t register_index) {
  return content_id == ContentId::kZeros ? Pattern{} : Pattern{content_id, register_index};
}

}  // namespace

RegisterLayout::RegisterLayout(std::uint64_t volume_block_count, std::uint32_t window_count,
                               std::uint32_t window_block_count, Random& random)
    : volume_block_count_(volume_block_count), window_block_count_(window_block_count) {
  const std::uint64_t region_block_count = volume_block_count / window_count;
  KEEL_ASSERT(window_block_count <= region_block_count);
  for (std::uint32_t window_index = 0; window_index < window_count; ++window_index) {
    std::uint64_t first_block = window_index * region_block_count +
                                random.draw_between(0, region_block_count - window_block_count);
    if (window_index + 1 == window_count) first_block = volume_block_count - window_block_count;
    if (window_index == 0) first_block = 0;
    for (std::uint32_t offset = 0; offset < window_block_count; ++offset) {
      volume_blocks_.push_back(first_block + offset);
    }
  }
  const auto sector_boundary = static_cast<std::uint32_t>(random.draw_between(1, 6) * kSectorBytes);
  const auto byte_boundary = static_cast<std::uint32_t>(
      random.draw_between(sector_boundary + sizeof(Pattern), kBlockBytes - sizeof(Pattern)));
  boundaries_ = {0, sector_boundary, byte_boundary, kBlockBytes};
}

RegisterRange RegisterLayout::get_window(std::uint32_t window_index) const {
  const std::uint32_t register_count = window_block_count_ * kBlockRegisterCount;
  return {window_index * register_count, (window_index + 1) * register_count};
}

RegisterRange RegisterLayout::get_block_registers(std::uint32_t register_index) {
  const std::uint32_t first = register_index - register_index % kBlockRegisterCount;
  return {first, first + kBlockRegisterCount};
}

std::uint64_t RegisterLayout::get_offset_bytes(std::uint32_t register_index) const {
  return get_volume_block(register_index) * kBlockBytes +
         boundaries_[register_index % kBlockRegisterCount];
}

std::uint64_t RegisterLayout::get_end_bytes(std::uint32_t register_index) const {
  return get_volume_block(register_index) * kBlockBytes +
         boundaries_[register_index % kBlockRegisterCount + 1];
}

void RegisterLayout::encode_content(ContentId content_id, std::uint32_t register_index,
                                    std::uint64_t offset_bytes, MutableBytes bytes) const {
  std::byte* data = &bytes[get_offset_bytes(register_index) - offset_bytes];
  const std::size_t size = get_end_bytes(register_index) - get_offset_bytes(register_index);
  const Pattern pattern = make_pattern(content_id, register_index);
  std::memcpy(data, &pattern, sizeof(pattern));
  for (std::size_t filled = sizeof(pattern); filled < size; filled *= 2) {
    std::memcpy(data + filled, data, std::min(filled, size - filled));
  }
}

std::optional<ContentId> RegisterLayout::decode_content(std::uint32_t register_index,
                                                        std::uint64_t offset_bytes,
                                                        Bytes bytes) const {
  const std::byte* data = &bytes[get_offset_bytes(register_index) - offset_bytes];
  const std::size_t size = get_end_bytes(register_index) - get_offset_bytes(register_index);
  Pattern pattern;
  std::memcpy(&pattern, data, sizeof(pattern));
  const bool is_periodic = std::memcmp(data, data + sizeof(pattern), size - sizeof(pattern)) == 0;
  if (!is_periodic ||
      pattern.register_index != make_pattern(pattern.content_id, register_index).register_index) {
    return std::nullopt;
  }
  return pattern.content_id;
}

}  // namespace keel::simulation
