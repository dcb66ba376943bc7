#pragma once

#include <array>
#include <memory_resource>
#include <nlohmann/json.hpp>

#include "common/base/assert.h"

namespace keel::api {

// The memory of short-lived JSON values, which starts on the stack and is freed at once. In the
// heap, their thousands of allocations cost more than parsing them: see
// journal/controller-scale.md. A thread may have one arena at a time, and a Value or String must
// not outlive it.
class JsonArena {
  // nlohmann::basic_json requires a stateless allocator.
  template <typename T>
  struct Allocator {
    using value_type = T;  // NOLINT(readability-identifier-naming)

    Allocator() = default;
    template <typename Other>
    explicit Allocator(const Allocator<Other>&) {}
    bool operator==(const Allocator&) const = default;

    T* allocate(std::size_t count) {
      return std::pmr::polymorphic_allocator<T>{&thread_arena_->resource_}.allocate(count);
    }
    void deallocate(T*, std::size_t) {}
  };

 public:
  struct String : std::basic_string<char, std::char_traits<char>, Allocator<char>> {
    using basic_string::basic_string;
    using basic_string::operator=;
    // nlohmann's binary reader requires this conversion.
    String(const std::string& text) : basic_string(text) {}  // NOLINT(google-explicit-constructor)
  };
  using Value = nlohmann::basic_json<std::map, std::vector, String, bool, std::int64_t,
                                     std::uint64_t, double, Allocator, nlohmann::adl_serializer,
                                     std::vector<std::uint8_t, Allocator<std::uint8_t>>>;

  JsonArena() { KEEL_ASSERT(std::exchange(thread_arena_, this) == nullptr); }
  ~JsonArena() { thread_arena_ = nullptr; }

  // Moves `value` into the arena, which saves the traversal of its destructor.
  const Value& store_value(Value&& value) {
    return *std::pmr::polymorphic_allocator<>{&resource_}.new_object<Value>(std::move(value));
  }

 private:
  static inline thread_local JsonArena* thread_arena_ = nullptr;
  std::array<std::byte, 64 << 10> buffer_;  // A larger value continues in the heap.
  std::pmr::monotonic_buffer_resource resource_{buffer_.data(), buffer_.size()};
};

}  // namespace keel::api
