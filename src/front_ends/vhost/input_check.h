#pragma once

#include <fmt/core.h>

#include <utility>

#include "keel/status.h"

namespace keel::vhost {

// Throws Error with kInvalidArgument and the formatted message, unless `is_valid`.
template <typename... Arguments>
void check_input(bool is_valid, fmt::format_string<Arguments...> message,
                 Arguments&&... arguments) {
  if (is_valid) [[likely]]
    return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format(message, std::forward<Arguments>(arguments)...));
}

// Returns whether [offset, offset + length) lies within [0, size). The sum may overflow.
constexpr bool is_within(std::uint64_t offset, std::uint64_t length, std::uint64_t size) {
  return offset <= size && length <= size - offset;
}

}  // namespace keel::vhost
