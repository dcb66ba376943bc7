#pragma once

#include <string_view>

#include "common/base/time.h"

namespace keel::logging {

// Tells on standard error what a long command is doing. On a terminal it rewrites one line, which
// its destruction erases. Elsewhere it prints a line every few seconds. A short command prints
// nothing.
class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ~ProgressLine();

  // Call it as often as convenient.
  void show_text(std::string_view text);

 private:
  const bool is_terminal_;
  const TimePoint start_time_;
  TimePoint print_time_;
};

}  // namespace keel::logging
