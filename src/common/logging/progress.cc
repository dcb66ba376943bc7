#include "common/logging/progress.h"

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

namespace keel::logging {
namespace {

constexpr Duration kTerminalInterval = 200ms;
constexpr Duration kFileInterval = 5s;

constexpr std::string_view kEraseLine = "\r\x1b[K";
// A line that has wrapped cannot be erased.
constexpr std::string_view kDisableWrapping = "\x1b[?7l";
constexpr std::string_view kEnableWrapping = "\x1b[?7h";

}  // namespace

ProgressLine::ProgressLine()
    : is_terminal_(isatty(STDERR_FILENO) == 1),
      start_time_(BootClock::now()),
      print_time_(start_time_) {}

ProgressLine::~ProgressLine() {
  if (is_terminal_ && print_time_ != start_time_) std::cerr << kEraseLine;
}

void ProgressLine::show_text(std::string_view text) {
  const TimePoint now = BootClock::now();
  if (now - print_time_ < (is_terminal_ ? kTerminalInterval : kFileInterval)) return;
  print_time_ = now;
  const std::string line = fmt::format("[{:3} s] {}", (now - start_time_) / 1s, text);
  // Unlike fmt::print, a stream does not throw if standard error is closed.
  std::cerr << (is_terminal_
                    ? fmt::format("{}{}{}{}", kEraseLine, kDisableWrapping, line, kEnableWrapping)
                    : line + '\n');
}

}  // namespace keel::logging
