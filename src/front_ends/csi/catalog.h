#pragma once

#include <optional>
#include <string>

#include "control_plane/api/control_client.h"

// CSI's volumes and snapshots as those of a cluster. A volume's ID is its name, and a snapshot's is
// VOLUME@SNAPSHOT. Functions throw Error.
namespace keel::csi {

inline constexpr Duration kSnapshotPollInterval = 100ms;

// Returns nothing if the object does not exist. The same holds if no object can have its name.
template <typename Getter>
auto find_object(Getter get_object) -> std::optional<decltype(get_object())> try {
  return get_object();
} catch (const Error& error) {
  const StatusCode code = error.get_code();
  if (code != StatusCode::kNotFound && code != StatusCode::kInvalidArgument) throw;
  return std::nullopt;
}

// Returns the name of the object that a CSI name stands for. That is the same text, or else a hash
// which keeps a snapshot's ID within the specification's 128 bytes.
std::string derive_name(const std::string& csi_name);

// A snapshot outlives its volume in CSI, but not in Keel. So a deleted volume with snapshots is
// only marked, and is removed with the last of them.
bool is_marked_deleted(const api::VolumeInfo& volume);
// Succeeds if there is no such volume. Throws kConflict while it is attached.
void delete_volume(api::ControlClient& client, const std::string& name);

// The result may be marked as deleted.
std::optional<api::VolumeInfo> find_volume(api::ControlClient& client, const std::string& name);
// Throws kNotFound also for a volume that is marked as deleted.
api::VolumeInfo get_volume(api::ControlClient& client, const std::string& name);

// A clone of a volume starts from a temporary snapshot, which CSI does not see.
api::SnapshotName get_temporary_snapshot_name(const std::string& source_name,
                                              const std::string& clone_name);
// That also holds for the snapshots of `keel backup`.
bool is_temporary(const api::SnapshotInfo& snapshot);

std::string get_snapshot_id(const api::SnapshotInfo& snapshot);
std::optional<api::SnapshotInfo> find_snapshot(api::ControlClient& client,
                                               const std::string& snapshot_id);
api::SnapshotInfo get_snapshot(api::ControlClient& client, const std::string& snapshot_id);
// Creates the snapshot unless it exists, and returns once it is complete.
api::SnapshotInfo ensure_snapshot(api::ControlClient& client, const api::SnapshotName& name);
// Succeeds if there is no such snapshot. Throws kInvalidArgument for a member of a group.
void delete_snapshot(api::ControlClient& client, const std::string& snapshot_id);

}  // namespace keel::csi
