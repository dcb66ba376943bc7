#pragma once

#include <map>
#include <string>

#include "tools/cli/command_description.h"

namespace keel::cli {

// Returns the roff source by file name: keel.1, and a page for each of its direct subcommands.
std::map<std::string, std::string> format_man_pages(const CommandDescription& program);

}  // namespace keel::cli
