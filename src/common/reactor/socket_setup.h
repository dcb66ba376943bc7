#pragma once

#include <filesystem>

#include "common/base/endpoint.h"
#include "common/reactor/file_descriptor.h"

// The system calls that create sockets. All sockets are non-blocking and closed on exec.
// Unless noted, failures throw Error.

namespace keel::reactor {

// Both return an invalid descriptor if the connection fails at once.
FileDescriptor start_tcp_connection(const Endpoint& endpoint);
FileDescriptor start_unix_connection(const std::filesystem::path& path);

// Binds a socket without listening. While it is open, connections to its port are refused, the
// kernel gives the port to no other socket by itself, and open_tcp_listener may use it.
FileDescriptor reserve_tcp_port(const Endpoint& endpoint);

FileDescriptor open_tcp_listener(const Endpoint& endpoint);
// Replaces a socket file that no process listens on. The socket never has more permissions than
// both `mode` and the umask allow.
FileDescriptor open_unix_listener(const std::filesystem::path& path, mode_t mode = 0660);

Endpoint get_local_endpoint(const FileDescriptor& descriptor);
inline std::uint16_t get_local_port(const FileDescriptor& descriptor) {
  return get_local_endpoint(descriptor).port;
}
// Returns the numeric address of a TCP peer, or an empty string if it has disconnected.
std::string get_remote_address(int socket);

}  // namespace keel::reactor
