#pragma once

#include <fmt/core.h>

#include <string>

namespace keel::controller {

// Returns the first of "restored-IDENTIFIER", "restored-IDENTIFIER-2" and so on for which
// `is_taken` returns false. Users can choose such names too.
std::string choose_restored_name(const auto& identifier, const auto& is_taken) {
  std::string name = fmt::format("restored-{}", identifier);
  for (unsigned suffix = 2; is_taken(name); ++suffix)
    name = fmt::format("restored-{}-{}", identifier, suffix);
  return name;
}

}  // namespace keel::controller
