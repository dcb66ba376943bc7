#include "simulation/cluster/cluster.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "control_plane/controller/logic/repair/nodes.h"
#include "control_plane/controller/logic/volumes/rollback.h"
#include "control_plane/controller/logic/volumes/volume_update.h"
#include "control_plane/controller/logic/volumes/volumes.h"

namespace keel::simulation {
namespace {

constexpr std::uint32_t kFirstClientHost = 50;
constexpr Duration kRepairInterval = 200ms;
constexpr Duration kRepairDetachTimeout = 2s;
// Far above the sum of the longest backoffs.
constexpr Duration kProgressTimeout = 120s;
// Far above the longest run. Only a process that spins without advancing takes this many steps.
constexpr std::uint64_t kStepCountMax = 20'000'000;

}  // namespace

ClusterOptions::ClusterOptions() {
  node.store.log_bytes = 32 * kBlockBytes;
  node.shard.scrub_interval = {};
  node.shard.cost_model = {.media_read = 5us,
                           .media_write = 5us,
                           .media_read_per_block = 2us,
                           .media_write_per_block = 2us,
                           .cpu_read = {2us, 1us},
                           .cpu_write = {2us, 1us},
                           .saturation_cost = 80us};
  client.engine.preallocated_bytes = 0;
  policy.space_overcommit = std::numeric_limits<double>::infinity();
}

Cluster::Cluster(Context& context, const ClusterOptions& options)
    : context_(context),
      options_(options),
      control_plane_(context, options.policy),
      repair_client_(context, control_plane_, kControllerHost, options.client) {
  for (std::uint32_t index = 0; index < options.node_count; ++index) {
    NodeOptions node_options = options.node;
    node_options.name = fmt::format("node{}", index);
    nodes_
        .emplace_back(context, control_plane_, HostId{index}, std::move(node_options),
                      DiskImage{options.disk_bytes, options.disk_limit_bytes})
        .start();
  }
  for (std::uint32_t index = 0; index < options.client_count; ++index) {
    clients_.emplace_back(context, control_plane_, HostId{kFirstClientHost + index},
                          options.client);
  }
  plan_repairs();
  expect_progress("every node serves",
                  [&] { return std::ranges::all_of(nodes_, &SimulatedNode::find_serving_store); });
}

std::vector<HostId> Cluster::list_hosts() const {
  std::vector<HostId> hosts{kControllerHost};
  for (const SimulatedNode& node : nodes_) hosts.push_back(node.get_host());
  for (const SimulatedClient& client : clients_) hosts.push_back(client.get_host());
  return hosts;
}

TrackedVolume& Cluster::create_volume(api::CreateVolumeRequest request, RegisterLayout layout) {
  request.name = fmt::format("volume{}", volumes_.size());
  request.request_id = request.name;
  if (!request.origin && !request.copy_count) request.copy_count = options_.layout.get_copy_count();
  if (request.size_bytes == 0) request.size_bytes = layout.get_volume_bytes();
  control_plane_.execute(
      [&](const auto& logic) { return controller::plan_create(logic, request); });
  TrackedVolume& volume = volumes_.emplace_back(context_, request.name, std::move(layout));
  const controller::VolumeRecord& record = get_record(volume);
  for (std::uint32_t index = 0; index < record.stripes.size(); ++index) {
    const auto list_names = [&](SlotSet slots) {
      std::string names;
      for (const std::uint32_t slot : slots)
        names += " " + control_plane_.get_state()
                           .get_store(record.stripes[index].members[slot].store_id)
                           .node_name;
      return names;
    };
    context_.trace("{}: stripe {} has replicas on{}, and witnesses on{}", volume.name,
                   describe_stripe(record.volume_id, index),
                   list_names(record.stripes[index].get_layout().get_replicas()),
                   list_names(record.stripes[index].get_layout().get_witnesses()));
  }
  return volume;
}

TrackedVolume& Cluster::draw_volume() {
  return *std::next(volumes_.begin(), context_.random.draw_below(volumes_.size()));
}

TrackedVolume& Cluster::add_reader(const TrackedVolume& parent, std::string_view snapshot_name) {
  const std::string& name = control_plane_.get_state().get_current_volume(get_record(parent)).name;
  return readers_.emplace_back(context_, fmt::format("{}@{}", name, snapshot_name), parent.layout);
}

TrackedVolume& Cluster::roll_back_volume(TrackedVolume& volume,
                                         const controller::SnapshotRecord& snapshot) {
  const api::RollbackRequest request{get_record(volume).volume_id, snapshot.volume_id,
                                     snapshot.snapshot_id,
                                     fmt::format("rollback{}", predecessors_.size())};
  control_plane_.execute(
      [&](const auto& logic) { return controller::plan_rollback(logic, request); });
  const auto entry = std::ranges::find(volumes_, volume.name, &TrackedVolume::name);
  TrackedVolume& successor = *volumes_.emplace(entry, context_, volume.name, volume.layout);
  predecessors_.splice(predecessors_.end(), volumes_, entry);
  volume.name = controller::format_predecessor_name(request.volume_id);
  volume.on_acknowledgement = nullptr;
  volume.history.record_rollback();
  context_.trace("{}: rolled back to snapshot_id={}; it was {}", successor.name,
                 to_integer(request.snapshot_id), volume.name);
  context_.record_probe(Probe::kVolumeRolledBack, kControllerHost);
  return successor;
}

void Cluster::update_volume(const TrackedVolume& volume, api::UpdateVolumeRequest request) {
  request.name = volume.name;
  request.request_id = std::to_string(context_.random.draw());
  try {
    control_plane_.execute(
        [&](const auto& logic) { return controller::plan_update(logic, request); });
    const auto [size_bytes, reservation_iops] = get_record(volume).get_booked_allocation();
    context_.trace("{}: updated to size_bytes={} reservation_iops={} copy_count={}", volume.name,
                   size_bytes, reservation_iops, get_record(volume).get_target_copy_count());
  } catch (const Error& error) {
    context_.trace("{}: update refused: {}", volume.name, error.what());
  }
}

const controller::VolumeRecord& Cluster::get_record(const TrackedVolume& volume) const {
  return control_plane_.get_state().get_volume(volume.name);
}

const controller::VolumeRecord* Cluster::find_record(const TrackedVolume& volume) const {
  return control_plane_.get_logic_context().find_volume(volume.name);
}

SimulatedNode& Cluster::get_store_node(StoreId store_id) {
  return nodes_.at(to_integer(control_plane_.get_store_host(store_id)));
}

std::vector<LeaseSession*> Cluster::list_holders(const TrackedVolume& volume) const {
  std::vector<LeaseSession*> holders;
  for (const SimulatedClient& client : clients_) {
    for (const auto& session : client.get_sessions()) {
      if (&session->get_volume() == &volume && session->is_holding()) {
        holders.push_back(session.get());
      }
    }
  }
  return holders;
}

void Cluster::set_node_state(const SimulatedNode& node, api::NodeState state) {
  const std::string& name = node.get_options().name;
  context_.trace("{}: {}", name, to_string(state));
  control_plane_.execute(
      [&](const auto& logic) { return controller::plan_node_state(logic, name, state); });
}

bool Cluster::set_shard_state(const SimulatedNode& node, api::NodeState state) {
  const std::string& name = node.get_options().name;
  try {
    control_plane_.execute([&](const auto& logic) {
      return controller::plan_shard_state(logic, name, std::array{0U}, state);
    });
  } catch (const Error& refusal) {
    context_.trace("{}", refusal.what());
    return false;
  }
  context_.trace("{}: shard 0 is {}", name, to_string(state));
  return true;
}

void Cluster::set_controller_available(bool is_available) {
  control_plane_.set_available(is_available);
  if (is_available) return;
  repair_client_.crash(CrashKind::kKill);
  repair_planner_.reset();
}

bool Cluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  const auto is_over = [&] {
    if (context_.loop.get_step_count() > kStepCountMax) {
      context_.report_violation(fmt::format("livelock: more than {} steps", kStepCountMax));
    }
    return context_.get_violation() || condition();
  };
  return context_.loop.run_until(is_over, timeout) && !context_.get_violation();
}

