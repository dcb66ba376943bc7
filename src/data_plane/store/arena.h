#pragma once

#include <array>
#include <cstddef>
#include <memory_resource>
#include <utility>
#include <vector>

namespace keel::store {

// Supplies huge pages that are already faulted in. In a virtual machine, such a fault can take 6
// ms.
class ChunkSource {
 public:
  static constexpr std::size_t kChunkSizeBytes = 8 << 20;

  virtual ~ChunkSource() = default;
  // Returns a result of allocate_chunk(), or null if none is ready. It never waits.
  virtual std::byte* take_chunk() = 0;

 protected:
  static std::byte* allocate_chunk();
  static void free_chunk(std::byte* chunk);
};

// The memory of one store's maps. It is in huge pages once the store is large, because nearly every
// access would otherwise also miss the TLB: see journal/store-cache-misses.md.
//
// A small freed block is kept for the next allocation of its size, and returns to the system only
// with the arena. Free blocks are poisoned for AddressSanitizer.
class Arena final : public std::pmr::memory_resource {
 public:
  Arena() = default;
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena() override;

  // From now on, unless `source` is null, the arena causes no fault of a huge page: what `source`
  // cannot supply gets small pages.
  void use_chunk_source(ChunkSource* source) { chunk_source_ = source; }

  // All that it has from the system allocator.
  std::uint64_t get_size_bytes() const { return total_bytes_ + large_bytes_; }

  // The object need not be destroyed before the arena.
  template <typename T, typename... Arguments>
  T* create_object(Arguments&&... arguments) {
    static_assert(sizeof(T) <= kPooledBytesMax && std::is_trivially_destructible_v<T>);
    return new (allocate(sizeof(T), alignof(T))) T(std::forward<Arguments>(arguments)...);
  }
  template <typename T>
  void destroy_object(T* object) {
    deallocate(object, sizeof(T), alignof(T));
  }

 private:
  static constexpr std::size_t kGranuleBytes = 16;
  // Larger blocks come from the system allocator.
  static constexpr std::size_t kPooledBytesMax = 6144;

  struct FreeBlock {
    FreeBlock* next;
  };
  struct Chunk {
    std::byte* start;
    std::size_t size_bytes;
  };

  void* do_allocate(std::size_t size_bytes, std::size_t alignment) override;
  void do_deallocate(void* block, std::size_t size_bytes, std::size_t alignment) override;
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
  void* take_new_block(std::size_t size_bytes);
  std::byte* allocate_large_block(std::size_t size_bytes);

  std::array<FreeBlock*, kPooledBytesMax / kGranuleBytes + 1> free_lists_{};  // By granule count.
  ChunkSource* chunk_source_ = nullptr;
  std::vector<Chunk> chunks_;
  std::size_t total_bytes_ = 0;  // Of all chunks.
  std::size_t large_bytes_ = 0;  // Of the blocks above kPooledBytesMax.
  std::size_t used_bytes_ = 0;   // Of the last chunk.
};

}  // namespace keel::store
