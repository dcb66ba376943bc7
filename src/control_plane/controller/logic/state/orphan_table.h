#pragma once

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include "control_plane/controller/logic/state/records.h"

namespace keel::controller {

using Orphans = std::vector<const OrphanRecord*>;

// The OrphanRecords by their keys, in which those of one stripe are adjacent.
class OrphanTable {
 public:
  static std::string get_key(const MemberRecord& member) {
    return fmt::format("{}{:016x}", get_key_prefix(member.volume_id, member.stripe_index),
                       to_integer(member.member_id));
  }

  void insert_record(const std::string& key, const OrphanRecord& record) {
    records_[key] = record;
    store_members_[record.store_id][record.entry.record.member_id] = record.entry.record;
  }
  // Returns the record, which must exist.
  OrphanRecord erase_record(const std::string& key) {
    OrphanRecord record = std::move(records_.extract(key).mapped());
    store_members_[record.store_id].erase(record.entry.record.member_id);
    return record;
  }

  const auto& get_records() const { return records_; }

  Orphans list_volume_records(VolumeId volume_id) const {
    return list_records(get_key_prefix(volume_id));
  }
  Orphans list_stripe_records(VolumeId volume_id, std::uint32_t stripe_index) const {
    return list_records(get_key_prefix(volume_id, stripe_index));
  }

  // Returns the highest view that any member of the volume has promised.
  ViewId find_promised_view_id(VolumeId volume_id) const {
    ViewId view_id{};
    for (const OrphanRecord* member : list_volume_records(volume_id))
      view_id = std::max(view_id, member->entry.state.promised_view_id);
    return view_id;
  }

  std::size_t count_store_members(StoreId store_id) const {
    return store_members_.contains(store_id) ? store_members_.at(store_id).size() : 0;
  }

  void visit_store_members(StoreId store_id, auto&& visitor) const {
    if (!store_members_.contains(store_id)) return;
    for (const auto& [member_id, member] : store_members_.at(store_id)) visitor(member);
  }

 private:
  static std::string get_key_prefix(VolumeId volume_id, std::uint32_t stripe_index) {
    return fmt::format("{}{}/", get_key_prefix(volume_id), stripe_index);
  }
  static std::string get_key_prefix(VolumeId volume_id) {
    return fmt::format("{}{:016x}/", kOrphanKeyPrefix, to_integer(volume_id));
  }

  Orphans list_records(const std::string& prefix) const {
    Orphans records;
    for (auto entry = records_.lower_bound(prefix);
         entry != records_.end() && entry->first.starts_with(prefix); ++entry)
      records.push_back(&entry->second);
    return records;
  }

  absl::btree_map<std::string, OrphanRecord> records_;
  absl::btree_map<StoreId, absl::btree_map<MemberId, MemberRecord>> store_members_;
};

}  // namespace keel::controller
