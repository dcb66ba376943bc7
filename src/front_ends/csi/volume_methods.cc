#include <fmt/core.h>

#include "common/base/geometry.h"
#include "common/logging/log.h"
#include "front_ends/csi/catalog.h"
#include "front_ends/csi/fields.h"
#include "front_ends/csi/services.h"

namespace keel::csi {
namespace {

constexpr std::uint64_t kDefaultSizeBytes = std::uint64_t{1} << 30;
// GetCapacity searches for the largest volume until it knows that size to this fraction, or to a
// MiB.
constexpr std::uint64_t kCapacityPrecisionDivisor = 64;
constexpr std::uint64_t kCapacityStepBytes = 1 << 20;

using Capabilities = google::protobuf::RepeatedPtrField<v1::VolumeCapability>;

void require_capabilities(const Capabilities& capabilities) {
  if (capabilities.empty())
    throw CallError(CallCode::kInvalidArgument, "volume_capabilities is missing");
}

v1::VolumeEntry describe_volume(const api::VolumeInfo& volume) {
  v1::VolumeEntry entry;
  entry.mutable_volume()->set_volume_id(volume.name);
  entry.mutable_volume()->set_capacity_bytes(volume.size_bytes);
  entry.mutable_status()->mutable_published_node_ids()->Add(volume.host_names.begin(),
                                                            volume.host_names.end());
  return entry;
}

bool has_settings(const api::VolumeInfo& volume, const api::CreateVolumeRequest& creation) {
  const auto is_met = [](const auto& requested, const auto& actual) {
    return !requested || requested == actual;
  };
  const api::RateOverrides& overrides = volume.overrides;
  return is_met(creation.tier, volume.tier) &&
         is_met(creation.copy_count, volume.pending_copy_count.value_or(volume.copy_count)) &&
         is_met(creation.reservation_iops, overrides.reservation_iops) &&
         is_met(creation.limit_iops, overrides.limit_iops) &&
         is_met(creation.limit_bytes_per_second, overrides.limit_bytes_per_second) &&
         is_met(creation.weight, overrides.weight);
}

// `volume` must be the result of an earlier attempt of the request.
void check_compatibility(const api::VolumeInfo& volume, const api::CreateVolumeRequest& creation,
                         const v1::CapacityRange& range) {
  if (!is_marked_deleted(volume) && is_size_in_range(volume.size_bytes, range) &&
      volume.origin == creation.origin && has_settings(volume, creation))
    return;
  throw CallError(
      CallCode::kAlreadyExists,
      fmt::format("volume \"{}\" {}", volume.name,
                  is_marked_deleted(volume) ? "is deleted, but its snapshots keep its name in use"
                                            : "exists with another size, source or parameters"));
}

std::optional<std::string> get_origin(const v1::VolumeContentSource& source,
                                      const std::string& clone_name) {
  if (source.has_snapshot()) return require_field("snapshot_id", source.snapshot().snapshot_id());
  if (!source.has_volume()) return std::nullopt;
  return to_string(get_temporary_snapshot_name(
      require_field("the source's volume_id", source.volume().volume_id()), clone_name));
}

// Returns the least size of the new volume. It takes the temporary snapshot of a source volume.
std::uint64_t prepare_source(api::ControlClient& client, const v1::CreateVolumeRequest& request,
                             const std::optional<std::string>& origin) {
  const v1::CapacityRange& range = request.capacity_range();
  if (!origin) {
    if (range.required_bytes() != 0) return api::kSectorBytes;
    const std::uint64_t limit_bytes = range.limit_bytes() / api::kSectorBytes * api::kSectorBytes;
    return limit_bytes == 0 ? kDefaultSizeBytes : std::min(limit_bytes, kDefaultSizeBytes);
  }
  if (!request.has_volume_content_source()) return client.get_image(*origin).size_bytes;
  if (request.volume_content_source().has_volume())
    return ensure_snapshot(client, api::parse_snapshot_name(*origin)).size_bytes;
  return get_snapshot(client, *origin).size_bytes;
}

api::VolumeInfo ensure_volume(api::ControlClient& client, const v1::CreateVolumeRequest& request,
                              api::CreateVolumeRequest creation) {
  if (std::optional<api::VolumeInfo> volume = find_volume(client, creation.name)) {
    check_compatibility(*volume, creation, request.capacity_range());
    return std::move(*volume);
  }
  creation.size_bytes =
      choose_size(request.capacity_range(), prepare_source(client, request, creation.origin));
  if (request.has_volume_content_source() && creation.origin) {
    creation.stripe_count.reset();  // Another count than its parent's would need a copy.
    // Without a tier, a clone would inherit the overrides of its parent, which may be marked as
    // deleted and have no reservation.
    if (!creation.tier)
      creation.tier =
          client.get_volume(api::parse_snapshot_name(*creation.origin).volume_name).tier;
  }
  try {
    api::VolumeInfo volume = client.create_volume(creation);
    logging::log_info("created a volume", {{"volume", volume.name}});
    return volume;
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kConflict) throw;
    // An interrupted call may have created it meanwhile. A final error would leak that volume.
    throw CallError(CallCode::kAborted, error.what());
  }
}

v1::CreateVolumeResponse create_volume(api::ControlClient& client,
                                       const v1::CreateVolumeRequest& request) {
  const std::string name = derive_name(require_field("name", request.name()));
  require_capabilities(request.volume_capabilities());
  std::ranges::for_each(request.volume_capabilities(), validate_capability);
  const v1::VolumeContentSource& source = request.volume_content_source();
  api::CreateVolumeRequest creation =
      parse_creation_parameters(request.parameters(), request.mutable_parameters());
  creation.name = name;
  if (request.has_volume_content_source()) creation.origin = get_origin(source, name);

  v1::CreateVolumeResponse response;
  try {
    *response.mutable_volume() = describe_volume(ensure_volume(client, request, creation)).volume();
  } catch (const std::exception& exception) {
    // Only a call without a final result is certain to be repeated.
    if (source.has_volume() && is_final(get_call_code(exception)))
      delete_snapshot(client, *creation.origin);
    throw;
  }
  if (source.has_volume()) delete_snapshot(client, *creation.origin);
  if (source.has_snapshot() || source.has_volume())
    *response.mutable_volume()->mutable_content_source() = source;
  return response;
}

v1::ValidateVolumeCapabilitiesResponse validate_capabilities(
    api::ControlClient& client, const v1::ValidateVolumeCapabilitiesRequest& request) {
  require_capabilities(request.volume_capabilities());
  const api::VolumeInfo volume =
      get_volume(client, require_field("volume_id", request.volume_id()));
  const api::CreateVolumeRequest settings =
      parse_creation_parameters(request.parameters(), request.mutable_parameters());
  v1::ValidateVolumeCapabilitiesResponse response;
  try {
    std::ranges::for_each(request.volume_capabilities(), validate_capability);
  } catch (const CallError& error) {
    response.set_message(error.what());
    return response;
  }
  if (!has_settings(volume, settings)) {
    response.set_message("the volume has other parameters");
    return response;
  }
  auto& confirmed = *response.mutable_confirmed();
  *confirmed.mutable_volume_capabilities() = request.volume_capabilities();
  *confirmed.mutable_parameters() = request.parameters();
  *confirmed.mutable_mutable_parameters() = request.mutable_parameters();
  return response;
}

v1::ListVolumesResponse list_volumes(api::ControlClient& client,
                                     const v1::ListVolumesRequest& request) {
  const api::VolumePage page = client.list_volume_page(parse_page_token(request.starting_token()),
                                                       get_page_size(request.max_entries()));
  v1::ListVolumesResponse response;
  for (const api::VolumeInfo& volume : page.volumes)
    if (!is_marked_deleted(volume)) *response.add_entries() = describe_volume(volume);
  if (page.next_start_after) response.set_next_token(format_page_token(*page.next_start_after));
  return response;
}

[[noreturn]] void throw_pending_update(const api::VolumeInfo& volume) {
  throw CallError(CallCode::kUnavailable,
                  fmt::format("the update of volume \"{}\" is admitted, and takes effect once its "
                              "members have moved; see `keel volume show`",
                              volume.name));
}

v1::ControllerExpandVolumeResponse expand_volume(api::ControlClient& client,
                                                 const v1::ControllerExpandVolumeRequest& request) {
  if (!request.has_capacity_range())
    throw CallError(CallCode::kInvalidArgument, "capacity_range is missing");
  api::VolumeInfo volume = get_volume(client, request.volume_id());
  const std::uint64_t size_bytes = choose_size(request.capacity_range(), api::kSectorBytes);
  if (size_bytes > volume.size_bytes) {
    volume = client.update_volume(
        {.name = volume.name, .size_bytes = size_bytes, .volume_id = volume.volume_id});
    logging::log_info("resized a volume", {{"volume", volume.name}, {"size_bytes", size_bytes}});
  }
  if (size_bytes > volume.size_bytes) throw_pending_update(volume);
  v1::ControllerExpandVolumeResponse response;
  response.set_capacity_bytes(volume.size_bytes);
  // Also for a raw block device, so that the claim has its new size only once the device does.
  response.set_node_expansion_required(true);
  return response;
}

v1::Empty modify_volume(api::ControlClient& client,
                        const v1::ControllerModifyVolumeRequest& request) {
  api::UpdateVolumeRequest update = parse_mutable_parameters(request.mutable_parameters());
  update.name = request.volume_id();
  update.volume_id = get_volume(client, update.name).volume_id;
  const api::VolumeInfo volume = client.update_volume(update);
  logging::log_info("updated a volume", {{"volume", volume.name}, {"tier", volume.tier}});
  if (volume.pending_copy_count ||
      (volume.pending_allocation &&
       volume.pending_allocation->reservation_iops != volume.qos.reservation_iops))
    throw_pending_update(volume);
  return {};
}

// Admission decides, so the result reflects the tier's reservation, the quotas and the placement.
v1::GetCapacityResponse get_capacity(api::ControlClient& client,
                                     const v1::GetCapacityRequest& request) {
  api::CreateVolumeRequest creation = parse_creation_parameters(request.parameters());
  creation.name = "csi:capacity";
  creation.origin.reset();  // A clone books as much as an empty volume.
  v1::GetCapacityResponse response;
  std::uint64_t admitted_bytes = 0;
  creation.size_bytes = get_volume_bytes_max(
      std::clamp(creation.stripe_count.value_or(kStripeCountMax), 1U, kStripeCountMax));
  std::uint64_t refused_bytes = creation.size_bytes + kCapacityStepBytes;
  while (refused_bytes - admitted_bytes >
         std::max(kCapacityStepBytes, admitted_bytes / kCapacityPrecisionDivisor)) {
    try {
      const std::uint64_t volume_count = 1 + client.preview_creation(creation).further_volume_count;
      admitted_bytes = creation.size_bytes;
      response.set_available_capacity(
          std::max<std::int64_t>(response.available_capacity(), volume_count * admitted_bytes));
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kInsufficientCapacity) throw;
      refused_bytes = creation.size_bytes;
    }
    creation.size_bytes =
        (admitted_bytes + refused_bytes) / 2 / kCapacityStepBytes * kCapacityStepBytes;
  }
  response.mutable_maximum_volume_size()->set_value(admitted_bytes);
  return response;
}

}  // namespace

