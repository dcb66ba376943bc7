#include "control_plane/controller/routes/snapshot_api.h"

#include <future>

#include "control_plane/api/protocol.h"
#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/monitoring/status.h"
#include "control_plane/controller/logic/volumes/rollback.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "control_plane/controller/logic/volumes/volumes.h"
#include "control_plane/controller/unix_time.h"

namespace keel::controller {
namespace {

// Well below the attempt_timeout of ControlClient, which repeats the request.
constexpr Duration kCompletionTimeout = 1s;

}  // namespace

std::vector<Route> SnapshotApi::get_routes() {
  using enum Route::Method;
  using enum api::Role;
  using namespace api;
  const std::vector<Role> owners{kAdmin, kTenant};
  // A host can read the volume anyway, and its application knows when to take a snapshot.
  const std::vector<Role> owners_and_hosts{kAdmin, kTenant, kHost};
  const auto bind = [this](auto method) { return std::bind_front(method, this); };
  return {
      {kPost, kSnapshotsPath, bind(&SnapshotApi::create_snapshot), kDefaultCost, owners_and_hosts},
      {kGet, kSnapshotsPath, bind(&SnapshotApi::show_snapshots), kListingCost / 4,
       owners_and_hosts},
      {kGet, kSnapshotPath, bind(&SnapshotApi::show_snapshot), kDefaultCost, owners_and_hosts},
      {kDelete, kSnapshotPath, bind(&SnapshotApi::delete_snapshot), kDefaultCost, owners},
      {kPost, kRollbackPath, bind(&SnapshotApi::roll_back_volume), kDefaultCost, owners},
      {kGet, kWatchPath, bind(&SnapshotApi::watch_leases), kExemptCost, {kHost}},
  };
}

std::string SnapshotApi::create_snapshot(const ApiRequest& request) {
  auto creation = decode_identified_request<api::CreateSnapshotRequest>(request);
  const std::uint64_t time_ms = get_unix_time_ms();
  api::SnapshotInfo info;
  const auto plan = [&](const Context& context) {
    const VolumeRecord& volume = select_volume(context, creation.volume_name, creation.volume_id);
    creation.volume_name = volume.name;
    return plan_snapshot_creation(context, creation, time_ms);
  };
  const auto read = [&](const Context& context) {
    info = describe_snapshot(context.state,
                             get_snapshot(context, {creation.volume_name, creation.name}));
  };
  execute_plan(request, plan, read, &Database::execute_write);
  if (info.is_pending) {
    wait_for_snapshot(database_, events_, info);
    // The cache has the snapshot, and a stale state only makes the client repeat the request.
    execute_plan(request, plan, read, &Database::execute_poll);
  }
  return api::encode_json(info);
}

void wait_for_snapshot(Database& database, SnapshotEvents& events,
                       const api::SnapshotInfo& snapshot) {
  const auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> future = completion->get_future();
  events.add_listener(snapshot.volume_id, [completion] { completion->set_value(); });
  bool is_pending = false;
  database.read_recent_state([&](const Context& context) {
    const VolumeRecord* volume = context.state.find_volume(snapshot.volume_id);
    is_pending = volume != nullptr && volume->is_pending(snapshot.snapshot_id);
  });
  if (is_pending) future.wait_for(kCompletionTimeout);
}

std::string SnapshotApi::show_snapshot(const ApiRequest& request) {
  const api::SnapshotName name{get_parameter(request, "volume_name"),
                               get_parameter(request, "name")};
  return execute_request(request, {}, [&](const Context& context) {
    return describe_snapshot(context.state, get_snapshot(context, name));
  });
}

std::string SnapshotApi::show_snapshots(const ApiRequest& request) {
  return execute_request(request, {}, [&](const Context& context) {
    return list_snapshots(context.state, context.get_volume(get_parameter(request, "volume_name")));
  });
}

std::string SnapshotApi::delete_snapshot(const ApiRequest& request) {
  const VolumeId volume_id = get_volume_id_parameter(request);
  const auto snapshot_id =
      static_cast<SnapshotId>(get_integer_parameter(request, "snapshot_id", UINT32_MAX));
  return execute_plan(request, [&](const Context& context) {
    const ClusterState::SnapshotMap& snapshots = context.state.get_snapshots(volume_id);
    if (context.find_volume(volume_id) != nullptr && snapshots.contains(snapshot_id))
      request.audit_object = format_snapshot_name(context.state, snapshots.at(snapshot_id));
    return plan_snapshot_deletion(context, volume_id, snapshot_id);
  });
}

std::string SnapshotApi::roll_back_volume(const ApiRequest& request) {
  const auto rollback = decode_identified_request<api::RollbackRequest>(request);
  std::string reply = execute_request(
      request, [&](const Context& context) { return plan_rollback(context, rollback); },
      [&](const Context& context) {
        const VolumeRecord& volume = get_rollback_volume(context, rollback);
        request.audit_object = api::format_volume_id(volume.volume_id);
        return describe_volume(context, volume);
      });
  wait_until_effects_stored(request);
  return reply;
}

// The response is written at once, and without an event it stays in the connection's buffer until
// there is one. The holder then asks again. A waiting holder therefore occupies no thread.
std::string SnapshotApi::watch_leases(const ApiRequest& request) {
  const std::string holder = get_parameter(request, "holder");
  api::validate_name("holder", holder);
  const Revision after_revision{get_integer_parameter(request, "after_revision", UINT64_MAX)};
  api::LeaseEvents lease_events;
  database_.read_recent_state([&](const Context& context) {
    lease_events = list_lease_events(scope_context(context, request), holder, after_revision);
    // The cache cannot change during this function, so no event is lost.
    if (lease_events.volume_ids.empty()) events_.add_listener(holder, request.hold_response());
  });
  return api::encode_json(lease_events);
}

}  // namespace keel::controller
