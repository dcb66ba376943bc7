#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <fmt/os.h>

#include <algorithm>
#include <filesystem>

#include "control_plane/api/openapi.h"
#include "tools/cli/arguments.h"
#include "tools/cli/commands.h"
#include "tools/cli/completion.h"
#include "tools/cli/man_pages.h"

namespace keel::cli {
namespace {

// CLI11 exposes the set of CLI::IsMember only in the type name, as in "TEXT:{file,ram}".
std::vector<std::string> parse_choices(const std::string& type_name) {
  const std::vector<std::string> parts = absl::StrSplit(type_name, absl::ByAnyChar("{}"));
  if (parts.size() == 1) return {};
  return absl::StrSplit(parts[1], ',');
}

OptionDescription describe_option(const CLI::Option& option) {
  const std::string type_name = option.get_type_name();
  OptionDescription description{.choices = parse_choices(type_name),
                                .summary = option.get_description(),
                                .is_required = option.get_required(),
                                .is_repeatable = option.get_expected_max() > 1};
  for (const std::string& name : option.get_snames()) description.flags.push_back("-" + name);
  for (const std::string& name : option.get_lnames()) description.flags.push_back("--" + name);
  if (!description.choices.empty()) {
    description.value_name = absl::StrJoin(description.choices, "|");
  } else if (description.flags.empty()) {
    description.value_name = option.get_name();
  } else if (option.get_items_expected_max() > 0) {
    description.value_name = type_name.substr(0, type_name.find(':'));
  }
  return description;
}

CommandDescription describe_command(const CLI::App& command, const std::string& name_prefix = "");

void add_children(const CLI::App& command, CommandDescription& description) {
  for (const CLI::Option* option : command.get_options()) {
    if (option != command.get_help_ptr()) description.options.push_back(describe_option(*option));
  }
  for (const CLI::App* subcommand : command.get_subcommands(/*filter=*/{})) {
    const bool is_option_group = subcommand->get_name().empty();
    if (is_option_group) {
      add_children(*subcommand, description);
    } else {
      description.subcommands.push_back(describe_command(*subcommand, description.full_name + ' '));
    }
  }
}

CommandDescription describe_command(const CLI::App& command, const std::string& name_prefix) {
  CommandDescription description{.name = command.get_name(),
                                 .full_name = name_prefix + command.get_name(),
                                 .summary = command.get_description()};
  add_children(command, description);
  std::stable_partition(description.options.begin(), description.options.end(),
                        [](const OptionDescription& option) { return option.flags.empty(); });
  return description;
}

void write_file(const std::filesystem::path& path, const std::string& text) {
  fmt::buffered_file file(path.native(), "w");
  file.print("{}", text);
  file.close();
}

}  // namespace

void add_generate_commands(CLI::App& app) {
  CLI::App& group =
      add_group(app, "generate", "Generate man pages, shell completion or the API description");

  CLI::App& man_pages = *group.add_subcommand("man-pages", "Write the man pages");
  const CLI::Option* directory_option =
      man_pages.add_option("DIR")->description("The output directory")->required();
  man_pages.callback([&app, directory_option] {
    const std::filesystem::path output_directory = directory_option->as<std::string>();
    std::filesystem::create_directories(output_directory);
    for (const auto& [name, text] : format_man_pages(describe_command(app)))
      write_file(output_directory / name, text);
  });

  group.add_subcommand("completion", "Print the script for bash-completion")->callback([&app] {
    fmt::print("{}", format_bash_completion(describe_command(app)));
  });
  group.add_subcommand("openapi", "Print the OpenAPI description of the control API")->callback([] {
    fmt::print("{}\n", api::format_openapi_document());
  });
}

}  // namespace keel::cli
