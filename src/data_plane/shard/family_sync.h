#pragma once

#include "common/base/timer_queue.h"
#include "data_plane/shard/hosted_member.h"
#include "data_plane/shard/lineage.h"
#include "data_plane/store/store.h"

namespace keel::shard {

struct ShardContext;

// The part of a replica's sync that keeps clones thin: the replica shares the blocks that its
// relatives in the same store already have, and the sync then pulls only the others. Relatives take
// turns, so that the shard pulls each common block once. See journal/clone-sharing.md.
class FamilySync final : public ListNode<FamilySync>, private store::ImportOperation {
 public:
  // `timer` runs whenever the result of has_turn or is_importing may have changed. The object must
  // not be destroyed while is_importing(), unless the whole shard is.
  FamilySync(ShardContext& context, HostedMember& member, Timer& timer);
  ~FamilySync() override;

  // Returns false while an earlier sync on this shard has yet to copy writes that this one needs.
  bool has_turn();
  // The replica has every write up to `sequence`, and its sync copies those above it next.
  void start_pass(Sequence sequence);
  // Imports the relatives' versions up to `sequence`, where the pass ends. Returns false until that
  // is finished, and must then be called again.
  bool import_through(Sequence sequence);
  bool is_importing() const { return is_importing_; }

 private:
  void on_completion() override;
  std::vector<store::ImportSource> select_sources(Sequence sequence) const;
  void inherit_damage();
  void wake_waiting_syncs();

  ShardContext& context_;
  HostedMember& member_;
  Timer& timer_;
  const Lineage lineage_;
  bool is_waiting_ = false;
  bool is_importing_ = false;
};

}  // namespace keel::shard
