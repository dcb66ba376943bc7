#include "control_plane/controller/logic/volumes/volumes.h"

#include <fmt/format.h>

#include <map>

#include "common/base/geometry.h"
#include "control_plane/controller/logic/access/tenants.h"
#include "control_plane/controller/logic/access/volume_keys.h"
#include "control_plane/controller/logic/monitoring/status.h"
#include "control_plane/controller/logic/placement/placement.h"
#include "control_plane/controller/logic/volume_backups/backup_jobs.h"
#include "control_plane/controller/logic/volumes/clone_placement.h"
#include "control_plane/controller/logic/volumes/clones.h"
#include "control_plane/controller/logic/volumes/images.h"
#include "control_plane/controller/logic/volumes/labels.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "control_plane/controller/logic/volumes/volume_settings.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// By default a stripe holds at most this much, which bounds a rebuild, and takes at most this much
// of the caps, which is a small part of one shard.
// One store copies a lost replica, which takes 14 minutes at 25% of 60,000 IOPS. Smaller stripes
// expose a volume to more pairs of failures. See journal/rebuild-spread.md.
constexpr std::uint64_t kStripeBytes = std::uint64_t{48} << 30;
constexpr std::uint64_t kStripeIops = 16'000;
constexpr std::uint64_t kStripeBytesPerSecond = std::uint64_t{250} << 20;
// A cap for several agent cores needs several stripes for each, or their shares would be uneven.
// Small volumes do without them. See journal/several-cores.md.
constexpr std::uint64_t kSpreadStripeIops = 31'250;
constexpr std::uint64_t kSpreadStripeBytesMin = std::uint64_t{8} << 30;
// Bounds the time for which a preview holds the state's lock.
constexpr std::uint32_t kPreviewStripeCountMax = 1000;

// Returns the validated record of a new volume, without its members.
VolumeRecord build_empty_volume(const Context& context, const api::CreateVolumeRequest& request) {
  validate_size(request.size_bytes);
  VolumeRecord volume{.name = request.name,
                      .tenant = std::string{context.tenant},
                      .volume_id = context.generate_id<VolumeId>(),
                      .size_bytes = request.size_bytes,
                      .volume_key = generate_volume_key(context),
                      .create_request_id = request.request_id.value(),
                      .overrides = {request.reservation_iops, request.limit_iops,
                                    request.limit_bytes_per_second, request.weight}};
  if (volume.overrides != api::RateOverrides{}) check_override_permission(context);
  if (request.host_name) {
    api::validate_new_name("host_name", *request.host_name);
    volume.host_names = {*request.host_name};
  }
  update_labels(volume.labels, request.labels);
  volume.tier = get_tier(context.policy, request.tier.value_or(context.policy.default_tier));
  volume.qos = apply_overrides(volume.tier.qos, volume.overrides);
  const std::uint32_t stripe_count = request.stripe_count.value_or(
      choose_stripe_count(context.state, volume.size_bytes, volume.qos));
  validate_range("stripe_count", stripe_count, 1, kStripeCountMax);
  const QuorumLayout layout{choose_copy_count(context, request.copy_count, volume.tier)};
  volume.stripes.assign(stripe_count, make_stripe(layout));
  validate_stripe_size(volume);
  return volume;
}

const SnapshotRecord& get_origin(const Context& context, const api::CreateVolumeRequest& request) {
  const std::string& name = request.origin.value();
  if (!api::split_snapshot_name(name)) return get_image_snapshot(context.state, name);
  if (request.origin_tenant) context.state.get_tenant(*request.origin_tenant);
  return get_complete_snapshot(
      request.origin_tenant ? context.with_tenant(*request.origin_tenant) : context,
      api::parse_snapshot_name(name));
}

