#pragma once

#include <array>
#include <span>

#include "data_plane/rpc/client_connection.h"

namespace keel::rpc {

// The states of a member, from the best to the worst.
enum class Verdict : std::uint8_t {
  kGood,
  kUnknown,  // It is late, but so are too many others to tell why.
  kLate,     // Hedge its reads.
  kStalled,  // Bypass it.
  kFailed,   // Leave it out of the next view.
};

// Judges the members of one group by each other. While one is late, all are probed in rounds of
// doubling length. A round counts against the late member only if a quorum has answered in time,
// and the next starts only after its answers. So if all are silent, because the client's own link
// or core stalls, that costs a member at most one round. See journal/one-transport.md.
class FailureDetector {
 public:
  static constexpr std::size_t kMemberCountMax = 8;

  // A member has failed once at least four rounds that add up to `failure_timeout` count against
  // it, or once its host refuses TCP after the time of two rounds.
  explicit FailureDetector(Duration failure_timeout) : failure_timeout_(failure_timeout) {}

  // Call it when a member's connection reports an event other than a reply, and at the time that it
  // returns, which may be kNever. `quorum_count` other members must answer for a round to count.
  // Null members are absent.
  TimePoint update(std::span<ClientConnection* const> members, std::size_t quorum_count,
                   TimePoint now);
  Verdict get_verdict(std::size_t member_index) const;

 private:
  struct Suspicion {
    TimePoint late_since = kNever;
    TimePoint round_start;
    TimePoint probe_time;  // Of the next repetition within the round.
    Duration round_length{};
    Duration missed_time{};
    std::uint32_t missed_round_count = 0;
    bool has_quorum = false;        // Enough other members are not late.
    bool has_exited = false;        // See ClientConnection::has_server_exited.
    bool is_deferred = false;       // The end of the round waits for the input of this core.
    bool is_round_overdue = false;  // The quorum did not answer in time, so the round is void.
  };

  TimePoint update_member(std::size_t index, std::span<ClientConnection* const> members,
                          std::size_t quorum_count, TimePoint now);

  Duration failure_timeout_;
  std::array<Suspicion, kMemberCountMax> suspicions_;
};

}  // namespace keel::rpc
