#pragma once

#include <sanitizer/asan_interface.h>

#include <array>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/geometry.h"

namespace keel {

class BufferPool;

// Owns 1 to kChunkBlockCount contiguous, block-aligned, uninitialized blocks, or nothing.
class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&& other) noexcept { swap(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    Buffer{std::move(other)}.swap(*this);
    return *this;
  }
  ~Buffer();

  std::uint32_t get_block_count() const { return block_count_; }
  MutableBytes get_bytes() const { return {data_, std::size_t{block_count_} * kBlockBytes}; }
  MutableBytes get_block(std::size_t index) const {
    return {data_ + index * kBlockBytes, kBlockBytes};
  }

 private:
  friend class BufferPool;

  void swap(Buffer& other) noexcept {
    std::swap(pool_, other.pool_);
    std::swap(data_, other.data_);
    std::swap(block_count_, other.block_count_);
  }

  BufferPool* pool_ = nullptr;
  std::byte* data_ = nullptr;
  std::uint32_t block_count_ = 0;
};

// Recycles the I/O buffers of one core, and must outlive them. It grows to the peak demand, which
// credit windows bound, and from then on never calls the system allocator. Free buffers are
// poisoned for AddressSanitizer.
class BufferPool {
 public:
  // Faults in `preallocated_bytes`, so that the first burst does not wait for page faults.
  explicit BufferPool(std::size_t preallocated_bytes = 0);

  Buffer allocate(std::uint32_t block_count);
  // Returns a copy of `blocks`, which must be whole blocks or empty.
  Buffer copy(Bytes blocks);

 private:
  friend class Buffer;

  struct alignas(kBlockBytes) Slab {
    std::array<std::byte, kChunkBytes> bytes;
  };

  static std::size_t get_size_class(std::uint32_t block_count) {
    return std::bit_width(block_count - 1);
  }
  void refill(std::size_t size_class);

  // free_lists_[size_class] holds buffers of 2^size_class blocks, most recently used last.
  std::array<std::vector<std::byte*>, std::bit_width(kChunkBlockCount)> free_lists_;
  std::vector<std::unique_ptr<Slab>> slabs_;
  std::size_t used_slab_count_ = 0;
};

inline Buffer::~Buffer() {
  if (pool_ == nullptr) return;
  ASAN_POISON_MEMORY_REGION(data_, get_bytes().size());
  pool_->free_lists_[BufferPool::get_size_class(block_count_)].push_back(data_);
}

}  // namespace keel
