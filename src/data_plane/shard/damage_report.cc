#include "data_plane/shard/damage_report.h"

#include <vector>

namespace keel::shard {
namespace {

// The damage that one operation has found.
class DamageReport {
 public:
  DamageReport(ShardContext& context, HostedMember& member, Finder finder)
      : members_(context.members), member_(member), finder_(finder) {}

  // `extent` is lost, or is one corrupt block. An `is_new_version` is passed on even if the member
  // lists its block, since that may be for another version, or a gap that the list has closed.
  void add_extent(const Extent& extent, bool is_new_version = false) {
    DamageTable& table = members_.get_damage_table();
    const DamageKind kind = get_damage_kind(extent);
    const BlockRange range{extent.first_block, extent.get_end_block()};
    const bool is_listed = table.get_damage(get_member_id()).get_ranges(kind).contains(range);
    if (!is_listed || is_new_version) new_extents_.push_back(extent);
    if (!is_listed || finder_ != Finder::kRepair) table.report_range(get_member_id(), kind, range);
  }

  void report_to_relatives() { members_.report_to_relatives(member_.get_store(), new_extents_); }

  wire::CorruptionId get_loss_id() {
    return member_.corruption_ids.get_loss_id(
        members_.get_damage_table().get_damage(get_member_id()).loss_number);
  }

 private:
  MemberId get_member_id() { return member_.get_store().get_record().member_id; }

  MemberTable& members_;
  HostedMember& member_;
  const Finder finder_;
  std::vector<Extent> new_extents_;
};

}  // namespace

void report_damage(ShardContext& context, HostedMember& member, store::ReadOperation& read,
                   Finder finder) {
  DamageReport report(context, member, finder);
  CorruptionIds& ids = member.corruption_ids;
  for (std::uint32_t index = 0; index < read.block_count; ++index) {
    const std::uint64_t block = read.block_indexes[index];
    BlockInfo& info = read.blocks[index];
    wire::CorruptionId id{};
    if (info.state != BlockState::kCorrupt) {
      ids.erase_block(block, read.layer);
      if (info.state != BlockState::kLost) continue;
      report.add_extent({info.sequence, block, 1, ExtentKind::kLost});
      id = report.get_loss_id();
    } else if (finder == Finder::kRepair) {
      report.add_extent({info.sequence, block, 1});
    } else {
      report.add_extent({info.sequence, block, 1},
                        !ids.has_version(block, read.layer, info.sequence));
      id = ids.add_block(block, read.layer, info.sequence, finder == Finder::kReader);
    }
    info = wire::make_corrupt_block_info(info.sequence, ids.get_reported_id(read, id));
  }
  report.report_to_relatives();
}

std::optional<wire::CorruptionId> report_damage(ShardContext& context, HostedMember& member,
                                                const store::ListOperation& list, Finder finder) {
  DamageReport report(context, member, finder);
  bool has_lost_extent = false;
  for (const Extent& extent : list.extents) {
    if (extent.kind != ExtentKind::kLost) continue;
    report.add_extent(extent);
    has_lost_extent = true;
  }
  if (!has_lost_extent) return std::nullopt;
  report.report_to_relatives();
  return member.corruption_ids.get_reported_id(list, report.get_loss_id());
}

void report_tail_damage(ShardContext& context, HostedMember& member,
                        const store::ReadOperation& read, Sequence sequence) {
  for (std::uint32_t index = 0; index < read.block_count; ++index) {
    if (read.blocks[index].state != BlockState::kCorrupt) continue;
    context.members.get_damage_table().report_tail_block(member.get_store().get_record().member_id,
                                                         read.block_indexes[index], sequence);
  }
}

}  // namespace keel::shard
