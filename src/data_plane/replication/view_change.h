#pragma once

#include <array>
#include <cstdint>

#include "data_plane/replication/recovery.h"
#include "data_plane/replication/write_path.h"

namespace keel::replication {

// Has the members of a proposed quorum replace their tails with the holder's unsettled writes. A
// member that is behind first syncs from another one.
//
// The tail of a bypassed replica also has the writes that it missed, and that of a rejoining one
// the forwarded writes that it has not answered. It then differs from the other members only in not
// knowing that those are settled, which the next header tells it.
class ViewChange {
 public:
  // Proposes `quorum` under the group's next view_id. The unsettled writes must not change until
  // the view is accepted or abandoned.
  ViewChange(StripeGroup& group, WritePath& writes, Recovery& recovery, const Bypass& bypass,
             Quorum quorum, qos::Priority priority);

  // Sends what the members' credit allows.
  void send_requests();
  // Requires a reply in this view from a member of the quorum. Returns false if the view has
  // failed.
  [[nodiscard]] bool handle_reply(MemberLink& link, const wire::Frame& frame);

  bool is_accepted() const;
  // Returns when the first sync started, or kNever.
  TimePoint get_sync_time() const { return sync_time_; }
  // Returns the highest delta_base of a member that has accepted.
  Sequence get_delta_base() const { return delta_base_; }

 private:
  enum class Step : std::uint8_t {
    kStaging,
    kAccepting,
    kBehind,
    kSyncing,
    kAcceptingAfterSync,
    kAccepted
  };

  struct MemberProgress {
    Step step = Step::kStaging;
    std::shared_ptr<const Bypass::MissedWrites> missed_writes;  // Only a replay has them.
    // A replay starts above its last_sequence. The range is empty unless the replica rejoins.
    wire::SequenceRange forwarded_range;
    OperationList::const_iterator next_write;
    std::uint64_t staged_write_count = 0;

    bool is_replaying() const {
      return missed_writes && staged_write_count < missed_writes->size();
    }
  };

  void prepare_replay(const MemberLink& link, const Bypass& bypass);
  // Returns whether all writes are staged.
  bool stage_writes(MemberLink& link);
  void send_accept(MemberLink& link, Step step);
  // Members sync one at a time. Returns false if every possible source is behind too.
  bool start_next_sync();

  StripeGroup& group_;
  WritePath& writes_;
  Recovery& recovery_;
  const qos::Priority priority_;
  TimePoint sync_time_ = kNever;
  Sequence delta_base_{};
  std::array<MemberProgress, kSlotCount> members_;
};

}  // namespace keel::replication
