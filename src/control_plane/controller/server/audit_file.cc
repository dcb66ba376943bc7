#include "control_plane/controller/server/audit_file.h"

#include <fmt/format.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <sys/stat.h>

#include <fstream>

#include "keel/status.h"

namespace keel::controller {
namespace {

// The bound keeps callers from filling the disk that etcd may share.
constexpr std::size_t kFileBytesMax = std::size_t{100} << 20;
constexpr std::size_t kPendingBytesMax = std::size_t{16} << 20;

bool ends_in_partial_line(const std::filesystem::path& path) {
  std::error_code error;
  if (!std::filesystem::is_regular_file(path, error)) return false;
  std::ifstream file(path);
  return file.seekg(-1, std::ios::end) && file.get() != '\n';
}

}  // namespace

void AuditFile::open_file() try {
  if (path_.empty()) {
    sink_ = std::make_shared<spdlog::sinks::stderr_sink_mt>();
  } else {
    spdlog::file_event_handlers handlers;
    handlers.after_open = [](const std::string&, std::FILE* file) { fchmod(fileno(file), 0600); };
    sink_ = std::make_shared<spdlog::sinks::rotating_file_sink_st>(
        path_, kFileBytesMax, rotated_file_count_, /*rotate_on_open=*/false, handlers);
  }
  sink_->set_pattern("%v");
  is_first_line_ = true;
} catch (const spdlog::spdlog_ex& error) {
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("cannot open the audit_log: {}; choose a writable path", error.what()));
}

void AuditFile::write_line(std::string line) {
  if (pending_bytes_ >= kPendingBytesMax) {
    ++dropped_count_;
    return;
  }
  pending_bytes_ += line.size();
  pending_lines_.push_back(std::move(line));
  write_pending_lines();
}

std::optional<std::string> AuditFile::write_pending_lines() try {
  for (; !pending_lines_.empty(); pending_lines_.pop_front()) {
    append_line(pending_lines_.front());
    pending_bytes_ -= pending_lines_.front().size();
  }
  if (dropped_count_ > 0) append_line(fmt::format(R"({{"dropped_count":{}}})", dropped_count_));
  dropped_count_ = 0;
  return std::nullopt;
} catch (const std::exception& error) {
  sink_.reset();
  return error.what();
}

void AuditFile::append_line(std::string_view line) {
  const auto log_text = [this](std::string_view text) {
    sink_->log({"", spdlog::level::info, text});
  };
  if (!sink_) open_file();
  if (std::exchange(is_first_line_, false) && ends_in_partial_line(path_)) log_text("");
  log_text(line);
  sink_->flush();
}

}  // namespace keel::controller
