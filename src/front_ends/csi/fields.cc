#include "front_ends/csi/fields.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "common/base/geometry.h"
#include "common/config/units.h"
#include "front_ends/csi/call.h"
#include "front_ends/csi/catalog.h"
#include "front_ends/csi/file_system.h"

namespace keel::csi {
namespace {

constexpr std::string_view kPageTokenPrefix = "after:";
constexpr std::string_view kKubernetesPrefix = "csi.storage.k8s.io/";
constexpr std::string_view kClaimPrefix = "csi.storage.k8s.io/pvc/";

[[noreturn]] void reject_parameter(const std::string& key, std::string_view expected_keys) {
  throw CallError(CallCode::kInvalidArgument,
                  fmt::format("unknown parameter \"{}\"; expected {}", key, expected_keys));
}

template <typename Integer>
Integer parse_integer(const std::string& key, const std::string& value) {
  Integer number = 0;
  if (absl::SimpleAtoi(value, &number)) return number;
  throw CallError(CallCode::kInvalidArgument,
                  fmt::format("the parameter {} is \"{}\"; expected an integer", key, value));
}

// Returns false if `key` is no mutable parameter. The value "tier" removes a rate's override.
bool apply_mutable_parameter(const std::string& key, const std::string& value,
                             api::UpdateVolumeRequest& update) {
  const auto set_rate = [&](api::Rate rate, std::optional<std::uint64_t>& field) {
    if (value == "tier") {
      field.reset();
      update.reset_rates.push_back(rate);
    } else {
      field = rate == api::Rate::kLimitBytesPerSecond ? config::parse_bandwidth(value)
                                                      : parse_integer<std::uint64_t>(key, value);
    }
  };
  if (key == "tier") {
    update.tier = value;
  } else if (key == "copies") {
    update.copy_count = parse_integer<std::uint32_t>(key, value);
  } else if (key == "reservationIops") {
    set_rate(api::Rate::kReservationIops, update.reservation_iops);
  } else if (key == "limitIops") {
    set_rate(api::Rate::kLimitIops, update.limit_iops);
  } else if (key == "limitBandwidth") {
    set_rate(api::Rate::kLimitBytesPerSecond, update.limit_bytes_per_second);
  } else if (key == "weight") {
    set_rate(api::Rate::kWeight, update.weight);
  } else {
    return false;
  }
  return true;
}

void apply_mutable_parameters(const Parameters& parameters, api::UpdateVolumeRequest& update) {
  for (const auto& [key, value] : parameters) {
    if (!key.starts_with(kKubernetesPrefix) && !apply_mutable_parameter(key, value, update))
      reject_parameter(key, "tier, copies, reservationIops, limitIops, limitBandwidth or weight");
  }
}

}  // namespace

void validate_capability(const v1::VolumeCapability& capability) {
  using Mode = v1::VolumeCapability::AccessMode;
  if (!capability.has_block() && !capability.has_mount())
    throw CallError(CallCode::kInvalidArgument,
                    "a volume capability with an access type is missing");
  const Mode::Mode mode = capability.access_mode().mode();
  if (mode != Mode::SINGLE_NODE_WRITER && mode != Mode::SINGLE_NODE_READER_ONLY &&
      mode != Mode::SINGLE_NODE_SINGLE_WRITER && mode != Mode::SINGLE_NODE_MULTI_WRITER) {
    throw CallError(CallCode::kInvalidArgument,
                    fmt::format("the access mode is {}, but a volume serves one node at a time; "
                                "use ReadWriteOnce or ReadWriteOncePod",
                                Mode::Mode_Name(mode)));
  }
  validate_file_system_type(get_file_system_type(capability));
}

std::string get_file_system_type(const v1::VolumeCapability& capability) {
  return capability.mount().fs_type().empty() ? "ext4" : capability.mount().fs_type();
}

std::uint64_t choose_size(const v1::CapacityRange& range, std::uint64_t floor_bytes) {
  if (range.required_bytes() < 0 || range.limit_bytes() < 0)
    throw CallError(CallCode::kInvalidArgument, "capacity_range has a negative value");
  const std::uint64_t size_bytes =
      divide_rounding_up(std::max<std::uint64_t>(range.required_bytes(), floor_bytes),
                         api::kSectorBytes) *
      api::kSectorBytes;
  if (size_bytes <= kVolumeBytesMax && is_size_in_range(size_bytes, range)) return size_bytes;
  throw CallError(
      CallCode::kOutOfRange,
      fmt::format("the volume would need {} bytes, which exceeds limit_bytes={} or the "
                  "maximum of {}",
                  size_bytes, range.limit_bytes(), config::format_size(kVolumeBytesMax)));
}

bool is_size_in_range(std::uint64_t size_bytes, const v1::CapacityRange& range) {
  return std::cmp_greater_equal(size_bytes, range.required_bytes()) &&
         (range.limit_bytes() == 0 || std::cmp_less_equal(size_bytes, range.limit_bytes()));
}

api::CreateVolumeRequest parse_creation_parameters(const Parameters& parameters,
                                                   const Parameters& mutable_parameters) {
  api::CreateVolumeRequest creation;
  api::UpdateVolumeRequest settings;
  for (const auto& [key, value] : parameters) {
    if (key == "stripes") {
      creation.stripe_count = parse_integer<std::uint32_t>(key, value);
    } else if (key == "image") {
      if (api::split_snapshot_name(value)) reject_parameter(key, "the name of a published image");
      creation.origin = value;
    } else if (key.starts_with(kClaimPrefix)) {
      creation.labels.push_back({key.substr(kKubernetesPrefix.size()), value});
    } else if (!key.starts_with(kKubernetesPrefix) &&
               !apply_mutable_parameter(key, value, settings)) {
      reject_parameter(
          key,
          "tier, copies, reservationIops, limitIops, limitBandwidth, weight, stripes or image");
    }
  }
  apply_mutable_parameters(mutable_parameters, settings);
  creation.tier = settings.tier;
  creation.copy_count = settings.copy_count;
  creation.reservation_iops = settings.reservation_iops;
  creation.limit_iops = settings.limit_iops;
  creation.limit_bytes_per_second = settings.limit_bytes_per_second;
  creation.weight = settings.weight;
  return creation;
}

api::UpdateVolumeRequest parse_mutable_parameters(const Parameters& parameters) {
  api::UpdateVolumeRequest update;
  apply_mutable_parameters(parameters, update);
  return update;
}

void validate_snapshot_parameters(const Parameters& parameters) {
  for (const auto& [key, value] : parameters)
    if (!key.starts_with(kKubernetesPrefix)) reject_parameter(key, "none for a snapshot");
}

v1::Timestamp make_timestamp(std::uint64_t unix_time_ms) {
  v1::Timestamp timestamp;
  timestamp.set_seconds(unix_time_ms / 1000);
  timestamp.set_nanos(unix_time_ms % 1000 * 1'000'000);
  return timestamp;
}

v1::Snapshot describe_snapshot(const api::SnapshotInfo& info) {
  v1::Snapshot snapshot;
  snapshot.set_snapshot_id(get_snapshot_id(info));
  snapshot.set_source_volume_id(info.volume_name);
  snapshot.set_size_bytes(info.size_bytes);
  *snapshot.mutable_creation_time() = make_timestamp(info.creation_time_ms);
  snapshot.set_ready_to_use(!info.is_pending);
  if (info.group_id) snapshot.set_group_snapshot_id(api::format_group_id(*info.group_id));
  return snapshot;
}

std::string format_page_token(const std::string& last_id) {
  return std::string{kPageTokenPrefix} + last_id;
}

std::string parse_page_token(const std::string& token) {
  if (token.empty()) return "";
  if (token.starts_with(kPageTokenPrefix)) return token.substr(kPageTokenPrefix.size());
  throw CallError(CallCode::kAborted, "starting_token is not the next_token of a response");
}

int get_page_size(std::int32_t max_entries) {
  constexpr int kPageSizeMax = api::kPageVolumeCountMax;
  if (max_entries < 0) throw CallError(CallCode::kInvalidArgument, "max_entries is negative");
  return max_entries == 0 ? kPageSizeMax : std::min(max_entries, kPageSizeMax);
}

}  // namespace keel::csi
