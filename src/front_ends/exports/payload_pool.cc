#include "front_ends/exports/payload_pool.h"

#include <bit>
#include <cstring>

#include "common/base/assert.h"

namespace keel::exports {

PayloadPool::PayloadPool(std::size_t preallocated_bytes) : small_buffers_(preallocated_bytes) {
  KEEL_ASSERT(preallocated_bytes <= kTransferBytesMax);
  if (preallocated_bytes == 0) return;
  std::memset(regions_.emplace_back().memory->bytes.data(), 0, preallocated_bytes);
}

Payload PayloadPool::allocate(std::size_t size_bytes) {
  KEEL_ASSERT(size_bytes <= kTransferBytesMax);
  Payload payload;
  if (size_bytes > kChunkBytes) {
    for (Region& region : regions_) {
      if (allocate_run(region, size_bytes, payload)) return payload;
    }
    allocate_run(regions_.emplace_back(), size_bytes, payload);
  } else if (size_bytes > 0) {
    payload.small_buffer_ = small_buffers_.allocate(divide_rounding_up(size_bytes, kBlockBytes));
    payload.bytes_ = payload.small_buffer_.get_bytes().first(size_bytes);
  }
  return payload;
}

bool PayloadPool::allocate_run(Region& region, std::size_t size_bytes, Payload& payload) {
  if (region.used_chunks.all()) return false;
  // Runs are powers of two and aligned to their size, which keeps free chunks contiguous.
  const std::size_t chunk_count = std::bit_ceil(divide_rounding_up(size_bytes, kChunkBytes));
  ChunkSet chunks = ChunkSet{}.set() >> (kRegionChunkCount - chunk_count);
  for (std::size_t index = 0; index < kRegionChunkCount; index += chunk_count) {
    if ((region.used_chunks & chunks).none()) {
      region.used_chunks |= chunks;
      payload.run_ = {&region, Payload::RunDeleter{chunks}};
      payload.bytes_ = {&region.memory->bytes[index * kChunkBytes], size_bytes};
      return true;
    }
    chunks <<= chunk_count;
  }
  return false;
}

}  // namespace keel::exports
