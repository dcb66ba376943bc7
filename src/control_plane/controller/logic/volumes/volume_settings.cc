#include "control_plane/controller/logic/volumes/volume_settings.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/base/geometry.h"
#include "keel/status.h"

namespace keel::controller {

void validate_range(std::string_view parameter, std::uint64_t value, std::uint64_t minimum,
                    std::uint64_t maximum) {
  if (value >= minimum && value <= maximum) return;
  throw Error(StatusCode::kInvalidArgument, fmt::format("{}={} is out of range; expected {} to {}",
                                                        parameter, value, minimum, maximum));
}

const api::Tier& get_tier(const Policy& policy, const std::string& name) {
  api::validate_name("tier", name);
  std::vector<std::string_view> names;
  for (const api::Tier& tier : policy.tiers) {
    if (tier.name == name) return tier;
    names.emplace_back(tier.name);
  }
  throw Error(
      StatusCode::kInvalidArgument,
      fmt::format("tier \"{}\" does not exist; expected one of {}", name, fmt::join(names, ", ")));
}

void check_tier_copies(const VolumeRecord& volume, const api::Tier& tier) {
  const std::uint32_t copy_count = volume.get_layout().get_copy_count();
  if (tier.copy_count <= copy_count || tier.name == volume.tier.name) return;
  throw Error(
      StatusCode::kInvalidArgument,
      fmt::format("tier \"{}\" has copy_count={}, but volume \"{}\" has copy_count={}, which "
                  "cannot change; create a volume in that tier and copy the data to it",
                  tier.name, tier.copy_count, volume.name, copy_count));
}

void validate_size(std::uint64_t size_bytes) {
  validate_range("size_bytes", size_bytes, api::kSectorBytes, kVolumeBytesMax);
  if (size_bytes % api::kSectorBytes == 0) return;
  throw Error(
      StatusCode::kInvalidArgument,
      fmt::format("size_bytes={} is not a multiple of {}; the next valid size is {}", size_bytes,
                  api::kSectorBytes, (size_bytes | (api::kSectorBytes - 1)) + 1));
}

void validate_qos(const qos::Settings& qos) {
  validate_range("limit_iops", qos.limit_iops, 1, qos::kLimitIopsMax);
  validate_range("limit_bytes_per_second", qos.limit_bytes_per_second, kBlockBytes,
                 qos::kLimitBytesPerSecondMax);
  validate_range("weight", qos.weight, 1, qos::kWeightMax);
  if (qos.reservation_iops > qos.limit_iops) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("reservation_iops={} exceeds limit_iops={}; lower the reservation or "
                            "raise the limit",
                            qos.reservation_iops, qos.limit_iops));
  }
  if (qos.reservation_iops * kBlockBytes > qos.limit_bytes_per_second) {
    throw Error(
        StatusCode::kInvalidArgument,
        fmt::format("reservation_iops={} needs {} bytes per second in 4 KiB requests, above "
                    "limit_bytes_per_second={}; lower the reservation or raise the "
                    "bandwidth limit",
                    qos.reservation_iops, qos.reservation_iops * kBlockBytes,
                    qos.limit_bytes_per_second));
  }
}

qos::Settings apply_overrides(qos::Settings qos, const api::RateOverrides& overrides) {
  qos.limit_iops = overrides.limit_iops.value_or(qos.limit_iops);
  qos.limit_bytes_per_second =
      overrides.limit_bytes_per_second.value_or(qos.limit_bytes_per_second);
  qos.weight = overrides.weight.value_or(qos.weight);
  qos.reservation_iops = overrides.reservation_iops.value_or(
      std::min({qos.reservation_iops, qos.limit_iops, qos.limit_bytes_per_second / kBlockBytes}));
  validate_qos(qos);
  return qos;
}

void check_override_permission(const Context& context) {
  if (context.may_override_rates) return;
  throw Error(StatusCode::kPermissionDenied,
              "only an administrator changes the reservation, limits or weight of a volume; choose "
              "a tier instead");
}

}  // namespace keel::controller
