#pragma once

#include <cstddef>
#include <memory>
#include <utility>

#include "common/base/assert.h"

namespace keel {

// A vector with a fixed capacity, for elements that cannot be moved. Unlike in a std::deque, an
// element's address follows from its index without a memory access.
template <typename T>
class FixedVector {
 public:
  explicit FixedVector(std::size_t capacity)
      : data_(std::allocator<T>{}.allocate(capacity)), capacity_(capacity) {}
  FixedVector(const FixedVector&) = delete;
  FixedVector& operator=(const FixedVector&) = delete;
  ~FixedVector() {
    std::destroy(begin(), end());
    std::allocator<T>{}.deallocate(data_, capacity_);
  }

  template <typename... Arguments>
  void emplace_back(Arguments&&... arguments) {
    KEEL_ASSERT(size_ < capacity_);
    std::construct_at(end(), std::forward<Arguments>(arguments)...);
    ++size_;
  }

  std::size_t size() const { return size_; }
  T& operator[](std::size_t index) const { return data_[index]; }
  T* begin() const { return data_; }
  T* end() const { return data_ + size_; }

 private:
  T* const data_;
  const std::size_t capacity_;
  std::size_t size_ = 0;
};

}  // namespace keel
