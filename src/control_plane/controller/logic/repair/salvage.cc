#include "control_plane/controller/logic/repair/salvage.h"

#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/placement/placement.h"
#include "control_plane/controller/logic/repair/replacement.h"
#include "control_plane/controller/logic/volume_backups/backup_catalog.h"
#include "control_plane/controller/logic/volume_backups/backup_jobs.h"
#include "control_plane/controller/logic/volumes/clones.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

bool is_lost(const Context& context, const Member& member) {
  return get_member_urgency(context, member) == Urgency::kLoss;
}

std::optional<std::uint32_t> find_surviving_slot(const Context& context,
                                                 const StripeRecord& stripe) {
  const SlotSet slots =
      stripe.get_layout().get_replicas() & stripe.filter_slots([&](const Member& replica) {
        return context.is_reachable(replica) && !is_lost(context, replica);
      });
  const SlotSet current_slots = slots - stripe.excluded_slots;
  return (current_slots.empty() ? slots : current_slots).find_first();
}

// Both remaining replicas may have been lost during a conversion, whose removed replica then
// survives. It counts as stale, and the witness may have dropped writes that it lacks.
StripeRecord reinstate_removed_replica(const Context& context, StripeRecord stripe) {
  if (!stripe.keeps_removed_replica() || !is_lost(context, stripe.members[0]) ||
      !is_lost(context, stripe.members[1]))
    return stripe;
  stripe.members[0] = stripe.replaced_member.take_value().value().member;
  stripe.members[kTwoCopies.get_witnesses().front()].is_lost = true;
  stripe.excluded_slots = {0};
  return stripe;
}

// Only witnesses are replaced at once, and only until a majority exists, which then includes every
// survivor. That takes at least one, on which a restore relies.
void replace_lost_members(const Context& context, Placer& placer, VolumeRecord& volume,
                          std::uint32_t stripe_index) {
  StripeRecord& stripe = volume.stripes[stripe_index];
  stripe = reinstate_removed_replica(context, stripe);
  const QuorumLayout layout = stripe.get_layout();
  const Member survivor = stripe.members[find_surviving_slot(context, stripe).value()];
  SlotSet lost_slots = stripe.filter_slots(std::bind_front(is_lost, std::cref(context)));
  stripe.candidate.reset();
  stripe.leaving_slots.reset();
  // A witness need not avoid the failure domains of the lost members.
  for (const std::uint32_t slot : lost_slots) stripe.members[slot] = survivor;
  while (layout.is_majority(lost_slots)) {
    const std::uint32_t slot = (lost_slots & layout.get_witnesses()).front();
    const std::optional<StoreId> store_id =
        placer.place_replacement(volume, stripe_index, slot, /*is_urgent=*/true);
    if (!store_id) {
      throw Error(StatusCode::kInsufficientCapacity,
                  fmt::format("stripe {} of volume \"{}\" needs a witness, but no store in another "
                              "failure domain has room; add a node",
                              stripe_index, volume.name));
    }
    stripe.members[slot] = {context.generate_id<MemberId>(), *store_id};
    lost_slots.erase(slot);
  }
  for (const std::uint32_t slot : lost_slots)
    stripe.members[slot] = {context.generate_id<MemberId>(), kMissingStoreId, /*is_lost=*/true};
  stripe.excluded_slots = lost_slots;
  stripe.is_clean = false;
  stripe.member_progress.clear();
  stripe.confirmed_generations = {};
  stripe.raise_membership_version();
}

std::vector<api::LostStripe> list_record_stripes(const Context& context,
                                                 const VolumeRecord& volume) {
  std::vector<api::LostStripe> lost_stripes;
  for (std::uint32_t index = 0; index < volume.stripes.size(); ++index) {
    const StripeRecord stripe = reinstate_removed_replica(context, volume.stripes[index]);
    if (!stripe.get_layout().is_majority(
            stripe.filter_slots(std::bind_front(is_lost, std::cref(context)))))
      continue;
    api::LostStripe& lost = lost_stripes.emplace_back();
    lost.stripe_index = index;
    if (volume.is_predecessor()) lost.predecessor = volume.name;
    const std::optional<std::uint32_t> slot = find_surviving_slot(context, stripe);
    if (!slot) continue;
    lost.node_name = context.state.get_store(stripe.members[*slot].store_id).node_name;
    lost.is_stale = stripe.excluded_slots.contains(*slot);
    for (const auto& [snapshot_id, snapshot] : context.state.get_snapshots(volume.volume_id)) {
      if (lost.is_stale && snapshot_id > stripe.replicated_snapshot_id)
        lost.doubtful_snapshots.push_back(snapshot.name);
    }
  }
  return lost_stripes;
}

Transaction plan_record_salvage(const Context& context, const VolumeRecord& current) {
  std::vector<api::LostStripe> stripes = list_record_stripes(context, current);
  std::erase_if(stripes, [](const api::LostStripe& stripe) { return !stripe.node_name; });
  if (stripes.empty()) return {};
  VolumeRecord volume = current;
  Placer placer(context);
  for (const api::LostStripe& stripe : stripes)
    replace_lost_members(context, placer, volume, stripe.stripe_index);
  // The tenant must not continue on a disk whose contents may have changed.
  volume.lease.standby.reset();
  revoke_attachment(volume);
  return {context.state.make_write(std::move(volume)), context.state.make_admission_write()};
}

}  // namespace

std::vector<api::LostStripe> list_lost_stripes(const Context& context, const VolumeRecord& volume) {
  check_writable(volume);
  check_not_being_restored(context.state, volume);
  std::vector<api::LostStripe> stripes;
  for (const VolumeRecord* record : context.state.list_lineage(volume))
    std::ranges::move(list_record_stripes(context, *record), std::back_inserter(stripes));
  return stripes;
}

Transaction plan_salvage(const Context& context, const VolumeRecord& current) {
  check_writable(current);
  // The job would continue after the writes that are lost.
  check_not_being_restored(context.state, current);
  for (const VolumeRecord* record : context.state.list_lineage(current)) {
    Transaction writes = plan_record_salvage(context, *record);
    if (writes.empty()) continue;
    Transaction invalidation =
        plan_base_invalidation(context.state, current.tenant, current.get_lineage_id());
    return invalidation.empty() ? writes : invalidation;
  }
  return {};
}

}  // namespace keel::controller
