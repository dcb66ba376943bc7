#pragma once

#include <cstring>
#include <optional>
#include <span>
#include <vector>

#include "common/base/bytes.h"
#include "common/reactor/file_descriptor.h"
#include "front_ends/vhost/input_check.h"
#include "front_ends/vhost/protocol.h"

namespace keel::vhost {

// A message of either direction. The accessors throw Error if it lacks what they return.
struct Message {
  template <typename T>
  T get_object(std::size_t offset_bytes = 0) const {
    check_input(is_within(offset_bytes, sizeof(T), payload.size()),
                "the payload has {} bytes; expected at least {}", payload.size(),
                offset_bytes + sizeof(T));
    T object;
    std::memcpy(&object, &payload[offset_bytes], sizeof(T));
    return object;
  }

  template <typename T>
  void append_object(const T& object) {
    payload.resize(payload.size() + sizeof(T));
    std::memcpy(&payload[payload.size() - sizeof(T)], &object, sizeof(T));
  }

  // Returns the only descriptor.
  reactor::FileDescriptor take_descriptor();
  void move_descriptors(std::vector<reactor::FileDescriptor>& destination);
  // Appends a duplicate of `descriptor`.
  Message with_descriptor(const reactor::FileDescriptor& descriptor) &&;

  MessageType type{};
  std::uint32_t flags = 0;  // Without the version.
  std::vector<std::byte> payload{};
  std::vector<reactor::FileDescriptor> descriptors{};
};

Message make_message(MessageType type, const auto&... objects) {
  Message message{type};
  (message.append_object(objects), ...);
  return message;
}

// Transfers messages over a Unix stream socket, and never blocks. Methods throw Error: with
// kUnavailable if the connection has ended, and with kInvalidArgument for a malformed message.
class MessageSocket {
 public:
  explicit MessageSocket(reactor::FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  int get_descriptor() const { return descriptor_.get(); }
  bool has_hung_up() const;
  // Also true at the end of the connection, and if the check fails.
  bool is_readable() const;

  // A full socket is an error, because a peer reads each reply before it sends another request.
  void send(const Message& message) const;
  // Returns nothing until a whole message has arrived.
  std::optional<Message> receive();
  // Returns the next message without its descriptors, if all of it is in the socket, and leaves it
  // there.
  std::optional<Message> peek_message() const;
  bool has_partial_message() const { return !input_.payload.empty(); }
  // Appends the descriptors of an incomplete or malformed message, and returns the socket.
  reactor::FileDescriptor release_descriptors(std::vector<reactor::FileDescriptor>& descriptors);

 private:
  bool fill_input(std::size_t size_bytes);

  reactor::FileDescriptor descriptor_;
  Message input_;  // Its payload starts with the header.
};

}  // namespace keel::vhost
