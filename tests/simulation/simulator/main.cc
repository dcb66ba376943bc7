#include <malloc.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "simulation/scenario/run_seed.h"
#include "simulation/simulator/seed_runner.h"

namespace keel::simulation {
namespace {

bool trace_seed(std::uint64_t seed, CopyMode mode) {
  // Line buffering keeps the end of the trace if an assertion fails.
  std::setvbuf(stdout, nullptr, _IOLBF, BUFSIZ);
  const RunResult result = run_seed(
      seed, [](std::string_view line) { fmt::print("{}\n", line); }, mode);
  fmt::print("seed {}: {}\n", seed, result.violation.value_or("passed"));
  return !result.violation;
}

void print_summary(const Summary& summary, bool has_coverage) {
  if (has_coverage) {
    fmt::print("{:>12} {:>9}  state\n", "reached", "in seeds");
    for (std::size_t probe = 0; probe < kProbeDescriptions.size(); ++probe) {
      fmt::print("{:12} {:9}  {}\n", summary.probe_counts[probe], summary.probe_seed_counts[probe],
                 kProbeDescriptions[probe]);
    }
  }
  fmt::print("{} seeds, {} failed; {} steps in {} s of virtual time\n", summary.seed_count,
             summary.failure_count, summary.step_count, summary.virtual_milliseconds / 1000);
}

int run_simulator(int argument_count, char** arguments) {
  CLI::App app{"Runs Keel's client, node, store and controller logic under seeded faults."};
  SeedRange range;
  bool is_tracing = false;
  bool has_coverage = false;
  app.add_option("--seed", range.first_seed, "The first seed")->capture_default_str();
  auto* const count_option =
      app.add_option("--count", range.seed_count, "The number of seeds")->capture_default_str();
  app.add_option("--jobs", range.job_count, "The number of processes")
      ->check(CLI::Range(1U, kJobCountMax))
      ->capture_default_str();
  const std::map<std::string, CopyMode> copy_modes{
      {"2", CopyMode::kTwo}, {"3", CopyMode::kThree}, {"converting", CopyMode::kConverting}};
  app.add_option_function<std::string>(
         "--copies", [&](const std::string& name) { range.copy_mode = copy_modes.at(name); },
         "The copies of each volume; the default is 2")
      ->check(CLI::IsMember(copy_modes));
  app.add_option("--max-failures", range.failure_count_max, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--coverage", has_coverage, "Print how often rare states were reached");
  app.add_flag("--trace", is_tracing, "Print every event of one seed")->excludes(count_option);
  CLI11_PARSE(app, argument_count, arguments);

  if (is_tracing)
    return trace_seed(range.first_seed, range.copy_mode) ? EXIT_SUCCESS : EXIT_FAILURE;
  // Otherwise each seed returns its memory to the kernel, and the next one faults it in again.
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  const Summary summary = run_seeds(range);
  print_summary(summary, has_coverage);
  return summary.failure_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace keel::simulation

int main(int argument_count, char** arguments) try {
  return keel::simulation::run_simulator(argument_count, arguments);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return EXIT_FAILURE;
}
