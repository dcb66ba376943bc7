#include "data_plane/rpc/failure_detector.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "common/base/assert.h"

namespace keel::rpc {
namespace {

// A stall of the client may begin between the quorum's answers and the suspect's, which counts
// once.
constexpr std::uint32_t kStalledRoundCount = 2;
constexpr std::uint32_t kFailedRoundCount = 4;
constexpr Duration kGraceTimeMax = 8 * ClientConnection::kTimeoutMin;

// Most silences end soon after the timeout, and then need no probes of the others. Those of a busy
// server are frequent, and the probes of all its clients would overload the others too.
Duration get_grace_time(const ClientConnection& suspect) {
  // The delays of a long path have a heavy tail. See journal/bugs/probe-storm.md.
  if (suspect.is_path_long()) return suspect.get_timeout();
  const Duration time = suspect.get_timeout() / 4;
  return std::max(time, std::min(time * (1 << suspect.get_recent_silence_count()), kGraceTimeMax));
}

// Returns the time in which `suspect` and the quickest quorum of the others usually answer.
Duration get_round_timeout(const ClientConnection& suspect,
                           std::span<ClientConnection* const> members, std::size_t quorum_count) {
  boost::container::static_vector<Duration, FailureDetector::kMemberCountMax> timeouts;
  for (const ClientConnection* const member : members) {
    if (member != nullptr && member != &suspect) timeouts.push_back(member->get_timeout());
  }
  Duration timeout = suspect.get_timeout();
  for (; quorum_count > 0 && !timeouts.empty(); --quorum_count) {
    const auto lowest = std::min_element(timeouts.begin(), timeouts.end());
    timeout = std::max(timeout, *lowest);
    timeouts.erase(lowest);
  }
  return timeout;
}

}  // namespace

TimePoint FailureDetector::update(std::span<ClientConnection* const> members,
                                  std::size_t quorum_count, TimePoint now) {
  KEEL_ASSERT(members.size() <= kMemberCountMax);
  TimePoint deadline = kNever;
  for (std::size_t index = 0; index < members.size(); ++index)
    deadline = std::min(deadline, update_member(index, members, quorum_count, now));
  return deadline;
}

TimePoint FailureDetector::update_member(std::size_t index,
                                         std::span<ClientConnection* const> members,
                                         std::size_t quorum_count, TimePoint now) {
  Suspicion& suspicion = suspicions_[index];
  ClientConnection* const suspect = members[index];
  if (suspect == nullptr || !suspect->is_late()) {
    suspicion = {};
    return kNever;
  }
  const auto has_answered = [&](const ClientConnection* member) {
    return member != nullptr && member != suspect &&
           member->get_answered_probe_time(suspect->is_blocked()) >= suspicion.round_start;
  };
  if (suspicion.late_since != suspect->get_late_since()) {
    suspicion = {
        .late_since = suspect->get_late_since(),
        .round_start = std::max(now, suspect->get_overdue_time() + get_grace_time(*suspect))};
  }
  const auto is_timely = [](const ClientConnection* member) {
    return member != nullptr && !member->is_late();
  };
  const bool has_quorum =
      std::cmp_greater_equal(std::ranges::count_if(members, is_timely), quorum_count);
  const Duration long_round = failure_timeout_ / kFailedRoundCount;
  // The end of an outage starts the rounds anew. Busy members are often late for a shorter time.
  if (!std::exchange(suspicion.has_quorum, has_quorum) && has_quorum &&
      suspicion.is_round_overdue && now > suspicion.round_start + long_round) {
    suspicion.round_start = now;
    suspicion.round_length = {};
  }
  suspicion.has_exited |= has_quorum && suspect->has_server_exited();
  if (get_verdict(index) == Verdict::kFailed) return kNever;
  if (const TimePoint round_end = suspicion.round_start + suspicion.round_length; now < round_end)
    return round_end;
  // If this core has not run for a while, the answers are waiting in its socket.
  if (suspicion.round_length > Duration{} && suspect->has_unread_input() &&
      !std::exchange(suspicion.is_deferred, true))
    return now + qos::CoreScheduler::kStepCost / 2;
  suspicion.is_deferred = false;
  // That is the time of two rounds, which a busy quorum may take much longer to answer.
  if (now >= suspicion.late_since + 3 * suspect->get_timeout() &&
      std::ranges::any_of(members, has_answered))
    suspect->check_listener();
  if (suspicion.round_length == Duration{}) {
    suspicion.round_start = now;
  } else if (std::cmp_greater_equal(std::ranges::count_if(members, has_answered), quorum_count)) {
    if (!suspicion.is_round_overdue) {
      ++suspicion.missed_round_count;
      suspicion.missed_time += suspicion.round_length;
      if (get_verdict(index) == Verdict::kFailed) return kNever;
      // The last round ends with the failure_timeout.
      suspicion.round_length =
          std::min(2 * suspicion.round_length,
                   std::max(failure_timeout_ - suspicion.missed_time, long_round));
    }
    suspicion.round_start = now;
  }
  suspicion.is_round_overdue = suspicion.round_start < now;
  if (suspicion.is_round_overdue && now < suspicion.probe_time) return suspicion.probe_time;
  suspicion.round_length =
      std::max(suspicion.round_length, get_round_timeout(*suspect, members, quorum_count));
  // The suspect is probed too, because its own timer may have backed off during an outage.
  for (ClientConnection* const member : members) {
    if (member != nullptr && !has_answered(member)) member->request_probe(suspect->is_blocked());
  }
  suspicion.probe_time =
      now + std::max(suspicion.round_length, std::min(now - suspicion.round_start, kSweepInterval));
  return suspicion.probe_time;
}

Verdict FailureDetector::get_verdict(std::size_t member_index) const {
  const Suspicion& suspicion = suspicions_[member_index];
  if (suspicion.late_since == kNever) return Verdict::kGood;
  if (suspicion.has_exited || (suspicion.missed_round_count >= kFailedRoundCount &&
                               suspicion.missed_time >= failure_timeout_)) {
    return Verdict::kFailed;
  }
  if (!suspicion.has_quorum) return Verdict::kUnknown;
  return suspicion.missed_round_count < kStalledRoundCount ? Verdict::kLate : Verdict::kStalled;
}

}  // namespace keel::rpc
