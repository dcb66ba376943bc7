#include "control_plane/api/control_client.h"

#include <fmt/format.h>

#include "control_plane/api/control_transport.h"
#include "control_plane/api/protocol.h"
#include "control_plane/api/request_id.h"

namespace keel::api {
namespace {

std::pair<std::string, std::string> format_scope(TenantScope scope) {
  return {kAllTenantsParameter, fmt::to_string(scope == TenantScope::kAll)};
}

// Limits a forced attach to the attachments that exist now. The attach itself reports any refusal.
AttachRequest limit_forced_attach(ControlClient& client, AttachRequest request) {
  try {
    const VolumeInfo volume = request.expected_volume_id
                                  ? client.get_volume(*request.expected_volume_id)
                                  : client.get_volume(request.volume_name);
    request.expected_volume_id = volume.volume_id;
    request.attach_epoch_max =
        std::max(volume.lease_epoch, volume.standby_attach_epoch.value_or(LeaseEpoch{}));
  } catch (const Error& error) {
    if (error.get_code() == StatusCode::kUnavailable) throw;
    // A snapshot has a record only while it is attached.
    if (error.get_code() == StatusCode::kNotFound) request.is_forced = false;
  }
  return request;
}

std::multimap<std::string, std::string> add_node(std::multimap<std::string, std::string> query,
                                                 const std::optional<std::string>& node_name) {
  if (node_name) query.emplace("node", *node_name);
  return query;
}

// The encoding of a request would replace invalid UTF-8, so the controller could not reject it.
void validate_labels(std::span<const Label> labels) {
  for (const Label& label : labels) {
    validate_name("a label's key", label.key);
    if (!label.value.empty()) validate_name("a label's value", label.value);
  }
}

NodeInfo change_node(auto& transport, const char* path, const std::string& name,
                     std::optional<std::vector<std::uint32_t>> shard_indexes = {}) {
  validate_name("node name", name);
  return transport.template post_json<NodeInfo>(path, NodeSelector{name, std::move(shard_indexes)});
}

TenantInfo change_tenant(auto& transport, const char* path, TenantRequest request) {
  validate_name("tenant name", request.name);
  if (!request.request_id) request.request_id = generate_request_id();
  return transport.template post_json<TenantInfo>(path, request);
}

}  // namespace

ControlClientOptions make_client_options(const config::ClientConfig& config) {
  return {.controller_urls = config.controller_urls,
          .token = config.token,
          .ca_file = config.ca_file,
          .tenant = config.tenant};
}

ControlClient::ControlClient(std::unique_ptr<Transport> transport)
    : transport_(std::move(transport)) {}

ControlClient::ControlClient(ControlClientOptions options)
    : transport_(std::make_unique<Transport>(std::move(options))) {}

ControlClient::~ControlClient() = default;

ControlClient ControlClient::with_tenant(std::string tenant) const {
  return ControlClient{std::make_unique<Transport>(*transport_, std::move(tenant))};
}

std::string ControlClient::send_request(const HttpRequest& request) {
  return transport_->send_with_retries(request);
}

void ControlClient::create_token(const TokenInfo& token) {
  validate_token(token);
  transport_->send_with_retries({"POST", kTokensPath, encode_json(token)});
}

std::vector<TokenInfo> ControlClient::list_tokens() {
  return transport_->get_json<std::vector<TokenInfo>>(kTokensPath);
}

TokenInfo ControlClient::get_own_token() { return transport_->get_json<TokenInfo>(kTokenPath); }

void ControlClient::revoke_token(const security::Sha256& sha256) {
  transport_->send_with_retries({"POST", kRevokePath, encode_json(TokenSelector{sha256})});
}

TenantInfo ControlClient::create_tenant(TenantRequest request) {
  return change_tenant(*transport_, kTenantsPath, std::move(request));
}

TenantInfo ControlClient::update_tenant(TenantRequest request) {
  return change_tenant(*transport_, kTenantUpdatePath, std::move(request));
}

TenantInfo ControlClient::get_tenant() { return transport_->get_json<TenantInfo>(kTenantPath); }

std::vector<TenantInfo> ControlClient::list_tenants() {
  return transport_->get_json<std::vector<TenantInfo>>(kTenantsPath);
}

void ControlClient::delete_tenant(const std::string& name) {
  with_tenant(name).get_tenant();  // The deletion itself succeeds for a mistyped name.
  Transport{*transport_, ""}.send_with_retries({"DELETE", kTenantPath, "", {{"name", name}}});
}

KeyRotation ControlClient::rotate_cluster_key() {
  return decode_json<KeyRotation>(transport_->send_with_retries({"POST", kRotateKeyPath}));
}

void ControlClient::remove_controller(const std::string& name) {
  validate_name("controller name", name);
  transport_->send_with_retries({"DELETE", kControllerPath, "", {{"name", name}}});
}

std::vector<Tier> ControlClient::list_tiers() {
  return transport_->get_json<std::vector<Tier>>(kTiersPath);
}

VolumeInfo ControlClient::create_volume(CreateVolumeRequest request) {
  validate_name("volume name", request.name);
  validate_labels(request.labels);
  if (!request.request_id) request.request_id = generate_request_id();
  return transport_->post_json<VolumeInfo>(kVolumesPath, request);
}

CreationPreview ControlClient::preview_creation(const CreateVolumeRequest& request) {
  validate_name("volume name", request.name);
  validate_labels(request.labels);
  return transport_->post_json<CreationPreview>(kPreviewPath, request);
}

VolumeInfo ControlClient::update_volume(UpdateVolumeRequest request) {
  validate_name("volume name", request.name);
  validate_labels(request.labels);
  if (!request.request_id) request.request_id = generate_request_id();
  if (!request.volume_id) request.volume_id = get_volume(request.name).volume_id;
  return transport_->post_json<VolumeInfo>(kUpdatePath, request);
}

std::vector<LostStripe> ControlClient::list_lost_stripes(VolumeId volume_id) {
  return transport_->get_json<std::vector<LostStripe>>(
      kSalvagePath, {{"volume_id", format_volume_id(volume_id)}});
}

VolumeInfo ControlClient::salvage_volume(VolumeId volume_id) {
  return transport_->post_json<VolumeInfo>(kSalvagePath, SalvageRequest{volume_id});
}

VolumeInfo ControlClient::get_volume(const std::string& name) {
  validate_attachment_name(name);
  return transport_->get_json<VolumeInfo>(kVolumePath, {{"name", name}});
}

VolumeInfo ControlClient::get_volume(VolumeId volume_id) {
  return transport_->get_json<VolumeInfo>(kVolumePath,
                                          {{"volume_id", format_volume_id(volume_id)}});
}

VolumePage ControlClient::list_volume_page(const std::string& start_after,
                                           std::uint32_t volume_count_max) {
  return transport_->get_json<VolumePage>(
      kVolumesPath, {{"start_after", start_after}, {"limit", std::to_string(volume_count_max)}});
}

std::vector<VolumeInfo> ControlClient::list_volumes(TenantScope scope,
                                                    const std::optional<std::string>& node_name) {
  return transport_->get_all_pages<VolumePage>(kVolumesPath,
                                               add_node({format_scope(scope)}, node_name));
}

std::vector<MeteredVolume> ControlClient::list_metered_volumes(TenantScope scope) {
  return transport_->get_all_pages<MeteredVolumePage>(kMeteredVolumesPath, {format_scope(scope)});
}

std::vector<MeteredTenant> ControlClient::list_metered_tenants(TenantScope scope) {
  return transport_->get_json<std::vector<MeteredTenant>>(kMeteredTenantsPath,
                                                          {format_scope(scope)});
}

// Deleting by identifier keeps a retry from deleting a new volume of the same name.
void ControlClient::delete_volume(const std::string& name, bool deletes_snapshots) {
  const std::string volume_id = format_volume_id(get_volume(name).volume_id);
  transport_->send_with_retries(
      {"DELETE",
       kVolumePath,
       "",
       {{"volume_id", volume_id}, {"with_snapshots", fmt::to_string(deletes_snapshots)}}});
}

ImageInfo ControlClient::publish_image(PublishImageRequest request) {
  validate_name("image name", request.name);
  parse_snapshot_name(request.origin);
  if (!request.request_id) request.request_id = generate_request_id();
  while (true) {
    auto image = transport_->post_json<ImageInfo>(kImagesPath, request);
    if (!image.is_pending || image.failure) return image;
  }
}

std::vector<ImageInfo> ControlClient::list_images() {
  return transport_->get_json<std::vector<ImageInfo>>(kImagesPath);
}

ImageInfo ControlClient::get_image(const std::string& name) {
  validate_name("image name", name);
  for (ImageInfo& image : list_images())
    if (image.name == name) return std::move(image);
  throw Error(StatusCode::kNotFound,
              fmt::format("image \"{}\" does not exist; see `keel image list`", name));
}

void ControlClient::delete_image(VolumeId volume_id) {
  transport_->send_with_retries(
      {"DELETE", kImagePath, "", {{"volume_id", format_volume_id(volume_id)}}});
}

SnapshotInfo ControlClient::create_snapshot(CreateSnapshotRequest request) {
  validate_snapshot_name({request.volume_name, request.name});
  if (!request.request_id) request.request_id = generate_request_id();
  if (!request.volume_id) request.volume_id = get_volume(request.volume_name).volume_id;
  while (true) {
    auto snapshot = transport_->post_json<SnapshotInfo>(kSnapshotsPath, request);
    if (!snapshot.is_pending) return snapshot;
  }
}

SnapshotInfo ControlClient::get_snapshot(const SnapshotName& name) {
  validate_snapshot_name(name);
  return transport_->get_json<SnapshotInfo>(
      kSnapshotPath, {{"volume_name", name.volume_name}, {"name", name.name}});
}

std::vector<SnapshotInfo> ControlClient::list_snapshots(const std::string& volume_name) {
  validate_name("volume name", volume_name);
  return transport_->get_json<std::vector<SnapshotInfo>>(kSnapshotsPath,
                                                         {{"volume_name", volume_name}});
}

SnapshotPage ControlClient::list_snapshot_page(const std::string& start_after,
                                               const std::string& name) {
  return transport_->get_json<SnapshotPage>(kTenantSnapshotsPath,
                                            {{"start_after", start_after}, {"name", name}});
}

void ControlClient::delete_snapshot(const SnapshotName& name) {
  const SnapshotInfo snapshot = get_snapshot(name);
  transport_->send_with_retries(
      {.method = "DELETE",
       .path = kSnapshotPath,
       .query = {{"volume_id", format_volume_id(snapshot.volume_id)},
                 {"snapshot_id", std::to_string(to_integer(snapshot.snapshot_id))}}});
}

VolumeInfo ControlClient::roll_back_volume(const SnapshotName& name) {
  const SnapshotInfo snapshot = get_snapshot(name);
  return transport_->post_json<VolumeInfo>(
      kRollbackPath, RollbackRequest{get_volume(name.volume_name).volume_id, snapshot.volume_id,
                                     snapshot.snapshot_id, generate_request_id()});
}

SnapshotGroupInfo ControlClient::create_snapshot_group(CreateSnapshotGroupRequest request) {
  validate_group_request(request);
  if (!request.request_id) request.request_id = generate_request_id();
  auto group = transport_->post_json<SnapshotGroupInfo>(kSnapshotGroupsPath, request);
  while (group.is_pending) {
    // A rename of a volume must not end the wait.
    request.volume_names.clear();
    request.volume_ids = group.volume_ids;
    try {
      group = transport_->post_json<SnapshotGroupInfo>(kSnapshotGroupsPath, request);
    } catch (const Error& error) {
      if (group.awaited_volume_names.empty()) throw;
      throw Error(error.get_code(), fmt::format("{} (it last waited for \"{}\")", error.what(),
                                                fmt::join(group.awaited_volume_names, "\", \"")));
    }
  }
  return group;
}

SnapshotGroupInfo ControlClient::get_snapshot_group(SnapshotGroupId group_id) {
  return transport_->get_json<SnapshotGroupInfo>(kSnapshotGroupPath,
                                                 {{"group_id", format_group_id(group_id)}});
}

std::vector<SnapshotGroupInfo> ControlClient::list_snapshot_groups(
    const SnapshotGroupFilter& filter) {
  std::vector<SnapshotGroupInfo> groups;
  for (std::optional<std::string> start_after = ""; start_after;) {
    std::multimap<std::string, std::string> query{{"start_after", *start_after}};
    if (filter.name) query.emplace("name", *filter.name);
    if (filter.volume_name) query.emplace("volume_name", *filter.volume_name);
    auto page = transport_->get_json<SnapshotGroupPage>(kSnapshotGroupsPath, std::move(query));
    std::ranges::move(page.groups, std::back_inserter(groups));
    start_after = std::move(page.next_start_after);
  }
  return groups;
}

void ControlClient::delete_snapshot_group(SnapshotGroupId group_id) {
  transport_->send_with_retries(
      {"DELETE", kSnapshotGroupPath, "", {{"group_id", format_group_id(group_id)}}});
}

std::vector<VolumeInfo> ControlClient::clone_snapshot_group(CloneSnapshotGroupRequest request) {
  for (const std::string& name : request.names) validate_name("volume name", name);
  if (!request.request_id) request.request_id = generate_request_id();
  return transport_->post_json<std::vector<VolumeInfo>>(kGroupClonePath, request);
}

std::vector<VolumeInfo> ControlClient::roll_back_snapshot_group(const SnapshotGroupInfo& group) {
  return transport_->post_json<std::vector<VolumeInfo>>(
      kGroupRollbackPath,
      GroupRollbackRequest{group.group_id, group.volume_ids, generate_request_id()});
}

std::vector<wire::BarrierPassage> ControlClient::wait_at_barriers(const BarrierRequest& request) {
  return decode_json<std::vector<wire::BarrierPassage>>(
      transport_->send_once({"POST", kBarrierPath, encode_json(request)}));
}

std::vector<std::unique_ptr<ControlClient>> ControlClient::split_by_controller() const {
  std::vector<std::unique_ptr<ControlClient>> clients;
  ControlClientOptions options = transport_->get_options();
  for (const std::string& url : transport_->get_options().controller_urls) {
    options.controller_urls = {url};
    clients.push_back(std::make_unique<ControlClient>(options));
  }
  return clients;
}

wire::Lease ControlClient::attach_volume(AttachRequest request) {
  validate_attachment_name(request.volume_name);
  if (!request.request_id) request.request_id = generate_request_id();
  if (!request.is_forced || request.expected_lease_epoch)
    return transport_->post_json<wire::Lease>(kAttachPath, request);
  for (AttachRequest attempt = limit_forced_attach(*this, request);;) {
    try {
      return transport_->post_json<wire::Lease>(kAttachPath, attempt);
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kConflict) throw;
      // Another attach may have come first. The same request_id never takes a lease twice.
      const AttachRequest failed = std::exchange(attempt, limit_forced_attach(*this, request));
      if (encode_json(attempt) == encode_json(failed)) throw;
    }
  }
}

