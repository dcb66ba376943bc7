#include "simulation/simulator/seed_runner.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <memory>
#include <span>

#include "common/base/assert.h"
#include "simulation/scenario/run_seed.h"

namespace keel::simulation {
namespace {

constexpr unsigned kSeedTimeoutSeconds = 300;

// In memory that the parent and its children share.
struct SharedState {
  Summary summary;
  std::uint64_t started_count = 0;
  std::array<std::uint64_t, kJobCountMax> current_seeds{};
};

std::uint64_t add_atomically(std::uint64_t& counter, std::uint64_t value) {
  return std::atomic_ref{counter}.fetch_add(value);
}

void report_failure(Summary& summary, std::uint64_t seed, std::string_view description) {
  add_atomically(summary.failure_count, 1);
  fmt::print("seed {}: {}\n", seed, description);
  std::fflush(stdout);
}

void run_job(const SeedRange& range, SharedState& state, unsigned job_index) {
  Summary& summary = state.summary;
  while (std::atomic_ref{summary.failure_count} < range.failure_count_max) {
    const std::uint64_t index = add_atomically(state.started_count, 1);
    if (index >= range.seed_count) return;
    const std::uint64_t seed = state.current_seeds[job_index] = range.first_seed + index;
    add_atomically(summary.seed_count, 1);
    alarm(kSeedTimeoutSeconds);
    const RunResult result = run_seed(seed, {}, range.copy_mode);
    if (result.violation) report_failure(summary, seed, *result.violation);
    add_atomically(summary.step_count, result.step_count);
    add_atomically(summary.virtual_milliseconds, result.virtual_time / 1ms);
    for (std::size_t probe = 0; probe < result.probe_counts.size(); ++probe) {
      add_atomically(summary.probe_counts[probe], result.probe_counts[probe]);
      add_atomically(summary.probe_seed_counts[probe], result.probe_counts[probe] > 0 ? 1 : 0);
    }
  }
}

pid_t start_job(const SeedRange& range, SharedState& state, unsigned job_index) {
  const pid_t process_id = fork();
  KEEL_ASSERT(process_id >= 0);
  if (process_id != 0) return process_id;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  run_job(range, state, job_index);
  std::exit(EXIT_SUCCESS);
}

}  // namespace

Summary run_seeds(const SeedRange& range) {
  KEEL_ASSERT(range.job_count <= kJobCountMax);
  void* const memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  KEEL_ASSERT(memory != MAP_FAILED);
  SharedState& state = *new (memory) SharedState;
  std::map<pid_t, unsigned> job_indexes;
  for (unsigned index = 0; index < range.job_count; ++index) {
    job_indexes[start_job(range, state, index)] = index;
  }
  while (!job_indexes.empty()) {
    int status = 0;
    const auto job = job_indexes.extract(wait(&status));
    if (!job || status == 0) continue;
    report_failure(state.summary, state.current_seeds[job.mapped()],
                   WIFSIGNALED(status) ? fmt::format("crash: {}", strsignal(WTERMSIG(status)))
                                       : fmt::format("crash: exit status {}", WEXITSTATUS(status)));
    job_indexes[start_job(range, state, job.mapped())] = job.mapped();
  }
  const Summary summary = state.summary;
  munmap(memory, sizeof(SharedState));
  return summary;
}

}  // namespace keel::simulation
