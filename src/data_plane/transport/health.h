#pragma once

#include <cstdint>

namespace keel::transport {

// The states of a member, from the best to the worst.
enum class Health : std::uint8_t {
  kGood,
  kLate,  // See rpc::Verdict for this state, the next and kSilent.
  kStalled,
  kHungMedia,  // The shard reports that its device completes no request.
  kSilent,
  kUnreachable,  // The shard has been late for 3 s, or has ended the last connection.
  kRefused,      // The shard lacks the member or rejects the capability.
};

}  // namespace keel::transport
