#pragma once

#include <cstdint>
#include <string>

// Rolling upgrades. docs/design/upgrades.md has the rules for a change of a format.

namespace keel {

// Selects the wire, record and store formats of a cluster. Only `keel cluster upgrade` raises it.
using FeatureLevel = std::uint8_t;

inline constexpr FeatureLevel kFirstFeatureLevel = 1;

// The defaults describe a daemon whose record predates this type.
struct Release {
  std::string version = "unknown";
  FeatureLevel lowest_level = kFirstFeatureLevel;
  FeatureLevel highest_level = kFirstFeatureLevel;

  bool supports_level(FeatureLevel level) const {
    return lowest_level <= level && level <= highest_level;
  }
  auto operator<=>(const Release&) const = default;
};

// Returns the release of this program.
const Release& get_release();

}  // namespace keel
