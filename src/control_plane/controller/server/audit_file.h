#pragma once

#include <deque>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

namespace spdlog::sinks {
class sink;
}

namespace keel::controller {

// A rotating file of lines. While it cannot be written, a bounded number of lines waits in memory.
class AuditFile {
 public:
  // An empty `path` selects standard error. The first line opens the file.
  AuditFile(std::filesystem::path path, std::size_t rotated_file_count)
      : path_(std::move(path)), rotated_file_count_(rotated_file_count) {}

  // Throws Error.
  void open_file();
  void write_line(std::string line);
  // Returns why lines are still pending, if any are.
  std::optional<std::string> write_pending_lines();

 private:
  void append_line(std::string_view line);

  const std::filesystem::path path_;
  const std::size_t rotated_file_count_;
  std::shared_ptr<spdlog::sinks::sink> sink_;
  bool is_first_line_ = true;  // Of sink_.
  std::deque<std::string> pending_lines_;
  std::size_t pending_bytes_ = 0;
  std::uint64_t dropped_count_ = 0;
};

}  // namespace keel::controller
