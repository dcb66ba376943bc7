#pragma once

#include "control_plane/api/metering.h"
#include "control_plane/controller/logic/monitoring/volume_page.h"

namespace keel::controller {

api::MeteredVolumePage list_metered_volumes(const Context& context, const PageRequest& request);
std::vector<api::MeteredTenant> list_metered_tenants(const Context& context,
                                                     api::TenantScope scope);

}  // namespace keel::controller
