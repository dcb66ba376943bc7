#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "common/base/time.h"
#include "keel/status.h"

namespace keel::cli {

// Adds a command that only has subcommands.
CLI::App& add_group(CLI::App& parent, const std::string& name, const std::string& description);

enum class Format { kText, kJson };

// Adds a command with the flag --json.
CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      std::function<void(Format)> handle_command);

// Adds an option whose value is parse(text). An Error from `parse` becomes a usage error. `value`
// must outlive `command`.
template <typename T, typename Parse>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, T& value, Parse parse,
                               const std::string& description) {
  const auto assign_value = [name, &value, parse](const std::string& text) {
    try {
      value = parse(text);
    } catch (const Error& error) {
      throw CLI::ValidationError(name, error.what());
    }
  };
  return command.add_option_function<std::string>(name, assign_value, description);
}

// Throws Error. CLI11's own conversion would read "010" as octal.
std::uint64_t parse_decimal(const std::string& text, std::uint64_t minimum, std::uint64_t maximum);

template <typename T>
CLI::Option* add_integer_option(CLI::App& command, const std::string& name, T& value,
                                std::uint64_t minimum, std::uint64_t maximum,
                                const std::string& description) {
  const auto parse = [=](const std::string& text) { return parse_decimal(text, minimum, maximum); };
  return add_parsed_option(command, name, value, parse, description)->type_name("N");
}

// Takes a number of seconds, or a duration with a unit.
CLI::Option* add_seconds_option(CLI::App& command, const std::string& name,
                                std::optional<Duration>& value, const std::string& description);

}  // namespace keel::cli
