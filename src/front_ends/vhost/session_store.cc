#include "front_ends/vhost/session_store.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "front_ends/vhost/descriptor_transfer.h"

namespace keel::vhost {
namespace {

// The first packet has one of these and a payload for each message. Any further packet only
// carries descriptors. The connection is the last descriptor of all. During a restoration, a
// packet of one byte and no descriptor precedes them, with the count of restorations.
struct SavedHeader {
  MessageType type{};
  std::uint32_t descriptor_count = 0;
  std::uint32_t payload_bytes = 0;
};

// QEMU's setup of kQueueCountMax queues takes 39 KiB.
constexpr std::size_t kPacketBytesMax = 64 << 10;

// `contents` has the first packet's bytes and the descriptors of all packets.
SavedSession parse_session(Message contents) {
  std::deque<Message> messages;
  std::size_t descriptor_index = 0;
  for (std::size_t offset = 0; offset < contents.payload.size();) {
    const auto header = contents.get_object<SavedHeader>(offset);
    offset += sizeof(header);
    check_input(is_within(offset, header.payload_bytes, contents.payload.size()) &&
                    descriptor_index + header.descriptor_count < contents.descriptors.size(),
                "a saved session is incomplete");
    Message& message = messages.emplace_back(Message{header.type});
    std::copy_n(contents.payload.data() + offset, header.payload_bytes,
                std::back_inserter(message.payload));
    offset += header.payload_bytes;
    while (message.descriptors.size() < header.descriptor_count)
      message.descriptors.push_back(std::move(contents.descriptors[descriptor_index++]));
  }
  check_input(descriptor_index + 1 == contents.descriptors.size(), "a saved session is incomplete");
  return {MessageSocket{std::move(contents.descriptors.back())}, std::move(messages)};
}

}  // namespace

SessionStore::SessionStore() {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    reactor::throw_system_error("create", "the socket for a saved session");
  reader_ = reactor::FileDescriptor{sockets[0]};
  writer_ = reactor::FileDescriptor{sockets[1]};
}

void SessionStore::save_session(int connection, std::span<const Message* const> setup_messages) {
  Message contents;
  std::vector<int> descriptors;
  for (const Message* message : setup_messages) {
    contents.append_object(SavedHeader{message->type,
                                       static_cast<std::uint32_t>(message->descriptors.size()),
                                       static_cast<std::uint32_t>(message->payload.size())});
    std::ranges::copy(message->payload, std::back_inserter(contents.payload));
    for (const reactor::FileDescriptor& descriptor : message->descriptors)
      descriptors.push_back(descriptor.get());
  }
  descriptors.push_back(connection);
  check_input(contents.payload.size() <= kPacketBytesMax,
              "the setup messages have {} bytes; expected at most {}", contents.payload.size(),
              kPacketBytesMax);

  for (std::span<const int> remaining{descriptors}; !remaining.empty(); ++packet_count_) {
    const std::size_t count = std::min(remaining.size(), kTransferDescriptorCountMax);
    if (send_with_descriptors(writer_.get(), contents.payload, remaining.first(count)) < 0) {
      const int error_number = errno;
      clear();
      reactor::throw_system_error("save", "a vhost-user session", error_number);
    }
    remaining = remaining.subspan(count);
    contents.payload.resize(1);
  }
}

// The kernel closes the descriptors of a packet that is received without room for them.
void SessionStore::clear() {
  for (; packet_count_ > 0; --packet_count_) recv(reader_.get(), nullptr, 0, MSG_DONTWAIT);
  is_restoring_ = false;
}

void SessionStore::finish_restoration() {
  if (!std::exchange(is_restoring_, false)) return;
  recv(reader_.get(), nullptr, 0, MSG_DONTWAIT);
  --packet_count_;
}

// After a failure the store is empty, so the Session repeats the save and logs its error.
void SessionStore::save_inherited_session(const SavedSession& session,
                                          std::uint8_t restoration_count) try {
  if (send(writer_.get(), &restoration_count, 1, MSG_DONTWAIT | MSG_NOSIGNAL) != 1) return;
  ++packet_count_;
  is_restoring_ = true;
  std::vector<const Message*> messages;
  messages.reserve(session.setup_messages.size());
  for (const Message& message : session.setup_messages) messages.push_back(&message);
  save_session(session.connection.get_descriptor(), messages);
} catch (const Error&) {
  clear();
}

std::optional<SavedSession> SessionStore::inherit_session(
    const reactor::FileDescriptor& descriptor) {
  Message contents{.payload = std::vector<std::byte>(kPacketBytesMax)};
  ssize_t byte_count =
      receive_with_descriptors(descriptor.get(), contents.payload, contents.descriptors);
  std::uint8_t restoration_count = 0;
  if (byte_count == 1 && contents.descriptors.empty()) {
    restoration_count = contents.get_object<std::uint8_t>();
    byte_count = receive_with_descriptors(descriptor.get(), contents.payload, contents.descriptors);
  }
  if (byte_count < 0) return std::nullopt;
  contents.payload.resize(byte_count);
  std::array<std::byte, 1> filler{};
  while (receive_with_descriptors(descriptor.get(), filler, contents.descriptors) > 0) {
  }
  try {
    SavedSession session = parse_session(std::move(contents));
    if (session.connection.has_hung_up()) return std::nullopt;
    if (restoration_count < kRestorationCountMax)
      save_inherited_session(session, restoration_count + 1);
    return session;
  } catch (const Error&) {
    return std::nullopt;  // The previous agent ended in the middle of a save or a clear.
  }
}

}  // namespace keel::vhost
