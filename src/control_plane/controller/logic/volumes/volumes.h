#pragma once

#include <span>

#include "control_plane/api/volume.h"
#include "control_plane/controller/logic/state/context.h"
#include "keel/status.h"

namespace keel::controller {

// This limit exceeds kTransactionVolumeCountMax, because the record of a new volume is below 8 KiB.
inline constexpr std::size_t kBatchCreationCountMax = 120;

inline constexpr std::size_t kVolumeCountMax = 250'000;

struct Creation {
  api::CreateVolumeRequest request;  // Must have a request_id.
  std::string tenant = api::kDefaultTenant;
  // Returns the context with the caller's permissions, or throws Error to refuse. May be empty.
  std::function<Context(const Context&)> check_access;
  // Once the plan is empty, one of these is the answer.
  std::optional<Error> refusal;
  api::VolumeInfo volume;
};

// Returns the default for a new volume.
std::uint32_t choose_stripe_count(const ClusterState& state, std::uint64_t size_bytes,
                                  const qos::Settings& qos);

// Returns the tenant's volume with `volume_id` if that is present, and otherwise the one with
// `name`. Throws Error with kNotFound.
const VolumeRecord& select_volume(const Context& context, std::string_view name,
                                  std::optional<VolumeId> volume_id);

// Plans up to kTransactionVolumeCountMax creations, each of which may be refused by itself. A clone
// may first need a transaction that creates caches of its origin.
Transaction plan_creations(const Context& context, std::span<Creation* const> creations);
// Plans one creation, and throws its refusal.
Transaction plan_create(const Context& context, const api::CreateVolumeRequest& request);

// Creates all volumes or none, and throws the first refusal. The names must differ.
Transaction plan_joint_creation(const Context& context,
                                std::span<const api::CreateVolumeRequest> requests);
// Returns the volume that an earlier attempt of the request has created, or null. Throws Error if
// the name is invalid or in use.
const VolumeRecord* find_created_volume(const Context& context,
                                        const api::CreateVolumeRequest& request);

// Throws the creation's refusal. The count is an estimate, because placement is random.
api::CreationPreview preview_creation(const Context& context, api::CreateVolumeRequest request);

// Throws Error with kConflict if the deletion of `record` or of its current volume has started.
void check_not_deleting(const ClusterState& state, const VolumeRecord& record);
// A volume that does not exist counts as deleted. Each snapshot takes a transaction, so the volume
// first gets is_deleting, which excludes whatever could make a later transaction refuse.
Transaction plan_delete(const Context& context, VolumeId volume_id, bool deletes_snapshots = false);

}  // namespace keel::controller
