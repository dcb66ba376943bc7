#include "controller/logic/volume_verification.h"

#include <tuple>

#include "controller/logic/leases.h"

namespace keel::controller {
namespace {

using Orphans = std::vector<const OrphanRecord*>;

// Leases that reached no member left no trace, so the next epoch skips at least this many. A random
// further distance separates two restores of one backup.
constexpr std::uint64_t kSkippedEpochCount = 1 << 14;

Member make_missing_member(MemberId member_id) {
  return {member_id, kMissingStoreId, /*is_lost=*/true};
}

// Returns those of `found` that could be in one stripe group with `chosen`.
Orphans list_compatible(const ClusterState& state, Orphans found, const Orphans& chosen) {
  const auto get_domain = [&](const OrphanRecord* member) {
    return state.get_store(member->store_id).domain_id;
  };
  const auto is_witness = [](const OrphanRecord* member) { return member->entry.is_witness(); };
  std::erase_if(found, [&](const OrphanRecord* member) {
    return std::ranges::count(chosen, get_domain(member), get_domain) > 0 ||
           std::ranges::count(chosen, is_witness(member), is_witness) ==
               (is_witness(member) ? 1 : 2);
  });
  return found;
}

// `found` may include candidates, and former members whose nodes missed their deletion.
//
// The member with the highest accepted view has every acknowledged write. A takeover may use any
// two members, so a third is chosen only if the second has those writes too, and only if no other
// could be the true one, with which an unknown holder would still have a pair.
Orphans choose_members(const ClusterState& state, const Orphans& found) {
  if (found.empty()) return {};
  Orphans chosen{std::ranges::max(found, {}, [](const OrphanRecord* member) {
    const node::InventoryEntry& entry = member->entry;
    return std::tuple{entry.state.accepted_view_id, entry.last_sequence, !entry.is_witness()};
  })};
  const store::MemberState& newest = chosen.front()->entry.state;
  const auto is_current = [&](const OrphanRecord* member) {
    return member->entry.state.accepted_view_id == newest.accepted_view_id &&
           member->entry.last_sequence >= newest.settled_through;
  };

  const Orphans partners = list_compatible(state, found, chosen);
  if (partners.empty()) return chosen;
  chosen.push_back(std::ranges::max(partners, {}, [&](const OrphanRecord* member) {
    const node::InventoryEntry& entry = member->entry;
    return std::tuple{is_current(member), !entry.is_witness(),
                      entry.last_sequence >= newest.delta_base, entry.state.accepted_view_id,
                      entry.state.settled_through};
  }));

  const Orphans others = list_compatible(state, found, chosen);
  if (is_current(chosen.back()) && others.size() == 1) chosen.push_back(others.front());
  return chosen;
}

void assign_members(const Context& context, VolumeRecord& volume, std::uint32_t stripe_index,
                    Transaction& transaction) {
  const ClusterState& state = context.state;
  auto& members = volume.stripes[stripe_index].members;
  for (Member& member : members) member = make_missing_member(context.generate_id<MemberId>());
  const Orphans found = state.get_orphans().list_stripe_records(volume.volume_id, stripe_index);
  std::uint32_t replica_count = 0;
  for (const OrphanRecord* chosen : choose_members(state, found)) {
    const node::InventoryEntry& entry = chosen->entry;
    members[entry.is_witness() ? wire::kWitnessSlot : replica_count++] = {entry.record.member_id,
                                                                          chosen->store_id};
    transaction.push_back(state.make_write(OrphanTable::get_key(entry.record), std::monostate{}));
  }
}

// A claimed member is gone if its store is, or if the answer to a swap was lost with the database.
// But the holder may also have created it after the store's inventory, so it becomes an orphan.
void confirm_members(const ClusterState& state, VolumeRecord& volume, std::uint32_t stripe_index,
                     Transaction& transaction) {
  for (Member& member : volume.stripes[stripe_index].members) {
    const StoreEntry& store = state.get_store(member.store_id);
    const store::MemberRecord& record = store.members.at(member.member_id);
    const std::string key = OrphanTable::get_key(record);
    if (state.get_key_revision(key) != Revision{}) {
      transaction.push_back(state.make_write(key, std::monostate{}));
      continue;
    }
    if (store.record.is_inventoried)
      transaction.push_back(state.make_write(key, OrphanRecord{member.store_id, {record}}));
    member = make_missing_member(member.member_id);
  }
}

// Returns whether the lease continues, because its holder has claimed it and no member knows a
// later one.
bool verify_lease(const Context& context, VolumeRecord& volume) {
  LeaseRecord& lease = volume.lease;
  LeaseEpoch epoch = lease.epoch;
  for (std::uint32_t index = 0; index < volume.stripes.size(); ++index)
    for (const OrphanRecord* member :
         context.state.get_orphans().list_stripe_records(volume.volume_id, index))
      epoch = std::max(epoch, get_epoch(member->entry.state.promised_view_id));

  const bool is_continued = volume.provenance == Provenance::kClaim && epoch == lease.epoch;
  if (!is_continued) end_lease(volume, /*is_releasable=*/false);
  // With attach_epoch, the agent that made the latest attach can resume it.
  if (epoch > lease.epoch) lease.epoch = lease.attach_epoch = epoch;
  const std::uint64_t floor = to_integer(std::max(epoch, lease.epoch_floor)) + kSkippedEpochCount +
                              context.generate_random() % kSkippedEpochCount;
  lease.epoch_floor = std::min(static_cast<LeaseEpoch>(floor), kLeaseEpochMax);
  return is_continued;
}

}  // namespace

Transaction plan_verification(const Context& context, VolumeRecord volume) {
  const ClusterState& state = context.state;
  const bool is_claimed = verify_lease(context, volume);
  Transaction transaction;
  for (std::uint32_t index = 0; index < volume.stripes.size(); ++index) {
    is_claimed ? confirm_members(state, volume, index, transaction)
               : assign_members(context, volume, index, transaction);
    volume.stripes[index].is_clean = false;
    volume.stripes[index].raise_membership_version();
  }
  volume.provenance = Provenance::kVerified;
  transaction.push_back(state.make_write(std::move(volume)));
  return transaction;
}

}  // namespace keel::controller
