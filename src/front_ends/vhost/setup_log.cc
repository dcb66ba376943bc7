#include "front_ends/vhost/setup_log.h"

#include <algorithm>
#include <array>

#include "front_ends/vhost/descriptor_check.h"

namespace keel::vhost {
namespace {

using enum MessageType;

constexpr std::array kSetupOrder{kSetOwner,        kSetFeatures,     kSetBackEndChannel,
                                 kSetInflightFile, kSetMemoryTable,  kSetLogBase,
                                 kSetQueueSize,    kSetQueueBase,    kSetQueueAddresses,
                                 kSetQueueCall,    kSetQueueEnabled, kSetQueueKick};

std::size_t get_setup_index(MessageType type) {
  return std::ranges::find(kSetupOrder, type) - kSetupOrder.begin();
}

// The first byte of each message about a queue is the queue's index.
std::uint8_t get_queue_index(const Message& message) {
  static_assert(kQueueCountMax == 256);
  const bool has_queue = get_setup_index(message.type) >= get_setup_index(kSetQueueSize);
  return has_queue ? message.get_object<std::uint8_t>() : 0;
}

}  // namespace

void SetupLog::record_message(const Message& message) {
  const std::size_t setup_index = get_setup_index(message.type);
  if (setup_index == kSetupOrder.size()) return;
  if (const auto former = messages_.find({setup_index, 0});
      message.type == kSetBackEndChannel && former != messages_.end()) {
    std::ranges::for_each(former->second.descriptors, end_channel_input);
  }
  Message copy{.type = message.type, .payload = message.payload};
  for (const reactor::FileDescriptor& descriptor : message.descriptors)
    copy = std::move(copy).with_descriptor(descriptor);
  messages_[{setup_index, get_queue_index(message)}] = std::move(copy);
}

void SetupLog::record_queue_stop(const Message& reply) {
  const Message base{.type = kSetQueueBase, .payload = reply.payload};
  record_message(base);
  messages_.erase({get_setup_index(kSetQueueKick), get_queue_index(base)});
}

void SetupLog::record_reconnection_end() { messages_.erase({get_setup_index(kSetOwner), 0}); }

std::vector<const Message*> SetupLog::list_messages() const {
  std::vector<const Message*> messages;
  messages.reserve(messages_.size());
  for (const auto& [key, message] : messages_) messages.push_back(&message);
  return messages;
}

void SetupLog::move_descriptors(std::vector<reactor::FileDescriptor>& destination) {
  for (auto& [key, message] : messages_) message.move_descriptors(destination);
}

}  // namespace keel::vhost
