#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"
#include "data_plane/wire/snapshot_barrier.h"

namespace keel::api {

// A snapshot that is still pending after this long is deleted.
inline constexpr std::chrono::seconds kSnapshotTimeout = 30s;

// Written as VOLUME@SNAPSHOT. A volume's name may contain '@' too, but a snapshot's may not.
struct SnapshotName {
  std::string volume_name;
  std::string name;
};

std::string to_string(const SnapshotName& name);
// Splits `text` at its last '@', and returns nothing if it has none.
std::optional<SnapshotName> split_snapshot_name(std::string_view text);

// These throw Error with kInvalidArgument.
SnapshotName parse_snapshot_name(std::string_view text);
void validate_snapshot_name(const SnapshotName& name);
// Accepts what can be attached: a volume's name, or VOLUME@SNAPSHOT, which may be longer.
void validate_attachment_name(std::string_view text);

struct CreateSnapshotRequest {
  std::string volume_name;
  std::string name;
  // A repeated request with the same value returns the same snapshot. ControlClient chooses one if
  // absent.
  std::optional<std::string> request_id;
  std::optional<VolumeId> volume_id;  // As in UpdateVolumeRequest.
};

struct RollbackRequest {
  VolumeId volume_id{};  // The rollback gives the volume a new one.
  // The volume_id and the snapshot_id in the SnapshotInfo of one of the volume's snapshots.
  VolumeId snapshot_volume_id{};
  SnapshotId snapshot_id{};
  // A repeated request with the same value changes nothing. ControlClient chooses one.
  std::optional<std::string> request_id;
};

struct SnapshotInfo {
  std::string volume_name;
  std::string name;
  VolumeId volume_id{};  // The one that the volume had when the snapshot was taken.
  SnapshotId snapshot_id{};
  bool is_pending = false;  // The volume's holder has not taken it yet, so it cannot be used.
  std::uint64_t creation_time_ms = 0;  // When it was requested, since the Unix epoch.
  std::uint64_t size_bytes = 0;
  // Upper bounds: its data, and the part that it does not share with the previous snapshot.
  std::uint64_t allocated_bytes = 0;
  std::uint64_t booked_bytes = 0;
  std::optional<std::string> holder;        // Present while the snapshot is attached.
  std::optional<SnapshotGroupId> group_id;  // Present while it belongs to a group.
};

// All snapshots of consecutive volumes, in the order of a VolumePage.
struct SnapshotPage {
  std::vector<SnapshotInfo> snapshots;
  std::optional<std::string> next_start_after;  // A volume's name. Absent on the last page.
};

}  // namespace keel::api
