#include "front_ends/nbd/writer_exclusion.h"

#include <algorithm>
#include <utility>

namespace keel::nbd {
namespace {

bool is_read(const Request& request) {
  return request.operation == Operation::kRead || request.operation == Operation::kBlockStatus;
}

}  // namespace

void WriterExclusion::add_relayed_member(Member& member, const exports::Volume& volume) {
  member.lease_return_count_ = volume.get_lease_return_count();
  if (!std::exchange(member.is_relayed_, true)) candidates_.push_back(member);
}

// A write on the Unix socket shows that its client is alive, so each one excludes. Over TCP only
// the first does, because the later ones may be the backlog of a dead client.
WriterExclusion::Admission WriterExclusion::admit_write(Member& member, TimePoint now) {
  if (member.is_relayed_ && !member.ListNode<CandidateTag>::is_linked())
    return Admission::kExcluded;
  // Either this client is dead and the later one its successor, or the reverse. Only one may write.
  if (member.is_relayed_ && has_later_candidate(member)) {
    member.wait_deadline_ = std::min(member.wait_deadline_, now + kWaitTimeout);
    // It stays a candidate, because an earlier write of it may still wait for its submission.
    return now < member.wait_deadline_ ? Admission::kWaiting : Admission::kExcluded;
  }
  member.wait_deadline_ = kNever;
  const bool is_first_write = !std::exchange(member.has_written_, true);
  if (candidates_.empty() || (member.is_relayed_ && !is_first_write)) return Admission::kAdmitted;
  if (!member.has_hung_up()) {
    exclude_other_members(member);
  } else if (member.is_relayed_) {
    member.ListNode<CandidateTag>::unlink();
    return Admission::kExcluded;
  }
  return Admission::kAdmitted;
}

bool WriterExclusion::changes_foreign_read(const Member& member, const Request& request) {
  return member.is_relayed_ && !is_read(request) &&
         member.foreign_reads_.overlaps_range(request.offset_bytes,
                                              request.offset_bytes + request.length_bytes);
}

// In standby the write still fetches the lease, so a live client's next connection can write.
bool WriterExclusion::changes_data_after_standby(const Member& member, const Request& request,
                                                 const exports::Volume& volume) {
  return member.is_relayed_ && !is_read(request) &&
         member.lease_return_count_ != volume.get_lease_return_count();
}

void WriterExclusion::record_submission(const Member& member, const Request& request) {
  if (!is_read(request)) return;
  for (Member& candidate : candidates_) {
    if (&candidate != &member && candidate.is_negotiated()) {
      candidate.foreign_reads_.record_read(request.offset_bytes,
                                           request.offset_bytes + request.length_bytes);
    }
  }
}

bool WriterExclusion::has_later_candidate(const Member& member) const {
  return std::any_of(
      std::next(candidates_.iterator_to(member)), candidates_.end(),
      [](const Member& later) { return later.is_negotiated() && !later.has_hung_up(); });
}

// A later connection that is still in its handshake has sent no write, and may replace `writer`.
void WriterExclusion::exclude_other_members(const Member& writer) {
  bool is_earlier = writer.is_relayed_;
  for (auto next = candidates_.begin(); next != candidates_.end();) {
    Member& member = *next++;
    if (&member == &writer) {
      is_earlier = false;
    } else if (is_earlier || member.is_negotiated()) {
      member.ListNode<CandidateTag>::unlink();
      if (member.has_written_) member.on_replacement();
    }
  }
}

}  // namespace keel::nbd
