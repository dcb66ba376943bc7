#include "front_ends/agent/nvme/local_peer.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "common/reactor/interface_name.h"
#include "common/reactor/socket_address.h"

namespace keel::agent {
namespace {

void copy_address(const reactor::IpSocketAddress& source, void* address, __be16& port) {
  if (source.generic.sa_family == AF_INET) {
    std::memcpy(address, &source.ipv4.sin_addr, sizeof(in_addr));
    port = source.ipv4.sin_port;
  } else {
    std::memcpy(address, &source.ipv6.sin6_addr, sizeof(in6_addr));
    port = source.ipv6.sin6_port;
  }
}

}  // namespace

std::optional<uid_t> find_peer_user(const reactor::FileDescriptor& connection) {
  reactor::IpSocketAddress local{};
  reactor::IpSocketAddress peer{};
  socklen_t local_bytes = sizeof(local);
  socklen_t peer_bytes = sizeof(peer);
  if (getsockname(connection.get(), &local.generic, &local_bytes) != 0 ||
      getpeername(connection.get(), &peer.generic, &peer_bytes) != 0) {
    return std::nullopt;
  }
  struct {
    nlmsghdr header;
    inet_diag_req_v2 query;
  } request{{sizeof(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST},
            {static_cast<__u8>(peer.generic.sa_family), IPPROTO_TCP}};
  inet_diag_sockid& id = request.query.id;
  copy_address(peer, id.idiag_src, id.idiag_sport);
  copy_address(local, id.idiag_dst, id.idiag_dport);
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  // The kernel answers during the send. The receive drops the attributes that follow the message.
  struct {
    nlmsghdr header;
    inet_diag_msg socket;
  } reply{};
  const reactor::FileDescriptor netlink{
      socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG)};
  if (!netlink.is_valid() || send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      recv(netlink.get(), &reply, sizeof(reply), MSG_DONTWAIT) < 0) {
    reactor::throw_system_error("query", "the owner of a TCP connection");
  }
  // A closed socket has no inode, and reports the user 0. Without a match, a listener may answer.
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || reply.socket.idiag_inode == 0 ||
      reply.socket.idiag_state != TCP_ESTABLISHED) {
    return std::nullopt;
  }
  return reply.socket.idiag_uid;
}

bool has_remote_peer(const reactor::FileDescriptor& connection) {
  reactor::IpSocketAddress address{};
  socklen_t address_bytes = sizeof(address);
  if (getpeername(connection.get(), &address.generic, &address_bytes) != 0) return false;
  const Endpoint peer = reactor::make_endpoint(address);
  return !peer.is_loopback() && !reactor::find_interface_name(peer);
}

}  // namespace keel::agent
