#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "common/model/release.h"

namespace keel::api {

struct UpgradeRequest {
  // The default is the highest level that any daemon supports.
  std::optional<FeatureLevel> feature_level;
  // Nodes and controllers that are down need not support the level. They are refused on return.
  bool ignores_down_daemons = false;
};

struct UpgradeResult {
  FeatureLevel feature_level = kFirstFeatureLevel;
};

// The daemons that run one release.
struct ReleaseCount {
  Release release;
  std::uint64_t controller_count = 0;
  std::uint64_t node_count = 0;
  std::uint64_t holder_count = 0;  // Agents and other programs that have attached a volume.
};

// Throws Error with kInvalidArgument, naming `daemon`, unless its release supports `cluster_level`.
void check_release(std::string_view daemon, const Release& release, FeatureLevel cluster_level);

}  // namespace keel::api
