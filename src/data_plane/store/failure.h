#pragma once

#include <fmt/core.h>

#include <optional>
#include <stdexcept>
#include <string>
#include <utility>

#include "data_plane/store/store.h"

namespace keel::store {

// Why a store stopped. Background tasks throw it; it never leaves Store::poll.
struct Failure : std::runtime_error {
  Failure(StoreStatus failure_status, const std::string& message)
      : std::runtime_error(message), status(failure_status) {}

  StoreStatus status;
};

template <typename... Arguments>
Failure make_damage(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {StoreStatus::kDamaged,
          fmt::format("store is damaged: {}; format it so that its members are rebuilt",
                      fmt::format(format, std::forward<Arguments>(arguments)...))};
}

// Keeps the first failure of a store.
class FailureLatch {
 public:
  void report(const Failure& failure) {
    if (!failure_) failure_ = failure;
  }
  const Failure* get_failure() const { return failure_ ? &*failure_ : nullptr; }

 private:
  std::optional<Failure> failure_;
};

}  // namespace keel::store
