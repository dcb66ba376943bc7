#include "controller/logic/volumes.h"

#include <fmt/format.h>

#include <cstring>

#include "base/geometry.h"
#include "controller/logic/placement.h"
#include "controller/logic/volume_settings.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// By default a stripe holds at most this much, which bounds a rebuild, and takes at most this much
// of the caps, which is a small part of one shard.
constexpr std::uint64_t kStripeBytes = std::uint64_t{64} << 30;
constexpr std::uint64_t kStripeIops = 16'000;
constexpr std::uint64_t kStripeBytesPerSecond = std::uint64_t{250} << 20;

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
  validate_size(request.size_bytes);
  VolumeRecord volume{.name = request.name,
                      .volume_id = context.generate_id<VolumeId>(),
                      .size_bytes = request.size_bytes,
                      .volume_key = generate_volume_key(context),
                      .create_request_id = request.request_id.value(),
                      .overrides = {request.reservation_iops, request.limit_iops,
                                    request.limit_bytes_per_second, request.weight}};
  volume.tier = get_tier(context.policy, request.tier.value_or(context.policy.default_tier));
  volume.qos = apply_overrides(volume.tier.qos, volume.overrides);
  const std::uint32_t stripe_count =
      request.stripe_count.value_or(choose_stripe_count(context.state, volume));
  validate_range("stripe_count", stripe_count, 1, kStripeCountMax);
  volume.stripes.resize(stripe_count);
  return volume;
}

}  // namespace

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
  Placer(context).place_volume(volume);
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
