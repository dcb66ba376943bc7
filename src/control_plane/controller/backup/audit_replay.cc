#include "control_plane/controller/backup/audit_replay.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "common/reactor/file_descriptor.h"
#include "control_plane/api/json.h"
#include "control_plane/api/protocol.h"
#include "control_plane/controller/backup/effect_codec.h"
#include "control_plane/controller/backup/effect_log.h"
#include "control_plane/controller/backup/request_replay.h"
#include "control_plane/controller/logic/restore/effect_replay.h"
#include "control_plane/controller/server/audit_log.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

// The lines of all files that concern one backup.
struct Logs {
  const std::string database_id;
  const absl::Time backup_time;
  bool has_other_database = false;
  std::vector<Effects> effects;
  std::vector<LoggedRequest> requests;
  // The highest effect_revision of a request's line, which lines of earlier releases lack.
  Revision effect_revision{};
  std::optional<absl::Time> end_time;
  // The Unix time of the last such line without an effect_revision, in the current file and in each
  // file that has been read.
  std::optional<std::uint64_t> request_time_us;
  std::vector<std::uint64_t> request_log_end_times_us;
  // The start of the oldest rotated file, before which a controller has deleted its lines.
  absl::Time truncation_time = absl::InfinitePast();
};

std::set<fs::path> add_effect_logs(std::span<const fs::path> paths) {
  std::set<fs::path> all_paths{paths.begin(), paths.end()};
  for (const fs::path& path : paths) {
    for (const bool is_rotated : {false, true}) {
      std::error_code error;
      if (const fs::path other = get_effect_log_path(path, is_rotated); fs::exists(other, error))
        all_paths.insert(other);
    }
  }
  return all_paths;
}

void add_request(const Json& line, absl::Time time, Logs& logs) {
  using namespace api;
  constexpr auto kReplayedPaths = std::to_array<std::string_view>(
      {kRevokePath, kUpdatePath, kRollbackPath, kAssignPath, kUnassignPath, kRotateKeyPath,
       kAttachPath, kDetachPath, kHostReleasePath, kGroupRollbackPath});
  LoggedRequest request{.time = time, .path = line.value("path", "")};
  if (!line.contains("token") || (line["status"] != 200 && line["status"] < 500) ||
      std::ranges::count(kReplayedPaths, request.path) == 0)
    return;
  request.body = line.value("body", Json{}).dump();
  request.tenant = line.value("/query/tenant"_json_pointer,
                              line.value("/token/tenant"_json_pointer, kDefaultTenant));
  request.is_confirmed = line["status"] == 200;
  request.has_effect_log = line.contains("effect_revision");
  if (std::uint64_t value = 0; absl::SimpleHexAtoi(line.value("object", ""), &value))
    request.object_id = VolumeId{value};
  logs.requests.push_back(std::move(request));
}

// The other database is an earlier cluster, or the emptied etcd before this restore. A token that
// was revoked in the latter must stay revoked.
void add_later_revocations(const Json& line, absl::Time time, Logs& logs) {
  logs.has_other_database = true;
  if (time >= logs.backup_time - kClockDifferenceMax && line.value("path", "") == api::kRevokePath)
    add_request(line, time, logs);
}

// Returns the line's time, or nothing if it is damaged. A crash or a full disk may cut a line
// short.
std::optional<absl::Time> read_line(const std::string& line, Logs& logs) try {
  const Json json = Json::parse(line);
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, json.value("time", ""), &time, nullptr))
    return std::nullopt;
  if (!json.contains(kEffectsKey) && !json.contains("status")) return std::nullopt;
  if (json.value("database_id", "") != logs.database_id) {
    add_later_revocations(json, time, logs);
    return time;
  }
  if (json.contains(kEffectsKey)) {
    logs.effects.push_back(decode_effects(line));
  } else {
    logs.effect_revision =
        std::max(logs.effect_revision, json.value("effect_revision", Revision{}));
    if (json.contains("token") && !json.contains("effect_revision"))
      logs.request_time_us = absl::ToUnixMicros(time);
    add_request(json, time, logs);
  }
  logs.end_time = std::max(logs.end_time, std::optional{time});
  return time;
} catch (const Json::exception&) {
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

void read_file(const fs::path& path, Logs& logs) {
  std::ifstream file(path);
  std::uint64_t line_count = 0;
  std::optional<absl::Time> start_time;
  for (std::string line; std::getline(file, line); ++line_count) {
    const std::optional<absl::Time> time = read_line(line, logs);
    if (!start_time) start_time = time;
  }
  if (!file.eof()) reactor::throw_system_error("read", path.native());
  if (line_count > 0 && !start_time)
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{} is not a controller's audit_log", path.native()));
  if (const auto time_us = std::exchange(logs.request_time_us, std::nullopt))
    logs.request_log_end_times_us.push_back(*time_us);
  if (start_time && path.stem().extension() == fmt::format(".{}", AuditLog::kRotatedFileCount))
    logs.truncation_time = std::max(logs.truncation_time, *start_time);
}

// A revocation is never undone, so it is replayed whatever its time and outcome.
void replay_revocations(std::vector<LoggedRequest>& requests, RestoredRecords& records) {
  std::erase_if(requests, [&](const LoggedRequest& request) {
    if (request.path != api::kRevokePath) return false;
    try {
      records.revoke_token(api::decode_json<api::TokenSelector>(request.body).sha256);
    } catch (const Error&) {
      // The request is invalid, so it was not applied.
    }
    return true;
  });
}

// Removes the effects that need a cluster key which `keys` lacks, and returns those keys.
std::set<security::ClusterKeyId> remove_undecryptable_effects(std::vector<Effects>& log,
                                                              const security::ClusterKeys& keys,
                                                              RestoredRecords& records) {
  std::set<security::ClusterKeyId> missing_ids;
  const auto is_missing = [&](Revision revision, security::ClusterKeyId id) {
    if (revision <= records.get_backup_revision() || keys.has_key(id)) return false;
    missing_ids.insert(id);
    return true;
  };
  for (Effects& effects : log) {
    if (effects.cluster_key_id && is_missing(effects.revision, *effects.cluster_key_id))
      effects.cluster_key_id.reset();
    std::erase_if(effects.volumes, [&](const VolumeEffect& effect) {
      return effect.record &&
             records.find_current_volume(effect.record->get_lineage_id(), effect.state.tenant) ==
                 nullptr &&
             is_missing(effect.state.revision, effect.record->volume_key.cluster_key_id);
    });
  }
  return missing_ids;
}

}  // namespace

