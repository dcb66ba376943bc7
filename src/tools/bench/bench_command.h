#pragma once

#include <CLI/CLI.hpp>

namespace keel::bench {

// Adds the subcommand `bench` to `app`. Its callback runs a scenario and prints the report. It
// throws keel::Error if the scenario cannot run, or if a request failed or read wrong data.
void add_bench_command(CLI::App& app);

}  // namespace keel::bench
