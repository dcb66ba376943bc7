#pragma once

#include <filesystem>

#include "base/endpoint.h"
#include "reactor/file_descriptor.h"

// The system calls that create sockets. All sockets are non-blocking and closed on exec.
// Unless noted, failures throw Error.

namespace keel::reactor {

// Returns an invalid descriptor if the connection fails at once.
FileDescriptor start_tcp_connection(const Endpoint& endpoint);

// Binds a socket without listening. While it is open, connections to its port are refused, the
// kernel gives the port to no other socket by itself, and open_tcp_listener may use it.
FileDescriptor reserve_tcp_port(const Endpoint& endpoint);

FileDescriptor open_tcp_listener(const Endpoint& endpoint);
FileDescriptor open_unix_listener(const std::filesystem::path& path);

std::uint16_t get_local_port(const FileDescriptor& descriptor);

}  // namespace keel::reactor
