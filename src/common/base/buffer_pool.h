#pragma once

#include <sanitizer/asan_interface.h>

#include <array>
#include <cstdint>
#include <deque>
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

  // Returns another owner of the same blocks, which must not change afterwards. Other threads may
  // read them, but only the pool's thread may create or destroy an owner.
  Buffer share() const;

  std::uint32_t get_block_count() const { return block_count_; }
  MutableBytes get_bytes() const { return {data_, std::size_t{block_count_} * kBlockBytes}; }
  MutableBytes get_block(std::size_t index) const {
    return {data_ + index * kBlockBytes, kBlockBytes};
  }

 private:
  friend class BufferPool;

  struct Allocation {
    std::vector<Allocation*>& free_list;
    std::byte* data;
    std::uint32_t owner_count = 0;
  };

  Buffer(Allocation& allocation, std::uint32_t block_count)
      : allocation_(&allocation), data_(allocation.data), block_count_(block_count) {
    ++allocation.owner_count;
  }

  void swap(Buffer& other) noexcept {
    std::swap(allocation_, other.allocation_);
    std::swap(data_, other.data_);
    std::swap(block_count_, other.block_count_);
  }

  Allocation* allocation_ = nullptr;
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
  struct alignas(kBlockBytes) Slab {
    std::array<std::byte, kChunkBytes> bytes;
  };

  static std::size_t get_size_class(std::uint32_t block_count) {
    return std::bit_width(block_count - 1);
  }
  void refill(std::size_t size_class);

  // free_lists_[size_class] holds buffers of 2^size_class blocks, most recently used last.
  std::array<std::vector<Buffer::Allocation*>, std::bit_width(kChunkBlockCount)> free_lists_;
  std::deque<Buffer::Allocation> allocations_;
  std::vector<std::unique_ptr<Slab>> slabs_;
  std::size_t used_slab_count_ = 0;
};

inline Buffer::~Buffer() {
  if (allocation_ == nullptr || --allocation_->owner_count > 0) return;
  ASAN_POISON_MEMORY_REGION(data_, get_bytes().size());
  allocation_->free_list.push_back(allocation_);
}

inline Buffer Buffer::share() const {
  return allocation_ == nullptr ? Buffer{} : Buffer{*allocation_, block_count_};
}

}  // namespace keel
