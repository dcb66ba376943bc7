#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "common/config/client_config.h"
#include "control_plane/api/access.h"
#include "control_plane/api/activity.h"
#include "control_plane/api/cluster.h"
#include "control_plane/api/heartbeat.h"
#include "control_plane/api/image.h"
#include "control_plane/api/lease.h"
#include "control_plane/api/metering.h"
#include "control_plane/api/recovery.h"
#include "control_plane/api/salvage.h"
#include "control_plane/api/snapshot_barrier.h"
#include "control_plane/api/snapshot_group.h"
#include "control_plane/api/volume.h"
#include "data_plane/qos/usage.h"
#include "keel/status.h"

namespace keel::api {

struct HttpRequest;

struct ControlClientOptions {
  std::vector<std::string> controller_urls;  // Such as "https://192.0.2.1:7400".
  std::string token;
  // How long one controller may take before the next is tried.
  Duration attempt_timeout = 3s;
  // No further attempt starts this long after the call began. Zero tries each controller once.
  Duration retry_timeout = 10s;
  std::filesystem::path ca_file;  // Verifies https controllers. Empty for the system's authorities.
  std::string
      caller;  // Shares an overloaded controller with others. Empty for this host's address.
  std::string tenant;  // Whose volumes the calls name. Empty for the token's, or the default one.
};

ControlClientOptions make_client_options(const config::ClientConfig& config);

// The blocking client of the controllers' HTTP API. Any number of threads may call it at once. It
// keeps connections alive, stays with the controller that last answered, and retries with jitter;
// every call is safe to retry. Calls throw Error: kUnavailable if no controller answered in time,
// kPermissionDenied for a wrong token or role, kInvalidArgument, kNotFound, or as noted.
class ControlClient {
 public:
  explicit ControlClient(ControlClientOptions options);
  ~ControlClient();

  // Returns a client for another tenant's volumes, which shares connections and cancel_calls.
  ControlClient with_tenant(std::string tenant) const;

  void create_token(const TokenInfo& token);
  std::vector<TokenInfo> list_tokens();
  TokenInfo get_own_token();
  void revoke_token(const security::Sha256& sha256);

  // Throws kConflict if the name exists.
  TenantInfo create_tenant(TenantRequest request);
  TenantInfo update_tenant(TenantRequest request);
  TenantInfo get_tenant();
  std::vector<TenantInfo> list_tenants();
  // Throws kConflict while the tenant has volumes or tokens.
  void delete_tenant(const std::string& name);

  // Wraps some volume keys with the newest cluster key. Repeat it until none remains.
  KeyRotation rotate_cluster_key();
  // Excludes a controller from the cluster's health and from rotations, until it runs again.
  void remove_controller(const std::string& name);

  std::vector<Tier> list_tiers();

  // Throws kConflict if the name exists, and kInsufficientCapacity if admission refuses.
  VolumeInfo create_volume(CreateVolumeRequest request);
  // Throws what create_volume would.
  CreationPreview preview_creation(const CreateVolumeRequest& request);
  // Throws kInsufficientCapacity if admission refuses, and kConflict for an increase while another
  // is pending.
  VolumeInfo update_volume(UpdateVolumeRequest request);
  std::vector<LostStripe> list_lost_stripes(VolumeId volume_id);
  // Makes the surviving replica of each lost stripe authoritative, and fences the volume's holder.
  VolumeInfo salvage_volume(VolumeId volume_id);
  VolumeInfo get_volume(const std::string& name);
  VolumeInfo get_volume(VolumeId volume_id);
  VolumePage list_volume_page(const std::string& start_after,
                              std::uint32_t volume_count_max = kPageVolumeCountMax);
  // These two read every page. TenantScope::kAll needs the role admin.
  std::vector<VolumeInfo> list_volumes(TenantScope scope = TenantScope::kOne,
                                       const std::optional<std::string>& node_name = {});
  std::vector<MeteredVolume> list_metered_volumes(TenantScope scope);
  std::vector<MeteredTenant> list_metered_tenants(TenantScope scope);
  // Throws kConflict while the volume is attached, or has a snapshot that must stay.
  void delete_volume(const std::string& name, bool deletes_snapshots = false);

  // Returns once the snapshot is complete. Throws kInsufficientCapacity if admission refuses, and
  // kConflict if the name exists or kSnapshotTimeout passes.
  SnapshotInfo create_snapshot(CreateSnapshotRequest request);
  SnapshotInfo get_snapshot(const SnapshotName& name);
  std::vector<SnapshotInfo> list_snapshots(const std::string& volume_name);  // The oldest first.
  // With `name`, the page omits the snapshots that have another name.
  SnapshotPage list_snapshot_page(const std::string& start_after, const std::string& name = "");
  // Throws kConflict while the snapshot is attached.
  void delete_snapshot(const SnapshotName& name);
  // Throws kConflict while the volume is attached, and kInsufficientCapacity if admission refuses.
  VolumeInfo roll_back_volume(const SnapshotName& name);

