#include "control_plane/controller/logic/volumes/images.h"

#include <fmt/format.h>

#include "common/base/geometry.h"
#include "control_plane/controller/logic/access/volume_keys.h"
#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/monitoring/status.h"
#include "control_plane/controller/logic/placement/placement.h"
#include "control_plane/controller/logic/volumes/clones.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "control_plane/controller/logic/volumes/volume_settings.h"
#include "control_plane/controller/logic/volumes/volumes.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// A copy gets only spare capacity, with the lowest weight.
constexpr qos::Settings kCopyRates{.limit_iops = 1'000'000,
                                   .limit_bytes_per_second = std::uint64_t{4} << 30};

// Only the names of published images have no '@'.
std::string format_cache_prefix(const SnapshotRecord& source) {
  return fmt::format("{}-{}@", api::format_volume_id(source.volume_id),
                     to_integer(source.snapshot_id));
}

std::string format_reader_name(VolumeId volume_id) {
  return api::format_volume_id(volume_id) + "@source";
}

// Includes the readers.
std::vector<const VolumeRecord*> list_records(const ClusterState& state,
                                              std::string_view name_prefix = {}) {
  const ClusterState::VolumeMap& volumes = state.get_volumes();
  const std::string prefix = qualify_name(kImageTenant, name_prefix);
  std::vector<const VolumeRecord*> records;
  for (auto entry = volumes.lower_bound(prefix);
       entry != volumes.end() && entry->first.starts_with(prefix); ++entry)
    records.push_back(entry->second.get());
  return records;
}

bool is_published(const VolumeRecord& volume) { return volume.image && volume.image->is_published; }

bool is_unfilled(const VolumeRecord& volume) {
  return volume.image && volume.snapshot_ids.empty() && !volume.image->failure;
}

const SnapshotRecord* find_source(const ClusterState& state, const ImageRecord& image) {
  const ClusterState::SnapshotMap& snapshots = state.get_snapshots(image.source_volume_id);
  const auto entry = snapshots.find(image.source_snapshot_id);
  return entry == snapshots.end() ? nullptr : &entry->second;
}

const VolumeRecord& get_image(const ClusterState& state, const std::string& name) {
  api::validate_name("image name", name);
  const VolumeRecord* volume = state.find_volume(name, kImageTenant);
  if (volume != nullptr && is_published(*volume)) return *volume;
  throw Error(StatusCode::kNotFound,
              fmt::format("image \"{}\" does not exist; see `keel image list`, or name a snapshot "
                          "as VOLUME@SNAPSHOT",
                          name));
}

const VolumeRecord& get_image_volume(const Context& context, VolumeId volume_id) {
  return select_volume(context.with_tenant(kImageTenant), "", volume_id);
}

bool has_lost_stripe(const VolumeRecord& volume) {
  return std::ranges::any_of(volume.stripes, [](const StripeRecord& stripe) {
    return stripe.get_layout().is_majority(stripe.filter_slots(
        [](const Member& member) { return member.is_lost || member.is_given_up; }));
  });
}

}  // namespace

std::uint64_t get_allocated_bytes(const SnapshotRecord& snapshot) {
  std::uint64_t block_count = 0;
  for (const SnapshotStripe& stripe : snapshot.stripes) block_count += stripe.allocated_block_count;
  return block_count * kBlockBytes;
}

const SnapshotRecord* find_image_snapshot(const ClusterState& state, const VolumeRecord& volume) {
  const bool is_complete = std::ranges::all_of(volume.stripes, [&](const StripeRecord& stripe) {
    return volume.has_replicated_snapshot(stripe);
  });
  return is_complete ? &state.get_snapshots(volume.volume_id).at(volume.snapshot_ids.front())
                     : nullptr;
}

const SnapshotRecord& get_image_snapshot(const ClusterState& state, const std::string& name) {
  if (const SnapshotRecord* snapshot = find_image_snapshot(state, get_image(state, name)))
    return *snapshot;
  throw Error(StatusCode::kConflict,
              fmt::format("image \"{}\" is pending; see `keel image list`", name));
}

std::vector<const VolumeRecord*> list_caches(const ClusterState& state,
                                             const SnapshotRecord& source) {
  return list_records(state, format_cache_prefix(source));
}

bool has_image_records(const ClusterState& state) {
  const auto entry = state.get_volumes().lower_bound(qualify_name(kImageTenant, ""));
  return entry != state.get_volumes().end() && entry->second->tenant == kImageTenant;
}

std::vector<const VolumeRecord*> list_unfilled_volumes(const ClusterState& state) {
  std::vector<const VolumeRecord*> volumes = list_records(state);
  std::erase_if(volumes, [](const VolumeRecord* volume) { return !is_unfilled(*volume); });
  std::ranges::stable_sort(volumes, {},
                           [](const VolumeRecord* volume) { return volume->image->source_bytes; });
  return volumes;
}

