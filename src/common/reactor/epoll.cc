#include "common/reactor/epoll.h"

#include <sys/prctl.h>

namespace keel::reactor {
namespace {

// The default slack of 50 µs is longer than the latencies that a device profile injects.
void minimize_timer_slack() {
  thread_local const int result = prctl(PR_SET_TIMERSLACK, 1);
  static_cast<void>(result);
}

}  // namespace

Epoll::Epoll() : descriptor_(epoll_create1(EPOLL_CLOEXEC)) {
  if (!descriptor_.is_valid()) throw_system_error("create", "an epoll instance");
}

void Epoll::wait(Duration timeout) {
  int event_count = 0;
  if (timeout == Duration::zero() || timeout == Duration::max()) {
    const int timeout_ms = timeout == Duration::zero() ? 0 : -1;
    event_count = epoll_wait(descriptor_.get(), events_.data(), kEventCountMax, timeout_ms);
  } else {
    minimize_timer_slack();
    const timespec time{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    event_count = epoll_pwait2(descriptor_.get(), events_.data(), kEventCountMax, &time, nullptr);
  }
  if (event_count < 0 && errno != EINTR) throw_system_error("wait on", "an epoll instance");
  undelivered_events_ = std::span{events_}.first(std::max(event_count, 0));
}

bool Epoll::dispatch() {
  bool has_events = !undelivered_events_.empty();
  while (!undelivered_events_.empty()) {
    const epoll_event event = undelivered_events_.front();
    undelivered_events_ = undelivered_events_.subspan(1);
    if (event.data.ptr != nullptr) static_cast<Watch*>(event.data.ptr)->handler_(event.events);
  }
  if (timers_.get_next_deadline() != kNever) {
    timers_.set_time(BootClock::now());
    has_events |= timers_.run_due_timers(kEventCountMax);
  }
  return has_events;
}

Watch::~Watch() {
  set_events(0);
  for (epoll_event& event : epoll_.undelivered_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

bool Watch::set_events(std::uint32_t events) {
  if (events == events_) return true;
  const int operation = events == 0 ? EPOLL_CTL_DEL : events_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  epoll_event event{.events = events, .data = {.ptr = this}};
  if (epoll_ctl(epoll_.descriptor_.get(), operation, descriptor_, &event) != 0) return false;
  events_ = events;
  return true;
}

}  // namespace keel::reactor