CloneDraft build_clone(const Context& context, api::CreateVolumeRequest request) {
  const SnapshotRecord& snapshot = get_origin(context, request);
  const VolumeRecord& parent = get_snapshot_volume(context.state, snapshot);
  if (request.size_bytes == 0) request.size_bytes = snapshot.size_bytes;
  validate_range("size_bytes", request.size_bytes, snapshot.size_bytes, kVolumeBytesMax);
  if (parent.image) return {build_empty_volume(context, request), snapshot, *request.origin};

  if (!request.stripe_count && parent.tenant == context.tenant)
    request.stripe_count = snapshot.stripes.size();
  const std::optional<std::uint32_t> requested_copy_count =
      std::exchange(request.copy_count, std::nullopt);
  if (!request.tier && context.may_override_rates) {
    const auto inherit_override = [](auto& value, const auto& parent_value) {
      if (!value) value = parent_value;
    };
    inherit_override(request.reservation_iops, parent.overrides.reservation_iops);
    inherit_override(request.limit_iops, parent.overrides.limit_iops);
    inherit_override(request.limit_bytes_per_second, parent.overrides.limit_bytes_per_second);
    inherit_override(request.weight, parent.overrides.weight);
  }
  if (!request.tier) request.tier = parent.tier.name;
  VolumeRecord clone = build_empty_volume(context, request);
  const QuorumLayout layout{choose_copy_count(context, requested_copy_count, clone.tier, &parent)};
  std::ranges::fill(clone.stripes, make_stripe(layout));
  return {std::move(clone), snapshot, *request.origin};
}

const VolumeRecord* find_renamed_volume(const Context& context,
                                        std::string_view create_request_id) {
  const ClusterState::VolumeMap& volumes = context.state.get_volumes();
  for (auto entry = volumes.lower_bound(qualify_name(context.tenant, ""));
       entry != volumes.end() && entry->second->tenant == context.tenant; ++entry) {
    const VolumeRecord& volume = *entry->second;
    if (volume.create_request_id == create_request_id && !volume.is_predecessor() &&
        !volume.is_reader)
      return &volume;
  }
  return nullptr;
}

// Adds a new volume to its tenant's `increase`. `planned_count` volumes are admitted already, but
// not in the state.
void check_limits(const Context& context, const VolumeRecord& volume, api::TenantUsage& increase,
                  std::size_t planned_count) {
  const api::Allocation allocation = volume.get_quota_allocation();
  increase = {increase.volume_count + 1, increase.size_bytes + allocation.size_bytes,
              increase.reservation_iops + allocation.reservation_iops};
  check_quota(context.state, volume.tenant, increase);
  if (context.state.get_volume_totals().volume_count + planned_count >= kVolumeCountMax) {
    throw Error(StatusCode::kInsufficientCapacity,
                fmt::format("the cluster has its maximum of {} volumes", kVolumeCountMax));
  }
}

CloneDraft draft_clone(const Context& context, const api::CreateVolumeRequest& request,
                       api::TenantUsage& increase, std::size_t planned_count) {
  CloneDraft draft = build_clone(context, request);
  check_limits(context, draft.volume, increase, planned_count);
  return draft;
}

// Returns the record of a new volume, which the placer and its tenant's `increase` then include. A
// clone forks from its origin itself.
VolumeRecord admit_volume(const Context& context, const api::CreateVolumeRequest& request,
                          absl::FunctionRef<Placer&()> get_placer, api::TenantUsage& increase,
                          std::size_t planned_count) {
  if (request.origin) {
    const CloneDraft draft = draft_clone(context, request, increase, planned_count);
    return fork_clone(context, draft, draft.origin, get_placer());
  }
  VolumeRecord volume = build_empty_volume(context, request);
  check_limits(context, volume, increase, planned_count);
  get_placer().place_volume(volume);
  return volume;
}

}  // namespace

std::uint32_t choose_stripe_count(const ClusterState& state, std::uint64_t size_bytes,
                                  const qos::Settings& qos) {
  // More stripes than shards add no throughput of shards.
  const std::uint64_t count_for_caps = std::min<std::uint64_t>(
      std::max(divide_rounding_up(qos.limit_iops, kStripeIops),
               divide_rounding_up(qos.limit_bytes_per_second, kStripeBytesPerSecond)),
      state.get_store_ids().size());
  const std::uint64_t count_for_cores =
      std::min(qos.limit_iops / kSpreadStripeIops, size_bytes / kSpreadStripeBytesMin);
  return std::min<std::uint64_t>(
      {std::max({count_for_caps, count_for_cores, divide_rounding_up(size_bytes, kStripeBytes)}),
       divide_rounding_up(size_bytes, kChunkBytes), kStripeCountMax});
}

