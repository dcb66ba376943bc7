#pragma once

#include <span>

#include "control_plane/api/access.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Returns the cluster key that wraps the keys of new volumes.
security::ClusterKeyId get_current_key_id(const Context& context);
// Returns the cluster keys that `state` needs and `keys` lacks.
std::set<security::ClusterKeyId> list_missing_key_ids(const ClusterState& state,
                                                      const security::ClusterKeys& keys);

// Returns a random volume key, wrapped by the current cluster key. The transaction that stores it
// must rewrite the admission record, so that it conflicts with a rotation.
security::WrappedKey generate_volume_key(const Context& context);

// Wraps the volume's key and its image's with another cluster key.
void rewrap_keys(const security::ClusterKeys& keys, security::ClusterKeyId key_id,
                 VolumeRecord& volume);

// Returns the volumes whose keys are not wrapped by the newest cluster key.
std::vector<VolumeId> find_volumes_to_rewrap(const Context& context);
// Makes the newest cluster key the current one, and wraps the keys of `volume_ids` with it. That
// takes several transactions.
Transaction plan_key_rotation(const Context& context, std::span<const VolumeId> volume_ids);
api::KeyRotation describe_key_rotation(const Context& context);

}  // namespace keel::controller