std::vector<LeaseUpdate> ControlClient::report_leases(const std::vector<HolderReport>& reports) {
  return transport_->post_json<std::vector<LeaseUpdate>>(kReportPath, reports);
}

LeaseDigest ControlClient::get_lease_digest(const std::string& holder) {
  return transport_->get_json<LeaseDigest>(kDigestPath, {{"holder", holder}});
}

LeaseEvents ControlClient::watch_leases(const std::string& holder, Revision after_revision) {
  return decode_json<LeaseEvents>(transport_->send_once(
      {.method = "GET",
       .path = kWatchPath,
       .query = {{"holder", holder},
                 {"after_revision", std::to_string(to_integer(after_revision))}},
       .hold_time = kWatchDuration}));
}

void ControlClient::detach_volume(const wire::LeaseReport& report) {
  transport_->send_with_retries({"POST", kDetachPath, encode_json(report)});
}

std::vector<VolumeInfo> ControlClient::list_host_volumes(const std::string& name,
                                                         bool lists_assigned) {
  validate_name("the host name", name);
  return transport_->get_json<std::vector<VolumeInfo>>(
      kHostVolumesPath, {{"name", name}, {"assigned", fmt::to_string(lists_assigned)}});
}

VolumeInfo ControlClient::set_assignment(VolumeId volume_id, const std::string& host_name,
                                         bool is_assigned, bool is_forced) {
  validate_name("the host name", host_name);
  return transport_->post_json<VolumeInfo>(
      is_assigned ? kAssignPath : kUnassignPath,
      AssignmentRequest{volume_id, host_name, generate_request_id(), is_forced});
}

