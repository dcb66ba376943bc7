#include "control_plane/controller/logic/repair/recovery.h"

#include <fmt/format.h>

#include <utility>

#include "common/base/geometry.h"
#include "control_plane/controller/logic/placement/capacity.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

std::uint64_t get_share(std::uint64_t capacity_iops, std::uint64_t percent) {
  return divide_rounding_up(capacity_iops * percent, 100);
}

void require_range(std::string_view name, std::uint64_t value, std::uint64_t minimum,
                   std::uint64_t maximum) {
  if (value >= minimum && value <= maximum) return;
  throw Error(StatusCode::kInvalidArgument, fmt::format("{}={} is out of range; expected {} to {}",
                                                        name, value, minimum, maximum));
}

void require_capacity(const ClusterState& state, std::uint64_t reservation_percent) {
  for (const StoreId store_id : state.get_store_ids()) {
    const StoreEntry& store = state.get_store(store_id);
    const std::uint64_t capacity_iops = store.record.heartbeat.capacity_iops;
    const std::uint64_t recovery_iops = get_share(capacity_iops, reservation_percent);
    if (store.booking.get_iops() + recovery_iops <= capacity_iops || !has_known_capacity(store))
      continue;
    throw Error(
        StatusCode::kInsufficientCapacity,
        fmt::format("reservation_percent={} needs {} IOPS on shard {} of node \"{}\", where "
                    "volumes have booked {} of its capacity of {}; lower the percentage or "
                    "the volumes' reservations, or add nodes",
                    reservation_percent, recovery_iops, store.shard_index, store.node_name,
                    store.booking.get_iops(), capacity_iops));
  }
}

}  // namespace

api::RecoverySettings get_recovery_settings(const Context& context) {
  return context.state.get_admission().recovery.value_or(context.policy.recovery);
}

RecoveryBudget get_recovery_budget(const Context& context, std::uint64_t capacity_iops) {
  const api::RecoverySettings settings = get_recovery_settings(context);
  return {get_share(capacity_iops, settings.reservation_percent),
          std::max(get_share(capacity_iops, settings.limit_percent),
                   settings.limit_min_bytes_per_second / kBlockBytes)};
}

Transaction plan_recovery_update(const Context& context,
                                 const api::UpdateRecoveryRequest& request) {
  const api::RecoverySettings current = get_recovery_settings(context);
  const api::RecoverySettings settings{
      request.reservation_percent.value_or(current.reservation_percent),
      request.limit_percent.value_or(current.limit_percent),
      request.limit_min_bytes_per_second.value_or(current.limit_min_bytes_per_second)};
  AdmissionRecord admission = context.state.get_admission();
  if (std::exchange(admission.recovery, settings) == settings) return {};

  require_range("reservation_percent", settings.reservation_percent, 1,
                api::kRecoveryReservationPercentMax);
  require_range("limit_percent", settings.limit_percent, settings.reservation_percent, 100);
  require_range("limit_min_bytes_per_second", settings.limit_min_bytes_per_second, 0,
                qos::kLimitBytesPerSecondMax);
  if (settings.reservation_percent > current.reservation_percent) {
    require_capacity(context.state, settings.reservation_percent);
  }
  return {context.state.make_write(kAdmissionKey, admission)};
}

}  // namespace keel::controller
