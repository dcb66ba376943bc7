#include "data_plane/shard/shared_corruption.h"

#include <algorithm>
#include <vector>

namespace keel::shard {
namespace {

bool is_listed(const CorruptBlocks& corrupt_blocks, const Extent& damaged) {
  if (damaged.kind != ExtentKind::kLost)
    return std::ranges::binary_search(corrupt_blocks.select_batch(damaged.first_block),
                                      damaged.first_block);
  const auto range = corrupt_blocks.find_lost_range(damaged.first_block);
  return range && range->first_block == damaged.first_block &&
         range->end_block >= damaged.get_end_block();
}

// Each of `damaged_extents` is lost, or is one corrupt block.
void report_extents(ShardContext& context, HostedMember& member,
                    std::vector<Extent>& damaged_extents) {
  std::erase_if(damaged_extents,
                [&](const Extent& damaged) { return is_listed(member.corrupt_blocks, damaged); });
  if (damaged_extents.empty() || member.get_protocol().is_witness()) return;
  const Lineage lineage = context.members.get_lineage(member.get_store());
  for (const store::MemberStore* const relative : context.store.list_members()) {
    const MemberRecord& record = relative->get_record();
    if (record.role != MemberRole::kReplica || !lineage.has_ancestor(record.volume_id)) continue;
    const Sequence shared_sequence =
        std::min(lineage.find_shared_sequence(context.members.get_lineage(*relative)),
                 relative->get_state().settled_through);
    if (shared_sequence == Sequence{}) continue;
    CorruptBlocks& corrupt_blocks = context.members.find_member(record.member_id)->corrupt_blocks;
    // A read of the live layer would erase the entry of a block that was overwritten since.
    const Sequence snapshot = relative->select_snapshot(shared_sequence).sequence;
    for (const Extent& damaged : damaged_extents) {
      if (damaged.sequence > shared_sequence) continue;
      corrupt_blocks.restore_range(
          {.first_block = damaged.first_block,
           .lost_block_count = damaged.kind == ExtentKind::kLost ? damaged.block_count : 0U,
           .layer = snapshot == Sequence{} ? kLiveLayer : snapshot,
           .sequence = damaged.sequence});
    }
  }
}

}  // namespace

void report_to_relatives(ShardContext& context, HostedMember& member,
                         const store::ReadOperation& read) {
  std::vector<Extent> damaged_extents;
  for (std::uint32_t index = 0; index < read.block_count; ++index) {
    const BlockInfo& block = read.blocks[index];
    if (block.state == BlockState::kCorrupt) {
      damaged_extents.push_back({block.sequence, read.block_indexes[index], 1});
    } else if (block.state == BlockState::kLost) {
      damaged_extents.push_back({block.sequence, read.block_indexes[index], 1, ExtentKind::kLost});
    }
  }
  if (!damaged_extents.empty()) report_extents(context, member, damaged_extents);
}

void report_to_relatives(ShardContext& context, HostedMember& member,
                         const store::ListOperation& list) {
  std::vector<Extent> damaged_extents;
  for (const Extent& extent : list.extents)
    if (extent.kind == ExtentKind::kLost) damaged_extents.push_back(extent);
  report_extents(context, member, damaged_extents);
}

}  // namespace keel::shard
