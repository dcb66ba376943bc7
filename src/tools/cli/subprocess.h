#pragma once

#include <string>
#include <vector>

namespace keel::cli {

// Runs a program from PATH, with its output on standard error. Throws Error unless it succeeds.
void run_subprocess(std::vector<std::string> arguments);

}  // namespace keel::cli
