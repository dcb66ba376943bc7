#pragma once

#include <string>
#include <vector>

namespace keel::cli {

struct OptionDescription {
  std::vector<std::string> flags;    // Such as "-h" and "--help". Empty for a positional argument.
  std::string value_name;            // Such as "SIZE" or "file|ram". Empty if it takes no value.
  std::vector<std::string> choices;  // Empty unless the value is one of a list.
  std::string summary;
  bool is_required = false;
  bool is_repeatable = false;
};

// What the parser knows about a command. The man pages and the shell completion derive from it.
struct CommandDescription {
  std::string name;       // Such as "create".
  std::string full_name;  // Such as "keel volume create".
  std::string summary;
  std::vector<OptionDescription> options;  // Without --help.
  std::vector<CommandDescription> subcommands;
};

}  // namespace keel::cli
