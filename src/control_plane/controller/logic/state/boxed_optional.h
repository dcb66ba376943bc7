#pragma once

#include <memory>
#include <optional>

#include "common/base/assert.h"

namespace keel::controller {

// A std::optional whose value is on the heap, for a large field that most records lack.
template <typename T>
class BoxedOptional {
 public:
  using value_type = T;

  BoxedOptional() = default;
  BoxedOptional(const BoxedOptional& other) {
    if (other) emplace(*other);
  }
  BoxedOptional(BoxedOptional&&) noexcept = default;
  ~BoxedOptional() = default;

  BoxedOptional& operator=(const BoxedOptional& other) { return *this = BoxedOptional{other}; }
  BoxedOptional& operator=(BoxedOptional&&) noexcept = default;
  BoxedOptional& operator=(const T& value) {
    emplace(value);
    return *this;
  }
  template <std::same_as<T> Value>
  BoxedOptional& operator=(const std::optional<Value>& value) {
    value_ = value ? std::make_unique<T>(*value) : nullptr;
    return *this;
  }

  bool has_value() const { return value_ != nullptr; }
  explicit operator bool() const { return has_value(); }
  const T& value() const {
    KEEL_ASSERT(has_value());
    return *value_;
  }
  T value_or(const T& fallback) const { return has_value() ? *value_ : fallback; }
  T& operator*() { return *value_; }
  const T& operator*() const { return *value_; }
  T* operator->() { return value_.get(); }
  const T* operator->() const { return value_.get(); }

  T& emplace(const T& value = {}) { return *(value_ = std::make_unique<T>(value)); }
  void reset() { value_.reset(); }
  // Leaves this one empty.
  std::optional<T> take_value() {
    const std::unique_ptr<T> value = std::move(value_);
    return value ? std::optional{*value} : std::nullopt;
  }

  bool operator==(const BoxedOptional& other) const {
    return has_value() && other.has_value() ? *value_ == *other : has_value() == other.has_value();
  }

 private:
  std::unique_ptr<T> value_;
};

}  // namespace keel::controller
