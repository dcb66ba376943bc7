#pragma once

#include <chrono>
#include <ctime>

namespace keel {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// A monotonic clock that counts suspend. Only drivers such as the reactor call
// now(): protocol, scheduler and store code receive the time as a parameter.
struct BootClock {
  using duration = Duration;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;

  static time_point now() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point{std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec}};
  }
};

using TimePoint = BootClock::time_point;

// Deadlines for "as soon as possible" and "never".
inline constexpr TimePoint kImmediately{};
inline constexpr TimePoint kNever = TimePoint::max();

}  // namespace keel
