#pragma once

#include <cstdint>

#include "common/base/intrusive_list.h"
#include "common/base/time.h"
#include "front_ends/exports/volume.h"
#include "front_ends/nbd/read_set.h"
#include "keel/request.h"

namespace keel::nbd {

// Keeps the writes of a dead TCP client from following the reads and writes of its successor. They
// cannot be told from a live client's, and only a handshake shows that a client is alive. So a TCP
// connection may write only until another connection may have taken over, and then its client must
// reconnect. Read-only connections take no part. See
// journal/bugs/delayed-tcp-write-replaces-successor.md.
class WriterExclusion {
 public:
  struct CandidateTag;

  // The state of one connection.
  class Member : public ListNode<CandidateTag> {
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
    TimePoint wait_deadline_ = kNever;      // Of the write that has Admission::kWaiting.
    ReadSet foreign_reads_;                 // What other connections have read since its handshake.
    std::uint64_t lease_return_count_ = 0;  // The volume's, at the end of the handshake.
  };

  enum class Admission : std::uint8_t {
    kAdmitted,
    kWaiting,   // A later TCP connection is open, and may close soon. Ask again.
    kExcluded,  // The connection must end.
  };

  // How long a write waits for the end of a later connection, such as that of nbdinfo.
  static constexpr Duration kWaitTimeout = 1s;

  // Marks `member` as a TCP connection. Call it for each message of its handshake.
  void add_relayed_member(Member& member, const exports::Volume& volume);
  // Call it when the header of a write or trim arrives. It may be repeated.
  Admission admit_write(Member& member, TimePoint now);
  // Returns whether `request` would change data that another connection has read since the
  // handshake of `member`, perhaps after its client's death. The connection must then end.
  static bool changes_foreign_read(const Member& member, const Request& request);
  // Returns likewise whether `request` would change data although another host has had the lease.
  static bool changes_data_after_standby(const Member& member, const Request& request,
                                         const exports::Volume& volume);
  // Call it when the volume has accepted `request`.
  void record_submission(const Member& member, const Request& request);

 private:
  bool has_later_candidate(const Member& member) const;
  void exclude_other_members(const Member& writer);

  IntrusiveList<Member, CandidateTag> candidates_;  // TCP members that may write, the oldest first.
};

}  // namespace keel::nbd
