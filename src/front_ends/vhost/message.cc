#include "front_ends/vhost/message.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "common/base/assert.h"

namespace keel::vhost {
namespace {

constexpr std::size_t kPayloadBytesMax = 4096;

// The ancillary data of one message.
struct DescriptorList {
  cmsghdr& get_header() { return *reinterpret_cast<cmsghdr*>(header.data()); }

  alignas(cmsghdr) std::array<std::byte, CMSG_LEN(0)> header{};
  std::array<int, kRegionCountMax> descriptors{};
};

[[noreturn]] void throw_disconnected() {
  throw Error(StatusCode::kUnavailable, "the vhost-user connection has ended");
}

}  // namespace

reactor::FileDescriptor Message::take_descriptor() {
  check_input(descriptors.size() == 1, "the message has {} file descriptors; expected 1",
              descriptors.size());
  return std::move(descriptors.front());
}

Message Message::with_descriptor(const reactor::FileDescriptor& descriptor) && {
  if (!descriptors.emplace_back(fcntl(descriptor.get(), F_DUPFD_CLOEXEC, 0)).is_valid())
    reactor::throw_system_error("duplicate", "a file descriptor");
  return std::move(*this);
}

bool MessageSocket::has_hung_up() const {
  pollfd entry{.fd = descriptor_.get(), .events = POLLRDHUP};
  return poll(&entry, 1, 0) > 0;
}

void MessageSocket::send(const Message& message) const {
  MessageHeader header{message.type, message.flags | kVersion,
                       static_cast<std::uint32_t>(message.payload.size())};
  std::array parts{iovec{&header, sizeof(header)},
                   iovec{const_cast<std::byte*>(message.payload.data()), message.payload.size()}};
  msghdr transfer{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  DescriptorList list;
  if (const std::size_t count = message.descriptors.size(); count > 0) {
    KEEL_ASSERT(count <= list.descriptors.size());
    list.get_header().cmsg_len = CMSG_LEN(count * sizeof(int));
    list.get_header().cmsg_level = SOL_SOCKET;
    list.get_header().cmsg_type = SCM_RIGHTS;
    for (std::size_t index = 0; index < count; ++index)
      list.descriptors[index] = message.descriptors[index].get();
    transfer.msg_control = &list;
    transfer.msg_controllen = CMSG_SPACE(count * sizeof(int));
  }
  const ssize_t sent_bytes = sendmsg(descriptor_.get(), &transfer, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (std::cmp_not_equal(sent_bytes, sizeof(header) + header.payload_bytes)) throw_disconnected();
}

std::optional<Message> MessageSocket::receive() {
  if (!fill_input(sizeof(MessageHeader))) return std::nullopt;
  const auto header = input_.get_object<MessageHeader>();
  check_input((header.flags & kVersionMask) == kVersion && header.payload_bytes <= kPayloadBytesMax,
              "a header has flags={:#x} and payload_bytes={}; expected vhost-user version {} and "
              "at most {} bytes",
              header.flags, header.payload_bytes, kVersion, kPayloadBytesMax);
  if (!fill_input(sizeof(header) + header.payload_bytes)) return std::nullopt;
  input_.type = header.type;
  input_.flags = header.flags & ~kVersionMask;
  input_.payload.erase(input_.payload.begin(), input_.payload.begin() + sizeof(header));
  return std::exchange(input_, {});
}

// It reads no byte of the next message, because that would also deliver its descriptors.
bool MessageSocket::fill_input(std::size_t size_bytes) {
  std::vector<std::byte>& bytes = input_.payload;
  while (bytes.size() < size_bytes) {
    std::array<std::byte, kPayloadBytesMax> buffer;
    iovec part{buffer.data(), size_bytes - bytes.size()};
    DescriptorList list;
    msghdr transfer{
        .msg_iov = &part, .msg_iovlen = 1, .msg_control = &list, .msg_controllen = sizeof(list)};
    const ssize_t byte_count =
        recvmsg(descriptor_.get(), &transfer, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    if (byte_count < 0 && errno == EAGAIN) return false;
    if (byte_count <= 0) throw_disconnected();
    bytes.insert(bytes.end(), buffer.begin(), buffer.begin() + byte_count);
    if (transfer.msg_controllen == 0 || list.get_header().cmsg_type != SCM_RIGHTS) continue;
    const std::size_t count = (list.get_header().cmsg_len - CMSG_LEN(0)) / sizeof(int);
    input_.descriptors.clear();
    for (const int descriptor : std::span{list.descriptors}.first(count))
      input_.descriptors.emplace_back(descriptor);
  }
  return true;
}

}  // namespace keel::vhost