void ControlClient::release_host(const std::string& name) {
  validate_name("the host name", name);
  transport_->send_with_retries({"POST", kHostReleasePath, encode_json(NodeSelector{name})});
}

HeartbeatReply ControlClient::send_heartbeat(const Heartbeat& heartbeat) {
  return transport_->post_json<HeartbeatReply>(kHeartbeatPath, heartbeat);
}

qos::UsageReply ControlClient::report_usage(const qos::UsageReport& report) {
  return transport_->post_json<qos::UsageReply>(kUsagePath, report);
}

std::vector<NodeInfo> ControlClient::list_nodes() {
  return transport_->get_json<std::vector<NodeInfo>>(kNodesPath);
}

NodeInfo ControlClient::drain_node(const std::string& name) {
  return change_node(*transport_, kDrainPath, name);
}

NodeInfo ControlClient::start_maintenance(const std::string& name) {
  return change_node(*transport_, kMaintainPath, name);
}

NodeInfo ControlClient::activate_node(const std::string& name) {
  return change_node(*transport_, kActivatePath, name);
}

NodeInfo ControlClient::drain_shards(const std::string& name,
                                     std::vector<std::uint32_t> shard_indexes) {
  return change_node(*transport_, kDrainPath, name, std::move(shard_indexes));
}

