#pragma once

#include <sys/types.h>

#include <optional>

#include "common/reactor/file_descriptor.h"

namespace keel::agent {

// Returns the user that owns the other end of a TCP connection, if that end is open, in this
// network namespace and not bound to a device. The kernel's own sockets belong to root. See
// sock_diag(7). Throws Error.
std::optional<uid_t> find_peer_user(const reactor::FileDescriptor& connection);

// Returns whether the other end has an address outside this network namespace. Throws Error.
bool has_remote_peer(const reactor::FileDescriptor& connection);

}  // namespace keel::agent
