#include "control_plane/controller/logic/volumes/volume_update.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "control_plane/controller/logic/access/tenants.h"
#include "control_plane/controller/logic/placement/placement.h"
#include "control_plane/controller/logic/repair/conversion.h"
#include "control_plane/controller/logic/repair/replacement.h"
#include "control_plane/controller/logic/volumes/clones.h"
#include "control_plane/controller/logic/volumes/images.h"
#include "control_plane/controller/logic/volumes/labels.h"
#include "control_plane/controller/logic/volumes/volume_rename.h"
#include "control_plane/controller/logic/volumes/volume_settings.h"
#include "control_plane/controller/logic/volumes/volumes.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

using api::Allocation;
using api::UpdateVolumeRequest;

Allocation get_minimum(const Allocation& first, const Allocation& second) {
  return {std::min(first.size_bytes, second.size_bytes),
          std::min(first.reservation_iops, second.reservation_iops)};
}

void update_overrides(const UpdateVolumeRequest& request, api::RateOverrides& overrides) {
  const auto update_override = [&](api::Rate rate, const std::optional<std::uint64_t>& value,
                                   std::optional<std::uint64_t>& field) {
    const bool is_reset = absl::c_linear_search(request.reset_rates, rate);
    if (is_reset && value) {
      throw Error(
          StatusCode::kInvalidArgument,
          fmt::format("{} has a value and is in reset_rates; omit one of them", to_string(rate)));
    }
    if (is_reset || value) field = value;
  };
  using enum api::Rate;
  update_override(kReservationIops, request.reservation_iops, overrides.reservation_iops);
  update_override(kLimitIops, request.limit_iops, overrides.limit_iops);
  update_override(kLimitBytesPerSecond, request.limit_bytes_per_second,
                  overrides.limit_bytes_per_second);
  update_override(kWeight, request.weight, overrides.weight);
}

void apply_request(const Context& context, const UpdateVolumeRequest& request,
                   VolumeRecord& volume) {
  if (request.size_bytes) {
    validate_size(*request.size_bytes);
    const std::uint64_t granted_bytes = volume.get_granted_allocation().size_bytes;
    if (*request.size_bytes < granted_bytes) {
      throw Error(
          StatusCode::kInvalidArgument,
          fmt::format("cannot shrink volume \"{}\" from {} to {} bytes, which would discard "
                      "data; create a smaller volume and copy the data to it",
                      volume.name, granted_bytes, *request.size_bytes));
    }
    volume.size_bytes = *request.size_bytes;
    validate_stripe_size(volume);
  }
  update_labels(volume.labels, request.labels, request.removed_label_keys);
  const api::Tier tier = request.tier ? get_tier(context.policy, *request.tier) : volume.tier;
  set_target_copy_count(volume, choose_copy_count(context, request.copy_count, tier, &volume));
  volume.tier = tier;
  const api::RateOverrides previous_overrides = volume.overrides;
  update_overrides(request, volume.overrides);
  if (volume.overrides != previous_overrides) check_override_permission(context);
  volume.qos = apply_overrides(volume.tier.qos, volume.overrides);
}

void check_quota_increase(const ClusterState& state, const VolumeRecord& previous,
                          const VolumeRecord& volume) {
  const Allocation needed = volume.get_quota_allocation();
  const Allocation kept = get_minimum(previous.get_quota_allocation(), needed);
  check_quota(state, volume.tenant,
              {.size_bytes = needed.size_bytes - kept.size_bytes,
               .reservation_iops = needed.reservation_iops - kept.reservation_iops});
}

void admit_increase(const Context& context, const VolumeRecord& previous, VolumeRecord& volume) {
  if (const auto& interim = previous.interim_allocation) {
    throw Error(
        StatusCode::kConflict,
        fmt::format("volume \"{}\" is still moving for its previous increase; wait for it, or "
                    "cancel it by returning to size_bytes={} and reservation_iops={}",
                    volume.name, interim->size_bytes, interim->reservation_iops));
  }
  check_quota_increase(context.state, previous, volume);
  cancel_moves(context, volume);
  Placer(context).refit_volume(previous, volume);
}

void admit_conversion(const Context& context, const VolumeRecord& previous,
                      const VolumeRecord& volume) {
  check_quota_increase(context.state, previous, volume);
  Placer placer(context);
  placer.rebook_volume(previous, volume);
  placer.admit_third_copies(volume);
}

// Passes the volume's settings on to the records that keep its snapshots, and to its attached
// snapshots. There may be more than fit one transaction.
Transaction plan_dependent_updates(const ClusterState& state, const VolumeRecord& volume) {
  Transaction transaction;
  for (const VolumeRecord* owner : state.list_lineage(volume)) {
    if (owner->get_target_copy_count() != volume.get_target_copy_count()) {
      VolumeRecord predecessor = *owner;
      set_target_copy_count(predecessor, volume.get_target_copy_count());
      transaction.push_back(state.make_write(std::move(predecessor)));
      if (transaction.size() == kTransactionVolumeCountMax) return transaction;
    }
    for (const VolumeId clone_id : state.get_clone_ids(owner->volume_id)) {
      const VolumeRecord& current = *state.find_volume(clone_id);
      if (!current.is_reader || is_image_reader(current)) continue;
      VolumeRecord reader = current;
      inherit_rates(volume, reader);
      if (reader.qos == current.qos && reader.tier.name == current.tier.name) continue;
      reader.reissue_grants();
      transaction.push_back(state.make_write(std::move(reader)));
      if (transaction.size() == kTransactionVolumeCountMax) return transaction;
    }
  }
  return transaction;
}

}  // namespace

const VolumeRecord& select_updated_volume(const Context& context,
                                          const UpdateVolumeRequest& request) {
  const VolumeRecord* renamed =
      request.new_name && !request.volume_id ? context.find_volume(*request.new_name) : nullptr;
  if (renamed != nullptr && absl::c_linear_search(renamed->update_request_ids, request.request_id))
    return *renamed;
  return select_volume(context, request.name, request.volume_id);
}

Transaction plan_update(const Context& context, const UpdateVolumeRequest& request) {
  const ClusterState& state = context.state;
  api::validate_name("request_id", request.request_id.value_or(""));
  const VolumeRecord& previous = select_updated_volume(context, request);
  check_writable(previous);
  if (absl::c_linear_search(previous.update_request_ids, *request.request_id))
    return plan_dependent_updates(state, previous);

  VolumeRecord volume = previous;
  append_request_id(volume.update_request_ids, *request.request_id);
  apply_request(context, request, volume);

  const Allocation booked = volume.get_booked_allocation();
  const bool is_increase = get_minimum(booked, previous.get_booked_allocation()) != booked;
  if (is_increase) admit_increase(context, previous, volume);
  if (is_increase || previous.interim_allocation) {
    const Allocation interim = get_minimum(booked, previous.get_granted_allocation());
    if (interim == booked) cancel_moves(context, volume);
    volume.set_granted_allocation(is_increase && !volume.has_destination() ? booked : interim);
  }
  if (volume.get_target_copy_count() > previous.get_target_copy_count())
    admit_conversion(context, previous, volume);
  volume.reissue_grants();
  Transaction transaction = request.new_name && request.new_name != volume.name
                                ? plan_rename(context, volume, *request.new_name)
                                : Transaction{state.make_write(std::move(volume))};
  transaction.push_back(state.make_admission_write());
  return transaction;
}

}  // namespace keel::controller
