#include "common/base/buffer_pool.h"

#include <cstring>

#include "common/base/assert.h"

namespace keel {

BufferPool::BufferPool(std::size_t preallocated_bytes) {
  while (slabs_.size() * kChunkBytes < preallocated_bytes) {
    slabs_.push_back(std::make_unique<Slab>());
  }
}

Buffer BufferPool::allocate(std::uint32_t block_count) {
  KEEL_ASSERT(block_count >= 1 && block_count <= kChunkBlockCount);
  const std::size_t size_class = get_size_class(block_count);
  auto& free_list = free_lists_[size_class];
  if (free_list.empty()) refill(size_class);
  Buffer buffer{*free_list.back(), block_count};
  free_list.pop_back();
  ASAN_UNPOISON_MEMORY_REGION(buffer.data_, buffer.get_bytes().size());
  return buffer;
}

Buffer BufferPool::copy(Bytes blocks) {
  if (blocks.empty()) return {};
  KEEL_ASSERT(blocks.size() % kBlockBytes == 0);
  Buffer buffer = allocate(blocks.size() / kBlockBytes);
  std::memcpy(buffer.data_, blocks.data(), blocks.size());
  return buffer;
}

void BufferPool::refill(std::size_t size_class) {
  if (used_slab_count_ == slabs_.size()) slabs_.push_back(std::make_unique_for_overwrite<Slab>());
  Slab& slab = *slabs_[used_slab_count_++];
  ASAN_POISON_MEMORY_REGION(&slab, sizeof(slab));
  auto& free_list = free_lists_[size_class];
  for (std::size_t offset = 0; offset < kChunkBytes; offset += kBlockBytes << size_class) {
    allocations_.push_back({free_list, &slab.bytes[offset]});
    free_list.push_back(&allocations_.back());
  }
}

}  // namespace keel
