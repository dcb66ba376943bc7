#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "common/model/member_list.h"
#include "data_plane/qos/comparison/selectable_scheduler.h"
#include "data_plane/shard/damage_table.h"
#include "data_plane/shard/hosted_member.h"
#include "data_plane/shard/lineage.h"
#include "data_plane/shard/member_survey.h"
#include "data_plane/wire/capability.h"

namespace keel::shard {

// The members of one shard, and what the shard grants each of them: a base share, credit and space.
class MemberTable {
 public:
  MemberTable(store::Store& store, qos::SelectableScheduler& scheduler, const TimerQueue& timers,
              const qos::CostModel& cost_model)
      : store_(store),
        scheduler_(scheduler),
        timers_(timers),
        replica_cost_percent_(cost_model.get_replica_cost_percent()),
        damage_table_(store) {}

  // Returns null if the store does not have the member.
  std::shared_ptr<HostedMember> find_member(MemberId member_id);
  // Like find_member, but creates a member that is newer than the store's list, and applies the
  // capability's QoS settings. The capability must be verified.
  std::shared_ptr<HostedMember> open_member(MemberId member_id, const wire::Capability& capability);
  bool is_confirmed(MemberId member_id) const;
  // Until a capability opens the member, its lineage ends at its origin.
  Lineage get_lineage(const store::MemberStore& member) const;
  bool may_be_read_only(const store::MemberStore& member) const;
  // See Shard::reconcile_members.
  void reconcile(const MemberList& list);
  // Calls fork_from_origin, and reports the parent's damage for `member` too.
  void fork_member(store::MemberStore& member);

  DamageTable& get_damage_table() { return damage_table_; }
  // Reports the result of Store::take_lost_ranges.
  void collect_lost_ranges();
  // Related replicas share blocks and map pages, but a repair changes only its own member. So this
  // reports `damaged_extents` of `member` for each replica that may share them.
  void report_to_relatives(const store::MemberStore& member,
                           std::span<const Extent> damaged_extents);

  void set_serving(HostedMember& member, bool is_serving);

  // Returns false, and takes nothing, if the member's clients ignore their credit windows.
  [[nodiscard]] bool take_credit(HostedMember& member, std::uint32_t credit);
  void return_credit(HostedMember& member, std::uint32_t credit);
  std::uint32_t get_credit_window() const;

  // Whether the member's holder must sequence no more data. `freed_block_count` counts as free.
  bool is_full(HostedMember& member, std::uint64_t freed_block_count = 0);
  std::optional<TimePoint> find_holder_request_time(VolumeId volume_id) const;

  // See Shard::set_witness_space.
  void set_witness_space(std::uint64_t size_bytes);

  // See Shard::take_usage and Shard::restrict_lease.
  std::vector<qos::LeaseUsage> take_usage();
  void restrict_lease(const qos::LeaseRestriction& lease);

  // See Shard::advance_survey.
  void advance_survey(MemberSurvey& survey, std::size_t member_count_max);

 private:
  std::shared_ptr<HostedVolume> find_volume(VolumeId volume_id) const;
  void create_if_new(MemberId member_id, const wire::Capability& capability);
  void count_witness_blocks(HostedMember& member);
  void survey_member(const store::MemberStore& member_store, MemberSurvey& survey);
  void delete_member(MemberId member_id);
  void update_policy(HostedVolume& volume);

  store::Store& store_;
  qos::SelectableScheduler& scheduler_;
  const TimerQueue& timers_;
  const std::uint32_t replica_cost_percent_;
  DamageTable damage_table_;
  std::map<MemberId, std::shared_ptr<HostedMember>> members_;
  std::map<VolumeId, std::weak_ptr<HostedVolume>> volumes_;
  IntrusiveList<HostedVolume, HostedVolume> used_volumes_;  // Since the last take_usage().
  std::size_t read_only_member_count_ = 0;  // They get no writes, and admission books no space.
  std::uint32_t busy_member_count_ = 0;     // Those with unanswered credit.
  TimePoint measurement_time_;
  std::uint64_t witness_block_count_ = 0;  // The sum of excess_block_count.
  std::uint64_t witness_block_count_max_ = UINT64_MAX;
};

}  // namespace keel::shard
