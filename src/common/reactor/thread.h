#pragma once

#include <absl/functional/any_invocable.h>
#include <sched.h>

#include <optional>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace keel::reactor {

cpu_set_t make_cpu_set(std::span<const unsigned> cpus);

// Returns the CPUs that the calling thread may run on, in ascending order.
std::vector<unsigned> get_allowed_cpus();

// Restricts the calling thread, and the threads that it starts, to `cpus`. Throws Error if none of
// them is available.
void set_allowed_cpus(std::span<const unsigned> cpus);

// Returns the allowed CPUs without `polling_cpus`, or all allowed CPUs if that leaves none.
std::vector<unsigned> get_background_cpus(std::span<const unsigned> polling_cpus);

// Runs `function` on a new thread, pinned to `cpu` if there is one. `name` is cut to 15 bytes.
// Throws Error, without running `function`, if `cpu` is not available.
std::jthread start_thread(const std::string& name, std::optional<unsigned> cpu,
                          absl::AnyInvocable<void()> function);
// The same for a set of CPUs. If `cpus` is empty, the thread inherits those of the caller.
std::jthread start_thread_on_cpus(const std::string& name, const std::vector<unsigned>& cpus,
                                  absl::AnyInvocable<void()> function);

}  // namespace keel::reactor
