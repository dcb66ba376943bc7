#pragma once

#include <map>
#include <vector>

#include "front_ends/vhost/message.h"

namespace keel::vhost {

// The latest message of a front end for each setting of its device. A new Device that handles them
// in this order gets the same state.
class SetupLog {
 public:
  // Copies `message` and duplicates its descriptors, unless it sets nothing. Throws Error.
  void record_message(const Message& message);
  // `reply` answers kGetQueueBase, which has stopped a queue.
  void record_queue_stop(const Message& reply);
  // Drops kSetOwner. See Device::may_be_reconnecting.
  void record_reconnection_end();

  std::vector<const Message*> list_messages() const;
  void move_descriptors(std::vector<reactor::FileDescriptor>& destination);

 private:
  // By the type's index in the order of a setup, and then by queue index.
  std::map<std::pair<std::size_t, std::uint8_t>, Message> messages_;
};

}  // namespace keel::vhost
