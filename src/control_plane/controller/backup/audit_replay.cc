#include "control_plane/controller/backup/audit_replay.h"

#include <absl/random/random.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "common/reactor/file_descriptor.h"
#include "control_plane/api/json.h"
#include "control_plane/api/protocol.h"
#include "control_plane/controller/logic/access/assignments.h"
#include "control_plane/controller/logic/restore/volume_verification.h"
#include "control_plane/controller/logic/volumes/rollback.h"
#include "control_plane/controller/logic/volumes/volume_settings.h"

namespace keel::controller {
namespace {

using Json = nlohmann::json;
using Records = std::map<std::string, Record>;

constexpr absl::Duration kClockDifferenceMax = absl::Minutes(1);

struct Event {
  absl::Time time;
  std::string path;
  std::string body;
  std::string tenant;
  std::optional<VolumeId> object_id;
  bool is_confirmed = false;  // Otherwise the request timed out, and may have been applied.
};

std::optional<Event> parse_event(const Json& line) {
  if (!line.contains("token") || !line.contains("body") ||
      (line["status"] != 200 && line["status"] < 500))
    return std::nullopt;
  Event event{.path = line.value("path", ""),
              .body = line["body"].dump(),
              .tenant = line.value("/query/tenant"_json_pointer,
                                   line.value("/token/tenant"_json_pointer, api::kDefaultTenant)),
              .is_confirmed = line["status"] == 200};
  absl::ParseTime(absl::RFC3339_full, line.value("time", ""), &event.time, nullptr);
  if (std::uint64_t value = 0; absl::SimpleHexAtoi(line.value("object", ""), &value))
    event.object_id = VolumeId{value};
  return event;
}

void read_events(const std::filesystem::path& path, std::vector<Event>& events) {
  std::ifstream file(path);
  std::uint64_t line_count = 0;
  bool has_event = false;
  for (std::string line; std::getline(file, line); ++line_count) {
    // A crash may have cut a line short.
    const Json json = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!json.contains("status")) continue;
    has_event = true;
    if (std::optional<Event> event = parse_event(json)) events.push_back(std::move(*event));
  }
  if (!file.eof()) reactor::throw_system_error("read", path.native());
  if (line_count > 0 && !has_event)
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{} is not a controller's audit_log", path.native()));
}

// Takes the volumes out of the records, because a rollback changes their keys.
class Replay {
 public:
  Replay(Records& records, absl::Time backup_time) : records_(records), backup_time_(backup_time) {
    for (auto& [key, record] : records) {
      if (auto* volume = std::get_if<VolumeRecord>(&record)) {
        const VolumeId volume_id = volume_ids_[key] = volume->volume_id;
        volumes_[volume_id] = std::move(*volume);
        record = std::monostate{};
      }
    }
  }

  // The clocks of controllers differ, so an event may precede the rollback that created its volume.
  void replay_events(const std::vector<Event>& events) && {
    std::size_t rollback_count = 0;
    do {
      rollback_count = successor_ids_.size();
      for (const Event& event : events) replay_event(event);
    } while (rollback_count < successor_ids_.size());
    for (auto& [volume_id, volume] : volumes_) {
      Record& record = records_[get_record_key(volume)];
      record = std::move(volume);
    }
  }

 private:
  void replay_event(const Event& event) try {
    if (event.path == api::kRevokePath) replay_revocation(event);
    if (event.path == api::kUpdatePath) replay_growth(event);
    if (event.path == api::kRollbackPath) replay_rollback(event);
    if (event.path == api::kAssignPath && event.is_confirmed) replay_assignment(event, true);
    if (event.path == api::kUnassignPath) replay_assignment(event, false);
  } catch (const Error&) {
    // The request is invalid, so it was not applied.
  }

  void replay_revocation(const Event& event) {
    const auto selector = api::decode_json<api::TokenSelector>(event.body);
    const TokenRecord token{.info = {.sha256 = selector.sha256}, .is_revoked = true};
    records_[get_record_key(token)] = token;
  }