VolumeRecord build_cache(const Context& context, const SnapshotRecord& source) {
  if (context.state.get_tenant_usage(kImageTenant).volume_count >= kImageVolumeCountMax) {
    throw Error(StatusCode::kInsufficientCapacity,
                fmt::format("the cluster has its maximum of {} images and caches of snapshots; "
                            "delete some images or snapshots",
                            kImageVolumeCountMax));
  }
  const auto volume_id = context.generate_id<VolumeId>();
  VolumeRecord volume{.name = format_cache_prefix(source) + api::format_volume_id(volume_id),
                      .tenant = kImageTenant,
                      .volume_id = volume_id,
                      .size_bytes = source.size_bytes,
                      .tier = get_tier(context.policy, context.policy.default_tier),
                      .qos = kCopyRates,
                      .volume_key = generate_volume_key(context),
                      .create_request_id = api::format_volume_id(volume_id)};
  volume.qos.algorithm = volume.tier.qos.algorithm;
  volume.image_key = volume.volume_key;
  volume.image = {.source_volume_id = source.volume_id,
                  .source_snapshot_id = source.snapshot_id,
                  .source_bytes = get_allocated_bytes(source)};
  return volume;
}

Transaction plan_cache_deletion(const ClusterState& state, const VolumeRecord& volume) {
  Transaction transaction = state.make_deletion(volume);
  for (const auto& [snapshot_id, snapshot] : state.get_snapshots(volume.volume_id))
    transaction.push_back(state.make_write(get_record_key(snapshot), std::monostate{}));
  return state.add_releases(std::move(transaction));
}

Transaction plan_publication(const Context& context, const api::PublishImageRequest& request) {
  const ClusterState& state = context.state;
  api::validate_new_name("image name", request.name);
  api::validate_name("request_id", request.request_id.value_or(""));
  if (request.name.find('@') != std::string::npos) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("image name \"{}\" must not contain '@'", request.name));
  }
  if (const VolumeRecord* volume = state.find_volume(request.name, kImageTenant)) {
    if (volume->create_request_id == request.request_id) return {};
    throw Error(
        StatusCode::kConflict,
        fmt::format("image \"{}\" already exists; choose another name or delete it", request.name));
  }
  if (state.is_deleted_creation(kImageTenant, *request.request_id))
    throw Error(StatusCode::kConflict, fmt::format("image \"{}\" was deleted", request.name));

  VolumeRecord volume = build_cache(
      context, get_complete_snapshot(context, api::parse_snapshot_name(request.origin)));
  volume.name = request.name;
  volume.create_request_id = *request.request_id;
  volume.image->is_published = true;
  const std::uint32_t stripe_count =
      request.stripe_count.value_or(choose_stripe_count(state, volume.size_bytes, volume.tier.qos));
  validate_range("stripe_count", stripe_count, 1, kStripeCountMax);
  const QuorumLayout layout{choose_copy_count(context, request.copy_count, volume.tier)};
  volume.stripes.assign(stripe_count, make_stripe(layout));
  validate_stripe_size(volume);
  Placer(context).place_volume(volume);
  return {state.make_write(std::move(volume)), state.make_admission_write()};
}

Transaction plan_image_deletion(const ClusterState& state, VolumeId volume_id) {
  const VolumeRecord* volume = state.find_volume(volume_id);
  if (volume == nullptr || !is_published(*volume)) return {};
  Transaction deletion = plan_image_reader_deletion(state, volume_id, volume->snapshot_ids);
  return deletion.empty() ? plan_cache_deletion(state, *volume) : deletion;
}

Transaction plan_image_reader_deletion(const ClusterState& state, VolumeId volume_id,
                                       std::span<const SnapshotId> snapshot_ids) {
  for (const VolumeId clone_id : state.get_clone_ids(volume_id)) {
    const VolumeRecord& clone = *state.find_volume(clone_id);
    if (is_image_reader(clone) &&
        std::ranges::binary_search(snapshot_ids, clone.origin->snapshot_id))
      return state.make_deletion(clone);
  }
  return {};
}

api::ImageInfo describe_image(const Context& context, const std::string& name) {
  const VolumeRecord& volume = get_image(context.state, name);
  const SnapshotRecord* snapshot = find_image_snapshot(context.state, volume);
  api::ImageInfo info{.name = name,
                      .volume_id = volume.volume_id,
                      .is_pending = snapshot == nullptr,
                      .failure = volume.image->failure,
                      .size_bytes = volume.size_bytes,
                      .allocated_bytes = volume.image->source_bytes,
                      .stripe_count = static_cast<std::uint32_t>(volume.stripes.size()),
                      .copy_count = volume.get_copy_count(),
                      .health = summarize_volume(context, volume).health};
  if (snapshot == nullptr) return info;
  info.allocated_bytes = get_allocated_bytes(*snapshot);
  info.cache_count = list_caches(context.state, *snapshot).size();
  return info;
}

