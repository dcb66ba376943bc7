#include "common/reactor/epoll.h"

#include <poll.h>
#include <sys/prctl.h>

namespace keel::reactor {
namespace {

// The default slack of 50 µs is longer than the latencies that a device profile injects.
timespec prepare_timeout(Duration timeout) {
  [[maybe_unused]] thread_local const int result = prctl(PR_SET_TIMERSLACK, 1);
  return {.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
}

// Returns the number of ready descriptors.
std::size_t check_result(int result) {
  if (result < 0 && errno != EINTR) throw_system_error("wait on", "an epoll instance");
  return std::max(result, 0);
}

}  // namespace

Epoll::Epoll() : descriptor_(epoll_create1(EPOLL_CLOEXEC)) {
  if (!descriptor_.is_valid()) throw_system_error("create", "an epoll instance");
}

void Epoll::wait(Duration timeout, TimePoint recent_time) {
  std::size_t event_count = 0;
  const bool has_input = direct_watch_ != nullptr && direct_watch_->has_input_();
  if (has_input || (direct_watch_ != nullptr && timeout == Duration::zero())) {
    if (has_input) events_[event_count++] = {EPOLLIN, {.ptr = direct_watch_}};
    if (recent_time >= next_descriptor_poll_time_)
      event_count += poll_descriptors(event_count, recent_time);
  } else if (direct_watch_ != nullptr) {
    std::array descriptors{pollfd{descriptor_.get(), POLLIN},
                           pollfd{direct_watch_->descriptor_, POLLIN}};
    const timespec time = prepare_timeout(timeout);
    check_result(ppoll(descriptors.data(), descriptors.size(), &time, nullptr));
    if (descriptors[1].revents != 0) events_[event_count++] = {EPOLLIN, {.ptr = direct_watch_}};
    if (descriptors[0].revents != 0) event_count += poll_descriptors(event_count, recent_time);
  } else {
    event_count = read_events(0, timeout);
  }
  undelivered_events_ = std::span{events_}.first(event_count);
}

std::size_t Epoll::poll_descriptors(std::size_t first_index, TimePoint recent_time) {
  const std::size_t event_count = read_events(first_index, {});
  if (event_count > 0) {
    activity_end_ = recent_time + kActivityTimeout;
    next_descriptor_poll_time_ = recent_time;
  } else {
    next_descriptor_poll_time_ =
        recent_time + (recent_time < activity_end_ ? kActivePollInterval : kIdlePollInterval);
  }
  return event_count;
}

std::size_t Epoll::read_events(std::size_t first_index, Duration timeout) {
  epoll_event* const events = &events_[first_index];
  const int count_max = kEventCountMax - first_index;
  if (timeout == Duration::zero())
    return check_result(epoll_wait(descriptor_.get(), events, count_max, 0));
  const timespec time = prepare_timeout(timeout);
  return check_result(epoll_pwait2(descriptor_.get(), events, count_max, &time, nullptr));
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
  if (epoll_.direct_watch_ == this) epoll_.direct_watch_ = nullptr;
  for (epoll_event& event : epoll_.undelivered_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

bool Watch::poll_directly(std::function<bool()> has_input) {
  has_input_ = std::move(has_input);
  if (epoll_.direct_watch_ == nullptr) epoll_.direct_watch_ = this;
  return epoll_.direct_watch_ == this;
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
