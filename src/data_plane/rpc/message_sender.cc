#include "data_plane/rpc/message_sender.h"

#include <algorithm>

#include "common/base/assert.h"

namespace keel::rpc {

void MessageSender::clear() {
  for (auto* const queue : {&prompt_queue_, &bulk_queue_}) {
    while (!queue->empty()) {
      OutgoingMessage& message = take_front(*queue);
      release_bytes(message, message.get_size_bytes() - message.sent_bytes);
    }
  }
  sent_fragments_.splice(sent_fragments_.end(), lost_fragments_);
  while (!sent_fragments_.empty()) release_fragment(sent_fragments_.front());
  next_numbers_.fill(kFirstNumber);
  unsent_bytes_ = unsent_bulk_bytes_ = bulk_bytes_since_ack_request_ = 0;
}

MessageId MessageSender::add_message(HeadParts head, const Buffer& data,
                                     const SendOptions& options) {
  OutgoingMessage& message = pools_.messages.create();
  for (const Bytes part : head)
    message.head.insert(message.head.end(), part.data(), part.data() + part.size());
  KEEL_ASSERT(!message.head.empty() && message.head.size() <= kHeadBytesMax);
  message.id = {options.urgency, next_numbers_[static_cast<std::size_t>(options.urgency)]++};
  last_message_ = &message;
  message.predecessor = options.predecessor;
  message.data = data.share();
  message.unacknowledged_bytes = message.get_size_bytes();
  held_bytes_ += get_memory_bytes(message);
  unsent_bytes_ += message.get_size_bytes();
  if (options.urgency == Urgency::kBulk) {
    unsent_bulk_bytes_ += message.get_size_bytes();
    bulk_queue_.push_back(message);
  } else {
    if (unsent_bulk_bytes_ > 0) promote_predecessors(options.predecessor);
    prompt_queue_.push_back(message);
  }
  return message.id;
}

// The chain ends at a prompt message, whose own predecessors were promoted when it was added.
void MessageSender::promote_predecessors(MessageId predecessor) {
  auto position = prompt_queue_.end();
  for (auto next = bulk_queue_.end(); next != bulk_queue_.begin();) {
    if (predecessor.get_urgency() == Urgency::kPrompt || predecessor < bulk_queue_.front().id)
      return;
    OutgoingMessage& message = *--next;
    if (message.id != predecessor) continue;
    next = bulk_queue_.erase(next);
    unsent_bulk_bytes_ -= message.get_size_bytes() - message.sent_bytes;
    position = prompt_queue_.insert(position, message);
    predecessor = message.predecessor;
  }
}

std::size_t MessageSender::write_fragments(MutableBytes space, bool admits_bulk,
                                           std::uint64_t packet_number, std::uint8_t& flags,
                                           DeferredCopies& copies) {
  const std::size_t space_bytes = space.size();
  const std::uint32_t previous_bulk_bytes = bulk_bytes_in_flight_;
  while (has_prompt_output() || (admits_bulk && unsent_bulk_bytes_ > 0)) {
    if (space.size() <= sizeof(FragmentHeader)) {
      std::ranges::fill(space, std::byte{});
      space = {};
      break;
    }
    const std::size_t length_bytes_max = space.size() - sizeof(FragmentHeader);
    SentFragment& fragment =
        !lost_fragments_.empty()
            ? take_lost_fragment(length_bytes_max)
            : take_new_fragment(prompt_queue_.empty() ? bulk_queue_ : prompt_queue_,
                                length_bytes_max);
    write_fragment(space, fragment, copies);
    fragment.packet_number = packet_number;
    fragment.end_in_packet_bytes = space_bytes - space.size();
    sent_fragments_.push_back(fragment);
    // The ack for the lost packet may have been the one that a full window waited for.
    if (fragment.is_in_window && is_window_full()) flags |= kFlagAckRequested;
  }

  // Replies and later requests carry the acknowledgments, unless the window is about to fill.
  if (bulk_bytes_in_flight_ > previous_bulk_bytes) {
    bulk_bytes_since_ack_request_ += bulk_bytes_in_flight_ - previous_bulk_bytes;
    if (is_window_full()) flags |= kFlagWindowFull;
    if (bulk_bytes_in_flight_ >= window_bytes_ / 2 &&
        bulk_bytes_since_ack_request_ >= window_bytes_ / 4) {
      flags |= kFlagAckRequested;
    }
    if ((flags & kFlagAckRequested) != 0) bulk_bytes_since_ack_request_ = 0;
  }
  return space_bytes - space.size();
}

MessageSender::SentFragment& MessageSender::take_lost_fragment(std::size_t length_bytes_max) {
  SentFragment& lost = lost_fragments_.front();
  if (lost.length_bytes <= length_bytes_max) return take_front(lost_fragments_);
  SentFragment& fragment = pools_.fragments.create(lost);
  fragment.length_bytes = length_bytes_max;
  lost.offset_bytes += length_bytes_max;
  lost.length_bytes -= length_bytes_max;
  return fragment;
}

MessageSender::SentFragment& MessageSender::take_new_fragment(IntrusiveList<OutgoingMessage>& queue,
                                                              std::size_t length_bytes_max) {
  OutgoingMessage& message = queue.front();
  SentFragment& fragment = pools_.fragments.create();
  fragment.message = &message;
  fragment.offset_bytes = message.sent_bytes;
  fragment.length_bytes = std::min(length_bytes_max, message.get_size_bytes() - message.sent_bytes);
  message.sent_bytes += fragment.length_bytes;
  unsent_bytes_ -= fragment.length_bytes;
  if (message.sent_bytes == message.get_size_bytes()) queue.pop_front();
  if (&queue == &bulk_queue_) {
    fragment.is_in_window = true;
    unsent_bulk_bytes_ -= fragment.length_bytes;
    bulk_bytes_in_flight_ += fragment.length_bytes;
  }
  return fragment;
}

void MessageSender::write_fragment(MutableBytes& space, const SentFragment& fragment,
                                   DeferredCopies& copies) {
  const OutgoingMessage& message = *fragment.message;
  FragmentHeader header{
      .message_number = static_cast<std::uint32_t>(message.id.get_number()),
      .predecessor_number = static_cast<std::uint32_t>(message.predecessor.get_number()),
      .offset_bytes = fragment.offset_bytes,
      .length_bytes = fragment.length_bytes,
      .head_bytes = static_cast<std::uint16_t>(message.head.size()),
      .data_block_count = static_cast<std::uint8_t>(message.data.get_block_count())};
  if (message.id.get_urgency() == Urgency::kPrompt) header.flags |= kFragmentPrompt;
  if (message.predecessor.is_valid()) header.flags |= kFragmentHasPredecessor;
  if (message.predecessor.get_urgency() == Urgency::kPrompt)
    header.flags |= kFragmentPromptPredecessor;
  put_object(space, header);
  for_each_part(header, Bytes{message.head.data(), message.head.size()},
                Bytes{message.data.get_bytes()}, [&](Bytes part) {
                  if (part.size() >= DeferredCopy::kBytesMin) {
                    copies.push_back({part, space.data()});
                  } else {
                    std::memcpy(space.data(), part.data(), part.size());
                  }
                  space = space.subspan(part.size());
                });
}

MessageSender::AckResult MessageSender::record_acknowledgment(
    std::uint64_t received_below, std::span<const NumberSet::Range> ranges) {
  AckResult result;
  const std::uint64_t end = ranges.empty() ? received_below : ranges.back().end;
  std::uint64_t previous_number = 0;
  while (!sent_fragments_.empty() && sent_fragments_.front().packet_number < end) {
    SentFragment& fragment = take_front(sent_fragments_);
    const std::uint64_t number = fragment.packet_number;
    const bool is_new_packet = std::exchange(previous_number, number) != number;
    while (!ranges.empty() && ranges.front().end <= number) ranges = ranges.subspan(1);
    if (number < received_below || number >= ranges.front().begin) {
      result.acknowledged_packet_count += is_new_packet;
      result.largest_packet_bytes =
          std::max(result.largest_packet_bytes, fragment.end_in_packet_bytes);
      release_fragment(fragment);
    } else {
      result.lost_packet_count += is_new_packet;
      result.largest_lost_bytes = std::max(result.largest_lost_bytes, fragment.end_in_packet_bytes);
      lost_fragments_.push_back(fragment);
    }
  }
  return result;
}

void MessageSender::release_fragment(SentFragment& fragment) {
  if (fragment.is_in_window) bulk_bytes_in_flight_ -= fragment.length_bytes;
  release_bytes(*fragment.message, fragment.length_bytes);
  pools_.fragments.destroy(fragment);
}

void MessageSender::release_bytes(OutgoingMessage& message, std::uint32_t byte_count) {
  message.unacknowledged_bytes -= byte_count;
  if (message.unacknowledged_bytes > 0) return;
  held_bytes_ -= get_memory_bytes(message);
  pools_.messages.destroy(message);
}

}  // namespace keel::rpc
