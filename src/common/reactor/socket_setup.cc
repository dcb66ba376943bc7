#include "common/reactor/socket_setup.h"

#include <fmt/core.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include "common/reactor/socket_address.h"
#include "keel/status.h"

namespace keel::reactor {
namespace {

constexpr int kListenBacklog = 65535;  // The kernel lowers it to net.core.somaxconn.

// Keepalive frees the connections of a peer that lost power, after about a minute of silence.
constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kKeepaliveProbeCount = 3;

SocketAddress make_unix_address(const std::filesystem::path& path) {
  SocketAddress address{.local = {.sun_family = AF_UNIX}};
  const std::size_t path_bytes_max = sizeof address.local.sun_path - 1;
  if (path.empty() || path.native().size() > path_bytes_max) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the Unix socket path \"{}\" has {} bytes; choose one of 1 to {} bytes",
                            path.native(), path.native().size(), path_bytes_max));
  }
  path.native().copy(address.local.sun_path, path_bytes_max);
  return address;
}

void set_option(const FileDescriptor& descriptor, int level, int name, int value) {
  setsockopt(descriptor.get(), level, name, &value, sizeof value);
}

FileDescriptor create_socket(const SocketAddress& address) {
  FileDescriptor descriptor{
      socket(address.generic.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (descriptor.is_valid() && address.generic.sa_family != AF_UNIX) {
    // On a connecting socket too, so that its ephemeral port never blocks a restarting listener.
    set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
    // A host's default may be BBR, which paces packets with timers and shrinks its window every few
    // seconds. Credit windows already bound what is in flight. Reno is always built in and allowed.
    setsockopt(descriptor.get(), IPPROTO_TCP, TCP_CONGESTION, "reno", sizeof "reno");
    set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
    set_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
    set_option(descriptor, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  }
  return descriptor;
}

FileDescriptor bind_socket(const SocketAddress& address, const std::string& name, mode_t mode = 0) {
  FileDescriptor descriptor = create_socket(address);
  // On Linux, the file of a Unix socket gets the mode of the descriptor.
  if (descriptor.is_valid() && address.generic.sa_family == AF_UNIX) fchmod(descriptor.get(), mode);
  if (!descriptor.is_valid() || bind(descriptor.get(), &address.generic, get_size(address)) != 0) {
    throw_system_error("listen on", name);
  }
  return descriptor;
}

FileDescriptor open_listener(const SocketAddress& address, const std::string& name,
                             mode_t mode = 0) {
  FileDescriptor descriptor = bind_socket(address, name, mode);
  if (listen(descriptor.get(), kListenBacklog) != 0) throw_system_error("listen on", name);
  return descriptor;
}

bool is_connection_refused(const SocketAddress& address) {
  const FileDescriptor descriptor = create_socket(address);
  return connect(descriptor.get(), &address.generic, get_size(address)) != 0 &&
         errno == ECONNREFUSED;
}

FileDescriptor start_connection(const SocketAddress& address) {
  FileDescriptor descriptor = create_socket(address);
  if (connect(descriptor.get(), &address.generic, get_size(address)) != 0 && errno != EINPROGRESS) {
    return {};
  }
  return descriptor;
}

}  // namespace

FileDescriptor start_tcp_connection(const Endpoint& endpoint) {
  return start_connection({.ip = make_address(endpoint)});
}

FileDescriptor start_unix_connection(const std::filesystem::path& path) {
  return start_connection(make_unix_address(path));
}

FileDescriptor reserve_tcp_port(const Endpoint& endpoint) {
  return bind_socket({.ip = make_address(endpoint)}, to_string(endpoint));
}

FileDescriptor open_tcp_listener(const Endpoint& endpoint) {
  return open_listener({.ip = make_address(endpoint)}, to_string(endpoint));
}

FileDescriptor open_unix_listener(const std::filesystem::path& path, mode_t mode) {
  const SocketAddress address = make_unix_address(path);
  std::error_code ignored;
  if (is_socket(path, ignored) && is_connection_refused(address)) remove(path, ignored);
  return open_listener(address, path, mode);
}

Endpoint get_local_endpoint(const FileDescriptor& descriptor) {
  SocketAddress address{};
  socklen_t size = sizeof address;
  if (getsockname(descriptor.get(), &address.generic, &size) != 0) {
    throw_system_error("get", "the address of a listener");
  }
  return make_endpoint(address.ip);
}

std::string get_remote_address(int socket) {
  SocketAddress address{};
  socklen_t size = sizeof address;
  std::array<char, NI_MAXHOST> host{};
  if (getpeername(socket, &address.generic, &size) == 0)
    getnameinfo(&address.generic, size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return host.data();
}

}  // namespace keel::reactor
