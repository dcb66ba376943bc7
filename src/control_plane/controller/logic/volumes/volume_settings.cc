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

std::uint32_t choose_copy_count(const Context& context,
                                std::optional<std::uint32_t> requested_count, const api::Tier& tier,
                                const VolumeRecord* previous) {
  std::uint32_t copy_count = tier.copy_count;
  if (previous != nullptr) {
    const std::uint32_t previous_count = previous->get_target_copy_count();
    const bool is_overridden = previous_count != previous->tier.copy_count;
    if (tier.name == previous->tier.name) {
      copy_count = previous_count;
    } else if (is_overridden) {
      copy_count = std::max(copy_count, previous_count);
    }
  }
  if (!requested_count || requested_count == copy_count) return copy_count;
  validate_range("copy_count", *requested_count, kCopyCountMin, kCopyCountMax);
  if (requested_count == tier.copy_count || context.may_override_rates) return *requested_count;
  throw Error(StatusCode::kPermissionDenied,
              fmt::format("only an administrator overrides copy_count={} of tier \"{}\"; choose "
                          "another tier instead",
                          tier.copy_count, tier.name));
}

void validate_stripe_size(const VolumeRecord& volume) {
  const std::uint64_t size_bytes_max = get_volume_bytes_max(volume.stripes.size());
  if (volume.size_bytes <= size_bytes_max) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("size_bytes={} exceeds the {} that stripe_count={} can hold; create a "
                          "volume with more stripes",
                          volume.size_bytes, size_bytes_max, volume.stripes.size()));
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
