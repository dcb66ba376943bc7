#pragma once

#include <ctime>

#include "common/base/time.h"

namespace keel {

// Returns the CPU time of the calling thread.
inline Duration get_thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace keel
