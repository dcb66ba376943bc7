#pragma once

#include "data_plane/shard/shard_context.h"

namespace keel::shard {

// Related replicas in one store share blocks and map pages, but a repair changes only its own
// member. So these list the damage that an operation of `member` has found for its ancestors too,
// whose repairs check it. Other clones are left out, because their repairs would all read one bad
// sector at once. Call them before the result is recorded in `member.corrupt_blocks`: they
// skip what is listed there, so that irreparable damage does not report an intact relative forever.
void report_to_relatives(ShardContext& context, HostedMember& member,
                         const store::ReadOperation& read);
void report_to_relatives(ShardContext& context, HostedMember& member,
                         const store::ListOperation& list);

}  // namespace keel::shard
