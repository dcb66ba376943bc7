#pragma once

#include <functional>
#include <stdexcept>

#include "common/reactor/reactor.h"

namespace keel::test {

// Runs `reactor` until `condition` holds, and throws after 60 s. The reactor blocks for that long
// if it is idle, so a missing wakeup fails the test.
inline void run_until(reactor::Reactor& reactor, const std::function<bool()>& condition) {
  const TimePoint deadline = BootClock::now() + 60s;
  while (!condition()) {
    reactor.run_once(deadline - BootClock::now());
    if (BootClock::now() >= deadline) throw std::runtime_error("run_until timed out after 60 s");
  }
}

}  // namespace keel::test
