#include "control_plane/controller/logic/leases/attachments.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/leases/leases.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

[[noreturn]] void refuse_attach(const VolumeRecord& volume, std::string_view reason) {
  throw Error(StatusCode::kConflict,
              fmt::format("cannot attach volume \"{}\": {}", volume.name, reason));
}

bool is_standby_on_host(const LeaseRecord& lease, std::string_view host) {
  const std::optional<wire::StandbyInfo> standby = get_standby_info(lease);
  return standby && is_holder_on_host(standby->holder, host);
}

void confirm_standby(VolumeRecord& volume, const std::string& holder) {
  const wire::StandbyInfo standby =
      std::exchange(volume.lease.restored_standby, std::nullopt).value();
  volume.lease.standby = {holder, standby.attach_epoch, standby.is_source};
  // The holder has detached or been released since the restore.
  if (volume.lease.has_attachment_ended) end_attachment(volume, !volume.lease.is_takeover);
}

void check_attach_conditions(const VolumeRecord& volume, const api::AttachRequest& request) {
  const LeaseRecord& lease = volume.lease;
  const std::string_view holder = lease.get_attachment_holder();
  if (request.is_standby && (request.is_forced || request.expected_lease_epoch)) {
    throw Error(StatusCode::kInvalidArgument,
                "is_standby excludes is_forced and expected_lease_epoch");
  }
  if (volume.is_predecessor()) refuse_attach(volume, "a rollback has replaced it");
  if (request.expected_volume_id && *request.expected_volume_id != volume.volume_id)
    refuse_attach(volume, "it was rolled back, or deleted and created again");
  // The volume's lease_epoch always passes, whatever a restore has made of attach_epoch.
  if (request.attach_epoch_max &&
      std::min(lease.attach_epoch, lease.epoch) > *request.attach_epoch_max) {
    refuse_attach(
        volume, fmt::format("attach_epoch_max={}, but its latest attach has lease_epoch={}",
                            to_integer(*request.attach_epoch_max), to_integer(lease.attach_epoch)));
  }
  if (const std::optional<LeaseEpoch> epoch = request.expected_lease_epoch) {
    if (is_active_attachment(lease, epoch) || is_standby_attachment(lease, epoch)) return;
    if (epoch == lease.attach_epoch) refuse_attach(volume, "that attachment has ended");
    refuse_attach(volume,
                  fmt::format("expected_lease_epoch={}, but its latest attach has lease_epoch={}",
                              to_integer(*epoch), to_integer(lease.attach_epoch)));
  }
  if (request.is_standby) {
    if (volume.is_reader) refuse_attach(volume, "a snapshot has no standby; attach a clone of it");
    if (get_source_holder(lease) == request.holder)
      refuse_attach(volume, api::kSourceAsDestinationReason);
    if (holder.empty() || holder == request.holder)
      refuse_attach(volume, "no other client has it; attach it without --standby");
    if (lease.standby && lease.standby->holder != request.holder) {
      refuse_attach(volume, fmt::format("it is in standby on \"{}\"; detach it there, or run `keel "
                                        "host release` if that host is dead",
                                        lease.standby->holder));
    }
  } else if (!holder.empty() && !request.is_forced) {
    refuse_attach(volume, fmt::format("it is attached to \"{}\"; detach it there, or use --force "
                                      "to fence that holder",
                                      holder));
  }
}

void set_standby(VolumeRecord& volume, const std::string& holder, bool is_source) {
  volume.lease.epoch_floor = get_next_epoch(volume);
  volume.lease.standby = {holder, volume.lease.epoch_floor, is_source};
  volume.lease.restored_standby.reset();
  volume.reissue_grants();
}

void hand_over(VolumeRecord& volume, const std::string& holder, bool is_source) {
  const StandbyRecord previous{holder, volume.lease.attach_epoch, is_source, volume.lease.epoch};
  end_attachment(volume, /*is_releasable=*/!volume.lease.is_takeover);
  volume.lease.standby = previous;
}

