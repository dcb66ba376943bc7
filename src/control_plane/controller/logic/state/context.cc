#include "control_plane/controller/logic/state/context.h"

#include <fmt/format.h>

#include "control_plane/api/snapshot.h"
#include "control_plane/controller/logic/leases/attachments.h"
#include "keel/status.h"

namespace keel::controller {

bool Context::is_visible(const VolumeRecord& volume) const {
  return !host_name || state.get_current_volume(volume).is_assigned_to(*host_name) ||
         (sees_attached_volumes && is_attached_on_host(volume.lease, *host_name));
}

const VolumeRecord& Context::get_volume(std::string_view name) const {
  if (may_know_other_tenants && !host_name && find_volume(name) == nullptr) {
    for (const auto& [other_tenant, record] : state.get_tenants()) {
      if (state.find_volume(name, other_tenant) == nullptr) continue;
      throw Error(
          StatusCode::kNotFound,
          fmt::format("volume \"{}\" does not exist in tenant \"{}\", but tenant \"{}\" has "
                      "one; select it with --tenant",
                      name, tenant, other_tenant));
    }
  }
  if (!host_name || find_volume(name) != nullptr) return state.get_volume(name, tenant);
  api::validate_attachment_name(name);
  throw Error(StatusCode::kNotFound,
              fmt::format("volume \"{}\" does not exist, or is not assigned to host \"{}\"; an "
                          "administrator assigns it with `keel volume assign`",
                          name, *host_name));
}

}  // namespace keel::controller
