#include "control_plane/controller/logic/monitoring/repair_waits.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/repair/stall_tracker.h"
#include "control_plane/controller/logic/state/needed_orphans.h"

namespace keel::controller {
namespace {

// Each may take a search of all stores. The members that can leave do, so the others come first
// eventually.
constexpr std::size_t kExaminedMemberCountMax = 4;

std::optional<std::string> describe_stall(const Context& context, const VolumeRecord& volume,
                                          const StripeRecord& stripe) {
  if (volume.is_reader || (stripe.is_clean && !stripe.candidate) || !can_copy(context, stripe))
    return std::nullopt;
  const ClusterState& state = context.state;
  TimePoint progress_time =
      std::max(state.get_repair_start_time(volume.volume_id), get_copy_time(state, stripe));
  visit_members(stripe, [&](const Member& member, std::uint32_t) {
    progress_time = std::max(progress_time, state.get_store(member.store_id).return_time);
  });
  if (context.get_observed_time(progress_time) < StallTracker::kStallTimeout) return std::nullopt;
  return fmt::format(
      "its repair has copied nothing for over {} s; check its holder, its nodes' disks, and the "
      "network between them",
      StallTracker::kStallTimeout / 1s);
}

std::optional<std::string> describe_replacement_wait(const Context& context,
                                                     const VolumeRecord& volume,
                                                     std::size_t stripe_index, std::uint32_t slot) {
  const StripeRecord& stripe = volume.stripes[stripe_index];
  if (volume.is_reader || stripe.candidate) return std::nullopt;
  if (!can_replace(context, stripe, slot))
    return "a replacement waits for another member, which is down or in maintenance";
  const Context trial_context = context.without_random_numbers();
  Placer placer(trial_context);
  placer.place_replacement(volume, stripe_index, slot,
                           get_member_urgency(context, stripe.members[slot]) == Urgency::kLoss);
  if (placer.get_missing_capacity().empty()) return std::nullopt;
  return fmt::format("a replacement waits for {}; add nodes, or delete volumes",
                     placer.get_missing_capacity());
}

}  // namespace

std::optional<std::string> describe_repair_wait(const Context& context, const VolumeRecord& volume,
                                                std::size_t stripe_index) {
  const StripeRecord& stripe = volume.stripes[stripe_index];
  for (const std::uint32_t slot : stripe.get_layout().get_members()) {
    if (get_member_urgency(context, stripe.members[slot]) != Urgency::kLoss) continue;
    if (auto wait = describe_replacement_wait(context, volume, stripe_index, slot)) return wait;
  }
  return describe_stall(context, volume, stripe);
}

std::uint64_t count_drained_members(const ClusterState& state, const StoreEntry& store) {
  return store.count_members() + count_needed_orphans(state, store.get_id());
}

std::optional<std::string> describe_drain_wait(const Context& context, const StoreEntry& store) {
  std::size_t examined_count = 0;
  for (const auto& [member_id, record] : store.members) {
    if (examined_count++ == kExaminedMemberCountMax) break;
    const VolumeRecord& volume = *context.state.find_volume(record.volume_id);
    const StripeRecord& stripe = volume.stripes[record.stripe_index];
    const auto member = std::ranges::find(stripe.members, member_id, &Member::member_id);
    if (member == stripe.members.end()) continue;
    auto wait = describe_replacement_wait(context, volume, record.stripe_index,
                                          member - stripe.members.begin());
    if (!wait) wait = describe_stall(context, volume, stripe);
    if (wait)
      return fmt::format("for volume {}, {}", api::format_volume_name(volume.tenant, volume.name),
                         *wait);
  }
  if (count_needed_orphans(context.state, store.get_id()) == 0) return std::nullopt;
  return "orphans cannot move; restore a later backup, or run `keel cluster discard-orphans`";
}

}  // namespace keel::controller
