#include "control_plane/controller/server/audit_log.h"

#include <absl/time/clock.h>

#include <nlohmann/json.hpp>

namespace keel::controller {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kBodyDepthMax = 8;
// At this rate, the failed requests of tenants take 8 MiB of the main file a day.
constexpr Duration kFailureTimePerByte = 10ms;
constexpr std::int64_t kFailureBurstBytes = 1 << 20;

// Returns the body as JSON, or as a string if it is malformed.
Json parse_body(std::string_view body) {
  const auto is_kept = [](int depth, auto, const Json&) { return depth < kBodyDepthMax; };
  const Json json = Json::parse(body, is_kept, /*allow_exceptions=*/false);
  return json.is_discarded() ? Json(body) : json;
}

Json describe_event(const AuditEvent& event) {
  Json line{{"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::Now(), absl::UTCTimeZone())},
            {"client", event.client_address}};
  if (event.token != nullptr) {
    line["token"] = {{"name", event.token->name}, {"id", event.token->get_id()}};
    if (event.token->tenant) line["token"]["tenant"] = *event.token->tenant;
  }
  line["method"] = event.method;
  line["path"] = event.path;
  for (const auto& [name, value] : event.query)
    line["query"][name] = get_parameter(event.query, name);
  if (event.body.size() > AuditLog::kBodyBytesMax) {
    line["body_bytes"] = event.body.size();
  } else if (!event.body.empty()) {
    line["body"] = parse_body(event.body);
  }
  if (!event.object.empty()) line["object"] = event.object;
  line["status"] = event.status;
  if (!event.error_message.empty()) line["error"] = event.error_message;
  if (!event.database_id.empty()) line["database_id"] = event.database_id;
  if (event.token != nullptr) line["effect_revision"] = event.effect_revision;
  return line;
}

}  // namespace

AuditLog::AuditLog(const std::filesystem::path& path) : file_(path, kRotatedFileCount) {
  file_.open_file();
  if (path.empty()) return;
  overflow_file_.emplace(
      std::filesystem::path{path}.replace_extension(".overflow" + path.extension().native()), 1);
}

void AuditLog::record_event(const AuditEvent& event, TimePoint now) {
  std::uint64_t omitted_count = 0;
  if (event.token == nullptr) {
    const std::scoped_lock lock(mutex_);
    if (now < next_anonymous_time_) {
      ++omitted_count_;
      return;
    }
    next_anonymous_time_ = now + 1s;
    omitted_count = std::exchange(omitted_count_, 0);
  }
  Json json = describe_event(event);
  if (omitted_count > 0) json["omitted_count"] = omitted_count;
  std::string line = json.dump(-1, ' ', false, Json::error_handler_t::replace);
  const std::scoped_lock lock(mutex_);
  AuditFile& file = select_file(event, line.size(), now);
  file.write_line(std::move(line));
}

std::optional<std::string> AuditLog::write_pending_lines() {
  const std::scoped_lock lock(mutex_);
  const auto overflow_error = overflow_file_ ? overflow_file_->write_pending_lines() : std::nullopt;
  const auto error = file_.write_pending_lines();
  return error ? error : overflow_error;
}

AuditFile& AuditLog::select_file(const AuditEvent& event, std::size_t line_bytes, TimePoint now) {
  if (!overflow_file_ || event.token == nullptr || !event.token->tenant || event.status == 200 ||
      event.status >= 500)
    return file_;
  if (budget_time_ > now + kFailureBurstBytes * kFailureTimePerByte) return *overflow_file_;
  budget_time_ =
      std::max(budget_time_, now) + static_cast<std::int64_t>(line_bytes) * kFailureTimePerByte;
  return file_;
}

}  // namespace keel::controller
