#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/base/buffer_pool.h"
#include "common/io/device.h"

namespace keel::media {

// A request with one segment for each block.
struct TestRequest final : io::DeviceRequest {
  TestRequest(BufferPool& pool, bool is_write_request, std::uint64_t block_index,
              std::uint32_t block_count) {
    for (std::uint32_t index = 0; index < block_count; ++index) {
      blocks.push_back(buffers.emplace_back(pool.allocate(1)).get_bytes());
      std::ranges::fill(blocks.back(),
                        is_write_request ? get_fill(block_index + index) : std::byte{});
    }
    is_write = is_write_request;
    offset_bytes = block_index * kBlockBytes;
    segments = blocks;
  }

  // The value that a write stores in every byte of a block. It is never zero.
  static std::byte get_fill(std::uint64_t block_index) {
    return static_cast<std::byte>(block_index % 251 + 1);
  }

  bool has_written_contents() const {
    std::uint64_t block_index = offset_bytes / kBlockBytes;
    return std::ranges::all_of(blocks, [&](MutableBytes block) {
      return std::ranges::count(block, get_fill(block_index++)) == kBlockBytes;
    });
  }

  void on_completion(bool is_success) override { result = is_success; }

  std::vector<Buffer> buffers;
  std::vector<MutableBytes> blocks;
  std::optional<bool> result;
};

}  // namespace keel::media
