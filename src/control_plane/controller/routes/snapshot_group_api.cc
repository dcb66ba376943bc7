#include "control_plane/controller/routes/snapshot_group_api.h"

#include <absl/strings/str_join.h>

#include "control_plane/api/protocol.h"
#include "control_plane/controller/logic/monitoring/status.h"
#include "control_plane/controller/logic/volumes/rollback.h"
#include "control_plane/controller/logic/volumes/snapshot_groups.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "control_plane/controller/logic/volumes/volumes.h"
#include "control_plane/controller/routes/snapshot_api.h"
#include "control_plane/controller/unix_time.h"

namespace keel::controller {
namespace {

// Each occupies one of the route's 64 threads (kEtcdThreadCountMax). The other threads keep a new
// arrival from queueing behind them, and further holders poll.
constexpr std::size_t kWaitingRequestCountMax = 48;

SnapshotGroupId get_group_id_parameter(const ApiRequest& request) {
  return api::parse_group_id(get_parameter(request, "group_id"));
}

std::string format_snapshot_names(const ClusterState& state, const GroupMembers& members) {
  return absl::StrJoin(members, " ", [&](std::string* text, const SnapshotRecord* member) {
    text->append(format_snapshot_name(state, *member));
  });
}

}  // namespace

std::vector<Route> SnapshotGroupApi::get_routes() {
  using enum Route::Method;
  using enum api::Role;
  using namespace api;
  const std::vector<Role> owners{kAdmin, kTenant};
  const std::vector<Role> owners_and_hosts{kAdmin, kTenant, kHost};
  const auto bind = [this](auto method) { return std::bind_front(method, this); };
  return {
      {kPost, kSnapshotGroupsPath, bind(&SnapshotGroupApi::create_group), kDefaultCost,
       owners_and_hosts},
      {kGet, kSnapshotGroupsPath, bind(&SnapshotGroupApi::show_groups), kListingCost,
       owners_and_hosts},
      {kGet, kSnapshotGroupPath, bind(&SnapshotGroupApi::show_group), kDefaultCost,
       owners_and_hosts},
      {kDelete, kSnapshotGroupPath, bind(&SnapshotGroupApi::delete_group), kDefaultCost, owners},
      {kPost, kGroupClonePath, bind(&SnapshotGroupApi::clone_group), kListingCost / 4, owners},
      {kPost, kGroupRollbackPath, bind(&SnapshotGroupApi::roll_back_group), kListingCost / 4,
       owners},
      {kPost, kBarrierPath, bind(&SnapshotGroupApi::wait_at_barriers), kExemptCost, {kHost}},
  };
}

void SnapshotGroupApi::collect_metrics(metrics::MetricSet& metrics) const {
  constexpr char kName[] = "keel_controller_snapshot_groups_total";
  constexpr char kHelp[] = "Snapshot groups whose result a request to this controller has awaited.";
  metrics.add_counter(kName, kHelp, complete_group_count_, {{"result", "complete"}});
  metrics.add_counter(kName, kHelp, failed_group_count_, {{"result", "failed"}});
  metrics.add_counter("keel_controller_snapshot_group_pause_seconds_total",
                      "The sum of the complete groups' longest pauses.",
                      metrics::to_seconds(total_pause_us_.load() * 1us));
}

std::string SnapshotGroupApi::create_group(const ApiRequest& request) {
  auto creation = decode_identified_request<api::CreateSnapshotGroupRequest>(request);
  const std::uint64_t time_ms = get_unix_time_ms();
  api::SnapshotGroupInfo info;
  const auto plan = [&](const Context& context) {
    return plan_group_creation(context, creation, time_ms);
  };
  const auto read = [&](const Context& context) {
    info = describe_group(context.state, get_created_group(context, creation));
    if (info.is_pending) info.awaited_volume_names = list_awaited_volumes(context.state, info);
    request.audit_object = api::format_group_id(info.group_id);
  };
  execute_plan(request, plan, read, &Database::execute_write);
  if (!info.is_pending) return api::encode_json(info);
  // A volume can be renamed during the wait.
  creation.volume_names.clear();
  creation.volume_ids = info.volume_ids;
  wait_for_snapshot(database_, events_, info.snapshots.front());
  try {
    execute_plan(request, plan, read, &Database::execute_poll);
  } catch (const Error& error) {
    failed_group_count_ += error.get_code() == StatusCode::kConflict;
    throw;
  }
  if (!info.is_pending) {
    ++complete_group_count_;
    total_pause_us_ += info.pause_us;
  }
  return api::encode_json(info);
}

// All holders wait for those that have not arrived, and then the group for the slowest marker.
std::vector<std::string> SnapshotGroupApi::list_awaited_volumes(
    const ClusterState& state, const api::SnapshotGroupInfo& group) {
  std::vector<std::string> names;
  const std::scoped_lock lock(mutex_);
  for (const api::SnapshotInfo& snapshot : group.snapshots) {
    const std::optional<PendingGroupRecord>& pending =
        state.find_volume(snapshot.volume_id)->pending_group;
    if (!pending || pending->is_taken) continue;
    if (pending->pause_us || !barriers_.has_arrival(group.group_id, snapshot.volume_id))
      names.push_back(snapshot.volume_name);
  }
  return names;
}

std::string SnapshotGroupApi::show_group(const ApiRequest& request) {
  const SnapshotGroupId group_id = get_group_id_parameter(request);
  return execute_request(request, {}, [&](const Context& context) {
    return describe_group(context.state, get_group(context, group_id));
  });
}

std::string SnapshotGroupApi::show_groups(const ApiRequest& request) {
  api::SnapshotGroupFilter filter;
  if (request.query.contains("name")) filter.name = get_parameter(request, "name");
  if (request.query.contains("volume_name"))
    filter.volume_name = get_parameter(request, "volume_name");
  return execute_request(request, {}, [&](const Context& context) {
    return list_group_page(context, filter, get_parameter(request, "start_after"));
  });
}

std::string SnapshotGroupApi::delete_group(const ApiRequest& request) {
  const SnapshotGroupId group_id = get_group_id_parameter(request);
  return execute_plan(request, [&](const Context& context) {
    const GroupMembers members = list_visible_members(context, group_id);
    if (!members.empty()) request.audit_object = format_snapshot_names(context.state, members);
    return plan_joint_deletion(context.state, members);
  });
}

std::string SnapshotGroupApi::clone_group(const ApiRequest& request) {
  const auto cloning = decode_identified_request<api::CloneSnapshotGroupRequest>(request);
  if (cloning.host_name)
    authorize_request({.path = "a creation with host_name"}, request.token, request.query);
  // A restore finds only the volumes that its backup has.
  database_.get_backup().check_writable();
  std::string reply = execute_request(
      request,
      [&](const Context& context) {
        request.audit_object =
            format_snapshot_names(context.state, get_group(context, cloning.group_id));
        return plan_joint_creation(context, list_group_clones(context, cloning));
      },
      [&](const Context& context) {
        std::vector<api::VolumeInfo> volumes;
        for (const api::CreateVolumeRequest& clone : list_group_clones(context, cloning))
          volumes.push_back(describe_volume(context, *find_created_volume(context, clone)));
        return volumes;
      });
  database_.get_backup().wait_until_durable(kBackupTimeout);
  return reply;
}

std::string SnapshotGroupApi::roll_back_group(const ApiRequest& request) {
  const auto rollback = decode_identified_request<api::GroupRollbackRequest>(request);
  std::string reply = execute_request(
      request,
      [&](const Context& context) {
        request.audit_object =
            format_snapshot_names(context.state, get_group(context, rollback.group_id));
        return plan_joint_rollback(context, list_group_rollbacks(context, rollback));
      },
      [&](const Context& context) {
        std::vector<api::VolumeInfo> volumes;
        for (const api::RollbackRequest& member : list_group_rollbacks(context, rollback))
          volumes.push_back(describe_volume(context, get_rollback_volume(context, member)));
        return volumes;
      });
  wait_until_effects_stored(request);
  return reply;
}

// A stale cache only ignores an arrival, which its holder repeats.
std::string SnapshotGroupApi::wait_at_barriers(const ApiRequest& request) {
  const auto barrier_request = api::decode_json<api::BarrierRequest>(request.body);
  std::vector<wire::BarrierPassage> passages;
  const auto has_passages = [&] {
    passages = barriers_.list_passages(barrier_request.arrivals);
    return !passages.empty();
  };
  database_.read_recent_state([&](const Context& context) {
    const std::scoped_lock lock(mutex_);
    barriers_.record_arrivals(scope_context(context, request), barrier_request.arrivals);
  });
  std::unique_lock lock(mutex_);
  // The arrival that completes a stage gets the passage itself.
  if (has_passages()) {
    barriers_changed_.notify_all();
  } else if (waiting_request_count_ < kWaitingRequestCountMax) {
    ++waiting_request_count_;
    barriers_changed_.wait_for(
        lock, std::min<Duration>(barrier_request.wait_us * 1us, api::kBarrierWaitMax),
        has_passages);
    --waiting_request_count_;
  }
  lock.unlock();
  return api::encode_json(passages);
}

}  // namespace keel::controller
