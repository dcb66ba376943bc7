#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <span>

#include "common/base/intrusive_list.h"
#include "common/base/object_pool.h"
#include "common/base/prefetch.h"
#include "data_plane/rpc/message.h"
#include "data_plane/rpc/number_set.h"
#include "data_plane/rpc/packet_key.h"

namespace keel::rpc {

// The sending half of a connection. It cuts messages into fragments, keeps each message until all
// of them are acknowledged, and repeats a fragment only once the peer has reported its packet
// missing. It has no timer and performs no I/O.
class MessageSender {
 private:
  struct OutgoingMessage : ListNode<> {
    std::size_t get_size_bytes() const { return head.size() + data.get_bytes().size(); }

    MessageId id;
    MessageId predecessor;
    std::uint32_t sent_bytes = 0;
    std::uint32_t unacknowledged_bytes = 0;  // Including those that are not sent yet.
    Buffer data;
    boost::container::small_vector<std::byte, 128> head;
  };

  // Each sent and unacknowledged byte of a message belongs to exactly one.
  struct SentFragment : ListNode<> {
    OutgoingMessage* message = nullptr;
    std::uint64_t packet_number = 0;
    std::uint32_t offset_bytes = 0;
    std::uint16_t length_bytes = 0;
    std::uint16_t end_in_packet_bytes = 0;
    bool is_in_window = false;
  };

 public:
  // All the senders of a core share these, which keeps the records that they reuse in the cache.
  struct Pools {
    ObjectPool<OutgoingMessage> messages;
    ObjectPool<SentFragment> fragments;
  };

  struct AckResult {
    std::uint32_t acknowledged_packet_count = 0;
    std::uint32_t lost_packet_count = 0;
    // The largest acknowledged packet and the largest lost one, less their header and tag.
    std::uint16_t largest_packet_bytes = 0;
    std::uint16_t largest_lost_bytes = 0;
  };

  explicit MessageSender(Pools& pools) : pools_(pools) {}
  MessageSender(const MessageSender&) = delete;
  MessageSender& operator=(const MessageSender&) = delete;
  ~MessageSender() { clear(); }

  // Drops all messages, and starts the numbering again.
  void clear();

  // Copies `head` and shares `data`.
  MessageId add_message(HeadParts head, const Buffer& data, const SendOptions& options);

  // Limits the bytes of bulk messages in flight. One packet may exceed it, so zero stops nothing.
  void set_window_bytes(std::uint32_t window_bytes) { window_bytes_ = std::max(window_bytes, 1U); }
  bool has_bulk_in_flight() const { return bulk_bytes_in_flight_ > 0; }
  bool is_window_full() const { return bulk_bytes_in_flight_ >= window_bytes_; }
  std::uint32_t get_window_bytes() const { return window_bytes_; }
  bool has_lost_fragments() const { return !lost_fragments_.empty(); }
  bool has_prompt_output() const { return !prompt_queue_.empty() || has_lost_fragments(); }
  bool has_bulk_output() const { return unsent_bulk_bytes_ > 0 && !is_window_full(); }
  std::uint64_t get_unsent_bytes() const { return unsent_bytes_; }
  std::uint64_t get_unsent_prompt_bytes() const { return unsent_bytes_ - unsent_bulk_bytes_; }
  std::uint64_t get_unsent_bulk_bytes() const { return unsent_bulk_bytes_; }
  // Returns the memory of all messages that are not entirely acknowledged.
  std::uint64_t get_held_bytes() const { return held_bytes_; }

  // Fills `space` as far as there is output, and returns the bytes used. It sets the `flags` of the
  // packet's header that concern the window, which only the caller enforces, by `admits_bulk`.
  // Large parts are only added to `copies`.
  std::size_t write_fragments(MutableBytes space, bool admits_bulk, std::uint64_t packet_number,
                              std::uint8_t& flags, DeferredCopies& copies);

  // See PacketHeader::tracked_from.
  std::uint64_t get_tracked_from(std::uint64_t next_packet_number) const {
    return sent_fragments_.empty() ? next_packet_number : sent_fragments_.front().packet_number;
  }
  // The peer has all packets below `received_below` and those in `ranges`, but none between.
  AckResult record_acknowledgment(std::uint64_t received_below,
                                  std::span<const NumberSet::Range> ranges);

  // Starts to load the records that the acknowledgment of a lone message releases.
  [[gnu::always_inline]] void prefetch_sent_message() const {
    if (sent_fragments_.empty()) return;
    prefetch_object(sent_fragments_.front());
    prefetch_bytes(last_message_, sizeof(OutgoingMessage));
  }

 private:
  static std::size_t get_memory_bytes(const OutgoingMessage& message) {
    return sizeof(OutgoingMessage) + sizeof(SentFragment) + message.get_size_bytes();
  }

  void promote_predecessors(MessageId predecessor);
  SentFragment& take_lost_fragment(std::size_t length_bytes_max);
  SentFragment& take_new_fragment(IntrusiveList<OutgoingMessage>& queue,
                                  std::size_t length_bytes_max);
  static void write_fragment(MutableBytes& space, const SentFragment& fragment,
                             DeferredCopies& copies);
  void release_fragment(SentFragment& fragment);
  void release_bytes(OutgoingMessage& message, std::uint32_t byte_count);

  Pools& pools_;
  IntrusiveList<SentFragment> sent_fragments_;  // By packet number.
  IntrusiveList<SentFragment> lost_fragments_;
  IntrusiveList<OutgoingMessage> prompt_queue_;
  std::array<std::uint64_t, 2> next_numbers_{kFirstNumber, kFirstNumber};  // By Urgency.
  const void* last_message_ = nullptr;  // Only for prefetching: it may have been destroyed.
  std::uint64_t held_bytes_ = 0;
  std::uint64_t unsent_bytes_ = 0;       // Of both queues.
  std::uint64_t unsent_bulk_bytes_ = 0;  // Of bulk_queue_.
  std::uint32_t window_bytes_ = 1;
  std::uint32_t bulk_bytes_in_flight_ = 0;
  std::uint32_t bulk_bytes_since_ack_request_ = 0;
  IntrusiveList<OutgoingMessage> bulk_queue_;
};

}  // namespace keel::rpc
