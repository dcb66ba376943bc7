#include "front_ends/agent/lease_client.h"

namespace keel::agent {
namespace {

// `selector` is a name or a VolumeId. A volume that a rollback has replaced counts as deleted.
std::optional<api::VolumeInfo> find_selected_volume(api::ControlClient client,
                                                    const auto& selector) try {
  api::VolumeInfo volume = client.get_volume(selector);
  if (volume.successor) return std::nullopt;
  return volume;
} catch (const Error& error) {
  if (error.get_code() != StatusCode::kNotFound) throw;
  return std::nullopt;
}

}  // namespace

std::optional<api::VolumeInfo> LeaseClient::find_volume(const VolumeName& volume_name) const {
  return find_selected_volume(control_client_.with_tenant(volume_name.tenant), volume_name.name);
}

std::optional<api::VolumeInfo> LeaseClient::find_volume(const std::string& tenant,
                                                        VolumeId volume_id) const {
  return find_selected_volume(control_client_.with_tenant(tenant), volume_id);
}

wire::Lease LeaseClient::acquire_lease(const VolumeName& volume_name,
                                       std::optional<VolumeId> volume_id,
                                       const AttachOptions& options) const {
  return attach_volume(volume_name.tenant, {.volume_name = volume_name.name,
                                            .holder = holder_,
                                            .is_forced = options.is_forced,
                                            .expected_volume_id = volume_id,
                                            .is_standby = options.is_standby});
}

std::optional<wire::Lease> LeaseClient::resume_lease(const AttachmentRecord& record,
                                                     bool has_predecessor_exited) const {
  try {
    return attach_volume(record.tenant, {.volume_name = record.volume_name,
                                         .holder = holder_,
                                         .expected_lease_epoch = record.lease_epoch,
                                         .expected_volume_id = record.volume_id,
                                         .has_predecessor_exited = has_predecessor_exited});
  } catch (const Error& error) {
    const StatusCode code = error.get_code();
    if (code == StatusCode::kConflict || code == StatusCode::kNotFound) return std::nullopt;
    throw;
  }
}

bool LeaseClient::is_attached(const AttachmentRecord& record) const {
  const auto volume = find_volume(record.tenant, record.volume_id);
  return volume &&
         (volume->attach_epoch == record.lease_epoch || volume->standby_holder == holder_);
}

bool LeaseClient::is_holder(const std::optional<api::VolumeInfo>& volume) const {
  return volume && volume->holder == holder_ && !volume->is_held_for_repair;
}

bool LeaseClient::release_unused_lease(const std::string& tenant, VolumeId volume_id) const {
  const auto volume = find_volume(tenant, volume_id);
  if (!is_holder(volume)) return false;
  control_client_.detach_volume({.volume_id = volume_id, .lease_epoch = volume->lease_epoch});
  return true;
}

// If the request conflicts with a lease of this agent, repeats it on the condition of that lease.
wire::Lease LeaseClient::attach_volume(const std::string& tenant,
                                       api::AttachRequest request) const {
  api::ControlClient client = control_client_.with_tenant(tenant);
  try {
    return client.attach_volume(request);
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kConflict) throw;
    const auto volume = request.expected_volume_id
                            ? find_volume(tenant, *request.expected_volume_id)
                            : find_volume({request.volume_name, tenant});
    if (volume && volume->standby_holder == holder_) {
      request.expected_lease_epoch.reset();
      request.is_standby = true;
    } else if (is_holder(volume)) {
      request.expected_lease_epoch = volume->attach_epoch;
      request.is_standby = false;
    } else {
      throw;
    }
    request.has_predecessor_exited = false;
    request.expected_volume_id = volume->volume_id;
  }
  return client.attach_volume(request);
}

}  // namespace keel::agent
