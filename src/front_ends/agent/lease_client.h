#pragma once

#include <optional>
#include <string>

#include "control_plane/api/control_client.h"
#include "front_ends/agent/agent_client.h"
#include "front_ends/agent/state_store.h"

namespace keel::agent {

// Acquires and releases leases under this agent's holder name. Any thread may use it. Methods throw
// the errors of ControlClient.
//
// The agent can crash, or lose a reply, between a controller's decision and its own record of it.
// The holder name is unique, so a lease under that name is this agent's whatever the records say.
class LeaseClient {
 public:
  LeaseClient(api::ControlClient& control_client, std::string holder)
      : control_client_(control_client), holder_(std::move(holder)) {}

  std::optional<api::VolumeInfo> find_volume(const VolumeName& volume_name) const;
  std::optional<api::VolumeInfo> find_volume(const std::string& tenant, VolumeId volume_id) const;
  // Returns whether the attachment has the lease, or can get it.
  bool is_attached(const AttachmentRecord& record) const;
  // Throws Error with kConflict if this agent is the source of the volume's live migration.
  void check_destination(const std::string& tenant, VolumeId volume_id) const;

  // `volume_id` is absent for a snapshot that is not attached, which has none.
  wire::Lease acquire_lease(const VolumeName& volume_name, std::optional<VolumeId> volume_id,
                            const AttachOptions& options) const;

  // Returns a new lease, or nothing if the volume was deleted or has had another holder since
  // `record` was saved.
  std::optional<wire::Lease> resume_lease(const AttachmentRecord& record,
                                          bool has_predecessor_exited) const;

  // Ends an attachment that no engine uses. Returns false if this agent has none.
  bool release_unused_lease(const std::string& tenant, VolumeId volume_id) const;

 private:
  // Returns the name of this agent's attachment, which may be in standby.
  std::optional<LeaseEpoch> find_attach_epoch(const std::optional<api::VolumeInfo>& volume) const;
  wire::Lease attach_volume(const std::string& tenant, api::AttachRequest request) const;

  api::ControlClient& control_client_;
  std::string holder_;
};

}  // namespace keel::agent
