#include "control_plane/api/snapshot_group.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "control_plane/api/volume.h"
#include "keel/status.h"

namespace keel::api {

std::string format_group_id(SnapshotGroupId group_id) {
  return fmt::format("{:016x}", to_integer(group_id));
}

SnapshotGroupId parse_group_id(std::string_view text) {
  std::uint64_t value = 0;
  if (absl::SimpleHexAtoi({text.data(), text.size()}, &value)) return SnapshotGroupId{value};
  throw Error(StatusCode::kInvalidArgument, "group_id must be 16 hexadecimal digits");
}

void validate_group_request(const CreateSnapshotGroupRequest& request) {
  if (request.volume_names.empty() == request.volume_ids.empty()) {
    throw Error(StatusCode::kInvalidArgument,
                "a snapshot group needs either volume_names or volume_ids");
  }
  const std::size_t volume_count = request.volume_names.size() + request.volume_ids.size();
  if (volume_count > kGroupMemberCountMax) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the snapshot group has {} volumes; expected at most {}", volume_count,
                            kGroupMemberCountMax));
  }
  validate_name("snapshot name", request.name);
  for (const std::string& volume_name : request.volume_names)
    validate_snapshot_name({volume_name, request.name});
}

}  // namespace keel::api
