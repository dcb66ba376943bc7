#pragma once

#include <string>

#include "control/volume.h"

namespace keel::agent {

// Identifies a volume among those of all tenants.
struct VolumeName {
  std::string name;
  std::string tenant = control::kDefaultTenant;

  auto operator<=>(const VolumeName&) const = default;
};

// For messages. The result includes quotes.
inline std::string to_string(const VolumeName& volume) {
  return control::format_volume_name(volume.tenant, volume.name);
}

}  // namespace keel::agent
