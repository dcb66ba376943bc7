#pragma once

#include <absl/types/span.h>

#include <cstdint>

#include "common/base/buffer_pool.h"
#include "common/base/time.h"

namespace keel::rpc {

// A message is a head of 1 to kHeadBytesMax bytes, and 0 to kChunkBlockCount blocks of data.
inline constexpr std::size_t kHeadBytesMax = 24 << 10;

enum class Urgency : std::uint8_t {
  kBulk,  // It waits for the congestion window and the server's credit.
  // It leaves at once, except as its slack or kFlagLongPath allows. The caller limits the rate of
  // such messages, for example to a volume's reservation, which may thus always have its rate times
  // the round trip in flight.
  kPrompt,
};

// Identifies a message within one direction of an established connection.
class MessageId {
 public:
  MessageId() = default;  // No message.
  MessageId(Urgency urgency, std::uint64_t number)
      : value_(2 * number + static_cast<std::uint64_t>(urgency)) {}

  bool is_valid() const { return value_ != 0; }
  Urgency get_urgency() const { return static_cast<Urgency>(value_ % 2); }
  std::uint64_t get_number() const { return value_ / 2; }

  bool operator==(const MessageId&) const = default;
  bool operator<(const MessageId& other) const { return value_ < other.value_; }

 private:
  std::uint64_t value_ = 0;
};

struct SendOptions {
  Urgency urgency = Urgency::kPrompt;
  // The peer receives the message only after this one. Other messages may overtake each other. A
  // prompt message takes its bulk predecessors past the window.
  MessageId predecessor{};
  // How long the message may wait for others to share its packets. A prompt one waits only while
  // another request of its connection is unanswered.
  Duration slack{};
};

// A received message. It is valid until its handler returns.
struct Message {
  Urgency urgency = Urgency::kPrompt;
  Bytes head;
  Bytes data;
  // If set, it owns `data`, so a handler that keeps the data can share it instead of copying it.
  const Buffer* buffer = nullptr;
};

// The concatenation of these parts is the head of a message.
using HeadParts = absl::Span<const Bytes>;

}  // namespace keel::rpc
