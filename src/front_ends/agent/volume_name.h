#pragma once

#include <string>

#include "control_plane/api/volume.h"

namespace keel::agent {

// Identifies a volume among those of all tenants.
struct VolumeName {
  std::string name;
  std::string tenant = api::kDefaultTenant;

  auto operator<=>(const VolumeName&) const = default;
};

// For messages. The result includes quotes.
inline std::string to_string(const VolumeName& volume) {
  return api::format_volume_name(volume.tenant, volume.name);
}

}  // namespace keel::agent
