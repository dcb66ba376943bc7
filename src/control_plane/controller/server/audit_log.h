#pragma once

#include <filesystem>
#include <mutex>
#include <string_view>

#include "common/base/time.h"
#include "control_plane/controller/server/audit_file.h"
#include "control_plane/controller/server/route.h"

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
  std::string database_id{};  // See IdentityRecord.
  // The revision of the last effect so far, by which a restore notices an incomplete effect log.
  Revision effect_revision{};
};

// Writes a line of JSON for each event. Requests hold no secret outside their Authorization header,
// unlike replies, which are never logged. Thread-safe.
class AuditLog {
 public:
  // Longer bodies are logged by their size.
  static constexpr std::size_t kBodyBytesMax = 8192;
  static constexpr std::size_t kRotatedFileCount = 9;

  // An empty `path` selects the daemon's own log. Throws Error if it cannot open the file.
  explicit AuditLog(const std::filesystem::path& path);

  // Writes at most one event without a token each second, because any unauthenticated client can
  // cause those. Beyond a low rate, the failed requests of tenants go to a file of their own, so
  // that they rotate no other line away.
  void record_event(const AuditEvent& event, TimePoint now);
  // Repeats any write that has failed. Returns why the files lack a line, if they still do.
  std::optional<std::string> write_pending_lines();

 private:
  AuditFile& select_file(const AuditEvent& event, std::size_t line_bytes, TimePoint now);

  std::mutex mutex_;
  AuditFile file_;
  std::optional<AuditFile> overflow_file_;
  TimePoint budget_time_;  // When the budget for the failed requests of tenants is whole again.
  TimePoint next_anonymous_time_;
  std::uint64_t omitted_count_ = 0;
};

}  // namespace keel::controller
