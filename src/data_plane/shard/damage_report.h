#pragma once

#include <optional>

#include "data_plane/shard/shard_context.h"

// These report the damage that an operation of a member has found: for that member, and if it is
// new, for the relatives that may share it.

namespace keel::shard {

enum class Finder : std::uint8_t {
  kReader,      // A client or a sync, which needs a CorruptionId.
  kBackground,  // The scrubber, or a sync's listing of its target.
  // A repair of this member or of another one. It finds irreparable damage again in each round,
  // which must not report an intact relative forever.
  kRepair,
};

// Also gives each corrupt or lost block in `read` the state kCorrupt, and its CorruptionId in place
// of the checksum.
void report_damage(ShardContext& context, HostedMember& member, store::ReadOperation& read,
                   Finder finder);
// Returns nothing if `list` has no lost extent.
std::optional<wire::CorruptionId> report_damage(ShardContext& context, HostedMember& member,
                                                const store::ListOperation& list, Finder finder);
// `read` is of the write in the tail that has `sequence`.
void report_tail_damage(ShardContext& context, HostedMember& member,
                        const store::ReadOperation& read, Sequence sequence);

}  // namespace keel::shard
