#include "control_plane/controller/backup/audit_replay.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "common/reactor/file_descriptor.h"
#include "control_plane/api/json.h"
#include "control_plane/api/protocol.h"
#include "control_plane/controller/logic/volumes/volume_settings.h"

namespace keel::controller {
namespace {

using Json = nlohmann::json;
using Records = std::map<std::string, Record>;
// By format_volume_id, and by record key.
using VolumeIndex = std::map<std::string, VolumeRecord*>;

void replay_revocation(const Json& event, Records& records) {
  const auto selector = api::decode_json<api::TokenSelector>(event.at("body").dump());
  const TokenRecord token{.info = {.sha256 = selector.sha256}, .is_revoked = true};
  records[get_record_key(token)] = token;
}

VolumeIndex index_volumes(Records& records) {
  VolumeIndex volumes;
  for (auto& [key, record] : records)
    if (auto* volume = std::get_if<VolumeRecord>(&record))
      volumes[api::format_volume_id(volume->volume_id)] = volumes[key] = volume;
  return volumes;
}

// Returns the key in a VolumeIndex of the volume that `event` updated, or an empty string.
std::string identify_volume(const Json& event, const std::string& name, absl::Time backup_time) {
  if (event.contains("object")) return event["object"];
  // Version 0.1.0 logged only the name, and could not rename. After backup_time, the name therefore
  // belongs to the backup's volume for as long as that exists.
  absl::Time time;
  absl::ParseTime(absl::RFC3339_full, event.value("time", ""), &time, nullptr);
  if (time < backup_time || event["status"] != 200) return {};
  const std::string tenant = event.value(
      "/query/tenant"_json_pointer, event.value("/token/tenant"_json_pointer, api::kDefaultTenant));
  return get_record_key(VolumeRecord{.name = name, .tenant = tenant});
}

void replay_growth(const Json& event, absl::Time backup_time, const VolumeIndex& volumes) {
  const auto update = api::decode_json<api::UpdateVolumeRequest>(event.at("body").dump());
  const auto entry = volumes.find(identify_volume(event, update.name, backup_time));
  if (entry == volumes.end() || update.size_bytes <= entry->second->size_bytes) return;
  validate_size(*update.size_bytes);
  entry->second->size_bytes = *update.size_bytes;
}

void replay_event(const Json& event, absl::Time backup_time, Records& records,
                  const VolumeIndex& volumes) try {
  // A request that timed out may have been applied.
  if (!event.contains("token") || !event.contains("body") ||
      (event["status"] != 200 && event["status"] < 500))
    return;
  const std::string path = event.value("path", "");
  if (path == api::kRevokePath) replay_revocation(event, records);
  if (path == api::kUpdatePath) replay_growth(event, backup_time, volumes);
} catch (const Error&) {
  // The request is invalid, so it was not applied.
}

}  // namespace

void replay_audit_log(const std::filesystem::path& path, absl::Time backup_time, Records& records) {
  const VolumeIndex volumes = index_volumes(records);
  std::ifstream file(path);
  std::uint64_t line_count = 0;
  bool has_event = false;
  for (std::string line; std::getline(file, line); ++line_count) {
    // A crash may have cut a line short.
    const Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!event.contains("status")) continue;
    has_event = true;
    replay_event(event, backup_time, records, volumes);
  }
  if (!file.eof()) reactor::throw_system_error("read", path.native());
  if (line_count > 0 && !has_event)
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{} is not a controller's audit_log", path.native()));
}

}  // namespace keel::controller
