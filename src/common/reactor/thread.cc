#include "common/reactor/thread.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <future>

#include "common/reactor/file_descriptor.h"
#include "keel/status.h"

namespace keel::reactor {
namespace {

constexpr std::size_t kThreadNameBytesMax = 15;

}  // namespace

cpu_set_t make_cpu_set(std::span<const unsigned> cpus) {
  cpu_set_t cpu_set;
  CPU_ZERO(&cpu_set);
  for (const unsigned cpu : cpus) CPU_SET(cpu, &cpu_set);
  return cpu_set;
}

std::vector<unsigned> get_allowed_cpus() {
  cpu_set_t cpu_set;
  if (sched_getaffinity(0, sizeof cpu_set, &cpu_set) != 0)
    throw_system_error("get", "CPU affinity");
  std::vector<unsigned> cpus;
  for (unsigned cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpu_set)) cpus.push_back(cpu);
  }
  return cpus;
}

void set_allowed_cpus(std::span<const unsigned> cpus) {
  const cpu_set_t cpu_set = make_cpu_set(cpus);
  if (sched_setaffinity(0, sizeof cpu_set, &cpu_set) != 0) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("cannot pin a thread to CPU {}: this process may use CPUs {}",
                            fmt::join(cpus, ","), fmt::join(get_allowed_cpus(), ",")));
  }
}

std::vector<unsigned> get_background_cpus(std::span<const unsigned> polling_cpus) {
  std::vector<unsigned> cpus = get_allowed_cpus();
  std::erase_if(cpus, [&](unsigned cpu) { return std::ranges::count(polling_cpus, cpu) > 0; });
  return cpus.empty() ? get_allowed_cpus() : cpus;
}

std::jthread start_thread(const std::string& name, std::optional<unsigned> cpu,
                          absl::AnyInvocable<void()> function) {
  return start_thread_on_cpus(name, cpu ? std::vector{*cpu} : std::vector<unsigned>{},
                              std::move(function));
}

std::jthread start_thread_on_cpus(const std::string& name, const std::vector<unsigned>& cpus,
                                  absl::AnyInvocable<void()> function) {
  std::promise<void> started;
  std::future<void> start_result = started.get_future();
  std::jthread thread([name = name.substr(0, kThreadNameBytesMax), cpus,
                       started = std::move(started), function = std::move(function)]() mutable {
    pthread_setname_np(pthread_self(), name.c_str());
    try {
      if (!cpus.empty()) set_allowed_cpus(cpus);
    } catch (const Error&) {
      started.set_exception(std::current_exception());
      return;
    }
    started.set_value();
    function();
  });
  start_result.get();
  return thread;
}

}  // namespace keel::reactor
