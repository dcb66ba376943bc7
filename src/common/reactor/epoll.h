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
  static constexpr Duration kDescriptorPollInterval = 20us;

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

  // Stores the events from events_[first_index] on, and returns their count.
  std::size_t read_events(std::size_t first_index, Duration timeout);

  FileDescriptor descriptor_;
  std::array<epoll_event, kEventCountMax> events_{};
  std::span<epoll_event> undelivered_events_;
  Watch* direct_watch_ = nullptr;
  TimePoint next_descriptor_poll_time_;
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
  // If `has_input` is set, a loop that does not block calls it instead of the kernel, and asks for
  // the events of the other descriptors only every Epoll::kDescriptorPollInterval while there are
  // none.
  bool poll_directly(std::function<bool()> has_input = nullptr);

 private:
  friend class Epoll;

  Epoll& epoll_;
  int descriptor_;
  Handler handler_;
  std::function<bool()> has_input_;
  std::uint32_t events_ = 0;
};

}  // namespace keel::reactor