AuditReplayResult replay_audit_logs(std::span<const fs::path> paths, absl::Time backup_time,
                                    const security::ClusterKeys& cluster_keys,
                                    RestoredRecords& records) {
  Logs logs{records.get_database_id(), backup_time};
  for (const fs::path& path : add_effect_logs(paths)) read_file(path, logs);
  replay_revocations(logs.requests, records);

  // A controller that has seen the volumes has also logged the results of all earlier requests.
  const bool has_volume_effects = std::ranges::any_of(
      logs.effects, [](const Effects& effects) { return !effects.volumes.empty(); });
  const bool has_effect_log = !logs.effects.empty();
  const auto missing_key_ids = remove_undecryptable_effects(logs.effects, cluster_keys, records);
  auto [complete_revision, problems] = replay_effects(std::move(logs.effects), records);
  const bool is_complete = logs.effect_revision <= complete_revision;
  for (const security::ClusterKeyId id : missing_key_ids) {
    problems.push_back(fmt::format("they need the cluster key {}, which cluster_keys_file lacks",
                                   security::format_hex(id)));
  }
  if (!logs.end_time) {
    problems.emplace_back(logs.has_other_database ? "no line has the backup's database_id"
                                                  : "they are empty");
  }
  if (!is_complete) {
    problems.push_back(fmt::format(
        "an audit log has effect_revision={}, but the effect logs (audit.effects.log) {}",
        to_integer(logs.effect_revision),
        has_effect_log ? fmt::format("end at revision {}", to_integer(complete_revision))
                       : "are missing"));
  }
  if (has_volume_effects) return {std::move(problems), logs.end_time, complete_revision};

  if (logs.effect_revision == Revision{} && logs.truncation_time > backup_time) {
    problems.push_back(fmt::format(
        "a controller has rotated its lines before {} away",
        absl::FormatTime(absl::RFC3339_sec, logs.truncation_time, absl::UTCTimeZone())));
  }
  if (is_complete) std::erase_if(logs.requests, std::mem_fn(&LoggedRequest::has_effect_log));
  std::ranges::move(replay_requests(std::move(logs.requests), backup_time, cluster_keys, records),
                    std::back_inserter(problems));
  return {std::move(problems), logs.end_time, complete_revision,
          std::move(logs.request_log_end_times_us)};
}

std::optional<LogEnd> read_log_end(const fs::path& audit_log, const std::string& database_id) {
  Logs logs{database_id, absl::InfiniteFuture()};
  for (const fs::path& path : add_effect_logs({&audit_log, 1}))
    if (std::error_code error; fs::is_regular_file(path, error)) read_file(path, logs);
  // A restore adds lines to the audit log, but no effects.
  if (logs.effects.empty() && logs.request_log_end_times_us.empty()) return std::nullopt;
  LogEnd end{logs.effect_revision};
  // A checkpoint only restates changes. If it has confirmed one, the request's line says so.
  for (const Effects& effects : logs.effects)
    if (effects.has_change() && !effects.is_checkpoint())
      end.revision = std::max(end.revision, effects.revision);
  if (logs.effects.empty()) end.request_time_us = logs.request_log_end_times_us.front();
  return end;
}

}  // namespace keel::controller
