#pragma once

#include <string>
#include <vector>

namespace keel::mapping {

// Runs a program from PATH. Unless it succeeds, throws Error with the start of its output.
void run_subprocess(std::vector<std::string> arguments);

}  // namespace keel::mapping
