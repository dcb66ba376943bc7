#include "control_plane/api/operations.h"

#include "control_plane/api/control_client.h"
#include "control_plane/api/protocol.h"

namespace keel::api {
namespace {

constexpr QueryParameter kVolumeName{"name", "The volume's name", /*is_required=*/true};
constexpr QueryParameter kAllTenants{kAllTenantsParameter,
                                     "true covers all tenants, and needs the role admin"};
constexpr QueryParameter kStartAfter{"start_after", "The previous page's next_start_after"};
constexpr QueryParameter kPageLimit{"limit", "From 1 to 1000, which is the default",
                                    /*is_required=*/false, "integer"};

std::vector<Operation> list_metering_operations() {
  return {
      {"get",
       kMeteredVolumesPath,
       "list_volume_usage",
       "List each volume's allocated bytes and cumulative I/O",
       nullptr,
       describe_json<MeteredVolumePage>,
       {kStartAfter, kPageLimit, kAllTenants}},
      {"get",
       kMeteredTenantsPath,
       "list_tenant_usage",
       "Show the allocated bytes and cumulative I/O of the request's tenant, or of each",
       nullptr,
       describe_json<std::vector<MeteredTenant>>,
       {kAllTenants}},
  };
}

std::vector<Operation> list_volume_operations() {
  return {
      {"get", kTiersPath, "list_tiers", "List the tiers", nullptr,
       describe_json<std::vector<Tier>>},
      {"post", kVolumesPath, "create_volume", "Admit and place a volume",
       describe_json<CreateVolumeRequest>, describe_json<VolumeInfo>},
      {"post", kPreviewPath, "preview_creation",
       "Check a creation without making it, and count how many more such volumes fit",
       describe_json<CreateVolumeRequest>, describe_json<CreationPreview>},
      {"get",
       kVolumesPath,
       "list_volumes",
       "List volumes in the byte order of their names",
       nullptr,
       describe_json<VolumePage>,
       {kStartAfter,
        kPageLimit,
        kAllTenants,
        {"node", "Omits from each page the volumes without a member on this node"}}},
      {"get",
       kVolumePath,
       "get_volume",
       "Show a volume and its stripes",
       nullptr,
       describe_json<VolumeInfo>,
       {{"name", "The volume's name"}, {"volume_id", "16 hexadecimal digits, instead of name"}}},
      {"post", kUpdatePath, "update_volume", "Change a volume's size, tier, rates or labels",
       describe_json<UpdateVolumeRequest>, describe_json<VolumeInfo>},
      {"get",
       kSalvagePath,
       "list_lost_stripes",
       "List the stripes that have lost a majority of their members",
       nullptr,
       describe_json<std::vector<LostStripe>>,
       {{"volume_id", "16 hexadecimal digits", /*is_required=*/true}}},
      {"post", kSalvagePath, "salvage_volume", "Recover lost stripes from their one replica",
       describe_json<SalvageRequest>, describe_json<VolumeInfo>},
      {"delete",
       kVolumePath,
       "delete_volume",
       "Delete a volume, unless it is already deleted",
       nullptr,
       nullptr,
       {{"volume_id", "16 hexadecimal digits", /*is_required=*/true},
        {"with_snapshots", "true deletes its snapshots too, if all of them can be deleted"}}},
      {"get",
       kVolumeActivityPath,
       "get_volume_activity",
       "Show a volume's rates and latencies, if its holder reports to this controller",
       nullptr,
       describe_json<ActivityInfo>,
       {kVolumeName}},
      {"get",
       kActivityPath,
       "get_cluster_activity",
       "List the busiest volumes whose holders report to this controller",
       nullptr,
       describe_json<ClusterActivity>,
       {{"sort", "iops, which is the default, bandwidth, p99 or missed"},
        {"node", "Only the volumes with a replica on this node"},
        {"all_tenants", "false covers only the request's tenant, as for a tenant's token"},
        {"limit", "The default is 100", /*is_required=*/false, "integer"}}},
  };
}

std::vector<Operation> list_image_operations() {
  return {
      {"post", kImagesPath, "publish_image",
       "Copy a snapshot into an image for all tenants; repeat the request while it is pending",
       describe_json<PublishImageRequest>, describe_json<ImageInfo>},
      {"get", kImagesPath, "list_images", "List the published images", nullptr,
       describe_json<std::vector<ImageInfo>>},
      {"delete",
       kImagePath,
       "delete_image",
       "Delete an image, unless it is already deleted",
       nullptr,
       nullptr,
       {{"volume_id", "16 hexadecimal digits", /*is_required=*/true}}},
  };
}

std::vector<Operation> list_snapshot_operations() {
  constexpr QueryParameter kParentName{"volume_name", "The volume's name", /*is_required=*/true};
  return {
      {"post", kSnapshotsPath, "create_snapshot",
       "Request a snapshot and wait up to 1 s for it; repeat the request while it is pending",
       describe_json<CreateSnapshotRequest>, describe_json<SnapshotInfo>},
      {"get",
       kSnapshotsPath,
       "list_snapshots",
       "List a volume's snapshots, the oldest first",
       nullptr,
       describe_json<std::vector<SnapshotInfo>>,
       {kParentName}},
      {"get",
       kTenantSnapshotsPath,
       "list_tenant_snapshots",
       "List the snapshots of all of a tenant's volumes, of which a page has up to limit",
       nullptr,
       describe_json<SnapshotPage>,
       {kStartAfter, kPageLimit, {"name", "Omits from each page the snapshots with other names"}}},
      {"get",
       kSnapshotPath,
       "get_snapshot",
       "Show a snapshot",
       nullptr,
       describe_json<SnapshotInfo>,
       {kParentName, {"name", "The snapshot's name", /*is_required=*/true}}},
      {"delete",
       kSnapshotPath,
       "delete_snapshot",
       "Delete a snapshot, unless it is already deleted",
       nullptr,
       nullptr,
       {{"volume_id", "16 hexadecimal digits", /*is_required=*/true},
        {"snapshot_id", "From SnapshotInfo", /*is_required=*/true, "integer"}}},
      {"post", kRollbackPath, "roll_back_volume",
       "Give a detached volume the contents of one of its snapshots",
       describe_json<RollbackRequest>, describe_json<VolumeInfo>},
      {"get",
       kWatchPath,
       "watch_leases",
       "Wait up to 20 s until one of a holder's volumes may have a pending snapshot or handover",
       nullptr,
       describe_json<LeaseEvents>,
       {{"holder", "The holder's name", /*is_required=*/true},
        {"after_revision", "The previous result's revision, or 0", /*is_required=*/true,
         "integer"}}},
  };
}

std::vector<Operation> list_snapshot_group_operations() {
  constexpr QueryParameter kGroupId{"group_id", "16 hexadecimal digits", /*is_required=*/true};
  return {
      {"post", kSnapshotGroupsPath, "create_snapshot_group",
       "Request snapshots of up to 32 volumes at one instant, and wait up to 1 s for them; repeat "
       "the request while the group is pending",
       describe_json<CreateSnapshotGroupRequest>, describe_json<SnapshotGroupInfo>},
      {"get",
       kSnapshotGroupsPath,
       "list_snapshot_groups",
       "List snapshot groups, by the name of their first volume and then the oldest first",
       nullptr,
       describe_json<SnapshotGroupPage>,
       {{"name", "Only the groups with this name"},
        {"volume_name", "Only the groups with a snapshot of this volume"},
        kStartAfter}},
      {"get",
       kSnapshotGroupPath,
       "get_snapshot_group",
       "Show a snapshot group",
       nullptr,
       describe_json<SnapshotGroupInfo>,
       {kGroupId}},
      {"delete",
       kSnapshotGroupPath,
       "delete_snapshot_group",
       "Delete all remaining snapshots of a group, or none",
       nullptr,
       nullptr,
       {kGroupId}},
      {"post", kGroupClonePath, "clone_snapshot_group", "Clone all snapshots of a group, or none",
       describe_json<CloneSnapshotGroupRequest>, describe_json<std::vector<VolumeInfo>>},
      {"post", kGroupRollbackPath, "roll_back_snapshot_group",
       "Roll back all detached volumes of a group, or none", describe_json<GroupRollbackRequest>,
       describe_json<std::vector<VolumeInfo>>},
      {"post", kBarrierPath, "wait_at_barriers",
       "Record holders' stages in group snapshots, and list the stages that all have reached",
       describe_json<BarrierRequest>, describe_json<std::vector<wire::BarrierPassage>>},
  };
}

std::vector<Operation> list_lease_operations() {
  return {
      {"post", kAttachPath, "attach_volume", "Acquire a volume's lease",
       describe_json<AttachRequest>, describe_json<wire::Lease>},
      {"post", kReportPath, "report_leases", "Report on leases, and receive their reissued grants",
       describe_json<std::vector<HolderReport>>, describe_json<std::vector<LeaseUpdate>>},
      {"get",
       kDigestPath,
       "get_lease_digest",
       "Get a value that changes within a second when one of a holder's leases needs a report",
       nullptr,
       describe_json<LeaseDigest>,
       {{"holder", "The holder's name", /*is_required=*/true}}},
      {"post", kDetachPath, "detach_volume", "Release a lease, unless it has already ended",
       describe_json<wire::LeaseReport>, nullptr},
      {"get",
       kHostVolumesPath,
       "list_host_volumes",
       "List the volumes that a compute host has attached",
       nullptr,
       describe_json<std::vector<VolumeInfo>>,
       {{"name", "An agent's or a holder's name", /*is_required=*/true},
        {"assigned", "true lists the volumes that are assigned to the host instead"}}},
      {"post", kAssignPath, "assign_volume", "Let a compute host's token reach a volume",
       describe_json<AssignmentRequest>, describe_json<VolumeInfo>},
      {"post", kUnassignPath, "unassign_volume", "End the assignment of a volume to a compute host",
       describe_json<AssignmentRequest>, describe_json<VolumeInfo>},
      {"post", kHostReleasePath, "release_host", "End all attachments of a compute host",
       describe_json<NodeSelector>, nullptr},
  };
}

std::vector<Operation> list_node_operations() {
  return {
      {"get", kNodesPath, "list_nodes", "List the nodes and their stores", nullptr,
       describe_json<std::vector<NodeInfo>>},
      {"post", kHeartbeatPath, "send_heartbeat",
       "Report a node's stores, and receive their members", describe_json<Heartbeat>,
       describe_json<HeartbeatReply>},
      {"post", kUsagePath, "report_usage",
       "Report what leases use of their caps, and receive their restrictions",
       describe_json<qos::UsageReport>, describe_json<qos::UsageReply>},
      {"post", kDrainPath, "drain_node", "Move a node's members to other nodes",
       describe_json<NodeSelector>, describe_json<NodeInfo>},
      {"post", kMaintainPath, "maintain_node", "Move I/O away from a node, which keeps its members",
       describe_json<NodeSelector>, describe_json<NodeInfo>},
      {"post", kActivatePath, "activate_node", "Let a node receive members again",
       describe_json<NodeSelector>, describe_json<NodeInfo>},
      {"post", kRemovePath, "remove_node",
       "Replace a node's members, and exclude it from the cluster's health",
       describe_json<NodeSelector>, describe_json<NodeInfo>},
  };
}

std::vector<Operation> list_cluster_operations() {
  return {
      {"get", kStatusPath, "get_cluster_status", "Show the cluster's health and capacity", nullptr,
       describe_json<ClusterStatus>},
      {"get", kRecoveryPath, "get_recovery_settings", "Show the recovery budget", nullptr,
       describe_json<RecoverySettings>},
      {"post", kRecoveryPath, "update_recovery_settings", "Change the recovery budget",
       describe_json<UpdateRecoveryRequest>, describe_json<RecoverySettings>},
      {"post", kUpgradePath, "upgrade_cluster", "Raise the cluster's feature level",
       describe_json<UpgradeRequest>, describe_json<UpgradeResult>},
      {"post",
       kFinishRestorePath,
       "finish_restore",
       "Confirm that all nodes have reported to a restored database",
       nullptr,
       nullptr,
       {{"without_offline_shards", "true gives up the stores of the shards that are offline"},
        {"allow_incomplete_logs", "true accepts logs that may lack confirmed changes"}}},
      {"delete", kOrphansPath, "discard_orphans",
       "Delete the members that a restore found no volume for"},
      {"delete",
       kControllerPath,
       "remove_controller",
       "Forget a controller until it runs again",
       nullptr,
       nullptr,
       {{"name", "The controller's name", /*is_required=*/true}}},
      {"get", kRoutesPath, "list_routes",
       "Map each path that this controller serves to its methods"},
      {"get", kOpenApiPath, "get_openapi_document", "Get this document"},
  };
}

std::vector<Operation> list_access_operations() {
  return {
      {"post", kTokensPath, "create_token", "Accept the token that has this SHA-256 hash",
       describe_json<TokenInfo>, nullptr},
      {"get", kTokensPath, "list_tokens", "List the valid tokens", nullptr,
       describe_json<std::vector<TokenInfo>>},
      {"get", kTokenPath, "get_own_token", "Show the token of this request", nullptr,
       describe_json<TokenInfo>},
      {"post", kRevokePath, "revoke_token", "Revoke a token, unless it is already revoked",
       describe_json<TokenSelector>, nullptr},
      {"post", kTenantsPath, "create_tenant", "Create a tenant", describe_json<TenantRequest>,
       describe_json<TenantInfo>},
      {"get", kTenantsPath, "list_tenants", "List the tenants", nullptr,
       describe_json<std::vector<TenantInfo>>},
      {"get", kTenantPath, "get_tenant", "Show the quota and the usage of the request's tenant",
       nullptr, describe_json<TenantInfo>},
      {"post", kTenantUpdatePath, "update_tenant", "Replace a tenant's quota",
       describe_json<TenantRequest>, describe_json<TenantInfo>},
      {"delete",
       kTenantPath,
       "delete_tenant",
       "Delete a tenant, unless it is already deleted",
       nullptr,
       nullptr,
       {{"name", "The tenant's name", /*is_required=*/true}}},
      {"post", kRotateKeyPath, "rotate_cluster_key",
       "Wrap some volume keys with the newest cluster key", nullptr, describe_json<KeyRotation>},
  };
}

}  // namespace

std::vector<Operation> list_operations() {
  std::vector<Operation> operations;
  for (const std::vector<Operation>& group : {
           list_volume_operations(),
           list_metering_operations(),
           list_snapshot_operations(),
           list_snapshot_group_operations(),
           list_image_operations(),
           list_lease_operations(),
           list_access_operations(),
           list_node_operations(),
           list_cluster_operations(),
       })
    operations.insert(operations.end(), group.begin(), group.end());
  return operations;
}

}  // namespace keel::api