  void replay_growth(const Event& event) {
    const auto update = api::decode_json<api::UpdateVolumeRequest>(event.body);
    if (!update.size_bytes) return;
    validate_size(*update.size_bytes);
    for (VolumeRecord* volume : list_successors(identify_volume(event, update.name)))
      volume->size_bytes = std::max(volume->size_bytes, *update.size_bytes);
  }

  void replay_assignment(const Event& event, bool is_assigned) {
    const auto request = api::decode_json<api::AssignmentRequest>(event.body);
    const std::vector<VolumeRecord*> volumes = list_successors(request.volume_id);
    if (!precedes_backup(event) && !volumes.empty() && !volumes.back()->is_predecessor())
      set_assignment(*volumes.back(), request.host_name, is_assigned);
  }

  // The verification finds the successor's members and the sequences of its origin. The predecessor
  // stays even without snapshots, because the backup may lack some.
  void replay_rollback(const Event& event) {
    const auto request = api::decode_json<api::RollbackRequest>(event.body);
    const auto entry = volumes_.find(request.volume_id);
    if (!event.is_confirmed || precedes_backup(event) || !event.object_id ||
        volumes_.contains(*event.object_id) || entry == volumes_.end() ||
        entry->second.is_predecessor())
      return;
    VolumeRecord& volume = entry->second;
    VolumeRecord& successor = volumes_[*event.object_id] =
        split_lineage(volume, *event.object_id, request.request_id.value_or(""));
    successor_ids_[volume.volume_id] = successor.volume_id;
    successor.provenance = Provenance::kBackup;
    successor.origin = {.name = "unknown",
                        .volume_id = request.snapshot_volume_id,
                        .snapshot_id = request.snapshot_id,
                        .family_id = volume.get_family_id()};
    for (const StripeRecord& previous : volume.stripes) {
      successor.stripes.push_back({.grant_revision = previous.grant_revision});
      for (Member& member : successor.stripes.back().members)
        member = make_missing_member(MemberId{random_() | 1});
    }
    volume.lease.has_attachment_ended = true;
  }

  bool precedes_backup(const Event& event) const {
    return event.time < backup_time_ - kClockDifferenceMax;
  }

  // Returns zero if the event's volume is unknown.
  VolumeId identify_volume(const Event& event, const std::string& name) const {
    if (event.object_id) return *event.object_id;
    // Version 0.1.0 logged only the name, and could not rename. After backup_time, the name
    // therefore belongs to the backup's volume for as long as that exists.
    if (event.time < backup_time_ || !event.is_confirmed) return {};
    const auto entry =
        volume_ids_.find(get_record_key(VolumeRecord{.name = name, .tenant = event.tenant}));
    return entry == volume_ids_.end() ? VolumeId{} : entry->second;
  }

  // Returns the volume, if it exists, and those that have replaced it in this replay.
  std::vector<VolumeRecord*> list_successors(VolumeId volume_id) {
    std::vector<VolumeRecord*> volumes;
    while (volumes_.contains(volume_id)) {
      volumes.push_back(&volumes_.at(volume_id));
      volume_id = successor_ids_.contains(volume_id) ? successor_ids_.at(volume_id) : VolumeId{};
    }
    return volumes;
  }

  Records& records_;
  const absl::Time backup_time_;
  std::map<VolumeId, VolumeRecord> volumes_;
  std::map<std::string, VolumeId> volume_ids_;  // By the record key in the backup.
  std::map<VolumeId, VolumeId> successor_ids_;
  absl::BitGen random_;
};

}  // namespace

void replay_audit_logs(std::span<const std::filesystem::path> paths, absl::Time backup_time,
                       Records& records) {
  std::vector<Event> events;
  for (const std::filesystem::path& path : paths) read_events(path, events);
  std::ranges::stable_sort(events, {}, &Event::time);
  Replay{records, backup_time}.replay_events(events);
}

}  // namespace keel::controller
