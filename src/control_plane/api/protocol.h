#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/ids.h"
#include "keel/status.h"

// The parts of the HTTP API that only ControlClient and the controller see.

namespace keel::api {

inline constexpr char kTokensPath[] = "/v1/tokens";
inline constexpr char kTokenPath[] = "/v1/token";
inline constexpr char kRevokePath[] = "/v1/tokens/revoke";
inline constexpr char kTenantsPath[] = "/v1/tenants";
inline constexpr char kTenantPath[] = "/v1/tenant";
inline constexpr char kTenantSnapshotsPath[] = "/v1/tenant/snapshots";
inline constexpr char kTenantUpdatePath[] = "/v1/tenant/update";
inline constexpr char kRotateKeyPath[] = "/v1/keys/rotate";
inline constexpr char kControllerPath[] = "/v1/controller";
inline constexpr char kTiersPath[] = "/v1/tiers";
inline constexpr char kVolumesPath[] = "/v1/volumes";
inline constexpr char kPreviewPath[] = "/v1/volumes/preview";
inline constexpr char kVolumePath[] = "/v1/volume";
inline constexpr char kUpdatePath[] = "/v1/volume/update";
inline constexpr char kRollbackPath[] = "/v1/volume/rollback";
inline constexpr char kAssignPath[] = "/v1/volume/assign";
inline constexpr char kUnassignPath[] = "/v1/volume/unassign";
inline constexpr char kSalvagePath[] = "/v1/volume/salvage";
inline constexpr char kVolumeActivityPath[] = "/v1/volume/activity";
inline constexpr char kActivityPath[] = "/v1/activity";
inline constexpr char kMeteredVolumesPath[] = "/v1/usage/volumes";
inline constexpr char kMeteredTenantsPath[] = "/v1/usage/tenants";
inline constexpr char kImagesPath[] = "/v1/images";
inline constexpr char kImagePath[] = "/v1/image";
inline constexpr char kSnapshotsPath[] = "/v1/snapshots";
inline constexpr char kSnapshotPath[] = "/v1/snapshot";
inline constexpr char kSnapshotGroupsPath[] = "/v1/snapshot-groups";
inline constexpr char kSnapshotGroupPath[] = "/v1/snapshot-group";
inline constexpr char kGroupClonePath[] = "/v1/snapshot-group/clone";
inline constexpr char kGroupRollbackPath[] = "/v1/snapshot-group/rollback";
inline constexpr char kBarrierPath[] = "/v1/leases/barrier";
inline constexpr char kAttachPath[] = "/v1/leases/attach";
inline constexpr char kDigestPath[] = "/v1/leases/digest";
inline constexpr char kWatchPath[] = "/v1/leases/watch";
inline constexpr char kReportPath[] = "/v1/leases/report";
inline constexpr char kDetachPath[] = "/v1/leases/detach";
inline constexpr char kHostVolumesPath[] = "/v1/host/volumes";
inline constexpr char kHostReleasePath[] = "/v1/host/release";
inline constexpr char kNodesPath[] = "/v1/nodes";
inline constexpr char kHeartbeatPath[] = "/v1/nodes/heartbeat";
inline constexpr char kUsagePath[] = "/v1/nodes/usage";
inline constexpr char kDrainPath[] = "/v1/nodes/drain";
inline constexpr char kMaintainPath[] = "/v1/nodes/maintain";
inline constexpr char kActivatePath[] = "/v1/nodes/activate";
inline constexpr char kRemovePath[] = "/v1/nodes/remove";
inline constexpr char kRecoveryPath[] = "/v1/recovery";
inline constexpr char kUpgradePath[] = "/v1/upgrade";
inline constexpr char kFinishRestorePath[] = "/v1/restore/finish";
inline constexpr char kOrphansPath[] = "/v1/restore/orphans";
inline constexpr char kStatusPath[] = "/v1/status";
inline constexpr char kRoutesPath[] = "/v1/routes";
inline constexpr char kOpenApiPath[] = "/v1/openapi";

// A query parameter of every route. The default is the token's tenant, or else kDefaultTenant.
inline constexpr char kTenantParameter[] = "tenant";
// With the value "true", an administrator's listing covers all tenants.
inline constexpr char kAllTenantsParameter[] = "all_tenants";

// Names who a request is for, unless its token is a tenant's. The default is its source address.
inline constexpr char kCallerHeader[] = "Keel-Caller";
// How long the client waits for the response after it has sent the body. A request changes nothing
// once this time has passed since the controller accepted its head. With "Expect: 100-continue",
// that precedes the client's timeout, wherever the request is delayed and whatever the clocks show.
inline constexpr char kTimeoutHeader[] = "Keel-Timeout-Ms";
// COMMAND_ID/NUMBER. All attempts of a command have the same random identifier, and rising numbers
// from 1. Once an attempt has a result, no earlier one changes anything.
inline constexpr char kAttemptHeader[] = "Keel-Attempt";

// The body of a request that changes a node's state, or releases a compute host.
struct NodeSelector {
  std::string name;
  // Limits a drain, or its end, to these shards.
  std::optional<std::vector<std::uint32_t>> shard_indexes;
};

// The body of every response whose HTTP status is not 200.
struct ErrorBody {
  std::string code;  // to_string(StatusCode)
  std::string message;
  std::optional<std::uint32_t> retry_delay_ms;  // With the code "busy".
};

}  // namespace keel::api
