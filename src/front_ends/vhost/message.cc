#include "front_ends/vhost/message.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "front_ends/vhost/descriptor_transfer.h"

namespace keel::vhost {
namespace {

constexpr std::size_t kPayloadBytesMax = 4096;

[[noreturn]] void throw_disconnected() {
  throw Error(StatusCode::kUnavailable, "the vhost-user connection has ended");
}

}  // namespace

reactor::FileDescriptor Message::take_descriptor() {
  check_input(descriptors.size() == 1, "the message has {} file descriptors; expected 1",
              descriptors.size());
  return std::move(descriptors.front());
}

void Message::move_descriptors(std::vector<reactor::FileDescriptor>& destination) {
  std::ranges::move(descriptors, std::back_inserter(destination));
  descriptors.clear();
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

bool MessageSocket::is_readable() const {
  pollfd entry{.fd = descriptor_.get(), .events = POLLIN};
  return poll(&entry, 1, 0) != 0;
}

void MessageSocket::send(const Message& message) const {
  Message packet =
      make_message(message.type, MessageHeader{message.type, message.flags | kVersion,
                                               static_cast<std::uint32_t>(message.payload.size())});
  std::ranges::copy(message.payload, std::back_inserter(packet.payload));
  std::vector<int> descriptors(message.descriptors.size());
  std::ranges::transform(message.descriptors, descriptors.begin(), &reactor::FileDescriptor::get);
  const ssize_t sent_bytes = send_with_descriptors(descriptor_.get(), packet.payload, descriptors);
  if (std::cmp_not_equal(sent_bytes, packet.payload.size())) throw_disconnected();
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

std::optional<Message> MessageSocket::peek_message() const {
  if (has_partial_message()) return std::nullopt;
  std::array<std::byte, sizeof(MessageHeader) + kPayloadBytesMax> buffer;
  const ssize_t byte_count =
      recv(descriptor_.get(), buffer.data(), buffer.size(), MSG_PEEK | MSG_DONTWAIT);
  MessageHeader header;
  if (std::cmp_less(byte_count, sizeof(header))) return std::nullopt;
  std::memcpy(&header, buffer.data(), sizeof(header));
  if (std::cmp_less(byte_count, sizeof(header) + header.payload_bytes)) return std::nullopt;
  const auto payload = std::span{buffer}.subspan(sizeof(header), header.payload_bytes);
  return Message{.type = header.type, .payload = {payload.begin(), payload.end()}};
}

reactor::FileDescriptor MessageSocket::release_descriptors(
    std::vector<reactor::FileDescriptor>& descriptors) {
  input_.move_descriptors(descriptors);
  return std::move(descriptor_);
}

// It reads no byte of the next message, because that would also deliver its descriptors.
bool MessageSocket::fill_input(std::size_t size_bytes) {
  std::vector<std::byte>& bytes = input_.payload;
  while (bytes.size() < size_bytes) {
    std::array<std::byte, kPayloadBytesMax> buffer;
    const ssize_t byte_count = receive_with_descriptors(
        descriptor_.get(), std::span{buffer}.first(size_bytes - bytes.size()), input_.descriptors);
    if (byte_count < 0 && errno == EAGAIN) return false;
    if (byte_count <= 0) throw_disconnected();
    bytes.insert(bytes.end(), buffer.begin(), buffer.begin() + byte_count);
    check_input(input_.descriptors.size() <= kRegionCountMax,
                "a message has {} file descriptors; expected at most {}", input_.descriptors.size(),
                kRegionCountMax);
  }
  return true;
}

}  // namespace keel::vhost
