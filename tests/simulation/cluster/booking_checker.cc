#include "simulation/cluster/booking_checker.h"

namespace keel::simulation {

void check_bookings(Cluster& cluster) {
  const ControlPlane& control_plane = cluster.get_control_plane();
  const auto [revision, records] = control_plane.take_backup();
  controller::ClusterState loaded_state;
  for (const auto& [key, record] : records)
    if (!std::holds_alternative<std::monostate>(record))
      loaded_state.load_record(key, revision, record);
  for (const StoreId store_id : loaded_state.get_store_ids()) {
    const controller::StoreEntry& store = control_plane.get_state().get_store(store_id);
    const controller::Booking& actual = store.booking;
    const controller::Booking& expected = loaded_state.get_store(store_id).booking;
    if (actual.get_iops() == expected.get_iops() && actual.get_bytes() == expected.get_bytes())
      continue;
    cluster.get_context().report_violation(
        fmt::format("wrong booking: a store of {} has iops={} and bytes={}; expected {} and {}",
                    store.node_name, actual.get_iops(), actual.get_bytes(), expected.get_iops(),
                    expected.get_bytes()));
  }
}

}  // namespace keel::simulation
