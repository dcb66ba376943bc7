#include "tools/cli/man_pages.h"
#include "common/model/release.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

namespace keel::cli {
namespace {

constexpr char kProgramSections[] = R"(.SH ENVIRONMENT
.TP
.B KEEL_CONFIG
The client configuration. The default is /etc/keel/client.toml.
.SH FILES
.TP
.I /etc/keel
The configuration of the client, and of the daemons that keel.target starts.
.TP
.I /usr/share/doc/keel
The manual, an example configuration and example programs.
.SH EXIT STATUS
0 on success, 1 if the command failed, and 2 if its arguments are invalid.
)";

// The zero-width prefix keeps a leading period from starting a request.
std::string escape_text(const std::string& text) {
  return "\\&" +
         absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"`", "\\(ga"}, {"\n", " "}});
}

std::string get_page_name(const CommandDescription& command) {
  return absl::StrReplaceAll(command.full_name, {{" ", "-"}});
}

std::string format_header(const CommandDescription& command) {
  const std::string name = get_page_name(command);
  return fmt::format(".TH {} 1 \"\" \"Keel {}\"\n.nh\n.ad l\n.SH NAME\n{} \\- {}\n",
                     absl::AsciiStrToUpper(name), get_release().version, name,
                     escape_text(command.summary));
}

std::string format_usage(const OptionDescription& option) {
  std::vector<std::string> words;
  if (!option.flags.empty())
    words.push_back(fmt::format("\\fB{}\\fR", escape_text(absl::StrJoin(option.flags, ", "))));
  if (!option.value_name.empty())
    words.push_back(fmt::format("\\fI{}\\fR", escape_text(option.value_name)));
  return absl::StrJoin(words, " ") + (option.is_repeatable ? "..." : "");
}

std::string format_synopsis(const CommandDescription& command) {
  std::string text = fmt::format("\\fB{}\\fR", escape_text(command.full_name));
  for (const OptionDescription& option : command.options) {
    if (option.is_required) {
      text += ' ' + format_usage(option);
    } else if (option.flags.empty()) {
      text += fmt::format(" [{}]", format_usage(option));
    }
  }
  if (!command.subcommands.empty()) text += " \\fICOMMAND\\fR";
  return text + " [\\fIOPTION\\fR]...\n";
}

std::string format_options(const CommandDescription& command) {
  std::string text;
  for (const OptionDescription& option : command.options)
    text += fmt::format(".TP\n{}\n{}\n", format_usage(option), escape_text(option.summary));
  return text;
}

std::string format_subsections(const CommandDescription& command) {
  if (command.subcommands.empty()) {
    return fmt::format(".SS {}\n{}.PP\n{}.\n{}", escape_text(command.full_name),
                       format_synopsis(command), escape_text(command.summary),
                       format_options(command));
  }
  std::string text;
  for (const CommandDescription& subcommand : command.subcommands)
    text += format_subsections(subcommand);
  return text;
}

std::string format_first_sections(const CommandDescription& command) {
  std::string text = format_header(command) + ".SH SYNOPSIS\n" + format_synopsis(command);
  if (!command.options.empty()) text += ".SH OPTIONS\n" + format_options(command);
  if (!command.subcommands.empty()) text += ".SH COMMANDS\n";
  return text;
}

std::string format_command_page(const CommandDescription& command) {
  std::string text = format_first_sections(command);
  if (!command.subcommands.empty()) text += format_subsections(command);
  return text + ".SH SEE ALSO\n.BR keel (1)\n";
}

std::string format_program_page(const CommandDescription& program) {
  std::string text = format_first_sections(program);
  for (const CommandDescription& command : program.subcommands) {
    text += fmt::format(".TP\n.BR {} (1)\n{}\n", escape_text(get_page_name(command)),
                        escape_text(command.summary));
  }
  return text + kProgramSections;
}

}  // namespace

std::map<std::string, std::string> format_man_pages(const CommandDescription& program) {
  std::map<std::string, std::string> pages;
  pages[get_page_name(program) + ".1"] = format_program_page(program);
  for (const CommandDescription& command : program.subcommands)
    pages[get_page_name(command) + ".1"] = format_command_page(command);
  return pages;
}

}  // namespace keel::cli
