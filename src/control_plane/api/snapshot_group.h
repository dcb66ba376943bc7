#pragma once

#include <vector>

#include "control_plane/api/snapshot.h"

// A group is one snapshot of each of several volumes, taken at one instant. It exists for as long
// as all of them do.

namespace keel::api {

inline constexpr std::size_t kGroupMemberCountMax = 32;

// Returns 16 hexadecimal digits.
std::string format_group_id(SnapshotGroupId group_id);
// Throws Error with kInvalidArgument.
SnapshotGroupId parse_group_id(std::string_view text);

struct CreateSnapshotGroupRequest {
  std::string name;  // Of each snapshot.
  // Exactly one of these lists the volumes.
  std::vector<std::string> volume_names;
  std::vector<VolumeId> volume_ids;
  // A repeated request with the same value returns the same group. ControlClient chooses one if
  // absent.
  std::optional<std::string> request_id;
};

// Throws Error with kInvalidArgument.
void validate_group_request(const CreateSnapshotGroupRequest& request);

struct SnapshotGroupInfo {
  SnapshotGroupId group_id{};
  std::string name;
  bool is_pending = false;              // Then all its snapshots are.
  std::uint64_t creation_time_ms = 0;   // When it was requested, since the Unix epoch.
  std::uint64_t pause_us = 0;           // The longest time for which a holder withheld completions.
  std::vector<SnapshotInfo> snapshots;  // In the order of the request.
  std::vector<VolumeId> volume_ids;     // Those that the snapshots' volumes have now.
  // In the answer to a creation that is still pending: the volumes whose holders it waits for.
  std::vector<std::string> awaited_volume_names;
};

struct SnapshotGroupFilter {
  std::optional<std::string> name;
  std::optional<std::string> volume_name;  // Of any member.
};

struct SnapshotGroupPage {
  std::vector<SnapshotGroupInfo> groups;        // It may be empty before the last page.
  std::optional<std::string> next_start_after;  // Absent on the last page.
};

struct CloneSnapshotGroupRequest {
  SnapshotGroupId group_id{};
  std::vector<std::string> names;  // Of the clones, in the order of the group's snapshots.
  // As in CreateVolumeRequest.
  std::optional<std::string> tier;
  std::optional<std::string> host_name;
  std::optional<std::string> request_id;
};

struct GroupRollbackRequest {
  SnapshotGroupId group_id{};
  std::vector<VolumeId> volume_ids;       // Those of SnapshotGroupInfo. The rollback replaces them.
  std::optional<std::string> request_id;  // As in RollbackRequest.
};

}  // namespace keel::api
