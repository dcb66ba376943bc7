#pragma once

#include <array>
#include <cstddef>
#include <memory_resource>
#include <utility>
#include <vector>

namespace keel::store {

// The memory of one store's maps. It is in huge pages once the store is large, because nearly every
// access would otherwise also miss the TLB: see journal/store-cpu-time.md.
//
// A freed block is kept for the next allocation of its size, and returns to the system only with
// the arena. Free blocks are poisoned for AddressSanitizer.
class Arena final : public std::pmr::memory_resource {
 public:
  Arena() = default;
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena() override;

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

  std::array<FreeBlock*, kPooledBytesMax / kGranuleBytes + 1> free_lists_{};  // By granule count.
  std::vector<Chunk> chunks_;
  std::size_t total_bytes_ = 0;  // Of all chunks.
  std::size_t used_bytes_ = 0;   // Of the last chunk.
};

}  // namespace keel::store
