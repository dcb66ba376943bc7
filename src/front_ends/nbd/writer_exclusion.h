#pragma once

#include <cstdint>

#include "common/base/intrusive_list.h"
#include "front_ends/nbd/read_set.h"
#include "keel/request.h"

namespace keel::nbd {

// Keeps the writes of a dead TCP client from following those of its successor. They cannot be told
// from a live client's, so at most one TCP connection of an export writes, and only until another
// connection does. See journal/bugs/delayed-tcp-write-replaces-successor.md.
class WriterExclusion {
 public:
  struct CandidateTag;
  struct ReaderTag;

  // The state of one connection.
  class Member : public ListNode<CandidateTag>, public ListNode<ReaderTag> {
   public:
    virtual ~Member() = default;

    virtual bool is_negotiated() const = 0;
    virtual bool has_hung_up() const = 0;
    // Another connection has replaced this one as the writer. It must submit nothing more.
    virtual void on_replacement() = 0;

   private:
    friend class WriterExclusion;

    bool is_relayed_ = false;
    bool has_written_ = false;
    ReadSet reads_;  // Empty after the first write.
  };

  // Unless its write is admitted, the connection must end.
  enum class Admission : std::uint8_t {
    kAdmitted,
    kExcluded,   // Another connection has started to write.
    kStaleRead,  // The write may depend on data that a dead client has changed since.
  };

  // Marks `member` as a TCP connection, during its handshake.
  void add_relayed_member(Member& member);
  // Call it when the header of a write or trim arrives. It may be repeated.
  Admission admit_write(Member& member);
  // Call it when the volume has accepted `request`.
  void record_submission(Member& member, const Request& request);

 private:
  void exclude_other_members(const Member& writer);

  IntrusiveList<Member, CandidateTag> candidates_;  // TCP members that may write, the oldest first.
  IntrusiveList<Member, ReaderTag> readers_;        // Those with reads_.
};

}  // namespace keel::nbd