std::vector<api::ImageInfo> list_images(const Context& context) {
  std::vector<api::ImageInfo> images;
  for (const VolumeRecord* volume : list_records(context.state))
    if (is_published(*volume)) images.push_back(describe_image(context, volume->name));
  return images;
}

Transaction plan_copy_attachments(const Context& context, VolumeId volume_id,
                                  const std::string& holder) {
  const ClusterState& state = context.state;
  const VolumeRecord& volume = get_image_volume(context, volume_id);
  if (!is_unfilled(volume)) throw Error(StatusCode::kConflict, "another copy has filled it");
  const SnapshotRecord* source = find_source(state, *volume.image);
  if (source == nullptr) throw Error(StatusCode::kNotFound, "its snapshot has been deleted");
  const std::string reader_name = format_reader_name(volume_id);
  if (state.find_volume(reader_name, kImageTenant) == nullptr) {
    VolumeRecord reader{.name = reader_name,
                        .tenant = kImageTenant,
                        .volume_id = context.generate_id<VolumeId>(),
                        .size_bytes = source->size_bytes,
                        .tier = volume.tier,
                        .qos = volume.qos,
                        .create_request_id = holder,
                        .is_reader = true};
    inherit_snapshot(context, *source, reader);
    Transaction transaction;
    add_parent_condition(state, reader, transaction);
    transaction.push_back(state.make_write(std::move(reader)));
    return transaction;
  }
  const auto plan_forced_attach = [&](const std::string& name) {
    return plan_attach(
        context.with_tenant(kImageTenant),
        {.volume_name = name, .holder = holder, .is_forced = true, .request_id = holder});
  };
  Transaction transaction = plan_forced_attach(reader_name);
  std::ranges::move(plan_forced_attach(volume.name), std::back_inserter(transaction));
  return transaction;
}

CopyLeases build_copy_leases(const Context& context, VolumeId volume_id) {
  return {
      build_lease(context, context.state.get_volume(format_reader_name(volume_id), kImageTenant)),
      build_lease(context, get_image_volume(context, volume_id))};
}

Transaction plan_copy_completion(const Context& context, VolumeId volume_id,
                                 std::uint64_t creation_time_ms) {
  VolumeRecord volume = get_image_volume(context, volume_id);
  if (!is_unfilled(volume)) return {};
  Placer placer(context);
  SnapshotRecord snapshot =
      start_snapshot(context, {.name = "image", .request_id = volume.create_request_id + "/image"},
                     creation_time_ms, placer, volume);
  // The snapshot of an image volume books nothing more.
  return {context.state.make_write(std::move(snapshot)),
          context.state.make_write(std::move(volume))};
}

Transaction plan_copy_failure(const ClusterState& state, VolumeId volume_id,
                              const std::string& failure) {
  const VolumeRecord* current = state.find_volume(volume_id);
  if (current == nullptr || !is_unfilled(*current)) return {};
  VolumeRecord volume = *current;
  volume.image->failure = failure;
  end_attachment(volume, /*is_releasable=*/false);
  return {state.make_write(std::move(volume))};
}

Transaction CacheCollector::plan_collection(const Context& context) {
  const ClusterState& state = context.state;
  if (state.is_restoring()) return {};
  std::set<std::string> needed_reader_names;
  for (const VolumeRecord* volume : list_unfilled_volumes(state))
    needed_reader_names.insert(format_reader_name(volume->volume_id));
  std::erase_if(unused_times_,
                [&](const auto& entry) { return state.find_volume(entry.first) == nullptr; });

  for (const VolumeRecord* volume : list_records(state)) {
    if (volume->is_reader && !needed_reader_names.contains(volume->name))
      return state.make_deletion(*volume);
    if (!volume->image || volume->image->is_published) continue;
    const ImageRecord& image = *volume->image;
    if (find_source(state, image) == nullptr || has_lost_stripe(*volume))
      return plan_cache_deletion(state, *volume);
    if (!image.failure && (find_image_snapshot(state, *volume) == nullptr ||
                           !state.get_clone_ids(volume->volume_id).empty())) {
      unused_times_.erase(volume->volume_id);
      continue;
    }
    const TimePoint unused_time =
        unused_times_.try_emplace(volume->volume_id, context.now).first->second;
    const bool is_of_image = !image.failure && state.find_volume(image.source_volume_id)->image;
    if (context.now - unused_time >= (is_of_image ? kImageCacheTimeout : kSnapshotCacheTimeout))
      return plan_cache_deletion(state, *volume);
  }
  return {};
}

}  // namespace keel::controller
