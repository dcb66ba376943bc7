#pragma once

#include "common/config/client_config.h"
#include "control_plane/api/control_client.h"
#include "front_ends/csi/call.h"

// The plugins keep no state of their own, so that a call can be repeated after a crash at any
// point. See journal/csi.md. `client` must outlive the methods.
namespace keel::csi {

// Includes the capabilities of all services.
void add_identity_service(Methods& methods);

// The controller service.
void add_volume_methods(Methods& methods, api::ControlClient& client);
void add_publication_methods(Methods& methods, api::ControlClient& client);
void add_snapshot_methods(Methods& methods, api::ControlClient& client);

void add_group_controller_service(Methods& methods, api::ControlClient& client);
void add_node_service(Methods& methods, api::ControlClient& client,
                      const config::ClientConfig& config);

}  // namespace keel::csi
