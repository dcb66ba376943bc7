#pragma once

#include <string>

#include "tools/cli/command_description.h"

namespace keel::cli {

// Returns a script for bash-completion that completes commands, options and their choices.
std::string format_bash_completion(const CommandDescription& program);

}  // namespace keel::cli
