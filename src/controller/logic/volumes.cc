#include "controller/logic/volumes.h"

#include <fmt/format.h>

#include <cstring>

#include "base/geometry.h"
#include "controller/logic/placement.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// By default a stripe holds at most this much, which bounds a rebuild, and takes at most this much
// of the caps, which is a small part of one shard.
constexpr std::uint64_t kStripeBytes = std::uint64_t{64} << 30;
constexpr std::uint64_t kStripeIops = 16'000;
constexpr std::uint64_t kStripeBytesPerSecond = std::uint64_t{250} << 20;

void validate_range(std::string_view parameter, std::uint64_t value, std::uint64_t minimum,
                    std::uint64_t maximum) {
  if (value >= minimum && value <= maximum) return;
  throw Error(StatusCode::kInvalidArgument, fmt::format("{}={} is out of range; expected {} to {}",
                                                        parameter, value, minimum, maximum));
}

const control::Tier& get_tier(const Policy& policy, const std::string& name) {
  control::validate_name("tier", name);
  std::vector<std::string_view> names;
  for (const control::Tier& tier : policy.tiers) {
    if (tier.name == name) return tier;
    names.emplace_back(tier.name);
  }
  throw Error(
      StatusCode::kInvalidArgument,
      fmt::format("tier \"{}\" does not exist; expected one of {}", name, fmt::join(names, ", ")));
}

qos::Settings apply_overrides(qos::Settings qos, const control::CreateVolumeRequest& request) {
  qos.limit_iops = request.limit_iops.value_or(qos.limit_iops);
  qos.limit_bytes_per_second = request.limit_bytes_per_second.value_or(qos.limit_bytes_per_second);
  qos.weight = request.weight.value_or(qos.weight);
  qos.reservation_iops = request.reservation_iops.value_or(
      std::min({qos.reservation_iops, qos.limit_iops, qos.limit_bytes_per_second / kBlockBytes}));
  validate_qos(qos);
  return qos;
}

std::uint32_t choose_stripe_count(const ClusterState& state, const VolumeRecord& volume) {
  // More stripes than shards add no throughput.
  const std::uint64_t count_for_caps = std::min<std::uint64_t>(
      std::max(divide_rounding_up(volume.qos.limit_iops, kStripeIops),
               divide_rounding_up(volume.qos.limit_bytes_per_second, kStripeBytesPerSecond)),
      state.get_store_ids().size());
  return std::min<std::uint64_t>(
      {std::max(count_for_caps, divide_rounding_up(volume.size_bytes, kStripeBytes)),
       divide_rounding_up(volume.size_bytes, kChunkBytes), kStripeCountMax});
}

wire::VolumeKey generate_volume_key(const Context& context) {
  std::array<std::uint64_t, sizeof(wire::VolumeKey) / sizeof(std::uint64_t)> words;
  std::generate(words.begin(), words.end(), std::cref(context.generate_random));
  return std::bit_cast<wire::VolumeKey>(words);
}

// Returns the validated record of a new volume, without its members.
VolumeRecord build_volume(const Context& context, const control::CreateVolumeRequest& request) {
  validate_range("size_bytes", request.size_bytes, control::kSectorBytes, kVolumeBytesMax);
  if (request.size_bytes % control::kSectorBytes != 0) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("size_bytes={} is not a multiple of {}; the next valid size is {}",
                            request.size_bytes, control::kSectorBytes,
                            (request.size_bytes | (control::kSectorBytes - 1)) + 1));
  }
  const control::Tier& tier =
      get_tier(context.policy, request.tier.value_or(context.policy.default_tier));
  VolumeRecord volume{.name = request.name,
                      .volume_id = context.generate_id<VolumeId>(),
                      .size_bytes = request.size_bytes,
                      .tier = tier.name,
                      .qos = apply_overrides(tier.qos, request),
                      .p99_budget_us = tier.p99_budget_us,
                      .volume_key = generate_volume_key(context),
                      .create_request_id = request.request_id.value()};
  const std::uint32_t stripe_count =
      request.stripe_count.value_or(choose_stripe_count(context.state, volume));
  validate_range("stripe_count", stripe_count, 1, kStripeCountMax);
  volume.stripes.resize(stripe_count);
  return volume;
}

// Right after a controller or etcd has started, nodes that are running may not be up yet. The
// client's retry then gets a definite answer.
void require_known_liveness(const Context& context) {
  for (const auto& [name, node] : context.state.get_nodes()) {
    if (node.record.state == control::NodeState::kActive && !context.is_up(node) &&
        !context.is_down(node)) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("the controller is waiting for a heartbeat of node \"{}\"", name));
    }
  }
}

}  // namespace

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

Transaction plan_create(const Context& context, const control::CreateVolumeRequest& request) {
  const ClusterState& state = context.state;
  control::validate_name("volume name", request.name);
  control::validate_name("request_id", request.request_id.value_or(""));
  if (const VolumeRecord* existing = state.find_volume(request.name)) {
    if (existing->create_request_id == request.request_id) return {};
    throw Error(StatusCode::kConflict,
                fmt::format("volume \"{}\" already exists; choose another name or delete it",
                            request.name));
  }
  VolumeRecord volume = build_volume(context, request);
  if (state.get_volumes().size() >= kVolumeCountMax) {
    throw Error(StatusCode::kInsufficientCapacity,
                fmt::format("the cluster has its maximum of {} volumes", kVolumeCountMax));
  }
  try {
    Placer(context).place_volume(volume);
  } catch (const Error&) {
    require_known_liveness(context);
    throw;
  }
  return {state.make_write(std::move(volume)), state.make_admission_write()};
}

Transaction plan_delete(const Context& context, VolumeId volume_id) {
  const VolumeRecord* volume = context.state.find_volume(volume_id);
  if (volume == nullptr) return {};
  if (volume->lease.holder_kind == HolderKind::kClient) {
    throw Error(StatusCode::kConflict,
                fmt::format("volume \"{}\" is attached to \"{}\"; detach it first, after "
                            "`keel volume attach --force` if that holder is gone",
                            volume->name, volume->lease.holder));
  }
  return {context.state.make_deletion(*volume)};
}

}  // namespace keel::controller
