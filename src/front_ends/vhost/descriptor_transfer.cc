#include "front_ends/vhost/descriptor_transfer.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "common/base/assert.h"

namespace keel::vhost {
namespace {

// The ancillary data of one transfer.
struct DescriptorList {
  cmsghdr& get_header() { return *reinterpret_cast<cmsghdr*>(header.data()); }

  alignas(cmsghdr) std::array<std::byte, CMSG_LEN(0)> header{};
  std::array<int, kTransferDescriptorCountMax> descriptors{};
};

}  // namespace

ssize_t send_with_descriptors(int socket, Bytes source, std::span<const int> descriptors) {
  KEEL_ASSERT(descriptors.size() <= kTransferDescriptorCountMax);
  iovec part{const_cast<std::byte*>(source.data()), source.size()};
  msghdr transfer{.msg_iov = &part, .msg_iovlen = 1};
  DescriptorList list;
  if (!descriptors.empty()) {
    list.get_header().cmsg_len = CMSG_LEN(descriptors.size_bytes());
    list.get_header().cmsg_level = SOL_SOCKET;
    list.get_header().cmsg_type = SCM_RIGHTS;
    std::ranges::copy(descriptors, list.descriptors.begin());
    transfer.msg_control = &list;
    transfer.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
  }
  return sendmsg(socket, &transfer, MSG_DONTWAIT | MSG_NOSIGNAL);
}

ssize_t receive_with_descriptors(int socket, MutableBytes destination,
                                 std::vector<reactor::FileDescriptor>& descriptors) {
  iovec part{destination.data(), destination.size()};
  DescriptorList list;
  msghdr transfer{.msg_iov = &part,
                  .msg_iovlen = 1,
                  .msg_control = &list,
                  .msg_controllen = CMSG_LEN(kTransferDescriptorCountMax * sizeof(int))};
  const ssize_t byte_count = recvmsg(socket, &transfer, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (byte_count >= 0 && transfer.msg_controllen > 0 && list.get_header().cmsg_type == SCM_RIGHTS) {
    const std::size_t count = (list.get_header().cmsg_len - CMSG_LEN(0)) / sizeof(int);
    for (const int descriptor : std::span{list.descriptors}.first(count))
      descriptors.emplace_back(descriptor);
  }
  return byte_count;
}

}  // namespace keel::vhost
