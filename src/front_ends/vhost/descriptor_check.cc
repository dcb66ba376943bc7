#include "front_ends/vhost/descriptor_check.h"

#include <sys/ioctl.h>
#include <sys/socket.h>

#include "front_ends/vhost/shared_event.h"
#include "front_ends/vhost/shared_memory.h"

namespace keel::vhost {
namespace {

bool has_option(const reactor::FileDescriptor& socket, int name, int expected_value) {
  int value = 0;
  socklen_t value_bytes = sizeof(value);
  return getsockopt(socket.get(), SOL_SOCKET, name, &value, &value_bytes) == 0 &&
         value == expected_value;
}

void check_unix_socket(const reactor::FileDescriptor& socket) {
  check_input(has_option(socket, SO_DOMAIN, AF_UNIX) && has_option(socket, SO_TYPE, SOCK_STREAM),
              "the back-end channel is not a Unix stream socket");
}

void check_each(const Message& message, std::size_t count_max,
                void (*check_descriptor)(const reactor::FileDescriptor&)) {
  check_input(message.descriptors.size() <= count_max,
              "message type {} has {} file descriptors; expected at most {}",
              static_cast<unsigned>(message.type), message.descriptors.size(), count_max);
  for (const reactor::FileDescriptor& descriptor : message.descriptors)
    check_descriptor(descriptor);
}

}  // namespace

void check_descriptors(const Message& message) {
  switch (message.type) {
    case MessageType::kSetMemoryTable:
      return check_each(message, kRegionCountMax, check_memory_file);
    case MessageType::kSetLogBase:
    case MessageType::kSetInflightFile:
      return check_each(message, 1, check_memory_file);
    case MessageType::kSetLogEvent:
    case MessageType::kSetQueueKick:
    case MessageType::kSetQueueCall:
    case MessageType::kSetQueueError:
      return check_each(message, 1, check_event);
    case MessageType::kSetBackEndChannel:
      return check_each(message, 1, check_unix_socket);
    default:
      check_input(message.descriptors.empty(),
                  "message type {} has file descriptors; expected none",
                  static_cast<unsigned>(message.type));
  }
}

void end_channel_input(const reactor::FileDescriptor& channel) {
  int byte_count = 0;
  check_input(shutdown(channel.get(), SHUT_RD) == 0 &&
                  ioctl(channel.get(), FIONREAD, &byte_count) == 0 && byte_count == 0,
              "the former back-end channel has unread input");
}

}  // namespace keel::vhost
