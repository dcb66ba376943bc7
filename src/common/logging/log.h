#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <variant>

#include "common/base/ids.h"

// Structured logs on standard error, one line for each event. The message is a constant, and every
// value is a field, so a user's text cannot pass for a line or a field of its own:
//
//   logging::log_info("attached a volume", {{"volume", name}, {"lease_epoch", epoch}});

namespace keel::logging {

enum class Format : std::uint8_t { kText, kJson };

struct Field {
  Field(std::string_view name, std::string_view text) : key(name), value(std::string{text}) {}
  Field(std::string_view name, std::integral auto number) : key(name), value(to_integer(number)) {}
  Field(std::string_view name, LeaseEpoch epoch) : Field(name, to_integer(epoch)) {}
  Field(std::string_view name, Revision revision) : Field(name, to_integer(revision)) {}
  Field(std::string_view name, VolumeId volume_id);
  Field(std::string_view name, StoreId store_id);

  std::string_view key;
  std::variant<std::uint64_t, std::string> value;
};

// `level` is "debug", "info", "warning" or "error". No other thread may log during the call. Before
// it, the format is kText and the level is "info".
void configure_logging(Format format, const std::string& level);

void log_debug(const char* message, std::initializer_list<Field> fields = {});
void log_info(const char* message, std::initializer_list<Field> fields = {});
void log_warning(const char* message, std::initializer_list<Field> fields = {});
void log_error(const char* message, std::initializer_list<Field> fields = {});

}  // namespace keel::logging
