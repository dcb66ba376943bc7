#pragma once

#include <cstdint>
#include <optional>

#include "data_plane/store/member_store.h"
#include "data_plane/wire/messages.h"

namespace keel::replication {

// The rules by which a replica or witness changes its state. They act on the store at once; the
// caller replies to a promise, an append and an accept only after the store has committed.
class Member {
 public:
  explicit Member(store::MemberStore& store) : store_(store) {}

  store::MemberStore& get_store() const { return store_; }
  const MemberState& get_state() const { return store_.get_state(); }
  bool is_witness() const { return store_.get_record().role == MemberRole::kWitness; }
  wire::MemberStatus get_status() const;
  // Returns the index of the write with `sequence`, if the tail has it and it has data.
  std::optional<std::size_t> find_tail_index(Sequence sequence) const;

  // See wire::MemberStatus::is_confirmed.
  void mark_confirmed() { is_confirmed_ = true; }

  bool is_stale(ViewId view_id) const { return view_id < get_state().promised_view_id; }

  // Applies what every message carries: raises the promise, and settles what the sender knows to be
  // settled. Requires !is_stale(header.view_id). Returns whether the promise rose.
  bool apply_header(const wire::FrameHeader& header);

  wire::Result append(ViewId view_id, Sequence previous_sequence, Write write);
  wire::Result stage(ViewId view_id, Write write);
  wire::Result accept(const wire::FrameHeader& header, const wire::AcceptRequest& request);
  // The blocks hold the writes of `range`, so settled_through skips it once it has reached it.
  void skip_forwarded_writes(const wire::FrameHeader& header, const wire::SequenceRange& range);
  // A witness calls this once all replicas have accepted `view_id`. Every later takeover then
  // hears from a replica with a higher accepted view, so it never adopts this tail.
  void leave_quorum(ViewId view_id);
  // A replica calls this once a quorum without it has accepted header.view_id, for that reason.
  void discard_stale_tail(const wire::FrameHeader& header);

  // Whether the blocks hold every write that the holder had settled when it sent `header`.
  wire::Result check_read(const wire::FrameHeader& header) const;
  // Whether the blocks still hold every write above `after_sequence`.
  wire::Result check_pull(Sequence after_sequence) const;

 private:
  // Counts the writes that were staged for the promised view.
  struct Staging {
    std::uint32_t write_count = 0;
    std::uint32_t block_count = 0;
    Sequence last_sequence{};
  };

  Sequence get_last_sequence() const;

  store::MemberStore& store_;
  Staging staging_;
  bool is_confirmed_ = false;
};

}  // namespace keel::replication
