#include "common/logging/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_color_sinks.h>

#include <nlohmann/json.hpp>
#include <span>

namespace keel::logging {
namespace {

std::string format_json(const auto& value) {
  // A path need not be UTF-8.
  return nlohmann::json(value).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string format_event(Format format, const char* message, std::span<const Field> fields) {
  const bool is_json = format == Format::kJson;
  std::string text = is_json ? R"("message":)" + format_json(message) : message;
  for (const Field& field : fields) {
    text += is_json ? fmt::format(R"(,"{}":)", field.key) : fmt::format(" {}=", field.key);
    text += std::visit([](const auto& value) { return format_json(value); }, field.value);
  }
  return text;
}

class EventLogger {
 public:
  EventLogger() { configure(Format::kText, spdlog::level::info); }

  void configure(Format format, spdlog::level::level_enum level) {
    format_ = format;
    logger_.set_level(level);
    logger_.set_pattern(format == Format::kText
                            ? "%Y-%m-%dT%H:%M:%S.%fZ %^%l%$ %v"
                            : R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l",%v})",
                        spdlog::pattern_time_type::utc);
  }

  void write_event(spdlog::level::level_enum level, const char* message,
                   std::span<const Field> fields) {
    if (logger_.should_log(level)) logger_.log(level, format_event(format_, message, fields));
  }

 private:
  // This logger is separate from spdlog's default logger, which in libkeel belongs to the
  // application.
  spdlog::logger logger_{"keel", std::make_shared<spdlog::sinks::stderr_color_sink_mt>()};
  Format format_{};
};

// The logger is never destroyed, because a Client with static storage duration logs until its own
// end.
EventLogger& get_logger() {
  static EventLogger& logger = *new EventLogger;
  return logger;
}

}  // namespace

Field::Field(std::string_view name, VolumeId volume_id)
    : Field(name, fmt::format("{:016x}", to_integer(volume_id))) {}
Field::Field(std::string_view name, StoreId store_id)
    : Field(name, fmt::format("{:016x}", to_integer(store_id))) {}

void configure_logging(Format format, const std::string& level) {
  get_logger().configure(format, spdlog::level::from_str(level));
}

void log_debug(const char* message, std::initializer_list<Field> fields) {
  get_logger().write_event(spdlog::level::debug, message, fields);
}

void log_info(const char* message, std::initializer_list<Field> fields) {
  get_logger().write_event(spdlog::level::info, message, fields);
}

void log_warning(const char* message, std::initializer_list<Field> fields) {
  get_logger().write_event(spdlog::level::warn, message, fields);
}

void log_error(const char* message, std::initializer_list<Field> fields) {
  get_logger().write_event(spdlog::level::err, message, fields);
}

}  // namespace keel::logging