std::optional<VolumeRecord> plan_suspension(VolumeRecord volume, const wire::LeaseReport& report,
                                            const wire::Suspension& suspension) {
  api::validate_new_name("holder", suspension.holder);
  LeaseRecord& lease = volume.lease;
  if (confirms_restored_standby(lease, report)) {
    confirm_standby(volume, suspension.holder);
    return volume;
  }
  if (lease.standby && lease.standby->attach_epoch == report.attach_epoch) {
    // The requests of a delayed report may have been served since.
    if (!suspension.has_requests || lease.standby->has_requests ||
        report.lease_epoch < lease.standby->last_lease_epoch) {
      return std::nullopt;
    }
    lease.standby->has_requests = lease.is_report_requested = true;
    volume.reissue_grants();
    return volume;
  }
  const bool is_held = lease.holder_kind == HolderKind::kClient;
  if (!is_active_attachment(lease, report.attach_epoch) ||
      (is_held && lease.epoch != report.lease_epoch)) {
    return std::nullopt;
  }
  if (is_held && suspension.is_standby && lease.standby) {
    hand_over(volume, suspension.holder, !lease.standby->is_source);
  } else {
    if (is_held && suspension.is_standby) end_lease(volume, !lease.is_takeover);
    start_lease(volume, HolderKind::kClient, suspension.holder);
  }
  return volume;
}

// The members know a later attachment than the record.
void adopt_attachment(VolumeRecord& volume, LeaseEpoch attach_epoch) {
  LeaseRecord& lease = volume.lease;
  const std::optional<wire::StandbyInfo> standby = std::exchange(lease.restored_standby, {});
  const bool is_handover = standby && standby->attach_epoch == attach_epoch;
  if (is_handover)
    lease.restored_standby = {lease.attach_epoch, !standby->is_source, lease.former_holder};
  lease.former_holder = is_handover ? standby->holder : kUnknownHolder;
  lease.attach_epoch = attach_epoch;
  lease.has_attachment_ended = volume.is_predecessor();
}

// Any other attachment on the members has fenced the standby.
void adopt_standby(const StandbyClaim& claim, LeaseRecord& lease) {
  if (lease.attach_epoch == LeaseEpoch{}) return;
  if (claim.peer_attach_epoch ? claim.peer_attach_epoch == lease.attach_epoch
                              : claim.standby.attach_epoch > lease.attach_epoch)
    lease.restored_standby = claim.standby;
}

}  // namespace

bool is_active_attachment(const LeaseRecord& lease, std::optional<LeaseEpoch> attach_epoch) {
  return attach_epoch == lease.attach_epoch && !lease.has_attachment_ended;
}

bool is_standby_attachment(const LeaseRecord& lease, std::optional<LeaseEpoch> attach_epoch) {
  return lease.standby && lease.standby->attach_epoch == attach_epoch;
}

bool is_restored_standby(const LeaseRecord& lease, std::optional<LeaseEpoch> attach_epoch) {
  return lease.restored_standby && lease.restored_standby->attach_epoch == attach_epoch;
}

std::optional<wire::StandbyInfo> get_standby_info(const LeaseRecord& lease) {
  if (!lease.standby) return lease.restored_standby;
  return wire::StandbyInfo{lease.standby->attach_epoch, lease.standby->is_source,
                           lease.standby->holder};
}

bool confirms_restored_standby(const LeaseRecord& lease, const wire::LeaseReport& report) {
  return is_restored_standby(lease, report.attach_epoch) && report.suspension &&
         report.suspension->is_standby;
}

std::optional<std::string_view> get_source_holder(const LeaseRecord& lease) {
  if (!lease.standby) return std::nullopt;
  return lease.standby->is_source ? std::string_view{lease.standby->holder}
                                  : lease.get_attachment_holder();
}

void start_attachment(VolumeRecord& volume, const api::AttachRequest& request) {
  LeaseRecord& lease = volume.lease;
  if (is_restored_standby(lease, request.expected_lease_epoch))
    confirm_standby(volume, request.holder);
  check_attach_conditions(volume, request);
  if (request.is_standby) return set_standby(volume, request.holder, /*is_source=*/false);
  if (lease.standby && lease.standby->attach_epoch == request.expected_lease_epoch)
    return set_standby(volume, request.holder, lease.standby->is_source);

  const bool is_restart = request.expected_lease_epoch.has_value();
  const bool skips_wait = is_restart && request.has_predecessor_exited &&
                          lease.holder_kind == HolderKind::kClient && !lease.is_takeover;
  if (!is_restart) {
    lease.standby.reset();
    lease.restored_standby.reset();
  }
  start_lease(volume, HolderKind::kClient, request.holder);
  lease.is_takeover &= !skips_wait;
  lease.attach_epoch = lease.epoch;
  lease.has_attachment_ended = false;
}

