#pragma once

#include <string>
#include <vector>

#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

struct PageRequest {
  std::string start_after;  // The previous page's next_start_after.
  std::uint64_t volume_count_max = api::kPageVolumeCountMax;
  api::TenantScope scope = api::TenantScope::kOne;
};

struct RecordPage {
  std::vector<const VolumeRecord*> volumes;  // It omits the readers of snapshots.
  std::optional<std::string> next_start_after;
};

// Throws Error if request.volume_count_max is out of range.
RecordPage select_volume_page(const Context& context, const PageRequest& request);

}  // namespace keel::controller
