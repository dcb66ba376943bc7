#pragma once

#include "common/base/time.h"

namespace keel::reactor {

// Returns the time that the calling thread has spent from the start of an iteration of its Reactor
// that found work to the start of the next. The CPU time of a thread that spins does not show that.
Duration get_thread_busy_time();

}  // namespace keel::reactor
