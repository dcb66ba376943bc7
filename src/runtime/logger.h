#pragma once

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace keel::runtime {

// The default logger writes to standard output, which in libkeel belongs to the application. This
// one writes to standard error, with the process's global level and pattern.
inline spdlog::logger& get_logger() {
  static const std::shared_ptr<spdlog::logger> logger = spdlog::stderr_logger_mt("keel.runtime");
  return *logger;
}

}  // namespace keel::runtime
