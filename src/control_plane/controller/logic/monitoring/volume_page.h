#pragma once

#include <string>
#include <vector>

#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

struct PageRequest {
  std::string start_after;  // The previous page's next_start_after.
  std::uint64_t volume_count_max = api::kPageVolumeCountMax;
  api::TenantScope scope = api::TenantScope::kOne;
  std::optional<std::string> node_name;  // The page omits the volumes without a member there.
};

struct RecordPage {
  std::vector<const VolumeRecord*> volumes;  // It omits the readers of snapshots.
  std::optional<std::string> next_start_after;
};

// Returns whether the node has a replica of `volume`, or with `counts_witnesses` any member.
bool is_on_node(const ClusterState& state, const VolumeRecord& volume, std::string_view node_name,
                bool counts_witnesses);

// Throws Error if request.volume_count_max is out of range, or its node is unknown.
RecordPage select_volume_page(const Context& context, const PageRequest& request);

}  // namespace keel::controller
