#pragma once

#include <algorithm>
#include <memory>

#include "data_plane/shard/session.h"

namespace keel::shard {

// The member and the layer that answer a read or a listing. That is the session's own member,
// except for a read-only clone's request with wire::kFlagPartial: its members have no blocks unless
// they have forked, so the parent's member in the same store answers. The parent's witness also
// answers the pulls of that clone's repairs, if it has the snapshot.
class ReadSource {
 public:
  // Call it directly before the store's operation starts. Returns kOk if that may start.
  // `repair_layer` is the layer that a repair pulls from, and zero for any other request.
  wire::Result select_member(const Session& session, const wire::FrameHeader& header,
                             Sequence repair_layer);

  HostedMember& get_member() const { return *member_; }
  // Returns `own_layer` unless the parent's member answers.
  Sequence select_layer(Sequence own_layer) const {
    return is_parent() ? origin_sequence_ : own_layer;
  }
  bool is_partial() const { return is_partial_; }

  // Returns whether the blocks or extents of the completed operation may be sent. The capability
  // does not cover the parent's writes after the snapshot.
  bool can_send(const auto& results) const {
    const auto is_covered = [&](const auto& result) { return result.sequence <= origin_sequence_; };
    return !is_parent() || (!member_->is_deleted() && std::ranges::all_of(results, is_covered));
  }
  // Sets the state that the reply to a completed operation reports, if is_partial().
  void copy_partial_state(wire::FrameHeader& header) const;

 private:
  bool is_parent() const { return origin_sequence_ != Sequence{}; }
  void select_repair_source(const Session& session, Sequence repair_layer);

  HostedMember* member_ = nullptr;  // The session's, or parent_.
  std::shared_ptr<HostedMember> parent_;
  bool is_partial_ = false;
  Sequence origin_sequence_{};   // Zero unless member_ is the parent's.
  Sequence complete_through_{};  // At the start of the operation.
};

}  // namespace keel::shard
