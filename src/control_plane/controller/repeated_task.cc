#include "control_plane/controller/repeated_task.h"

#include "common/logging/log.h"
#include "keel/status.h"

namespace keel::controller {

void repeat_task(const std::stop_token& stop, std::string_view task_name, WakeSignal& signal,
                 const std::function<bool()>& run_iteration) {
  constexpr Duration kIdleInterval = 100ms;
  bool is_failing = false;
  while (!stop.stop_requested()) {
    bool has_more_work = false;
    try {
      has_more_work = run_iteration();
      if (std::exchange(is_failing, false))
        logging::log_info("a task has resumed", {{"task", task_name}});
    } catch (const Error& error) {
      if (!std::exchange(is_failing, true) && !stop.stop_requested())
        logging::log_warning("a task is suspended", {{"task", task_name}, {"error", error.what()}});
    }
    if (!has_more_work) signal.wait_for(stop, kIdleInterval);
  }
}

}  // namespace keel::controller
