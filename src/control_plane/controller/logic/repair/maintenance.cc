#include "control_plane/controller/logic/repair/maintenance.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/leases/leases.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// Calls visitor(volume, stripe, slot) for each member of the node, other than candidates.
void visit_node_members(const ClusterState& state, const NodeEntry& node, auto&& visitor) {
  for (const StoreRecord& store : node.record.stores) {
    for (const auto& [member_id, record] : state.get_store(store.heartbeat.store_id).members) {
      const VolumeRecord& volume = *state.find_volume(record.volume_id);
      const StripeRecord& stripe = volume.stripes[record.stripe_index];
      if (const auto slot = stripe.find_slot(member_id)) visitor(volume, stripe, *slot);
    }
  }
}

// Returns why the stripe cannot do without the member in `slot`, if it cannot.
std::optional<std::string> find_dependency(const Context& context, const VolumeRecord& volume,
                                           const StripeRecord& stripe, std::uint32_t slot) {
  const SlotSet unconfirmed_slots = context.state.list_unconfirmed_slots(volume, stripe);
  for (const std::uint32_t other_slot : stripe.get_layout().get_members().without(slot)) {
    const Member& other = stripe.members[other_slot];
    const StoreEntry& store = context.state.get_store(other.store_id);
    const auto describe_member = [&](std::string_view condition) {
      return fmt::format("its member on node \"{}\" {}", store.node_name, condition);
    };
    if (store.node_name.empty()) return "one of its members was on a removed node";
    if (is_in_maintenance(store)) return describe_member("is in maintenance");
    if (!context.is_live(other)) return describe_member("is down or lost");
    if (store.has_failing_device()) return describe_member("is on a failing device");
    if (unconfirmed_slots.contains(other_slot))
      return describe_member("has restarted, and no holder has confirmed it");
  }
  if (needs_inspection(context.state, stripe)) return "it has corrupt blocks to repair";
  if (stripe.is_clean || (stripe.is_available && stripe.excluded_slots == SlotSet{slot}))
    return std::nullopt;
  return "another of its members is not yet current";
}

}  // namespace

std::optional<std::uint32_t> find_avoided_slot(const ClusterState& state,
                                               const StripeRecord& stripe) {
  for (const std::uint32_t slot : stripe.get_layout().get_members())
    if (is_in_maintenance(state.get_store(stripe.members[slot].store_id))) return slot;
  return std::nullopt;
}

void check_maintenance(const Context& context, const NodeEntry& node) {
  visit_node_members(
      context.state, node,
      [&](const VolumeRecord& volume, const StripeRecord& stripe, std::uint32_t slot) {
        const std::optional<std::string> reason = find_dependency(context, volume, stripe, slot);
        if (!reason) return;
        throw Error(
            StatusCode::kConflict,
            fmt::format("a stripe of volume \"{}\" needs node \"{}\", because {}; retry when "
                        "`keel cluster status` is healthy",
                        volume.name, node.record.name, *reason));
      });
}

std::uint64_t count_dependent_stripes(const Context& context, const NodeEntry& node) {
  // A holder that has not changed a clean quorum by then has failed, or fails over when the node
  // stops.
  const bool awaits_holders =
      context.get_observed_time(node.state_time) < context.policy.holder_timeout;
  std::uint64_t stripe_count = 0;
  visit_node_members(
      context.state, node,
      [&](const VolumeRecord& volume, const StripeRecord& stripe, std::uint32_t slot) {
        const bool is_in_quorum =
            volume.lease.holder_kind != HolderKind::kNone && !stripe.excluded_slots.contains(slot);
        stripe_count +=
            (is_in_quorum && awaits_holders) || find_dependency(context, volume, stripe, slot);
      });
  return stripe_count;
}

}  // namespace keel::controller
