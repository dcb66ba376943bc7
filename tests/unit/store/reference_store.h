#pragma once

#include <map>
#include <vector>

#include "data_plane/store/member_store.h"

namespace keel::store {

struct ReferenceWrite {
  Extent extent;
  std::uint64_t content_seed = 0;
};

// What the comments of MemberStore promise, in memory.
class ReferenceMember {
 public:
  explicit ReferenceMember(MemberRole role) : role_(role) {}

  void settle(Sequence sequence);
  void advance(Sequence sequence);
  void raise_delta_base(Sequence sequence);
  void accept_view(ViewId view_id, const std::vector<ReferenceWrite>& staged_writes);
  void merge(const ReferenceWrite& write, bool is_repair, Sequence layer = kLiveLayer);
  void advance_to_snapshot(const Extent& marker);
  void set_retention(const SnapshotRetention& retention);
  void fork_from(const ReferenceMember& parent, Sequence origin);

  // Copies from `stored_extents`, the store's listing of `layer`, each range in which it has no
  // extent or an older trim, if get_sequence_min allows that. Returns the count of those ranges.
  // The listing lacks the extents up to `after_sequence`.
  unsigned adopt_omitted_trims(Sequence layer, const std::vector<Extent>& stored_extents,
                               Sequence after_sequence = {});

  // The lowest sequence that StoreOptions::omits_empty_trims allows the block to have.
  Sequence get_sequence_min(Sequence layer, std::uint64_t block_index) const;
  MemberRole get_role() const { return role_; }
  BlockInfo read_block(Sequence layer, std::uint64_t block_index) const;
  // The result is in the form of join_extents.
  std::vector<Extent> list_extents(Sequence layer, Sequence after_sequence,
                                   std::uint64_t first_block = 0,
                                   std::uint64_t end_block = kStripeBlockCountMax) const;

  MemberState state;
  std::vector<ReferenceWrite> tail;
  std::map<Sequence, SnapshotId> snapshot_ids;

 private:
  struct Piece : ReferenceWrite {
    // The highest sequence of its writes, except for a replica's trims from the tail. A stale
    // replica needs that write or a later one to replace its data.
    Sequence sequence_min{};
  };
  // Each piece holds from its key, a block index, up to the next key.
  using BlockMap = std::map<std::uint64_t, Piece>;

  void apply_write(const ReferenceWrite& write, bool is_repair, Sequence layer, bool may_omit);
  void add_snapshot(const Extent& marker);
  Sequence select_layer(Sequence layer) const;
  bool is_visible(const ReferenceWrite& write) const;
  bool is_in_tail(Sequence sequence) const;

  MemberRole role_;
  SnapshotRetention retention_;
  std::map<Sequence, BlockMap> layers_{{kLiveLayer, BlockMap{{0, {}}, {kStripeBlockCountMax, {}}}}};
};

struct ReferenceStore {
  std::uint64_t generation = 0;
  Revision reconciled_revision{};
  std::map<MemberId, ReferenceMember> members;
};

// Joins adjacent extents of one sequence and kind, whatever their size.
std::vector<Extent> join_extents(const std::vector<Extent>& extents);

}  // namespace keel::store
