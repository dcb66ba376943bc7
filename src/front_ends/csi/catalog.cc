#include "front_ends/csi/catalog.h"
#include "control_plane/api/volume_backup.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <thread>

#include "common/logging/log.h"

namespace keel::csi {
namespace {

constexpr std::size_t kPlainNameBytesMax = 63;
constexpr std::size_t kHashBytes = 16;
constexpr char kDeletedLabelKey[] = "csi/deleted";
// No result of derive_name starts with it.
constexpr std::string_view kTemporarySnapshotPrefix = "csi-clone:";

// DeleteVolume marks and DeleteSnapshot deletes before it calls this, so that of two concurrent
// calls at least one sees the other's change.
void remove_if_unused(api::ControlClient& client, const std::string& name) {
  const std::optional<api::VolumeInfo> volume = find_volume(client, name);
  if (!volume || !is_marked_deleted(*volume)) return;
  find_object([&] {
    if (!std::ranges::all_of(client.list_snapshots(name), is_temporary)) return false;
    client.delete_volume(name, /*deletes_snapshots=*/true);
    logging::log_info("deleted a volume", {{"volume", name}});
    return true;
  });
}

}  // namespace

std::string derive_name(const std::string& csi_name) {
  const auto is_plain = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  if (csi_name.size() <= kPlainNameBytesMax && std::ranges::all_of(csi_name, is_plain))
    return csi_name;
  const security::Sha256 hash = security::compute_sha256(csi_name);
  return "csi:" + security::format_hex(std::span{hash}.first(kHashBytes));
}

bool is_marked_deleted(const api::VolumeInfo& volume) {
  return std::ranges::count(volume.labels, kDeletedLabelKey, &api::Label::key) > 0;
}

void delete_volume(api::ControlClient& client, const std::string& name) {
  const std::optional<api::VolumeInfo> volume = find_volume(client, name);
  if (!volume) return;
  if (volume->snapshot_count == 0 && !is_marked_deleted(*volume)) {
    client.delete_volume(name);
    return logging::log_info("deleted a volume", {{"volume", name}});
  }
  if (volume->holder) {
    throw Error(StatusCode::kConflict,
                fmt::format("volume \"{}\" is attached to \"{}\"", name, *volume->holder));
  }
  if (!is_marked_deleted(*volume)) {
    client.update_volume({.name = name,
                          .reservation_iops = 0,
                          .volume_id = volume->volume_id,
                          .labels = {{kDeletedLabelKey, ""}}});
    logging::log_info("marked a volume with snapshots as deleted", {{"volume", name}});
  }
  remove_if_unused(client, name);
}

std::optional<api::VolumeInfo> find_volume(api::ControlClient& client, const std::string& name) {
  return find_object([&] { return client.get_volume(name); });
}

api::VolumeInfo get_volume(api::ControlClient& client, const std::string& name) {
  std::optional<api::VolumeInfo> volume = find_volume(client, name);
  if (volume && !is_marked_deleted(*volume)) return std::move(*volume);
  throw Error(StatusCode::kNotFound, fmt::format("volume \"{}\" does not exist", name));
}

api::SnapshotName get_temporary_snapshot_name(const std::string& source_name,
                                              const std::string& clone_name) {
  return {source_name, std::string{kTemporarySnapshotPrefix} + clone_name};
}

bool is_temporary(const api::SnapshotInfo& snapshot) {
  return snapshot.name.starts_with(kTemporarySnapshotPrefix) ||
         api::is_backup_snapshot_name(snapshot.name);
}

std::string get_snapshot_id(const api::SnapshotInfo& snapshot) {
  return to_string(api::SnapshotName{snapshot.volume_name, snapshot.name});
}

std::optional<api::SnapshotInfo> find_snapshot(api::ControlClient& client,
                                               const std::string& snapshot_id) {
  return find_object([&] { return client.get_snapshot(api::parse_snapshot_name(snapshot_id)); });
}

api::SnapshotInfo get_snapshot(api::ControlClient& client, const std::string& snapshot_id) {
  if (auto snapshot = find_snapshot(client, snapshot_id)) return std::move(*snapshot);
  throw Error(StatusCode::kNotFound, fmt::format("snapshot \"{}\" does not exist", snapshot_id));
}

api::SnapshotInfo ensure_snapshot(api::ControlClient& client, const api::SnapshotName& name) {
  // A pending one is that of an interrupted call. It completes, or is deleted at kSnapshotTimeout.
  while (const std::optional<api::SnapshotInfo> snapshot = find_snapshot(client, to_string(name))) {
    if (!snapshot->is_pending) return *snapshot;
    std::this_thread::sleep_for(kSnapshotPollInterval);
  }
  const api::VolumeInfo volume = get_volume(client, name.volume_name);
  api::SnapshotInfo snapshot = client.create_snapshot(
      {.volume_name = volume.name, .name = name.name, .volume_id = volume.volume_id});
  logging::log_info("created a snapshot", {{"snapshot", to_string(name)}});
  return snapshot;
}

void delete_snapshot(api::ControlClient& client, const std::string& snapshot_id) {
  const std::optional<api::SnapshotName> name = api::split_snapshot_name(snapshot_id);
  if (!name) return;
  if (const auto snapshot = find_snapshot(client, snapshot_id); snapshot && snapshot->group_id) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("snapshot \"{}\" belongs to a group; delete that", snapshot_id));
  }
  find_object([&] {
    client.delete_snapshot(*name);
    logging::log_info("deleted a snapshot", {{"snapshot", snapshot_id}});
    return true;
  });
  remove_if_unused(client, name->volume_name);
}

}  // namespace keel::csi