bool Cluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
  return !context_.get_violation();
}

bool Cluster::expect_progress(std::string_view expectation,
                              const std::function<bool()>& condition) {
  Duration timeout = kProgressTimeout;
  for (Duration elapsed{}; !context_.get_violation() && !condition();) {
    if (is_abandonment_allowed_ && has_waiting_takeover())
      timeout = kProgressTimeout + options_.policy.replacement_timeout;
    if (elapsed >= timeout) {
      context_.report_violation(fmt::format("no progress: expected that {}", expectation));
    }
    const Duration interval = 1ms + elapsed / 8;
    run_for(interval);
    elapsed += interval;
  }
  return !context_.get_violation();
}

bool Cluster::has_waiting_takeover() {
  const controller::ClusterState& state = control_plane_.get_state();
  for (const VolumeId volume_id : state.get_unsettled_volume_ids()) {
    for (const controller::StripeRecord& stripe : state.find_volume(volume_id)->stripes) {
      const auto explains_wait = [&](const controller::Member& member) {
        if (member.member_id == stripe.awaited_member->member_id) return false;
        const SimulatedNode& node = get_store_node(member.store_id);
        store::Store* const store = node.find_serving_store();
        const store::MemberStore* const found =
            store ? store->find_member(member.member_id) : nullptr;
        const bool is_new_stripe = stripe.initial_generations &&
                                   stripe.awaited_member->last_sequence == stripe.origin_sequence;
        return node.has_restarted() ||
               (found != nullptr && found->get_state().accepted_view_id == ViewId{} &&
                !is_new_stripe);
      };
      if (stripe.awaited_member && std::ranges::any_of(stripe.members, explains_wait)) return true;
    }
  }
  return false;
}

void Cluster::plan_repairs() {
  context_.loop.schedule(kRepairInterval, [this] { plan_repairs(); });
  if (!control_plane_.is_available()) return;
  if (!repair_planner_) repair_planner_.emplace(fmt::format("repair{}", context_.random.draw()));
  controller::RepairPlan plan = repair_planner_->plan_repairs(control_plane_.get_logic_context());
  hold_repair_leases(plan.leases);
  if (!plan.transaction.empty())
    control_plane_.submit_transaction(std::move(plan.transaction), [] {});
}

void Cluster::hold_repair_leases(const std::vector<wire::Lease>& leases) {
  for (const auto& session : repair_client_.get_sessions()) {
    const VolumeId volume_id = session->find_attached_volume()->get_report().volume_id;
    const auto lease = std::ranges::find(leases, volume_id, &wire::Lease::volume_id);
    if (lease == leases.end() || lease->lease_epoch != session->get_epoch()) {
      session->start_detach(kRepairDetachTimeout);
    }
  }
  for (const wire::Lease& lease : leases) {
    if (std::exchange(repair_epochs_[lease.volume_id], lease.lease_epoch) == lease.lease_epoch) {
      continue;
    }
    const std::string& name = control_plane_.get_state().find_volume(lease.volume_id)->name;
    const bool is_predecessor = name == controller::format_predecessor_name(lease.volume_id);
    repair_client_
        .create_session(*std::ranges::find(is_predecessor ? predecessors_ : volumes_, name,
                                           &TrackedVolume::name))
        .start_holding(lease);
  }
}

}  // namespace keel::simulation
