#include "data_plane/shard/read_source.h"

#include <algorithm>

#include "data_plane/shard/origin.h"

namespace keel::shard {

using wire::Result;

Result ReadSource::select_member(const Session& session, const wire::FrameHeader& header,
                                 Sequence repair_layer) {
  member_ = session.member.get();
  if (wire::is_pull(header.type)) {
    if (repair_layer != Sequence{}) select_repair_source(session, repair_layer);
    return Result::kOk;
  }
  is_partial_ = (header.flags & wire::kFlagPartial) != 0;
  if (!is_partial_) return member_->get_protocol().check_read(header);

  store::MemberStore& own_store = member_->get_store();
  complete_through_ = own_store.get_state().settled_through;
  const bool is_witness = member_->get_protocol().is_witness();
  if (session.capability.is_read_only == 0 || (!is_witness && !lacks_origin(own_store)))
    return Result::kOk;

  store::MemberStore* const parent = find_parent_member(session.context.store, own_store);
  if (parent == nullptr) return Result::kBehind;
  parent_ = session.context.members.find_member(parent->get_record().member_id);
  member_ = parent_.get();
  origin_sequence_ = own_store.get_record().origin.sequence;
  // The snapshot is complete, even if its holder never told this member.
  parent->settle(origin_sequence_);
  complete_through_ = std::min(parent->get_state().settled_through, origin_sequence_);
  // A member that has passed the snapshot without keeping it has replaced some of its blocks.
  const bool has_snapshot = parent->select_snapshot(origin_sequence_).sequence == origin_sequence_;
  return has_snapshot || complete_through_ < origin_sequence_ ? Result::kOk : Result::kBehind;
}

// The snapshot's marker shows that the parent's witness has the clone's history. The reply's header
// keeps the state of the session's own member, because the target applies it.
void ReadSource::select_repair_source(const Session& session, Sequence repair_layer) {
  const store::MemberStore& own_store = member_->get_store();
  const Sequence origin_sequence = own_store.get_record().origin.sequence;
  if (session.capability.is_read_only == 0 || !member_->get_protocol().is_witness() ||
      repair_layer < origin_sequence) {
    return;
  }
  store::MemberStore* const parent = find_parent_member(session.context.store, own_store);
  if (parent == nullptr) return;
  parent->settle(origin_sequence);
  if (parent->select_snapshot(origin_sequence).sequence != origin_sequence) return;
  parent_ = session.context.members.find_member(parent->get_record().member_id);
  member_ = parent_.get();
  origin_sequence_ = origin_sequence;
}

// A witness may have dropped blocks during the operation.
void ReadSource::copy_partial_state(wire::FrameHeader& header) const {
  if (!is_partial_) return;
  const store::MemberStore& store = member_->get_store();
  header.settled_through = complete_through_;
  header.delta_base = std::max(store.get_state().delta_base, store.get_record().origin.sequence);
}

}  // namespace keel::shard
