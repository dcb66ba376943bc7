#include "front_ends/agent/lease_client.h"

#include <fmt/core.h>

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
  const api::AttachRequest request{.volume_name = record.volume_name,
                                   .holder = holder_,
                                   .expected_lease_epoch = record.lease_epoch,
                                   .expected_volume_id = record.volume_id,
                                   .has_predecessor_exited = has_predecessor_exited};
  try {
    // If the later attach was refused, the record's own epoch is still valid.
    if (record.is_superseded)
      return control_client_.with_tenant(record.tenant).attach_volume(request);
    return attach_volume(record.tenant, request);
  } catch (const Error& error) {
    const StatusCode code = error.get_code();
    if (code == StatusCode::kConflict || code == StatusCode::kNotFound) return std::nullopt;
    throw;
  }
}

bool LeaseClient::is_attached(const AttachmentRecord& record) const {
  const auto volume = find_volume(record.tenant, record.volume_id);
  return volume && (volume->attach_epoch == record.lease_epoch ||
                    volume->standby_attach_epoch == record.lease_epoch ||
                    (volume->standby_holder == holder_ && !record.is_superseded));
}

void LeaseClient::check_destination(const std::string& tenant, VolumeId volume_id) const {
  const auto volume = find_volume(tenant, volume_id);
  if (!volume || volume->source_holder != holder_) return;
  throw Error(StatusCode::kConflict, fmt::format("cannot attach volume \"{}\": {}", volume->name,
                                                 api::kSourceAsDestinationReason));
}

std::optional<LeaseEpoch> LeaseClient::find_attach_epoch(
    const std::optional<api::VolumeInfo>& volume) const {
  if (!volume) return std::nullopt;
  if (volume->holder == holder_) return volume->attach_epoch;
  return volume->standby_holder == holder_ ? volume->standby_attach_epoch : std::nullopt;
}

bool LeaseClient::release_unused_lease(const std::string& tenant, VolumeId volume_id) const {
  const auto volume = find_volume(tenant, volume_id);
  const std::optional<LeaseEpoch> attach_epoch = find_attach_epoch(volume);
  if (!attach_epoch) return false;
  // lease_epoch may be that of a repair, or of the other host of a migration.
  const bool has_lease = attach_epoch == volume->attach_epoch && !volume->is_held_for_repair;
  control_client_.detach_volume({.volume_id = volume_id,
                                 .lease_epoch = has_lease ? volume->lease_epoch : *attach_epoch,
                                 .attach_epoch = attach_epoch});
  return true;
}

// If the request conflicts with an attachment of this agent, resumes that one, in its role.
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
    request.expected_lease_epoch = find_attach_epoch(volume);
    if (!request.expected_lease_epoch || (request.is_standby && volume->source_holder == holder_))
      throw;
    request.is_standby = false;
    request.has_predecessor_exited = false;
    request.expected_volume_id = volume->volume_id;
  }
  return client.attach_volume(request);
}

}  // namespace keel::agent
