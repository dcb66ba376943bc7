#include "data_plane/shard/origin.h"

namespace keel::shard {
namespace {

bool is_parent_member(const MemberRecord& parent, const MemberRecord& clone) {
  return parent.volume_id == clone.origin.volume_id && parent.stripe_index == clone.stripe_index;
}

bool is_parent_replica(const MemberRecord& parent, const MemberRecord& clone) {
  return is_parent_member(parent, clone) && parent.role == MemberRole::kReplica;
}

}  // namespace

bool lacks_origin(const store::MemberStore& member) {
  const MemberRecord& record = member.get_record();
  return record.role == MemberRole::kReplica &&
         member.get_state().settled_through < record.origin.sequence;
}

void fork_from_origin(store::Store& store, store::MemberStore& member) {
  if (!lacks_origin(member)) return;
  const Origin& origin = member.get_record().origin;
  for (store::MemberStore* const parent : store.list_members()) {
    if (!is_parent_replica(parent->get_record(), member.get_record())) continue;
    // The snapshot is complete, even if its holder never told this replica.
    parent->settle(origin.sequence);
    member.fork_from(*parent);
    if (!lacks_origin(member)) return;
  }
}

store::MemberStore* find_parent_member(store::Store& store, const store::MemberStore& member) {
  const MemberRecord& record = member.get_record();
  store::MemberStore* best = nullptr;
  for (store::MemberStore* const parent : store.list_members()) {
    if (is_parent_member(parent->get_record(), record) &&
        parent->get_record().role == record.role &&
        (best == nullptr ||
         parent->get_state().settled_through > best->get_state().settled_through))
      best = parent;
  }
  return best;
}

store::MemberStore* find_snapshot_replica(store::Store& store, store::MemberStore& member,
                                          Sequence sequence) {
  if (member.select_snapshot(sequence).sequence == sequence) return &member;
  if (sequence > member.get_record().origin.sequence) return nullptr;
  for (store::MemberStore* const parent : store.list_members()) {
    if (!is_parent_replica(parent->get_record(), member.get_record())) continue;
    if (store::MemberStore* const replica = find_snapshot_replica(store, *parent, sequence))
      return replica;
  }
  return nullptr;
}

}  // namespace keel::shard
