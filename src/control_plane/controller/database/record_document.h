#pragma once

#include <array>
#include <memory_resource>
#include <nlohmann/json.hpp>

#include "common/base/assert.h"

namespace keel::controller {

// A parsed CBOR value whose arrays are allocated from a buffer on the stack. A thread may have one
// at a time. In the heap of the cache, their hundreds of short-lived allocations would cost more
// than the parsing. See journal/controller-scale.md.
class RecordDocument {
 public:
  // The root is a discarded value if `cbor` is malformed.
  explicit RecordDocument(const std::string& cbor)
      : root_(Value::from_cbor(cbor, /*strict=*/true, /*allow_exceptions=*/false)) {}

  const auto& get_root() const { return root_; }

 private:
  struct Arena {
    Arena() { KEEL_ASSERT(std::exchange(thread_arena, this) == nullptr); }
    ~Arena() { thread_arena = nullptr; }

    static inline thread_local Arena* thread_arena = nullptr;
    std::array<std::byte, 64 << 10> buffer;  // A larger record continues in the heap.
    std::pmr::monotonic_buffer_resource resource{buffer.data(), buffer.size()};
  };

  // nlohmann::basic_json requires a stateless allocator.
  template <typename T>
  struct Allocator {
    using value_type = T;  // NOLINT(readability-identifier-naming)

    Allocator() = default;
    template <typename Other>
    explicit Allocator(const Allocator<Other>&) {}
    bool operator==(const Allocator&) const = default;

    T* allocate(std::size_t count) {
      return std::pmr::polymorphic_allocator<T>{&Arena::thread_arena->resource}.allocate(count);
    }
    void deallocate(T*, std::size_t) {}
  };

  using Value = nlohmann::basic_json<std::map, std::vector, std::string, bool, std::int64_t,
                                     std::uint64_t, double, Allocator>;

  Arena arena_;
  Value root_;
};

}  // namespace keel::controller
