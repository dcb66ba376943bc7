#include "control_plane/controller/routes/api.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "common/logging/log.h"
#include "control_plane/api/json.h"
#include "control_plane/api/protocol.h"
#include "control_plane/controller/control_plane_status.h"
#include "control_plane/controller/logic/access/assignments.h"
#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/monitoring/status.h"
#include "control_plane/controller/logic/repair/nodes.h"
#include "control_plane/controller/logic/repair/recovery.h"
#include "control_plane/controller/logic/repair/salvage.h"
#include "control_plane/controller/logic/restore/restore.h"
#include "control_plane/controller/logic/restore/stored_effects.h"
#include "control_plane/controller/logic/volumes/volume_update.h"
#include "control_plane/controller/logic/volumes/volumes.h"
#include "control_plane/controller/server/request_headers.h"
#include "keel/status.h"

namespace keel::controller {

using api::decode_json;

std::vector<Route> Api::get_routes() {
  using enum Route::Method;
  using enum api::NodeState;
  using enum api::Role;
  using namespace api;
  const std::vector<Role> owners{kAdmin, kTenant};
  const std::vector<Role> owners_and_hosts{kAdmin, kTenant, kHost};
  const std::vector<Role> admins_and_hosts{kAdmin, kHost};
  const std::vector<Role> hosts{kHost};
  const std::vector<Role> nodes{kNode};
  const auto bind_reader = [this](auto read) {
    return [this, read](const ApiRequest& request) { return execute_request(request, {}, read); };
  };
  return {
      {kGet, kTiersPath,
       [this](const ApiRequest& request) {
         check_token(database_, request);
         return encode_json(policy_.tiers);
       },
       kExemptCost, get_all_roles()},
      {kPost, kVolumesPath, std::bind_front(&Api::create_volume, this), kDefaultCost, owners},
      {kPost, kPreviewPath, std::bind_front(&Api::show_creation_preview, this), kListingCost,
       owners},
      {kGet, kVolumePath, std::bind_front(&Api::show_volume, this), kDefaultCost, owners_and_hosts},
      {kPost, kUpdatePath, std::bind_front(&Api::update_volume, this), kDefaultCost, owners},
      {kDelete, kVolumePath, std::bind_front(&Api::delete_volume, this), kDefaultCost, owners},
      {kGet, kSalvagePath, std::bind_front(&Api::show_lost_stripes, this)},
      {kPost, kSalvagePath, std::bind_front(&Api::salvage_volume, this)},
      {kGet, kVolumeActivityPath, std::bind_front(&Api::show_volume_activity, this), kDefaultCost,
       owners_and_hosts},
      {kGet, kActivityPath, std::bind_front(&Api::show_cluster_activity, this), kListingCost,
       owners_and_hosts},
      {kPost, kAttachPath, std::bind_front(&Api::attach_volume, this), kDefaultCost, hosts},
      {kPost, kReportPath, std::bind_front(&Api::report_leases, this), kExemptCost, hosts},
      {kGet, kDigestPath, std::bind_front(&Api::show_lease_digest, this), kExemptCost, hosts},
      {kPost, kDetachPath, std::bind_front(&Api::detach_volume, this), kDefaultCost, hosts},
      {kGet, kHostVolumesPath, std::bind_front(&Api::show_host_volumes, this), kListingCost},
      {kPost, kHostReleasePath, std::bind_front(&Api::release_host, this), kListingCost},
      {kGet, kNodesPath, bind_reader(list_nodes), kListingCost, admins_and_hosts},
      {kPost, kHeartbeatPath, std::bind_front(&Api::record_heartbeat, this), kExemptCost, nodes},
      {kPost, kUsagePath, std::bind_front(&Api::audit_usage, this), kExemptCost, nodes},
      {kPost, kDrainPath, std::bind_front(&Api::change_node_state, this, kDraining)},
      {kPost, kMaintainPath, std::bind_front(&Api::change_node_state, this, kMaintenance)},
      {kPost, kActivatePath, std::bind_front(&Api::change_node_state, this, kActive)},
      {kPost, kRemovePath, std::bind_front(&Api::change_node_state, this, kRemoved)},
      {kGet, kRecoveryPath, bind_reader(get_recovery_settings)},
      {kPost, kRecoveryPath, std::bind_front(&Api::update_recovery_settings, this)},
      {kPost, kUpgradePath, std::bind_front(&Api::upgrade_cluster, this)},
      {kGet, kStatusPath,
       bind_reader(std::bind_front(get_status_with_control_plane, std::ref(database_))),
       kListingCost / 4, admins_and_hosts},
  };
}

std::string Api::create_volume(const ApiRequest& request) {
  Creation creation{decode_identified_request<api::CreateVolumeRequest>(request), request.tenant};
  if (creation.request.host_name)
    authorize_request({.path = "a creation with host_name"}, request.token, request.query);
  if (creation.request.origin_tenant)
    authorize_request({.path = "a creation with origin_tenant"}, request.token, request.query);
  creation.check_access = [&](const Context& context) {
    Context scoped = scope_context(context, request);
    // The plan runs again after its commit, and then only describes the volume.
    if (scoped.find_volume(creation.request.name) == nullptr) {
      check_request_deadline(request.deadline);
      // The commit needs no condition on the tombstone, which would halve the batches: it requires
      // the admission record's revision, and a repetition claims that record before it plans.
      if (request.attempt) check_attempt(context.state, *request.attempt);
    }
    if (const std::string evidence = database_.describe_loss_evidence(); !evidence.empty())
      throw Error(StatusCode::kConflict, evidence);
    return scoped;
  };
  // Apart from the backup, only etcd has the volume's key.
  database_.get_backup().check_writable();
  creations_.submit_input({&creation});
  if (creation.refusal) throw Error(*creation.refusal);
  database_.get_backup().wait_until_durable(kBackupTimeout);
  return api::encode_json(creation.volume);
}

std::string Api::show_creation_preview(const ApiRequest& request) {
  const auto creation = decode_json<api::CreateVolumeRequest>(request.body);
  if (creation.host_name)
    authorize_request({.path = "a creation with host_name"}, request.token, request.query);
  return execute_request(
      request, {}, [&](const Context& context) { return preview_creation(context, creation); });
}

void Api::run_creations(const std::vector<Creation*>& creations) {
  database_.execute_booking(
      [&](const Context& context) { return plan_creations(context, creations); },
      [this] { creations_.extend_batch(); });
}

bool Api::try_merge_creations(std::vector<Creation*>& batch, std::vector<Creation*>& creations) {
  if (batch.size() + creations.size() > kBatchCreationCountMax) return false;
  batch.insert(batch.end(), creations.begin(), creations.end());
  return true;
}

std::string Api::update_volume(const ApiRequest& request) {
  auto update = decode_identified_request<api::UpdateVolumeRequest>(request);
  std::string reply = execute_request(
      request,
      [&](const Context& context) {
        update.volume_id = select_updated_volume(context, update).volume_id;
        request.audit_object = api::format_volume_id(*update.volume_id);
        return plan_update(context, update);
      },
      [&](const Context& context) {
        return describe_volume(context, select_volume(context, update.name, update.volume_id));
      });
  if (update.size_bytes) wait_until_effects_stored(request);
  return reply;
}

std::string Api::show_volume(const ApiRequest& request) {
  std::optional<VolumeId> volume_id;
  if (request.query.contains("volume_id")) volume_id = get_volume_id_parameter(request);
  return execute_request(request, {}, [&](const Context& context) {
    return describe_volume(context,
                           select_volume(context, get_parameter(request, "name"), volume_id));
  });
}

std::string Api::show_lost_stripes(const ApiRequest& request) {
  const VolumeId volume_id = get_volume_id_parameter(request);
  return execute_request(request, {}, [&](const Context& context) {
    return list_lost_stripes(context, select_volume(context, "", volume_id));
  });
}

std::string Api::salvage_volume(const ApiRequest& request) {
  const VolumeId volume_id = decode_json<api::SalvageRequest>(request.body).volume_id;
  return execute_request(
      request,
      [&](const Context& context) {
        const VolumeRecord& volume = select_volume(context, "", volume_id);
        request.audit_object = volume.name;
        return plan_salvage(context, volume);
      },
      [&](const Context& context) {
        return describe_volume(context, select_volume(context, "", volume_id));
      });
}

std::string Api::delete_volume(const ApiRequest& request) {
  const VolumeId volume_id = get_volume_id_parameter(request);
  return execute_plan(request, [&](const Context& context) {
    if (const VolumeRecord* volume = context.find_volume(volume_id))
      request.audit_object = volume->name;
    return plan_delete(context, volume_id, get_parameter(request, "with_snapshots") == "true");
  });
}

std::string Api::attach_volume(const ApiRequest& request) {
  auto attach = decode_identified_request<api::AttachRequest>(request);
  // An emptied database also lacks the request's tenant, and kNotFound would fence the holder.
  if (attach.expected_lease_epoch)
    database_.execute_request({},
                              [](const Context& context) { check_volume_history(context.state); });
  return execute_request(
      request,
      [&](const Context& context) {
        if (const VolumeRecord* volume =
                context.find_volume(attach.expected_volume_id.value_or(VolumeId{})))
          attach.volume_name = volume->name;
        return plan_attach(context, attach);
      },
      [&](const Context& context) {
        return build_attach_reply(context, context.get_volume(attach.volume_name));
      },
      &Database::execute_write);
}

std::string Api::report_leases(const ApiRequest& request) {
  const auto reports = decode_json<std::vector<api::HolderReport>>(request.body);
  // An active volume reports again within a second, and an idle one only after its digest changes.
  // Without a grants_revision, a stale cache could take a new lease for a deleted volume's.
  // The holder sends a report's stripes once, and a cache without its lease would ignore them.
  const bool is_periodic = std::ranges::all_of(reports, [](const api::HolderReport& report) {
    return report.activity && report.grants_revision != Revision{} && report.report.stripes.empty();
  });
  bool has_grants = false;
  std::string reply = execute_request(
      request, [&](const Context& context) { return plan_reports(context, reports); },
      [&](const Context& context) {
        activity_.record_reports(context, reports);
        database_.get_loss_detector().inspect_reports(context.state, reports);
        std::vector<api::LeaseUpdate> updates;
        updates.reserve(reports.size());
        for (const api::HolderReport& report : reports) {
          updates.push_back(build_lease_update(context, report));
          updates.back().is_io_recorded = usage_queue_.add_report(context, report.report);
          has_grants |= !updates.back().grants.empty() || updates.back().next_lease;
        }
        return updates;
      },
      is_periodic ? &Database::execute_poll : &Database::execute_request);
  // A restore relies on the effect log for the size and the attachment that a holder has got.
  if (has_grants) database_.get_effect_log().wait_until_durable();
  return reply;
}

// Every holder polls this. A stale digest only delays a report, and shards fence by themselves.
std::string Api::show_lease_digest(const ApiRequest& request) {
  return execute_request(
      request, {},
      [&](const Context& context) {
        return compute_lease_digest(context.state, get_parameter(request, "holder"));
      },
      &Database::execute_poll);
}

std::string Api::detach_volume(const ApiRequest& request) {
  const auto report = decode_json<wire::LeaseReport>(request.body);
  return execute_plan(request, [&](const Context& context) {
    Transaction transaction = plan_detach(context, report);
    if (transaction.empty() || context.is_visible(*context.state.find_volume(report.volume_id)))
      return transaction;
    throw Error(StatusCode::kPermissionDenied,
                fmt::format("the volume with volume_id={} is not assigned to host \"{}\"",
                            api::format_volume_id(report.volume_id), *context.host_name));
  });
}

std::string Api::show_host_volumes(const ApiRequest& request) {
  const std::string name = get_parameter(request, "name");
  api::validate_name("name", name);
  const auto list_volumes =
      get_parameter(request, "assigned") == "true" ? list_assigned_volumes : list_host_volumes;
  return execute_request(request, {}, [&](const Context& context) {
    std::vector<api::VolumeInfo> volumes;
    for (const VolumeRecord* volume : list_volumes(context.state, name))
      volumes.push_back(summarize_volume(context, *volume));
    return volumes;
  });
}

std::string Api::release_host(const ApiRequest& request) {
  const std::string name = decode_json<api::NodeSelector>(request.body).name;
  api::validate_name("name", name);
  std::string reply = execute_plan(
      request, [&](const Context& context) { return plan_release(context.state, name); });
  wait_until_effects_stored(request);
  return reply;
}

std::string Api::show_volume_activity(const ApiRequest& request) {
  return execute_request(request, {}, [&](const Context& context) {
    return activity_.describe_volume(context, context.get_volume(get_parameter(request, "name")));
  });
}

std::string Api::show_cluster_activity(const ApiRequest& request) {
  const api::ActivityOrder order =
      api::parse_activity_order(get_parameter(request, "sort", "iops"));
  std::uint32_t limit = 0;
  if (!absl::SimpleAtoi(get_parameter(request, "limit", "100"), &limit) ||
      limit > api::kActivityCountMax) {
    throw Error(
        StatusCode::kInvalidArgument,
        fmt::format("the parameter limit must be an integer from 0 to {}", api::kActivityCountMax));
  }
  api::ActivityFilter filter{.is_one_tenant =
                                 request.token.tenant ||
                                 get_parameter(request, api::kAllTenantsParameter) == "false"};
  if (request.query.contains("node")) filter.node_name = get_parameter(request, "node");
  api::ClusterActivity cluster;
  execute_plan(request, {}, [&](const Context& context) {
    cluster = activity_.describe_cluster(context, filter);
  });
  api::keep_highest(cluster.volumes, order, limit);
  return api::encode_json(cluster);
}

std::string Api::update_recovery_settings(const ApiRequest& request) {
  const auto update = decode_json<api::UpdateRecoveryRequest>(request.body);
  return execute_request(
      request, [&](const Context& context) { return plan_recovery_update(context, update); },
      get_recovery_settings);
}

std::string Api::upgrade_cluster(const ApiRequest& request) {
  const auto upgrade = decode_json<api::UpgradeRequest>(request.body);
  return execute_request(
      request,
      [&](const Context& context) {
        return plan_upgrade(context.state, list_daemons(database_, context), upgrade);
      },
      [](const Context& context) { return api::UpgradeResult{context.state.get_feature_level()}; });
}

std::string Api::record_heartbeat(const ApiRequest& request) {
  auto heartbeat = decode_json<api::Heartbeat>(request.body);
  if (const auto& node_name = request.token.node_name;
      node_name && node_name != heartbeat.node_name) {
    throw Error(StatusCode::kPermissionDenied,
                fmt::format("token \"{}\" is limited to node \"{}\"; use this node's own token",
                            request.token.name, *node_name));
  }
  try {
    return exchange_heartbeat(request, heartbeat);
  } catch (const Error& error) {
    // Only an up-to-date cache refuses a node.
    if (error.get_code() == StatusCode::kConflict) {
      database_.read_cached_state([&](const ClusterState& state) {
        database_.get_loss_detector().inspect_heartbeat(state, heartbeat);
      });
    }
    throw;
  }
}

std::string Api::exchange_heartbeat(const ApiRequest& request, api::Heartbeat& heartbeat) {
  return execute_request(
      request,
      [&](const Context& context) {
        // Only the lost database could have told whether a blank shard is a new one.
        if (!database_.describe_loss_evidence().empty()) heartbeat.has_had_store = true;
        return plan_heartbeat(context, heartbeat);
      },
      [&](const Context& context) {
        usage_queue_.add_heartbeat(context, heartbeat);
        api::HeartbeatReply reply = build_heartbeat_reply(context, heartbeat);
        reply.effect_revision = select_effect_revision(
            context.state, heartbeat, database_.get_effect_log().get_confirmed_revision());
        if (reply.effect_revision && needs_repetition(context, heartbeat, *reply.effect_revision))
          reply.needs_repetition = true;
        return reply;
      },
      &Database::execute_write);
}

std::string Api::audit_usage(const ApiRequest& request) {
  check_token(database_, request);
  const auto report = decode_json<qos::UsageReport>(request.body);
  const std::lock_guard lock(auditor_mutex_);
  return api::encode_json(auditor_.audit_report(report, BootClock::now()));
}

void Api::record_confinement(VolumeId volume_id, LeaseEpoch lease_epoch) {
  ++confinement_count_;
  logging::log_warning(
      "a holder exceeds its caps, and is confined to fixed shares of them; check its client, then "
      "attach the volume again",
      {{"volume_id", volume_id}, {"lease_epoch", lease_epoch}});
}

std::string Api::change_node_state(api::NodeState state, const ApiRequest& request) {
  const auto selector = decode_json<api::NodeSelector>(request.body);
  const std::string& name = selector.name;
  return execute_request(
      request,
      [&](const Context& context) {
        return selector.shard_indexes
                   ? plan_shard_state(context, name, *selector.shard_indexes, state)
                   : plan_node_state(context, name, state);
      },
      [&](const Context& context) { return describe_node(context, context.state.get_node(name)); });
}

}  // namespace keel::controller
