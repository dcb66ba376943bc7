#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <map>
#include <memory>

#include "common/base/object_pool.h"
#include "data_plane/rpc/message.h"
#include "data_plane/rpc/number_set.h"
#include "data_plane/rpc/packet.h"

namespace keel::rpc {

// The receiving half of a connection. It reassembles messages, and delivers each at most once,
// after its predecessor. A message in one fragment is not copied, unless it has to wait.
class MessageReceiver {
 private:
  struct IncomingMessage {
    MessageId id;
    MessageId predecessor;
    NumberSet received_bytes;
    Buffer data;
    boost::container::small_vector<std::byte, 128> head;
  };

 public:
  class Sink {
   public:
    virtual ~Sink() = default;

    // It must not call into the receiver.
    virtual void on_message(const Message& message) = 0;
  };

  // All the receivers of a core share these.
  struct Pools {
    BufferPool& buffers;
    ObjectPool<IncomingMessage> messages;
  };

  explicit MessageReceiver(Pools& pools) : pools_(pools) {}
  MessageReceiver(const MessageReceiver&) = delete;
  MessageReceiver& operator=(const MessageReceiver&) = delete;
  ~MessageReceiver() { clear(); }

  // Drops all messages, and starts the numbering again.
  void clear();

  // Handles the fragments of one packet. Returns false if one violates the protocol.
  [[nodiscard]] bool receive_fragments(Bytes fragments, Sink& sink);

  // Returns the memory of the undelivered messages, and of the record of the delivered ones.
  std::uint64_t get_held_bytes() const {
    return held_bytes_ + (delivered_[0].get_ranges().size() + delivered_[1].get_ranges().size()) *
                             sizeof(NumberSet::Range);
  }

 private:
  // Only loss, reordering or a prompt message inside a bulk one puts messages here.
  struct Backlog {
    std::map<MessageId, IncomingMessage*> messages;      // Partial and waiting ones.
    std::multimap<MessageId, IncomingMessage*> waiting;  // By predecessor.
  };

  static std::size_t get_size_bytes(const IncomingMessage& message) {
    return message.head.size() + message.data.get_bytes().size();
  }
  static std::size_t get_memory_bytes(const IncomingMessage& message);

  NumberSet& get_delivered(Urgency urgency) {
    return delivered_[static_cast<std::size_t>(urgency)];
  }
  MessageId expand_id(bool is_prompt, std::uint32_t low_bits);
  bool is_delivered(MessageId id) {
    return !id.is_valid() || get_delivered(id.get_urgency()).contains(id.get_number());
  }

  bool receive_fragment(const FragmentHeader& header, Bytes payload, Sink& sink);
  IncomingMessage& find_or_create_message(MessageId id, MessageId predecessor,
                                          const FragmentHeader& header);
  void move_current_to_backlog();
  void deliver_message(MessageId id, const Message& message, Sink& sink);
  void deliver_stored_message(IncomingMessage& message, Sink& sink);
  void deliver_successors(MessageId id, Sink& sink);
  void destroy_message(IncomingMessage& message);

  Pools& pools_;
  std::array<NumberSet, 2> delivered_{NumberSet{kFirstNumber}, NumberSet{kFirstNumber}};
  IncomingMessage* current_ = nullptr;  // The newest partial message, unless it is in backlog_.
  std::unique_ptr<Backlog> backlog_;    // Null instead of empty.
  std::uint64_t held_bytes_ = 0;
};

}  // namespace keel::rpc
