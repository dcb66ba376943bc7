#include "front_ends/exports/reply_gate.h"

namespace keel::exports {

void ReplyGate::set_settings(const qos::Settings& settings) {
  gate_.set_settings(settings);
  wake_first_waiter();
}

bool ReplyGate::try_pass(Waiter& waiter, std::uint32_t byte_count) {
  if (waiters_.empty() || &waiters_.front() == &waiter) {
    const TimePoint release_time = gate_.get_release_time(1, byte_count);
    if (release_time <= timers_.get_time()) {
      gate_.charge(1, byte_count, timers_.get_time());
      cancel_wait(waiter);
      return true;
    }
    timers_.schedule(release_timer_, release_time);
  }
  link_once(waiters_, waiter);
  return false;
}

void ReplyGate::cancel_wait(Waiter& waiter) {
  if (!waiter.is_linked()) return;
  waiter.unlink();
  wake_first_waiter();
}

// The replies that had passed before the wait leave now, in place of a burst.
void ReplyGate::record_blocked_output(TimePoint start_time) {
  if (timers_.get_time() - start_time >= kBlockedTimeMin) gate_.discard_burst(timers_.get_time());
}

void ReplyGate::wake_first_waiter() {
  if (!waiters_.empty()) waiters_.front().wake();
}

}  // namespace keel::exports
