#include "node/origin.h"

namespace keel::node {

bool lacks_origin(const store::MemberStore& member) {
  const store::MemberRecord& record = member.get_record();
  return record.role == store::MemberRole::kReplica &&
         member.get_state().settled_through < record.origin.sequence;
}

void fork_from_origin(store::Store& store, store::MemberStore& member) {
  if (!lacks_origin(member)) return;
  const store::Origin& origin = member.get_record().origin;
  for (store::MemberStore* const parent : store.list_members()) {
    const store::MemberRecord& record = parent->get_record();
    if (record.volume_id != origin.volume_id || record.role != store::MemberRole::kReplica ||
        record.stripe_index != member.get_record().stripe_index) {
      continue;
    }
    // The snapshot is complete, even if its holder never told this replica.
    parent->settle(origin.sequence);
    member.fork_from(*parent);
    if (!lacks_origin(member)) return;
  }
}

}  // namespace keel::node