void end_attachment(VolumeRecord& volume, bool is_releasable) {
  LeaseRecord& lease = volume.lease;
  if (lease.holder_kind == HolderKind::kClient) end_lease(volume, is_releasable);
  const std::optional<StandbyRecord> standby = std::exchange(lease.standby, std::nullopt);
  lease.has_attachment_ended = !standby;
  if (!standby) return;
  start_lease(volume, HolderKind::kClient, standby->holder);
  lease.attach_epoch = standby->attach_epoch;
}

// The next repair's views must not carry the attach_epoch of the revoked attachment, because its
// holder would take them for an interruption.
void revoke_attachment(VolumeRecord& volume) {
  LeaseRecord& lease = volume.lease;
  if (!lease.standby && lease.get_last_epoch() != kLeaseEpochMax) {
    start_lease(volume, HolderKind::kClient, "");
    lease.attach_epoch = lease.epoch;
  }
  end_attachment(volume, /*is_releasable=*/false);
}

void restore_attachment(VolumeRecord& volume, LeaseEpoch attach_epoch) {
  LeaseRecord& lease = volume.lease;
  lease.restored_standby = get_standby_info(lease);
  lease.standby.reset();
  if (attach_epoch != lease.attach_epoch) adopt_attachment(volume, attach_epoch);
  if (lease.replay && lease.replay->standby_claim)
    adopt_standby(*lease.replay->standby_claim, lease);
  if (lease.has_attachment_ended) lease.restored_standby.reset();
  if (!lease.replay) return;
  const auto is_detached = [&](LeaseEpoch epoch) {
    return std::ranges::count(lease.replay->detached_epochs, epoch) > 0;
  };
  if (lease.restored_standby && is_detached(lease.restored_standby->attach_epoch))
    lease.restored_standby.reset();
  lease.has_attachment_ended |= !lease.restored_standby && is_detached(attach_epoch);
}

void remove_standby(VolumeRecord& volume) {
  volume.lease.standby.reset();
  volume.lease.restored_standby.reset();
  volume.reissue_grants();
}

Transaction plan_suspensions(const Context& context, std::span<const api::HolderReport> reports) {
  const ClusterState& state = context.state;
  Transaction transaction;
  std::set<VolumeId> volume_ids;
  for (const api::HolderReport& holder_report : reports) {
    if (state.is_restoring() || transaction.size() == kTransactionVolumeCountMax) break;
    const wire::LeaseReport& report = holder_report.report;
    if (!report.suspension) continue;
    const VolumeRecord* volume = state.find_volume(report.volume_id);
    // A refusal would fail the reports of the holder's other volumes too.
    if (volume == nullptr || !context.is_visible(*volume) ||
        volume->lease.get_last_epoch() == kLeaseEpochMax)
      continue;
    auto changed = plan_suspension(*volume, report, *report.suspension);
    if (changed && volume_ids.insert(report.volume_id).second)
      transaction.push_back(state.make_write(std::move(*changed)));
  }
  return transaction;
}

bool is_holder_on_host(std::string_view holder, std::string_view host) {
  return holder == host || get_holder_host(holder) == host;
}

bool is_attached_on_host(const LeaseRecord& lease, std::string_view host) {
  return is_holder_on_host(lease.get_attachment_holder(), host) || is_standby_on_host(lease, host);
}

std::vector<const VolumeRecord*> list_host_volumes(const ClusterState& state,
                                                   std::string_view host) {
  std::vector<const VolumeRecord*> volumes = state.list_host_volumes(host);
  std::erase_if(volumes, [&](const VolumeRecord* volume) {
    return !is_attached_on_host(volume->lease, host);
  });
  return volumes;
}

void release_volume(VolumeRecord& volume, std::string_view host) {
  if (is_standby_on_host(volume.lease, host)) remove_standby(volume);
  if (is_attached_on_host(volume.lease, host)) revoke_attachment(volume);
}

Transaction plan_release(const ClusterState& state, std::string_view host) {
  Transaction transaction;
  for (const VolumeRecord* current : list_host_volumes(state, host)) {
    if (current->is_reader) return state.make_deletion(*current);
    VolumeRecord volume = *current;
    release_volume(volume, host);
    transaction.push_back(state.make_write(std::move(volume)));
    if (transaction.size() == kTransactionVolumeCountMax) break;
  }
  return transaction;
}

}  // namespace keel::controller
