// The live migrations of FaultInjector.

#include <algorithm>

#include "control_plane/controller/logic/leases/attachments.h"
#include "simulation/scenario/fault_injector.h"

namespace keel::simulation {

// The two hosts of a migration, by where the application runs.
struct FaultInjector::Migration {
  std::weak_ptr<LeaseSession> used_session;
  std::weak_ptr<LeaseSession> unused_session;
  std::string unused_holder;
  bool is_on_source = true;
};

void FaultInjector::migrate_volume() {
  TrackedVolume& volume = choose_volume();
  const std::vector<LeaseSession*> holders = cluster_.list_holders(volume);
  const auto source = std::ranges::find_if(holders, &LeaseSession::is_current);
  // The application must not move to a session that an earlier migration is about to release.
  if (source == holders.end() || !migrated_volume_names_.insert(volume.name).second) return;
  std::deque<SimulatedClient>& clients = cluster_.get_clients();
  LeaseSession& destination = clients[random_.draw_below(clients.size())].create_session(volume);
  destination.request_standby(**source);
  continue_migration(
      {(*source)->weak_from_this(), destination.weak_from_this(), destination.get_holder_name()});
}

// A hypervisor probes the disk on the destination, and moves the
// application there. A cancelled migration moves it back, and may abandon its requests.
void FaultInjector::continue_migration(Migration migration) {
  if (is_stopped_ || random_.draw_chance(0.05)) return end_migration(migration);
  const std::shared_ptr<LeaseSession> used = migration.used_session.lock();
  const std::shared_ptr<LeaseSession> unused = migration.unused_session.lock();
  if (unused && migration.is_on_source && random_.draw_chance(0.3)) {
    unused->submit_probing_read();
  } else if (used && unused &&
             (used->move_application(*unused) ||
              (random_.draw_chance(0.5) && used->cancel_migration(*unused)))) {
    migration = {unused, used, used->get_holder_name(), !migration.is_on_source};
  }
  if (used) workload_.submit_burst(used->get_volume());
  schedule_undo([this, migration] { continue_migration(migration); },
                random_.draw_duration({}, scenario_.fault_period / 8));
}

void FaultInjector::end_migration(const Migration& migration) {
  if (const auto unused = migration.unused_session.lock()) unused->start_detach(1s);
  // The host may crash before it has detached, or its attach may still be on its way.
  const auto release_leases = [this, holder = migration.unused_holder] {
    if (cluster_.get_control_plane().get_state().is_restoring()) return;
    cluster_.get_control_plane().execute(
        [&](const auto& logic) { return controller::plan_release(logic.state, holder); });
  };
  schedule_undo(
      [this, release_leases] {
        release_leases();
        context_.loop.schedule(30s, release_leases);
      },
      scenario_.fault_period);
}

}  // namespace keel::simulation