const VolumeRecord& select_volume(const Context& context, std::string_view name,
                                  std::optional<VolumeId> volume_id) {
  if (!volume_id) return context.get_volume(name);
  if (const VolumeRecord* volume = context.find_volume(*volume_id)) return *volume;
  throw Error(StatusCode::kNotFound,
              fmt::format("the volume with volume_id={} does not exist; see `keel volume list`",
                          api::format_volume_id(*volume_id)));
}

const VolumeRecord* find_created_volume(const Context& context,
                                        const api::CreateVolumeRequest& request) {
  api::validate_new_name("volume name", request.name);
  api::validate_name("request_id", request.request_id.value_or(""));
  if (context.state.is_deleted_creation(context.tenant, *request.request_id)) {
    if (const VolumeRecord* volume = find_renamed_volume(context, *request.request_id))
      return volume;
    throw Error(
        StatusCode::kConflict,
        fmt::format(
            "request_id \"{}\" created a volume that has since been deleted; use a new request_id",
            *request.request_id));
  }
  if (find_snapshot(context, request.name) != nullptr) {
    throw Error(StatusCode::kConflict,
                fmt::format("\"{}\" is the name of a snapshot; choose another name", request.name));
  }
  const VolumeRecord* volume = context.find_volume(request.name);
  if (volume == nullptr || volume->create_request_id == request.request_id) return volume;
  throw Error(
      StatusCode::kConflict,
      fmt::format("volume \"{}\" already exists; choose another name or delete it", request.name));
}

Transaction plan_creations(const Context& context, std::span<Creation* const> creations) {
  const ClusterState& state = context.state;
  Transaction transaction;
  std::set<std::string> names;
  std::map<std::string, api::TenantUsage> increases;  // By tenant.
  std::optional<Placer> placer;
  const auto get_placer = [&]() -> Placer& { return placer ? *placer : placer.emplace(context); };
  // The record of a clone's parent, or one with labels, may be much larger than a new one.
  bool has_large_record = false;
  for (Creation* creation : creations) {
    const std::string name = qualify_name(creation->tenant, creation->request.name);
    if (creation->refusal || names.contains(name)) continue;
    try {
      const Context tenant_context = creation->check_access ? creation->check_access(context)
                                                            : context.with_tenant(creation->tenant);
      if (const VolumeRecord* volume = find_created_volume(tenant_context, creation->request)) {
        creation->volume = describe_volume(context, *volume);
        continue;
      }
      api::TenantUsage& increase = increases[creation->tenant];
      CreationPlan plan =
          creation->request.origin
              ? plan_clone(context,
                           draft_clone(tenant_context, creation->request, increase, names.size()),
                           placer, transaction)
              : CreationPlan{admit_volume(tenant_context, creation->request, get_placer, increase,
                                          names.size())};
      const bool changes_caches = !plan.cache_writes.empty();
      std::ranges::move(plan.cache_writes, std::back_inserter(transaction));
      if (!plan.volume) break;
      VolumeRecord& volume = *plan.volume;
      has_large_record |= volume.origin || !volume.labels.empty();
      if (volume.origin) add_parent_condition(state, volume, transaction);
      transaction.push_back(state.make_write(std::move(volume)));
      names.insert(name);
      if (changes_caches || (has_large_record && transaction.size() >= kTransactionVolumeCountMax))
        break;
    } catch (const Error& error) {
      // A refusal must rest on committed bookings alone.
      if (!transaction.empty()) break;
      creation->refusal = error;
      placer.reset();
      increases.clear();
    }
  }
  if (!transaction.empty()) transaction.push_back(state.make_admission_write());
  return transaction;
}

Transaction plan_create(const Context& context, const api::CreateVolumeRequest& request) {
  Creation creation{request, std::string{context.tenant}};
  Transaction transaction = plan_creations(context, std::array{&creation});
  if (creation.refusal) throw Error(*creation.refusal);
  return transaction;
}