NodeInfo ControlClient::activate_shards(const std::string& name,
                                        std::vector<std::uint32_t> shard_indexes) {
  return change_node(*transport_, kActivatePath, name, std::move(shard_indexes));
}

NodeInfo ControlClient::remove_node(const std::string& name) {
  return change_node(*transport_, kRemovePath, name);
}

void ControlClient::finish_restore(bool omits_offline_shards, bool allows_incomplete_logs) {
  transport_->send_with_retries(
      {"POST",
       kFinishRestorePath,
       "{}",
       {{"without_offline_shards", fmt::to_string(omits_offline_shards)},
        {"allow_incomplete_logs", fmt::to_string(allows_incomplete_logs)}}});
}

void ControlClient::discard_orphans() { transport_->send_with_retries({"DELETE", kOrphansPath}); }

ClusterStatus ControlClient::get_cluster_status() {
  return transport_->get_json<ClusterStatus>(kStatusPath);
}

ActivityInfo ControlClient::get_volume_activity(const std::string& name) {
  validate_name("volume name", name);
  return merge_activity(
      transport_->get_json_from_all<ActivityInfo>(kVolumeActivityPath, {{"name", name}}));
}

ClusterActivity ControlClient::get_cluster_activity(ActivityOrder order,
                                                    std::uint32_t volume_count_max,
                                                    const ActivityFilter& filter) {
  ClusterActivity cluster = merge_activity(transport_->get_json_from_all<ClusterActivity>(
      kActivityPath,
      add_node({{"sort", std::string{to_string(order)}},
                {"limit", std::to_string(volume_count_max)},
                format_scope(filter.is_one_tenant ? TenantScope::kOne : TenantScope::kAll)},
               filter.node_name)));
  keep_highest(cluster.volumes, order, volume_count_max);
  return cluster;
}

RecoverySettings ControlClient::get_recovery_settings() {
  return transport_->get_json<RecoverySettings>(kRecoveryPath);
}

RecoverySettings ControlClient::update_recovery_settings(const UpdateRecoveryRequest& request) {
  return transport_->post_json<RecoverySettings>(kRecoveryPath, request);
}

UpgradeResult ControlClient::upgrade_cluster(const UpgradeRequest& request) {
  return transport_->post_json<UpgradeResult>(kUpgradePath, request);
}

void ControlClient::cancel_calls() { transport_->cancel_calls(); }

}  // namespace keel::api
