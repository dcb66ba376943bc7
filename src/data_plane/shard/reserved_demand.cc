#include "data_plane/shard/reserved_demand.h"

#include <algorithm>
#include <cmath>

namespace keel::shard {

ReservedDemand estimate_demand(std::span<const MemberActivity> activities, Duration interval) {
  ReservedDemand demand;
  if (interval <= 0s) return demand;
  const double seconds = interval / 1.0s;
  for (const MemberActivity& activity : activities) {
    if (activity.block_count == 0) continue;
    const std::uint64_t served_iops = std::llround(activity.block_count / seconds);
    const std::uint64_t reserved_iops = activity.reservation_iops * activity.block_count /
                                        std::max(activity.volume_block_count, activity.block_count);
    // By Little's law, at least one request was waiting on average.
    const bool is_backlogged = activity.queue_time >= interval;
    const std::uint64_t met_iops = std::min(served_iops, reserved_iops);
    const std::uint64_t demand_iops = is_backlogged ? reserved_iops : met_iops;
    demand.demand_iops += demand_iops;
    demand.unmet_iops += demand_iops - met_iops;
    demand.served_iops += served_iops;
    demand.busiest_members.push_back({activity.member_id, demand_iops});
  }
  std::vector<MemberDemand>& members = demand.busiest_members;
  std::erase_if(members, [&](const MemberDemand& member) {
    return member.demand_iops <= demand.demand_iops / 100;
  });
  std::ranges::stable_sort(members, std::greater{}, &MemberDemand::demand_iops);
  members.resize(std::min(members.size(), kBusiestMemberCountMax));
  return demand;
}

}  // namespace keel::shard
