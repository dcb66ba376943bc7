#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <utility>

#include "data_plane/shard/damage_table.h"
#include "data_plane/wire/corruption_id.h"

namespace keel::shard {

// Identifies the failures of one member's reads. A holder takes a failure for final once its
// identifier has outlasted a round of repair.
class CorruptionIds {
 public:
  // At least this many of the blocks whose readers needed an identifier last keep it.
  static constexpr std::size_t kRetainedCountMin = 2048;

  // `first_id` should differ from the identifiers that the member used before a restart.
  explicit CorruptionIds(wire::CorruptionId first_id) : last_id_(first_id) {}

  // Whether `block` has an identifier in any layer.
  bool has_block(std::uint64_t block) const;
  // Whether that version of `block` has one in `layer`.
  bool has_version(std::uint64_t block, Sequence layer, Sequence sequence) const;

  // If the list is full, only a reader that `needs_id` displaces entries. Others then get zero.
  wire::CorruptionId add_block(std::uint64_t block, Sequence layer, Sequence sequence,
                               bool needs_id);
  void erase_block(std::uint64_t block, Sequence layer) { entries_.erase({block, layer}); }
  // Forgets the blocks for which `extent` is at least as new as the corrupt version.
  void record_repair(const Extent& extent, Sequence layer);
  void erase_deleted_layers(const store::MemberStore& store);

  // All lost blocks have one identifier, which changes with `loss_number`.
  wire::CorruptionId get_loss_id(DamageTable::ReportNumber loss_number);
  // After some lost blocks were repaired, the failure of the others is not yet final.
  void renew_loss_id() { loss_id_ = allocate_id(); }

  // Returns the identifier to report for a failure of `operation` that has `id`.
  wire::CorruptionId get_reported_id(const store::Operation& operation, wire::CorruptionId id);

 private:
  static constexpr std::size_t kEntryCountMax = 2 * kRetainedCountMin;

  struct Entry {
    Sequence sequence{};
    wire::CorruptionId id{};
    std::uint64_t request_number = 0;  // Of the last read that needed `id`, if any.
  };

  wire::CorruptionId allocate_id();

  absl::btree_map<std::pair<std::uint64_t, Sequence>, Entry> entries_;  // By block and layer.
  wire::CorruptionId loss_id_{};
  DamageTable::ReportNumber loss_number_{};
  wire::CorruptionId last_id_;
  std::uint64_t requested_block_count_ = 0;
};

}  // namespace keel::shard