void add_volume_methods(Methods& methods, api::ControlClient& client) {
  const auto bind = [&](auto function) { return std::bind_front(function, std::ref(client)); };
  methods.add_exclusive_method<v1::CreateVolumeRequest>(
      "Controller/CreateVolume", [](const auto& request) { return derive_name(request.name()); },
      bind(create_volume));
  methods.add_volume_method<v1::VolumeSelector>("Controller/DeleteVolume",
                                                [&](const auto& request) {
                                                  delete_volume(client, request.volume_id());
                                                  return v1::Empty{};
                                                });
  methods.add_volume_method<v1::ControllerExpandVolumeRequest>("Controller/ControllerExpandVolume",
                                                               bind(expand_volume));
  methods.add_volume_method<v1::ControllerModifyVolumeRequest>("Controller/ControllerModifyVolume",
                                                               bind(modify_volume));
  methods.add_method<v1::VolumeSelector>(
      "Controller/ControllerGetVolume", [&](const auto& request) {
        return describe_volume(get_volume(client, require_field("volume_id", request.volume_id())));
      });
  methods.add_method<v1::ValidateVolumeCapabilitiesRequest>("Controller/ValidateVolumeCapabilities",
                                                            bind(validate_capabilities));
  methods.add_method<v1::ListVolumesRequest>("Controller/ListVolumes", bind(list_volumes));
  methods.add_method<v1::GetCapacityRequest>("Controller/GetCapacity", bind(get_capacity));
}

}  // namespace keel::csi
