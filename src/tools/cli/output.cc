#include "tools/cli/output.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/config/units.h"

namespace keel::cli {
namespace {

// fmt pads to a width in terminal columns, so the padding that it adds reveals the width of `text`.
std::size_t measure_width(const std::string& text) {
  return 2 * text.size() - fmt::formatted_size("{:<{}}", text, text.size());
}

}  // namespace

std::string format_table(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], measure_width(row[column]));
    }
  }
  std::string text;
  for (const Row& row : rows) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:<{}}", row[column], widths[column] + 2);
    }
    absl::StripTrailingAsciiWhitespace(&line);
    text += line + '\n';
  }
  return text;
}

void print_table(const std::vector<Row>& rows) { fmt::print("{}", format_table(rows)); }

std::string format_count(std::uint64_t count) { return fmt::to_string(fmt::group_digits(count)); }

std::string format_recovery(const api::RecoveryProgress& recovery) {
  if (recovery.remaining_bytes == 0) return "nothing to copy";
  const std::string size = config::format_size(recovery.remaining_bytes);
  if (!recovery.remaining_seconds) return fmt::format("about {} to copy, waiting", size);
  return fmt::format("about {} to copy at {}/s, {} left", size,
                     config::format_size(recovery.bytes_per_second),
                     config::format_duration(*recovery.remaining_seconds * 1s));
}

void flush_output() {
  if (std::fflush(stdout) == 0) return;
  throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
}

void print_json(const nlohmann::json& json) {
  // A path need not be UTF-8.
  fmt::print("{}\n", json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace keel::cli
