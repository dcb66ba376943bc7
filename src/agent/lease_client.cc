#include "agent/lease_client.h"

namespace keel::agent {

wire::Lease LeaseClient::acquire_lease(const VolumeName& volume_name, bool force) const {
  return attach_volume(volume_name.tenant,
                       {.volume_name = volume_name.name, .holder = holder_, .is_forced = force});
}

std::optional<wire::Lease> LeaseClient::resume_lease(const AttachmentRecord& record) const {
  try {
    return attach_volume(record.tenant, {.volume_name = record.volume_name,
                                         .holder = holder_,
                                         .expected_lease_epoch = record.lease_epoch,
                                         .expected_volume_id = record.volume_id});
  } catch (const Error& error) {
    const StatusCode code = error.get_code();
    if (code == StatusCode::kConflict || code == StatusCode::kNotFound) return std::nullopt;
    throw;
  }
}

std::optional<control::VolumeInfo> LeaseClient::find_held_volume(
    const VolumeName& volume_name) const {
  try {
    control::VolumeInfo volume =
        control_client_.with_tenant(volume_name.tenant).get_volume(volume_name.name);
    if (volume.holder == holder_ && !volume.is_held_for_repair) return volume;
  } catch (const Error& error) {
    // A snapshot is known as a volume only while it is attached.
    if (error.get_code() != StatusCode::kNotFound ||
        !control::split_snapshot_name(volume_name.name))
      throw;
  }
  return std::nullopt;
}

bool LeaseClient::release_unused_lease(const VolumeName& volume_name) const {
  const auto volume = find_held_volume(volume_name);
  if (!volume) return false;
  control_client_.detach_volume(
      {.volume_id = volume->volume_id, .lease_epoch = volume->lease_epoch});
  return true;
}

// If the request conflicts with a lease of this agent, repeats it on the condition of that lease.
wire::Lease LeaseClient::attach_volume(const std::string& tenant,
                                       control::AttachRequest request) const {
  control::ControlClient client = control_client_.with_tenant(tenant);
  try {
    return client.attach_volume(request);
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kConflict) throw;
    const auto volume = find_held_volume({request.volume_name, tenant});
    if (!volume) throw;
    request.expected_lease_epoch = volume->lease_epoch;
    request.expected_volume_id = request.expected_volume_id.value_or(volume->volume_id);
  }
  return client.attach_volume(request);
}

}  // namespace keel::agent
