#include "data_plane/rpc/message_receiver.h"

#include <vector>

namespace keel::rpc {
namespace {

// These bound the time of an insertion. The largest message in the smallest packets has 80
// fragments, and thus 40 gaps.
constexpr std::size_t kByteRangeCountMax = 128;
constexpr std::size_t kMessageRangeCountMax = 1 << 14;

}  // namespace

void MessageReceiver::clear() {
  move_current_to_backlog();
  if (const auto backlog = std::move(backlog_)) {
    for (const auto& [id, message] : backlog->messages) destroy_message(*message);
  }
  for (NumberSet& numbers : delivered_) numbers = NumberSet{kFirstNumber};
}

std::size_t MessageReceiver::get_memory_bytes(const IncomingMessage& message) {
  constexpr std::size_t kMapNodeBytes = 64;
  return sizeof(IncomingMessage) + 2 * kMapNodeBytes + get_size_bytes(message) +
         message.received_bytes.get_ranges().size() * sizeof(NumberSet::Range);
}

MessageId MessageReceiver::expand_id(bool is_prompt, std::uint32_t low_bits) {
  const Urgency urgency = is_prompt ? Urgency::kPrompt : Urgency::kBulk;
  return {urgency, expand_number(low_bits, get_delivered(urgency).get_first_missing())};
}

bool MessageReceiver::receive_fragments(Bytes fragments, Sink& sink) {
  FragmentHeader header;
  while (take_object(fragments, header) && !fragments.empty()) {
    if (header.length_bytes == 0 || header.length_bytes > fragments.size() ||
        !receive_fragment(header, fragments.first(header.length_bytes), sink)) {
      return false;
    }
    fragments = fragments.subspan(header.length_bytes);
  }
  return delivered_[0].get_ranges().size() + delivered_[1].get_ranges().size() <=
         kMessageRangeCountMax;
}

bool MessageReceiver::receive_fragment(const FragmentHeader& header, Bytes payload, Sink& sink) {
  const std::size_t size_bytes = header.head_bytes + header.data_block_count * kBlockBytes;
  if (header.head_bytes == 0 || header.head_bytes > kHeadBytesMax ||
      header.data_block_count > kChunkBlockCount ||
      header.offset_bytes + payload.size() > size_bytes) {
    return false;
  }
  const MessageId id = expand_id((header.flags & kFragmentPrompt) != 0, header.message_number);
  if (is_delivered(id)) return true;
  const MessageId predecessor =
      (header.flags & kFragmentHasPredecessor) == 0
          ? MessageId{}
          : expand_id((header.flags & kFragmentPromptPredecessor) != 0, header.predecessor_number);

  const bool is_stored =
      (current_ != nullptr && current_->id == id) || (backlog_ && backlog_->messages.contains(id));
  if (payload.size() == size_bytes && !is_stored && is_delivered(predecessor)) {
    deliver_message(id,
                    {.urgency = id.get_urgency(),
                     .head = payload.first(header.head_bytes),
                     .data = payload.subspan(header.head_bytes)},
                    sink);
    deliver_successors(id, sink);
    return true;
  }

  IncomingMessage& message = find_or_create_message(id, predecessor, header);
  if (message.head.size() != header.head_bytes || get_size_bytes(message) != size_bytes)
    return false;
  if (message.received_bytes.get_first_missing() == size_bytes) return true;  // It waits.
  for_each_part(header, MutableBytes{message.head.data(), message.head.size()},
                message.data.get_bytes(), [&](MutableBytes part) {
                  std::memcpy(part.data(), payload.data(), part.size());
                  payload = payload.subspan(part.size());
                });
  held_bytes_ -= get_memory_bytes(message);
  message.received_bytes.insert(header.offset_bytes, header.offset_bytes + header.length_bytes);
  held_bytes_ += get_memory_bytes(message);
  if (message.received_bytes.get_first_missing() < size_bytes)
    return message.received_bytes.get_ranges().size() <= kByteRangeCountMax;

  if (is_delivered(message.predecessor)) {
    deliver_stored_message(message, sink);
    deliver_successors(id, sink);
  } else {
    move_current_to_backlog();
    backlog_->waiting.emplace(message.predecessor, &message);
  }
  return true;
}

MessageReceiver::IncomingMessage& MessageReceiver::find_or_create_message(
    MessageId id, MessageId predecessor, const FragmentHeader& header) {
  if (current_ != nullptr && current_->id == id) return *current_;
  if (backlog_) {
    const auto entry = backlog_->messages.find(id);
    if (entry != backlog_->messages.end()) return *entry->second;
  }
  move_current_to_backlog();
  current_ = &pools_.messages.create();
  current_->id = id;
  current_->predecessor = predecessor;
  current_->head.resize(header.head_bytes, boost::container::default_init);
  if (header.data_block_count > 0)
    current_->data = pools_.buffers.allocate(header.data_block_count);
  held_bytes_ += get_memory_bytes(*current_);
  return *current_;
}

void MessageReceiver::move_current_to_backlog() {
  if (current_ == nullptr) return;
  if (!backlog_) backlog_ = std::make_unique<Backlog>();
  backlog_->messages.emplace(current_->id, current_);
  current_ = nullptr;
}

void MessageReceiver::deliver_message(MessageId id, const Message& message, Sink& sink) {
  get_delivered(id.get_urgency()).insert(id.get_number(), id.get_number() + 1);
  sink.on_message(message);
}

void MessageReceiver::deliver_stored_message(IncomingMessage& message, Sink& sink) {
  if (&message == current_) {
    current_ = nullptr;
  } else {
    backlog_->messages.erase(message.id);
  }
  deliver_message(message.id,
                  {.urgency = message.id.get_urgency(),
                   .head = {message.head.data(), message.head.size()},
                   .data = message.data.get_bytes(),
                   .buffer = &message.data},
                  sink);
  destroy_message(message);
}

void MessageReceiver::deliver_successors(MessageId id, Sink& sink) {
  if (!backlog_) return;
  std::vector<MessageId> delivered_ids{id};
  for (std::size_t index = 0; index < delivered_ids.size(); ++index) {
    const auto [first, last] = backlog_->waiting.equal_range(delivered_ids[index]);
    for (auto entry = first; entry != last; ++entry) {
      delivered_ids.push_back(entry->second->id);
      deliver_stored_message(*entry->second, sink);
    }
    backlog_->waiting.erase(first, last);
  }
  if (backlog_->messages.empty()) backlog_.reset();
}

void MessageReceiver::destroy_message(IncomingMessage& message) {
  held_bytes_ -= get_memory_bytes(message);
  pools_.messages.destroy(message);
}

}  // namespace keel::rpc
