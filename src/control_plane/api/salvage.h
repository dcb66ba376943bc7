#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/ids.h"

namespace keel::api {

// A stripe that has lost a majority of its members permanently.
struct LostStripe {
  std::uint32_t stripe_index = 0;
  // The node of the surviving replica. Without one that is up, the stripe cannot be salvaged.
  std::optional<std::string> node_name;
  // The last report of a holder had that replica out of service, so it lacks the writes since.
  bool is_stale = false;
  std::vector<std::string> doubtful_snapshots;  // The snapshots that a stale replica may lack.
  // Set if the stripe is that of a predecessor, which keeps snapshots from before a rollback.
  std::optional<std::string> predecessor;
};

struct SalvageRequest {
  VolumeId volume_id{};
};

}  // namespace keel::api
