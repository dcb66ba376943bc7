#include "control_plane/api/snapshot.h"

#include <fmt/format.h>

#include "control_plane/api/volume.h"
#include "keel/status.h"

namespace keel::api {
namespace {

constexpr char kSeparator = '@';

}  // namespace

std::string to_string(const SnapshotName& name) {
  return name.volume_name + kSeparator + name.name;
}

std::optional<SnapshotName> split_snapshot_name(std::string_view text) {
  const std::size_t index = text.rfind(kSeparator);
  if (index == std::string_view::npos) return std::nullopt;
  return SnapshotName{std::string{text.substr(0, index)}, std::string{text.substr(index + 1)}};
}

SnapshotName parse_snapshot_name(std::string_view text) {
  const std::optional<SnapshotName> name = split_snapshot_name(text);
  if (!name) {
    validate_name("snapshot name", text);
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("\"{}\" does not name a snapshot; expected VOLUME@SNAPSHOT", text));
  }
  validate_snapshot_name(*name);
  return *name;
}

void validate_snapshot_name(const SnapshotName& name) {
  validate_name("volume name", name.volume_name);
  validate_name("snapshot name", name.name);
  if (name.name.find(kSeparator) == std::string::npos) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("snapshot name \"{}\" must not contain '{}'", name.name, kSeparator));
}

void validate_attachment_name(std::string_view text) {
  const std::optional<SnapshotName> name = split_snapshot_name(text);
  name&& text.size() > kNameBytesMax ? validate_snapshot_name(*name)
                                     : validate_name("volume name", text);
}

}  // namespace keel::api
