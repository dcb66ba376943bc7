#pragma once

#include <functional>
#include <string_view>

#include "common/base/wake_signal.h"

namespace keel::controller {

// Calls `run_iteration` until `stop`, and logs when it starts and ceases to throw Error. Unless it
// returns that more work may be ready, the next call follows `signal`, or 100 ms.
void repeat_task(const std::stop_token& stop, std::string_view task_name, WakeSignal& signal,
                 const std::function<bool()>& run_iteration);

}  // namespace keel::controller
