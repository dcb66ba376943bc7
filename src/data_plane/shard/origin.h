#pragma once

#include "data_plane/store/store.h"

namespace keel::shard {

// Whether `member` is a replica of a clone that has yet to share or copy the blocks of its origin.
bool lacks_origin(const store::MemberStore& member);

// If lacks_origin(member), forks it from a replica of its parent in `store`.
void fork_from_origin(store::Store& store, store::MemberStore& member);

// Returns the parent's member in `store` that has the role of `member` and is the most advanced, or
// null if there is none.
store::MemberStore* find_parent_member(store::Store& store, const store::MemberStore& member);

// Returns the replica that has the snapshot with `sequence`: `member` or an ancestor. Else null.
store::MemberStore* find_snapshot_replica(store::Store& store, store::MemberStore& member,
                                          Sequence sequence);

}  // namespace keel::shard