Transaction plan_joint_creation(const Context& context,
                                std::span<const api::CreateVolumeRequest> requests) {
  Transaction transaction;
  Placer placer(context);
  api::TenantUsage increase;
  for (const api::CreateVolumeRequest& request : requests) {
    if (find_created_volume(context, request) != nullptr) continue;
    VolumeRecord volume = admit_volume(
        context, request, [&]() -> Placer& { return placer; }, increase, increase.volume_count);
    if (volume.origin) add_parent_condition(context.state, volume, transaction);
    transaction.push_back(context.state.make_write(std::move(volume)));
  }
  if (!transaction.empty()) transaction.push_back(context.state.make_admission_write());
  return transaction;
}

api::CreationPreview preview_creation(const Context& context, api::CreateVolumeRequest request) {
  if (request.origin) throw Error(StatusCode::kInvalidArgument, "a clone has no preview");
  request.request_id = fmt::to_string(context.generate_random());
  find_created_volume(context, request);
  Placer placer(context);
  const auto get_placer = [&]() -> Placer& { return placer; };
  api::TenantUsage increase;
  const VolumeRecord volume = admit_volume(context, request, get_placer, increase, 0);
  api::CreationPreview preview{volume.size_bytes, volume.tier.name, volume.qos,
                               static_cast<std::uint32_t>(volume.stripes.size())};
  try {
    for (auto& count = preview.further_volume_count;
         count < kPreviewStripeCountMax / preview.stripe_count; ++count) {
      admit_volume(context, request, get_placer, increase, 1 + count);
    }
  } catch (const Error& error) {
    preview.refusal = error.what();
  }
  return preview;
}

void check_not_deleting(const ClusterState& state, const VolumeRecord& record) {
  const VolumeRecord& volume = state.get_current_volume(record);
  if (!record.is_deleting && !volume.is_deleting) return;
  throw Error(StatusCode::kConflict,
              fmt::format("volume \"{}\" is being deleted; if that was interrupted, repeat `keel "
                          "volume delete --with-snapshots`",
                          record.is_deleting ? record.name : volume.name));
}

Transaction plan_delete(const Context& context, VolumeId volume_id, bool deletes_snapshots) {
  const VolumeRecord* volume = context.find_volume(volume_id);
  if (volume == nullptr) return {};
  if (!volume->is_predecessor()) check_writable(*volume);
  if (const std::string_view holder = volume->lease.get_attachment_holder(); !holder.empty()) {
    throw Error(StatusCode::kConflict,
                fmt::format("volume \"{}\" is attached to \"{}\"; detach it first, or "
                            "run `keel host release` as an administrator if that host is dead",
                            volume->name, holder));
  }
  const ClusterState& state = context.state;
  if (!volume->is_deleting && !deletes_snapshots) check_not_being_backed_up(state, *volume);
  // The snapshots that backups have taken only serve the next backup.
  const auto is_user_snapshot = [](const SnapshotRecord* snapshot) {
    return !is_taken_by_backup(*snapshot);
  };
  if (const auto snapshot_count =
          std::ranges::count_if(list_snapshot_records(state, *volume), is_user_snapshot);
      snapshot_count > 0 && !deletes_snapshots) {
    throw Error(
        StatusCode::kConflict,
        fmt::format("volume \"{}\" has snapshot_count={}; delete its snapshots first, or use "
                    "--with-snapshots",
                    volume->name, snapshot_count));
  }
  check_snapshots_unused(state, *volume);
  if (count_snapshots(state, *volume) > 0 && !volume->is_deleting) {
    VolumeRecord marked = *volume;
    marked.is_deleting = marked.lease.has_attachment_ended = true;
    marked.lease.restored_standby.reset();
    return {state.make_write(std::move(marked))};
  }
  const VolumeRecord& oldest = *state.list_lineage(*volume).front();
  if (!oldest.snapshot_ids.empty())
    return plan_snapshot_deletion(context, oldest.volume_id, oldest.snapshot_ids.back());
  return state.add_releases(state.make_deletion(oldest));
}

}  // namespace keel::controller
