#pragma once

#include <stop_token>

#include "control_plane/api/control_client.h"
#include "data_plane/wire/lease.h"

namespace keel::controller {

// Copies the allocated blocks of `source` to `destination` on the calling thread, and detaches
// both. Throws Error: kFenced if a lease is lost or `stop` is requested, kUnavailable if no
// controller confirms the detach, kInternal after a minute without progress, or a request's code.
void copy_volume(const api::ControlClientOptions& client_options, const wire::Lease& source,
                 const wire::Lease& destination, const std::stop_token& stop);

}  // namespace keel::controller
