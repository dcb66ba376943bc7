#pragma once

#include <map>
#include <vector>

#include "data_plane/shard/block_ranges.h"
#include "data_plane/store/store.h"

namespace keel::shard {

using store::DamageKind;

// `extent` is lost, or its data is corrupt.
inline DamageKind get_damage_kind(const Extent& extent) {
  return extent.kind == ExtentKind::kLost ? DamageKind::kLost : DamageKind::kCorrupt;
}

// The blocks of each member of a store that may be damaged in any of its layers. A member counts as
// corrupt while it has such blocks. Only a repair that has checked a block removes it, so neither a
// size limit nor a restart does. See journal/bugs/known-damage-is-forgotten.md.
class DamageTable {
 public:
  // Ascends with each report to the table.
  enum class ReportNumber : std::uint64_t {};

  struct Damage {
    BlockRanges& get_ranges(DamageKind kind) { return kind == DamageKind::kLost ? lost : corrupt; }
    const BlockRanges& get_ranges(DamageKind kind) const {
      return kind == DamageKind::kLost ? lost : corrupt;
    }

    BlockRanges lost;
    BlockRanges corrupt;
    ReportNumber report_number{};
    ReportNumber loss_number{};  // Of the last report that added to `lost`.
    // The writes of the tail up to it may be corrupt. A repair reads them only once they are
    // settled.
    Sequence tail_sequence{};
  };

  // Starts with the list that the store has saved.
  explicit DamageTable(store::Store& store);

  bool has_damage(MemberId member_id) const { return members_.contains(member_id); }
  // The result is valid until the next call of a non-const method.
  const Damage& get_damage(MemberId member_id) const;
  std::vector<MemberId> list_member_ids() const;

  void report_range(MemberId member_id, DamageKind kind, const BlockRange& range);
  void report_tail_block(MemberId member_id, std::uint64_t block, Sequence sequence);
  // `member_id` has come to share blocks of `source_id`.
  void inherit_damage(MemberId member_id, MemberId source_id);

  // A repair has checked `range` in all layers, and left `damaged_ranges`. Does nothing if the
  // member has had a report since `report_number`, because that may concern a layer that was
  // checked.
  void complete_check(MemberId member_id, DamageKind kind, const BlockRange& range,
                      const BlockRanges& damaged_ranges, ReportNumber report_number);
  // Drops the members that the store no longer has.
  void erase_deleted_members();

  // Passes the table to the store, whose checkpoints save it.
  void save_ranges();
  // Must precede each step of a checkpoint, which may drop the log record of a report.
  void save_new_ranges();

 private:
  store::Store& store_;
  std::map<MemberId, Damage> members_;  // No entry is without ranges.
  ReportNumber last_report_number_{};
  bool has_new_range_ = false;
};

}  // namespace keel::shard
