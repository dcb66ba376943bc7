#include "data_plane/store/arena.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "common/base/assert.h"
#include "common/base/geometry.h"
#include "common/base/prefetch.h"

namespace keel::store {
namespace {

constexpr std::size_t kHugePageBytes = 2 << 20;
constexpr std::size_t kChunkBytesMin = 32 << 10;

std::align_val_t get_alignment(std::size_t size_bytes) {
  return std::align_val_t{size_bytes >= kHugePageBytes ? kHugePageBytes : kCacheLineBytes};
}

std::byte* allocate_from_system(std::size_t size_bytes) {
  void* const start = operator new(size_bytes, get_alignment(size_bytes));
  if (size_bytes >= kHugePageBytes) madvise(start, size_bytes, MADV_HUGEPAGE);
  return static_cast<std::byte*>(start);
}

}  // namespace

std::byte* ChunkSource::allocate_chunk() { return allocate_from_system(kChunkSizeBytes); }

void ChunkSource::free_chunk(std::byte* chunk) {
  operator delete(chunk, get_alignment(kChunkSizeBytes));
}

std::byte* Arena::allocate_large_block(std::size_t size_bytes) {
  if (chunk_source_ == nullptr) return allocate_from_system(size_bytes);
  std::byte* const chunk =
      size_bytes == ChunkSource::kChunkSizeBytes ? chunk_source_->take_chunk() : nullptr;
  return chunk != nullptr
             ? chunk
             : static_cast<std::byte*>(operator new(size_bytes, get_alignment(size_bytes)));
}

Arena::~Arena() {
  for (const auto& [start, size_bytes] : chunks_) {
    ASAN_UNPOISON_MEMORY_REGION(start, size_bytes);
    operator delete(start, get_alignment(size_bytes));
  }
}

void* Arena::do_allocate(std::size_t size_bytes, std::size_t alignment) {
  KEEL_ASSERT(alignment <= kGranuleBytes ||
              (alignment == kCacheLineBytes && size_bytes % kCacheLineBytes == 0));
  if (size_bytes > kPooledBytesMax) {
    large_bytes_ += size_bytes;
    return allocate_large_block(size_bytes);
  }
  const std::size_t granule_count = divide_rounding_up(size_bytes, kGranuleBytes);
  FreeBlock*& head = free_lists_[granule_count];
  void* const block = head != nullptr ? head : take_new_block(granule_count * kGranuleBytes);
  ASAN_UNPOISON_MEMORY_REGION(block, granule_count * kGranuleBytes);
  if (head != nullptr) head = head->next;
  __builtin_prefetch(head);
  return block;
}

void Arena::do_deallocate(void* block, std::size_t size_bytes, std::size_t /*alignment*/) {
  if (size_bytes > kPooledBytesMax) {
    large_bytes_ -= size_bytes;
    return operator delete(block, get_alignment(size_bytes));
  }
  const std::size_t granule_count = divide_rounding_up(size_bytes, kGranuleBytes);
  // Abseil's B-tree frees its nodes partly poisoned.
  ASAN_UNPOISON_MEMORY_REGION(block, sizeof(FreeBlock));
  free_lists_[granule_count] = new (block) FreeBlock{free_lists_[granule_count]};
  ASAN_POISON_MEMORY_REGION(block, granule_count * kGranuleBytes);
}

// A block of whole cache lines starts at one.
void* Arena::take_new_block(std::size_t size_bytes) {
  KEEL_ASSERT(size_bytes > 0);
  if (size_bytes % kCacheLineBytes == 0)
    used_bytes_ = divide_rounding_up(used_bytes_, kCacheLineBytes) * kCacheLineBytes;
  if (chunks_.empty() || used_bytes_ + size_bytes > chunks_.back().size_bytes) {
    const std::size_t chunk_bytes =
        std::clamp(std::bit_floor(total_bytes_ / 2), kChunkBytesMin, ChunkSource::kChunkSizeBytes);
    chunks_.push_back({allocate_large_block(chunk_bytes), chunk_bytes});
    ASAN_POISON_MEMORY_REGION(chunks_.back().start, chunk_bytes);
    total_bytes_ += chunk_bytes;
    used_bytes_ = 0;
  }
  return chunks_.back().start + std::exchange(used_bytes_, used_bytes_ + size_bytes);
}

}  // namespace keel::store
