#pragma once

#include <cstddef>

namespace keel {

inline constexpr std::size_t kCacheLineBytes = 64;

[[gnu::always_inline]] inline void prefetch_bytes(const void* address, std::size_t size_bytes) {
#pragma GCC unroll 16
  for (std::size_t offset = 0; offset < size_bytes; offset += kCacheLineBytes)
    __builtin_prefetch(static_cast<const std::byte*>(address) + offset);
  asm volatile("");  // GCC would delete the call of a function that only prefetches.
}

// With hundreds of clients, a request finds none of its state in the core's cache. This overlaps
// the cache misses of one object, which would otherwise follow one another. See
// journal/lone-requests.md.
template <typename T>
[[gnu::always_inline]] inline void prefetch_object(const T& object) {
  prefetch_bytes(&object, sizeof(T) + kCacheLineBytes - alignof(T));
}

// Prefetches the members of `object` that precede `first_cold_member`.
template <typename T, typename Member>
[[gnu::always_inline]] inline void prefetch_hot_members(const T& object,
                                                        const Member& first_cold_member) {
  const auto size_bytes = reinterpret_cast<const std::byte*>(&first_cold_member) -
                          reinterpret_cast<const std::byte*>(&object);
  prefetch_bytes(&object, size_bytes + kCacheLineBytes - alignof(T));
}

}  // namespace keel
