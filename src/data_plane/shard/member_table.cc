#include "data_plane/shard/member_table.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "data_plane/shard/family_tree.h"
#include "data_plane/shard/origin.h"
#include "data_plane/shard/space_limits.h"

namespace keel::shard {
namespace {

// The credit that the busy members share, which bounds the shard's queued data to about 64 MiB.
constexpr std::uint32_t kShardCredit = 16384;
// Far above what a holder and the peers that it directs use together.
constexpr std::uint32_t kMemberCreditMax = 8 * wire::kCreditWindowMax;

// The holder's curve decides what conforms. The shard's is wider, because a stall makes requests
// arrive together, and only bounds what a false claim gains.
constexpr std::uint32_t kArrivalCurveScale = 2;

// In a nearly full store, a witness stops at this size, so that it leaves the rest to replicas.
constexpr std::uint64_t kSmallWitnessBlockCount = 1024;

}  // namespace

std::shared_ptr<HostedMember> MemberTable::find_member(MemberId member_id) {
  store::MemberStore* const member_store = store_.find_member(member_id);
  if (member_store == nullptr) return nullptr;
  auto& member = members_[member_id];
  if (!member) member = std::make_shared<HostedMember>(*member_store, timers_.get_time());
  return member;
}

bool MemberTable::is_confirmed(MemberId member_id) const {
  const auto entry = members_.find(member_id);
  return entry != members_.end() && entry->second->get_protocol().get_status().is_confirmed != 0;
}

std::shared_ptr<HostedMember> MemberTable::open_member(MemberId member_id,
                                                       const wire::Capability& capability) {
  const wire::MemberLocation location{member_id, store_.get_store_id()};
  if (std::ranges::count(capability.members, location) != 1) return nullptr;
  create_if_new(member_id, capability);
  auto member = find_member(member_id);
  if (!member) return nullptr;
  fork_member(member->get_store());
  member->ancestors = capability.ancestors;
  member->is_writable = capability.is_read_only == 0;
  read_only_member_count_ -= std::exchange(member->is_read_only, !member->is_writable) ? 1 : 0;
  read_only_member_count_ += member->is_read_only ? 1 : 0;

  if (!member->volume) {
    auto& entry = volumes_[capability.volume_id];
    member->volume = entry.lock();
    if (!member->volume) entry = member->volume = std::make_shared<HostedVolume>();
  }
  HostedVolume& volume = *member->volume;
  volume.volume_id = capability.volume_id;
  if (capability.lease_epoch > volume.lease_epoch) {
    volume.lease_epoch = capability.lease_epoch;
    volume.counters = {};
    scheduler_.reset_counters(volume.flow);
  }
  if (capability.issued_revision >= volume.issued_revision) {
    volume.issued_revision = capability.issued_revision;
    volume.settings = capability.qos;
    volume.arrival_curve.set_settings(capability.qos, kArrivalCurveScale);
    volume.stripe_count = capability.stripe_count;
    volume.layout = capability.get_layout();
    scheduler_.select_algorithm(capability.qos.algorithm);
    update_policy(volume);
  }
  member->stripe_block_count = std::max(
      member->stripe_block_count, StripeLayout{capability.stripe_count}.count_stripe_blocks(
                                      capability.stripe_index, capability.volume_block_count));
  const SlotSet source_slots =
      capability.get_layout().get_replicas().without(capability.replaced_slot);
  member->is_rebuild_source = capability.has_candidate() &&
                              !capability.get_layout().is_witness(capability.replaced_slot) &&
                              capability.members[source_slots.front()] == location;
  if (!member->get_protocol().is_witness()) set_serving(*member, true);
  return member;
}

Lineage MemberTable::get_lineage(const store::MemberStore& member) const {
  const MemberRecord& record = member.get_record();
  const auto entry = record.origin == Origin{} ? members_.end() : members_.find(record.member_id);
  return {record, entry == members_.end() ? Ancestors{} : entry->second->ancestors};
}

bool MemberTable::may_be_read_only(const store::MemberStore& member) const {
  const MemberRecord& record = member.get_record();
  if (member.get_state().settled_through > record.origin.sequence) return false;
  const auto entry = members_.find(record.member_id);
  return entry == members_.end() || !entry->second->is_writable;
}

void MemberTable::create_if_new(MemberId member_id, const wire::Capability& capability) {
  if (store_.find_member(member_id) != nullptr ||
      capability.issued_revision <= store_.get_reconciled_revision()) {
    return;
  }
  const auto is_in_slot = [&](std::uint32_t slot) {
    return capability.members[slot].member_id == member_id;
  };
  const QuorumLayout layout = capability.get_layout();
  const bool is_witness =
      std::ranges::any_of(layout.get_witnesses(), is_in_slot) ||
      (is_in_slot(kCandidateSlot) && layout.is_witness(capability.replaced_slot));
  store_.create_member({.member_id = member_id,
                        .volume_id = capability.volume_id,
                        .stripe_index = capability.stripe_index,
                        .role = is_witness ? MemberRole::kWitness : MemberRole::kReplica,
                        .known_revision = capability.issued_revision,
                        .origin = capability.origin});
}

void MemberTable::reconcile(const MemberList& list) {
  const auto& [revision, records, deleted_member_ids, retentions] = list;
  if (revision <= store_.get_reconciled_revision()) return;
  absl::flat_hash_set<MemberId> listed_ids;
  listed_ids.reserve(records.size());
  for (const MemberRecord& record : records) {
    listed_ids.insert(record.member_id);
    if (store_.find_member(record.member_id) == nullptr) fork_member(store_.create_member(record));
  }
  // Clones come first, because this list may also delete their origins.
  if (!retentions.empty() || !deleted_member_ids || !deleted_member_ids->empty()) {
    for (store::MemberStore* const member : store_.list_members()) fork_member(*member);
  }
  for (const auto& [member_id, retention] : retentions) {
    if (store::MemberStore* const member = store_.find_member(member_id))
      member->set_retention(retention);
  }
  // The revision precedes the deletions in the log. Otherwise a crash between them would let an old
  // capability create a deleted member again, without its promise.
  store_.set_reconciled_revision(revision);
  if (deleted_member_ids) {
    for (const MemberId member_id : *deleted_member_ids)
      if (store_.find_member(member_id) != nullptr) delete_member(member_id);
  } else {
    for (const store::MemberStore* const member : store_.list_members()) {
      const MemberRecord& record = member->get_record();
      if (record.known_revision <= revision && !listed_ids.contains(record.member_id)) {
        delete_member(record.member_id);
      }
    }
  }
  store_.request_commit();
}

void MemberTable::delete_member(MemberId member_id) {
  if (auto entry = members_.extract(member_id)) {
    HostedMember& member = *entry.mapped();
    const VolumeId volume_id = member.get_store().get_record().volume_id;
    set_serving(member, false);
    witness_block_count_ -= member.excess_block_count;
    read_only_member_count_ -= member.is_read_only ? 1 : 0;
    member.mark_deleted();
    if (member.volume.use_count() == 1) volumes_.erase(volume_id);
  }
  store_.delete_member(member_id);
}

void MemberTable::set_serving(HostedMember& member, bool is_serving) {
  if (member.is_serving == is_serving) return;
  member.is_serving = is_serving;
  member.volume->serving_member_count += is_serving ? 1 : -1;
  update_policy(*member.volume);
}

void MemberTable::update_policy(HostedVolume& volume) {
  // A witness gets its share before it is in a pair, for the view change that puts it there.
  const double share = static_cast<double>(std::max(volume.serving_member_count, 1U)) /
                       std::max(volume.stripe_count, 1U);
  scheduler_.set_policy(
      volume.flow,
      qos::make_shard_policy(volume.settings, std::min(share, 1.0), replica_cost_percent_),
      timers_.get_time());
}

bool MemberTable::take_credit(HostedMember& member, std::uint32_t credit) {
  if (member.unanswered_credit + credit > kMemberCreditMax) return false;
  if (member.unanswered_credit == 0) ++busy_member_count_;
  member.unanswered_credit += credit;
  link_once(used_volumes_, *member.volume);
  return true;
}

void MemberTable::return_credit(HostedMember& member, std::uint32_t credit) {
  member.unanswered_credit -= credit;
  if (member.unanswered_credit == 0) --busy_member_count_;
}

std::uint32_t MemberTable::get_credit_window() const {
  return std::clamp(kShardCredit / (busy_member_count_ + 1), wire::kCreditWindowMin,
                    wire::kCreditWindowMax);
}

void MemberTable::set_witness_space(std::uint64_t size_bytes) {
  witness_block_count_max_ = size_bytes / kBlockBytes;
}

void MemberTable::count_witness_blocks(HostedMember& member) {
  if (!member.get_protocol().is_witness()) return;
  const std::uint64_t quota = member.stripe_block_count / kWitnessQuotaDivisor;
  // The store counts an overwritten block twice until the next checkpoint.
  const store::MemberStore& store = member.get_store();
  const std::uint64_t block_count_max =
      member.stripe_block_count * (store.get_snapshot_count() + 1);
  const std::uint64_t excess =
      std::clamp(store.get_allocated_block_count(), quota, block_count_max) - quota;
  witness_block_count_ += excess - std::exchange(member.excess_block_count, excess);
}

bool MemberTable::is_full(HostedMember& member, std::uint64_t freed_block_count) {
  count_witness_blocks(member);
  if (member.excess_block_count > 0 && witness_block_count_ > witness_block_count_max_) return true;
  const store::StoreUsage usage = store_.get_usage();
  const bool is_large_witness =
      member.get_protocol().is_witness() &&
      member.get_store().get_allocated_block_count() > kSmallWitnessBlockCount;
  const std::uint64_t reserved_block_count = get_reserved_block_count(
      members_.size() - read_only_member_count_, usage.capacity_block_count, is_large_witness);
  return usage.free_block_count + freed_block_count < reserved_block_count;
}

std::vector<qos::LeaseUsage> MemberTable::take_usage() {
  std::vector<qos::LeaseUsage> leases;
  while (!used_volumes_.empty()) {
    HostedVolume& volume = take_front(used_volumes_);
    std::optional<qos::Usage> usage = volume.flow.take_usage();
    if (!usage) continue;
    // Each member counts half of a write's shifted service, and a quorum may have all but one.
    usage->shifted_us /= volume.layout.get_copy_count() - 1;
    leases.push_back({volume.volume_id, volume.lease_epoch, *usage});
  }
  return leases;
}

std::shared_ptr<HostedVolume> MemberTable::find_volume(VolumeId volume_id) const {
  const auto entry = volumes_.find(volume_id);
  return entry == volumes_.end() ? nullptr : entry->second.lock();
}

std::optional<TimePoint> MemberTable::find_holder_request_time(VolumeId volume_id) const {
  const auto volume = find_volume(volume_id);
  return volume ? volume->holder_request_time : std::nullopt;
}

void MemberTable::restrict_lease(const qos::LeaseRestriction& lease) {
  const auto volume = find_volume(lease.volume_id);
  if (volume && volume->lease_epoch == lease.lease_epoch) {
    scheduler_.set_restriction(volume->flow, lease.restriction, timers_.get_time());
  }
}

void MemberTable::advance_survey(MemberSurvey& survey, std::size_t member_count_max) {
  const auto members = store_.list_members_from(survey.next_member_id, member_count_max);
  for (const store::MemberStore* const member : members) survey_member(*member, survey);
  survey.is_complete = members.size() < member_count_max;
  if (!survey.is_complete) return;
  const TimePoint now = timers_.get_time();
  survey.activity_interval = now - std::exchange(measurement_time_, now);
  damage_table_.erase_deleted_members();
  survey.corrupt_member_ids = damage_table_.list_member_ids();
  damage_table_.save_ranges();
}

void MemberTable::fork_member(store::MemberStore& member) {
  fork_from_origin(store_, member);
  collect_lost_ranges();
}

void MemberTable::collect_lost_ranges() {
  for (const store::LostRange& range : store_.take_lost_ranges()) {
    if (range.parent_id != MemberId{}) {
      damage_table_.inherit_damage(range.member_id, range.parent_id);
      continue;
    }
    damage_table_.report_range(range.member_id, DamageKind::kLost,
                               {range.first_block, range.end_block});
    const store::MemberStore* const member = store_.find_member(range.member_id);
    if (member == nullptr || range.page_sequence == Sequence{}) continue;
    const Extent extent{range.page_sequence, range.first_block, range.end_block - range.first_block,
                        ExtentKind::kLost};
    report_to_relatives(*member, {&extent, 1});
  }
}

void MemberTable::report_to_relatives(const store::MemberStore& member,
                                      std::span<const Extent> damaged_extents) {
  if (damaged_extents.empty()) return;
  const MemberRecord& record = member.get_record();
  if (record.role != MemberRole::kReplica) return;
  const std::vector<store::MemberStore*> stored_members = store_.list_members();
  FamilyTree tree;
  for (const store::MemberStore* const other : stored_members) tree.add_member(other->get_record());
  for (const auto& [member_id, other] : members_)
    if (other->volume) tree.add_ancestors(other->get_store().get_record(), other->ancestors);

  for (const store::MemberStore* const other : stored_members) {
    const MemberRecord& relative = other->get_record();
    if (relative.role != MemberRole::kReplica || relative.stripe_index != record.stripe_index ||
        other == &member) {
      continue;
    }
    for (const Extent& extent : damaged_extents) {
      if (!tree.may_share_write(record.volume_id, relative.volume_id, extent.sequence)) continue;
      damage_table_.report_range(relative.member_id, get_damage_kind(extent),
                                 {extent.first_block, extent.get_end_block()});
    }
  }
}

void MemberTable::survey_member(const store::MemberStore& member_store, MemberSurvey& survey) {
  const MemberId member_id = member_store.get_record().member_id;
  survey.next_member_id = get_successor(member_id);
  const std::uint64_t allocated_bytes = member_store.get_allocated_block_count() * kBlockBytes;
  if (member_store.get_record().role == MemberRole::kWitness) {
    survey.sizes.witness_bytes += allocated_bytes;
  } else {
    survey.sizes.replica_bytes += allocated_bytes;
    survey.replica_sizes.push_back({member_id, allocated_bytes});
  }

  const auto entry = members_.find(member_id);
  if (entry == members_.end()) return;
  HostedMember& member = *entry->second;
  count_witness_blocks(member);  // A checkpoint frees a witness's blocks without any request.
  survey.sizes.syncing_bytes += member.syncing_bytes;
  if (member.is_rebuild_source) {
    ++survey.sizes.source_count;
    survey.sizes.source_bytes += allocated_bytes;
  }

  if (!member.volume) return;
  const std::uint32_t delta = member.volume->counters.delta;
  const std::uint32_t volume_block_count = delta - std::exchange(member.measured_delta, delta);
  if (member.dispatched_block_count == 0) return;
  survey.activities.push_back({member_id, member.volume->settings.reservation_iops,
                               std::exchange(member.dispatched_block_count, 0), volume_block_count,
                               std::exchange(member.queue_time, {})});
}

}  // namespace keel::shard
