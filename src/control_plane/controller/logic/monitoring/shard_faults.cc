#include "control_plane/controller/logic/monitoring/shard_faults.h"

#include <absl/algorithm/container.h>

namespace keel::controller {
namespace {

using api::FaultCause;
using api::ShardFault;

ShardFault make_fault(const ClusterState& state, const Member& member, FaultCause cause) {
  const StoreEntry& store = state.get_store(member.store_id);
  return {store.node_name, store.shard_index, cause};
}

// Returns nothing if the member of `delay` has been replaced since.
std::optional<ShardFault> describe_delay(const ClusterState& state, const VolumeRecord& volume,
                                         const MemberDelay& delay) {
  using Part = std::pair<std::uint64_t, FaultCause>;
  const Part largest_part = std::max<Part>({{delay.network_us, FaultCause::kNetwork},
                                            {delay.shard_queue_us, FaultCause::kShardQueue},
                                            {delay.media_us, FaultCause::kMedia}});
  for (const StripeRecord& stripe : volume.stripes) {
    const auto* const member =
        std::ranges::find(stripe.members, delay.member_id, &Member::member_id);
    if (member == stripe.members.end()) continue;
    ShardFault fault = make_fault(state, *member, largest_part.second);
    fault.slow_round_trip_count = delay.request_count;
    fault.mean_round_trip_us =
        delay.get_total_us() / std::max<std::uint64_t>(delay.request_count, 1);
    return fault;
  }
  return std::nullopt;
}

}  // namespace

std::vector<ShardFault> list_shard_faults(const Context& context, const VolumeRecord& volume,
                                          const VolumeActivity& activity) {
  std::vector<ShardFault> faults;
  if (activity.slowest_member) {
    if (const auto fault = describe_delay(context.state, volume, *activity.slowest_member))
      faults.push_back(*fault);
  }
  for (const StripeRecord& stripe : volume.stripes) {
    // This check keeps the report of a healthy volume from looking up all its stores.
    if (stripe.is_clean && activity.request_count > 0) continue;
    for (const std::uint32_t slot : stripe.get_layout().get_members()) {
      const Member& member = stripe.members[slot];
      const bool is_unreachable =
          member.is_lost || context.is_down(context.state.get_store(member.store_id));
      if (!is_unreachable && !stripe.get_quorum().get_excluded_replicas().contains(slot)) continue;
      ShardFault fault = make_fault(
          context.state, member, is_unreachable ? FaultCause::kUnreachable : FaultCause::kExcluded);
      if (!absl::c_linear_search(faults, fault)) faults.push_back(std::move(fault));
    }
  }
  return faults;
}

}  // namespace keel::controller
