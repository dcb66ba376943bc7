#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>
#include <functional>
#include <span>

#include "common/base/timer_queue.h"
#include "common/reactor/file_descriptor.h"

namespace keel::reactor {

class Watch;

// An epoll instance, and the timers that its watches need.
class Epoll {
 public:
  // See Watch::poll_directly. Descriptors are active for kActivityTimeout after an event.
  static constexpr Duration kActivePollInterval = 20us;
  static constexpr Duration kIdlePollInterval = 200us;
  static constexpr Duration kActivityTimeout = 1s;

  Epoll();

  // Waits up to `timeout` for events, which dispatch() then delivers. `recent_time` may be
  // that of the previous iteration.
  void wait(Duration timeout, TimePoint recent_time = BootClock::now());
  // Returns whether there was an event.
  bool dispatch();

  TimerQueue& get_timers() { return timers_; }
  TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }

 private:
  friend class Watch;

  // The kernel rotates its ready list, so more ready descriptors than this are served in turn.
  static constexpr std::size_t kEventCountMax = 256;

  // Both store the events from events_[first_index] on, and return their count.
  std::size_t poll_descriptors(std::size_t first_index, TimePoint recent_time);
  std::size_t read_events(std::size_t first_index, Duration timeout);

  FileDescriptor descriptor_;
  std::array<epoll_event, kEventCountMax> events_{};
  std::span<epoll_event> undelivered_events_;
  Watch* direct_watch_ = nullptr;
  TimePoint next_descriptor_poll_time_;
  TimePoint activity_end_;
  TimerQueue timers_;
};

// The registration of one descriptor, which must stay open until the watch is destroyed.
class Watch {
 public:
  using Handler = std::function<void(std::uint32_t events)>;

  Watch(Epoll& epoll, int descriptor, Handler handler)
      : epoll_(epoll), descriptor_(descriptor), handler_(std::move(handler)) {}
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch();

  // `events` is that of epoll_ctl. Zero unregisters the descriptor, because
  // epoll reports a hang-up whatever was requested. Returns false, and sets errno, on failure.
  bool set_events(std::uint32_t events);
  // Instead of set_events: reports EPOLLIN without a registration. A registered socket makes each
  // of its senders, and each of its own sends, take the locks of the epoll instance. Returns false
  // if another watch already does so.
  //
  // Each iteration calls `has_input`. A loop that does not block then asks for the events of the
  // other descriptors only at an interval, unless the last time had some.
  bool poll_directly(std::function<bool()> has_input);

 private:
  friend class Epoll;

  Epoll& epoll_;
  int descriptor_;
  Handler handler_;
  std::function<bool()> has_input_;
  std::uint32_t events_ = 0;
};

}  // namespace keel::reactor