  // Returns once the image is complete, or has a failure. Throws kConflict if the name exists, and
  // kInsufficientCapacity if admission refuses.
  ImageInfo publish_image(PublishImageRequest request);
  std::vector<ImageInfo> list_images();  // By name.
  ImageInfo get_image(const std::string& name);
  void delete_image(VolumeId volume_id);

  // Like create_snapshot. It also throws kConflict if a holder is replaced or stalls meanwhile.
  SnapshotGroupInfo create_snapshot_group(CreateSnapshotGroupRequest request);
  SnapshotGroupInfo get_snapshot_group(SnapshotGroupId group_id);
  std::vector<SnapshotGroupInfo> list_snapshot_groups(const SnapshotGroupFilter& filter = {});
  // These three change all members or none. A group that does not exist counts as deleted.
  void delete_snapshot_group(SnapshotGroupId group_id);
  std::vector<VolumeInfo> clone_snapshot_group(CloneSnapshotGroupRequest request);
  std::vector<VolumeInfo> roll_back_snapshot_group(const SnapshotGroupInfo& group);
  // Makes one attempt. Each controller knows only the arrivals that it has received itself.
  std::vector<wire::BarrierPassage> wait_at_barriers(const BarrierRequest& request);
  // Returns one client for each controller, with its own connections and its own cancel_calls.
  std::vector<std::unique_ptr<ControlClient>> split_by_controller() const;

  // Throws kConflict if another holder has the lease, or an expected_* condition fails.
  wire::Lease attach_volume(AttachRequest request);
  // Returns one update for each report, in the same order.
  std::vector<LeaseUpdate> report_leases(const std::vector<HolderReport>& reports);
  LeaseDigest get_lease_digest(const std::string& holder);
  // Makes one attempt, which lasts for up to kWatchDuration.
  LeaseEvents watch_leases(const std::string& holder, Revision after_revision);
  // Ends the lease of `report`, and succeeds if it has already ended. `report.stripes` may be
  // empty if the holder never used the lease.
  void detach_volume(const wire::LeaseReport& report);
  // `name` is an agent's or a holder's. The volumes are those of all tenants, without `stripes`.
  std::vector<VolumeInfo> list_host_volumes(const std::string& name, bool lists_assigned = false);
  // The removal throws kConflict while the host has the volume or one of its snapshots attached,
  // unless it is forced, which ends those attachments.
  VolumeInfo set_assignment(VolumeId volume_id, const std::string& host_name, bool is_assigned,
                            bool is_forced = false);
  void release_host(const std::string& name);

  // Throws kConflict if the node is removed, or its name or stores belong to another node or
  // cluster. A starting node must not serve then, and may retry.
  HeartbeatReply send_heartbeat(const Heartbeat& heartbeat);
  // A repeated report counts twice, so retry_timeout must be zero.
  qos::UsageReply report_usage(const qos::UsageReport& report);
  std::vector<NodeInfo> list_nodes();  // By name. Omits removed nodes that have no members.
  // Returns at once. Throws kConflict if fewer than three failure domains would remain.
  NodeInfo drain_node(const std::string& name);
  // Returns at once. Throws kConflict if a stripe lacks two other current members.
  NodeInfo start_maintenance(const std::string& name);
  // Ends a drain or a maintenance.
  NodeInfo activate_node(const std::string& name);
  // These start and end the drain of single shards, which is independent of the node's state.
  NodeInfo drain_shards(const std::string& name, std::vector<std::uint32_t> shard_indexes);
  NodeInfo activate_shards(const std::string& name, std::vector<std::uint32_t> shard_indexes);
  // Throws kConflict if the node is up and has members. Those of a node that is down are replaced
  // at once.
  NodeInfo remove_node(const std::string& name);

  ClusterStatus get_cluster_status();
  // Returns at once. Throws kConflict while a node has not reported its members.
  void finish_restore(bool omits_offline_shards, bool allows_incomplete_logs);
  // Throws kConflict while a restored volume lacks a member.
  void discard_orphans();

  RecoverySettings get_recovery_settings();
  // Each node applies the result after its next heartbeat. Throws kInsufficientCapacity if
  // admission refuses.
  RecoverySettings update_recovery_settings(const UpdateRecoveryRequest& request);

  // Throws kConflict, naming the daemons that do not support the level.
  UpgradeResult upgrade_cluster(const UpgradeRequest& request);

  // Both ask every controller at once, and lack what was reported to those that do not answer.
  ActivityInfo get_volume_activity(const std::string& name);
  ClusterActivity get_cluster_activity(ActivityOrder order, std::uint32_t volume_count_max,
                                       const ActivityFilter& filter = {});

  // Returns the response's body. For BackupClient.
  std::string send_request(const HttpRequest& request);

  // Makes calls in progress, and all later ones, throw kUnavailable promptly. For shutdown.
  void cancel_calls();

 private:
  class Transport;

  explicit ControlClient(std::unique_ptr<Transport> transport);

  std::unique_ptr<Transport> transport_;
};

}  // namespace keel::api
