#pragma once

#include <span>
#include <string>
#include <vector>

#include "control_plane/api/upgrade.h"
#include "control_plane/controller/logic/state/context.h"

// The releases that a cluster's daemons run, and the feature level that they allow.

namespace keel::controller {

struct Daemon {
  enum class Kind : std::uint8_t { kController, kNode, kHolder };

  Kind kind{};
  std::string name;
  Release release;
  bool is_down = false;  // False for every holder.
};

// Omits removed nodes. A holder that is restarting with another release is listed with both.
std::vector<Daemon> list_nodes_and_holders(const Context& context);

// The result is ordered by release.
std::vector<api::ReleaseCount> count_releases(std::span<const Daemon> daemons);

// Returns a sentence about the daemons that do not support `level`, or nothing if all do.
std::optional<std::string> describe_unsupported_level(std::span<const Daemon> daemons,
                                                      FeatureLevel level);

// Raises the cluster's feature level. Throws Error with kConflict if a daemon does not support it.
// One that starts meanwhile with an earlier release is refused, like one that returns later.
Transaction plan_upgrade(const ClusterState& state, std::vector<Daemon> daemons,
                         const api::UpgradeRequest& request);

}  // namespace keel::controller
