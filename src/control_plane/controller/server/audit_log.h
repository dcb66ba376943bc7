#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <string_view>

#include "common/base/time.h"
#include "control_plane/controller/server/route.h"

namespace spdlog {
class logger;
}

namespace keel::controller {

struct AuditEvent {
  std::string_view client_address;
  const api::TokenInfo* token = nullptr;  // Null if the request had no valid token.
  std::string_view method;
  std::string_view path;
  const Query& query;
  std::string_view body;
  std::string_view object;
  int status = 0;
  std::string_view error_message;
};

// Writes a line of JSON for each event. Requests hold no secret outside their Authorization header,
// unlike replies, which are never logged. Thread-safe.
class AuditLog {
 public:
  // Longer bodies are logged by their size.
  static constexpr std::size_t kBodyBytesMax = 8192;

  // An empty `path` selects the daemon's own log. Throws Error if it cannot open the file.
  explicit AuditLog(const std::filesystem::path& path);

  // Writes at most one event without a token each second, because any unauthenticated client can
  // cause those.
  void record_event(const AuditEvent& event, TimePoint now);

 private:
  const std::shared_ptr<spdlog::logger> logger_;
  std::mutex mutex_;
  TimePoint next_anonymous_time_;
  std::uint64_t omitted_count_ = 0;
};

}  // namespace keel::controller
