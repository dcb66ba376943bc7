#include "control_plane/controller/logic/restore/logged_volumes.h"

#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/repair/absent_members.h"
#include "control_plane/controller/logic/repair/conversion.h"

namespace keel::controller {
namespace {

void apply_settings(const LoggedVolumeRecord& logged, std::uint64_t granted_bytes,
                    VolumeRecord& volume) {
  volume.host_names = logged.host_names;
  volume.tier = logged.tier;
  volume.qos = logged.qos;
  volume.overrides = logged.overrides;
  volume.set_granted_allocation({granted_bytes, logged.granted_allocation.reservation_iops});
}

void apply_attachments(const LoggedVolumeRecord& logged, VolumeRecord& volume) {
  end_lease(volume, /*is_releasable=*/false);
  LeaseRecord& lease = volume.lease;
  lease.epoch = logged.lease_epoch;
  lease.attach_epoch = logged.attach_epoch;
  lease.has_attachment_ended = logged.has_attachment_ended || volume.is_predecessor();
  lease.former_holder = logged.holder;
  lease.standby.reset();
  lease.restored_standby = lease.has_attachment_ended ? std::nullopt : logged.standby;
  if (logged.standby) lease.epoch_floor = std::max(lease.epoch_floor, logged.standby->attach_epoch);
}

std::vector<std::vector<wire::AbsentMember>> list_abandoned_members(const VolumeRecord& volume) {
  std::vector<std::vector<wire::AbsentMember>> members;
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    if (volume.stripes[index].abandoned_members.empty()) continue;
    members.resize(volume.stripes.size());
    members[index] = volume.stripes[index].abandoned_members;
  }
  return members;
}

std::vector<std::uint32_t> list_copy_counts(const VolumeRecord& volume) {
  std::vector<std::uint32_t> copy_counts;
  for (const StripeRecord& stripe : volume.stripes)
    copy_counts.push_back(stripe.get_layout().get_copy_count());
  return copy_counts;
}

// The verification finds the members, and ends the conversion if the stripes need none.
void apply_copy_counts(const LoggedVolumeRecord& logged, VolumeRecord& volume) {
  if (logged.target_copy_count) volume.pending_copy_count = logged.target_copy_count;
  if (logged.stripe_copy_counts.size() != volume.stripes.size()) return;
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    const QuorumLayout layout =
        logged.stripe_copy_counts[index] == kCopyCountMax ? kThreeCopies : kTwoCopies;
    if (volume.stripes[index].get_layout() != layout) reset_layout(volume.stripes[index], layout);
  }
}

}  // namespace

LoggedVolumeRecord make_logged_volume(const VolumeRecord& volume, Revision revision) {
  if (volume.is_reader)
    return {.volume_id = volume.volume_id, .revision = revision, .is_reader = true};
  return {.volume_id = volume.volume_id,
          .tenant = volume.tenant,
          .size_bytes = volume.size_bytes,
          .tier = volume.tier,
          .qos = volume.qos,
          .overrides = volume.overrides,
          .granted_allocation = volume.get_granted_allocation(),
          .host_names = volume.host_names,
          .lease_epoch = volume.lease.epoch,
          .attach_epoch = volume.lease.attach_epoch,
          .has_attachment_ended = volume.lease.has_attachment_ended,
          .holder = std::string{volume.lease.get_attachment_holder()},
          .standby = get_standby_info(volume.lease),
          .revision = revision,
          .abandoned_members = list_abandoned_members(volume),
          .target_copy_count = volume.get_target_copy_count(),
          .stripe_copy_counts = list_copy_counts(volume),
          .backup_job_id =
              volume.backup_access ? std::optional{volume.backup_access->job_id} : std::nullopt};
}

void apply_logged_absences(const LoggedVolumeRecord& logged, VolumeRecord& volume) {
  if (logged.abandoned_members.size() != volume.stripes.size()) return;
  for (std::size_t index = 0; index < volume.stripes.size(); ++index)
    add_abandoned_members(logged.abandoned_members[index], volume.stripes[index]);
}

void apply_logged_volume(const LoggedVolumeRecord& logged, VolumeRecord& volume) {
  get_or_create_replay(volume.lease).effect_revision = logged.revision;
  const std::uint64_t granted_bytes =
      std::max(volume.get_granted_allocation().size_bytes, logged.granted_allocation.size_bytes);
  volume.size_bytes = std::max(granted_bytes, logged.size_bytes);
  apply_logged_absences(logged, volume);
  apply_copy_counts(logged, volume);
  volume.backup_access.reset();
  if (logged.backup_job_id) volume.backup_access = {*logged.backup_job_id};
  if (!volume.is_predecessor()) apply_settings(logged, granted_bytes, volume);
  if (std::pair{logged.lease_epoch, logged.has_attachment_ended} >=
      std::pair{volume.lease.epoch, volume.lease.has_attachment_ended})
    apply_attachments(logged, volume);
}

}  // namespace keel::controller
