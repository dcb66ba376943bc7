#pragma once

#include "common/base/time.h"

namespace keel::io {

// A state machine that one core drives, from the reactor or from the simulator. Each iteration, the
// driver delivers socket readiness and then polls every Poller in the order of registration.
class Poller {
 public:
  virtual ~Poller() = default;

  // Does a bounded amount of work and returns whether there was any. `now` is read after every
  // call into this object that precedes this one.
  virtual bool poll(TimePoint now) = 0;

  // Returns when poll() has work if no socket becomes ready: kImmediately, a time, or kNever.
  virtual TimePoint get_next_deadline() const = 0;
};

}  // namespace keel::io
