#include "control_plane/controller/server/audit_log.h"

#include <absl/time/clock.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "keel/status.h"

namespace keel::controller {
namespace {

using Json = nlohmann::ordered_json;

// The bound keeps callers from filling the disk that etcd may share.
constexpr std::size_t kFileBytesMax = std::size_t{100} << 20;
constexpr std::size_t kRotatedFileCount = 9;
constexpr int kBodyDepthMax = 8;

spdlog::sink_ptr open_sink(const std::filesystem::path& path) try {
  if (path.empty()) return std::make_shared<spdlog::sinks::stderr_sink_mt>();
  spdlog::file_event_handlers handlers;
  handlers.after_open = [](const std::string&, std::FILE* file) { fchmod(fileno(file), 0600); };
  return std::make_shared<spdlog::sinks::rotating_file_sink_mt>(
      path, kFileBytesMax, kRotatedFileCount, /*rotate_on_open=*/false, handlers);
} catch (const spdlog::spdlog_ex& error) {
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("cannot open the audit_log: {}; choose a writable path", error.what()));
}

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
  return line;
}

}  // namespace

AuditLog::AuditLog(const std::filesystem::path& path)
    : logger_(std::make_shared<spdlog::logger>("audit", open_sink(path))) {
  logger_->set_pattern("%v");
  logger_->flush_on(spdlog::level::info);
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
  Json line = describe_event(event);
  if (omitted_count > 0) line["omitted_count"] = omitted_count;
  logger_->info(line.dump(-1, ' ', false, Json::error_handler_t::replace));
}

}  // namespace keel::controller
