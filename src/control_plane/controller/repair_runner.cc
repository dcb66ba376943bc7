#include "control_plane/controller/repair_runner.h"

#include <absl/random/random.h>

#include <set>

#include "common/reactor/thread.h"
#include "control_plane/api/protocol_version.h"

namespace keel::controller {
namespace {

constexpr Duration kDetachTimeout = 1s;

}  // namespace

RepairRunner::RepairRunner(api::ControlClientOptions client_options)
    : control_client_(std::move(client_options)),
      engine_(client::create_engine(reactor_, {.random_seed = absl::BitGen{}(),
                                               .preallocated_bytes = 0,
                                               .on_version_mismatch = api::log_version_mismatch})) {
  reactor_.add_poller(*engine_);
  thread_ =
      reactor::start_thread("keel-repair", std::nullopt, [this] { reactor_.run_until_stopped(); });
}

RepairRunner::~RepairRunner() {
  control_client_.cancel_calls();
  reactor_.stop();
}

void RepairRunner::set_leases(std::vector<wire::Lease> leases) {
  reactor_.post([this, leases = std::move(leases)]() mutable {
    leases_ = std::move(leases);
    reconcile_leases();
  });
}

void RepairRunner::reconcile_leases() {
  std::set<LeaseKey> keys;
  for (const wire::Lease& lease : leases_) {
    const LeaseKey key{lease.volume_id, lease.lease_epoch};
    keys.insert(key);
    // An engine holds a volume once, so a new epoch waits until the previous one has detached.
    const auto held = repairs_.lower_bound({lease.volume_id, LeaseEpoch{}});
    if (held != repairs_.end() && held->first.first == lease.volume_id) continue;
    repairs_[key].volume = std::make_unique<leases::HeldVolume>(lease_manager_, reactor_, *engine_,
                                                                lease, client::VolumeOptions{});
  }
  for (auto& [key, repair] : repairs_) {
    if (keys.contains(key) || std::exchange(repair.is_detaching, true)) continue;
    // The planner ends a lease whose release fails.
    repair.volume->start_detach(kDetachTimeout, [this, key = key](const std::optional<Error>&) {
      // The volume's next lease may be waiting, for example with a snapshot to take.
      reactor_.post([this] { reconcile_leases(); });
      repairs_.erase(LeaseKey{key});
    });
  }
}

}  // namespace keel::controller
