#include "control_plane/controller/leader_loop.h"

#include <fmt/format.h>

#include "common/logging/log.h"
#include "control_plane/controller/repeated_task.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

constexpr Duration kIdleIntervalMin = 100ms;
// The cache cannot follow etcd during a plan, so one that finds no work is followed by a pause of
// this multiple of its duration.
constexpr int kIdleFactor = 9;
constexpr Duration kIdleIntervalMax = 500ms;

void log_volume_change(const ClusterState& state, const VolumeRecord& volume) {
  const VolumeRecord& previous = *state.find_volume(volume.volume_id);
  if (volume.lease.epoch != previous.lease.epoch) {
    logging::log_info("taking a lease for repair", {{"tenant", volume.tenant},
                                                    {"volume", volume.name},
                                                    {"lease_epoch", volume.lease.epoch},
                                                    {"previous_holder", previous.lease.holder}});
  }
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    const BoxedOptional<Candidate>& candidate = volume.stripes[index].candidate;
    if (candidate == previous.stripes[index].candidate) continue;
    if (candidate) {
      logging::log_info(
          volume.stripes[index].is_adding_copy() ? "adding a third copy" : "replacing a member",
          {{"tenant", volume.tenant},
           {"volume", volume.name},
           {"stripe_index", index},
           {"slot", candidate->replaced_slot},
           {"node", state.get_store(candidate->member.store_id).node_name}});
    } else {
      logging::log_info(
          "cancelling a candidate",
          {{"tenant", volume.tenant}, {"volume", volume.name}, {"stripe_index", index}});
    }
  }
}

}  // namespace

LeaderLoop::LeaderLoop(Database& database, WakeSignal& repair_signal, std::string name,
                       Duration compaction_interval, LeaseCallback on_leases)
    : database_(database),
      name_(std::move(name)),
      compaction_interval_(compaction_interval),
      on_leases_(std::move(on_leases)),
      election_(name_),
      election_thread_(repeat_task, "the election", std::ref(election_signal_),
                       [this] { return update_election(); }),
      repair_thread_([this, &repair_signal](const std::stop_token& stop) {
        repeat_task(stop, "the repair planner", repair_signal, [&] {
          if (const Duration delay = advance_repairs(); delay > Duration{})
            repair_signal.wait_for(stop, delay);
          return true;
        });
      }) {}

bool LeaderLoop::update_election() {
  return database_.try_commit_plan(std::bind_front(&Election::plan_election, &election_));
}

Duration LeaderLoop::advance_repairs() {
  std::vector<wire::Lease> leases;
  Revision revision{};
  bool has_writes = false;
  bool needs_admission = false;
  Duration plan_duration{};
  const bool is_applied = database_.try_commit_plan(
      [&](const Context& context) {
        revision = context.state.get_revision();
        Transaction transaction = plan_leader_repairs(context, leases);
        plan_duration = BootClock::now() - context.now;
        has_writes = !transaction.empty();
        needs_admission = writes_admission(transaction);
        return transaction;
      },
      std::exchange(claims_admission_, false));
  on_leases_(std::move(leases));
  if (has_writes && !is_applied) {
    planner_->record_conflict();
    claims_admission_ = needs_admission;
  }
  if (planner_) compact_if_due(revision);
  return has_writes ? Duration{}
                    : std::clamp(kIdleFactor * plan_duration, kIdleIntervalMin, kIdleIntervalMax);
}

Transaction LeaderLoop::plan_leader_repairs(const Context& context,
                                            std::vector<wire::Lease>& leases) {
  const bool is_leader = election_.is_leader(context.state);
  if (is_leader && !planner_) {
    logging::log_info("this controller is the leader", {{"controller", name_}});
    planner_.emplace(fmt::format("{}#{:016x}", name_, context.generate_random()));
  } else if (!is_leader && planner_) {
    logging::log_info("this controller is no longer the leader", {{"controller", name_}});
    planner_.reset();
    compaction_revision_.reset();
  }
  RepairPlan plan = planner_ ? planner_->plan_repairs(context) : RepairPlan{};
  leases = std::move(plan.leases);
  for (const Write& write : plan.transaction)
    if (const auto* volume = std::get_if<VolumeRecord>(&write.record))
      log_volume_change(context.state, *volume);
  return std::move(plan.transaction);
}

// Compacts up to the revision of one interval ago, which leaves other controllers that long to load
// a snapshot or resume a watch.
void LeaderLoop::compact_if_due(Revision revision) {
  const TimePoint now = BootClock::now();
  if (compaction_revision_ && now < compaction_time_) return;
  compaction_time_ = now + compaction_interval_;
  const std::optional<Revision> previous = std::exchange(compaction_revision_, revision);
  try {
    if (previous && *previous < revision) database_.compact_history(*previous);
  } catch (const Error& error) {
    // The call also fails if etcd's own compaction, or another cluster's, is further along.
    logging::log_debug("the compaction failed", {{"revision", *previous}, {"error", error.what()}});
  }
}

}  // namespace keel::controller
