#include "tools/cli/arguments.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "common/config/units.h"

namespace keel::cli {

CLI::App& add_group(CLI::App& parent, const std::string& name, const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      std::function<void(Format)> handle_command) {
  CLI::App& command = *parent.add_subcommand(name, description);
  const CLI::Option* json_flag =
      command.add_flag("--json")->description("Print the result as JSON");
  command.callback([json_flag, handle_command = std::move(handle_command)] {
    handle_command(json_flag->as<bool>() ? Format::kJson : Format::kText);
  });
  return command;
}

std::uint64_t parse_decimal(const std::string& text, std::uint64_t minimum, std::uint64_t maximum) {
  std::uint64_t value = 0;
  if (absl::SimpleAtoi(text, &value) && value >= minimum && value <= maximum) return value;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("invalid value \"{}\": expected an integer from {} to {}, in digits only",
                          text, minimum, maximum));
}

CLI::Option* add_seconds_option(CLI::App& command, const std::string& name,
                                std::optional<Duration>& value, const std::string& description) {
  const auto parse = [](const std::string& text) {
    const bool has_unit = text.empty() || !absl::ascii_isdigit(text.back());
    return config::parse_duration(has_unit ? text : text + 's');
  };
  return add_parsed_option(command, name, value, parse, description)->type_name("SECONDS");
}

}  // namespace keel::cli
