#include "front_ends/nbd/writer_exclusion.h"

#include <utility>

namespace keel::nbd {

void WriterExclusion::add_relayed_member(Member& member) {
  if (!std::exchange(member.is_relayed_, true)) candidates_.push_back(member);
}

// A write on the Unix socket shows that its client is alive, so each one excludes. Over TCP only
// the first does, because the later ones may be the backlog of a dead client.
WriterExclusion::Admission WriterExclusion::admit_write(Member& member) {
  if (member.is_relayed_ && !member.ListNode<CandidateTag>::is_linked())
    return Admission::kExcluded;
  if (member.ListNode<ReaderTag>::is_linked()) {
    if (member.reads_.is_stale()) return Admission::kStaleRead;
    member.reads_ = {};
    member.ListNode<ReaderTag>::unlink();
  }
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

void WriterExclusion::record_submission(Member& member, const Request& request) {
  const std::uint64_t end_bytes = request.offset_bytes + request.length_bytes;
  if (request.operation == Operation::kRead || request.operation == Operation::kBlockStatus) {
    const bool is_reader = member.ListNode<ReaderTag>::is_linked();
    if (member.has_written_ || (!is_reader && candidates_.empty())) return;
    member.reads_.record_read(request.offset_bytes, end_bytes);
    if (!is_reader) readers_.push_back(member);
  } else if (member.is_relayed_) {
    for (Member& reader : readers_) reader.reads_.record_write(request.offset_bytes, end_bytes);
  }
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
