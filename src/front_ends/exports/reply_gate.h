#pragma once

#include "common/base/intrusive_list.h"
#include "common/base/timer_queue.h"
#include "data_plane/qos/cap_gate.h"

namespace keel::exports {

// Paces the replies of one export to its volume's caps as they leave. The volume has paced their
// completion with a smaller burst, so the gate delays only those that have waited for a full
// socket. See journal/cap-gates.md.
class ReplyGate {
 public:
  // A connection. Waiters pass in FIFO order, so small replies cannot starve a large one.
  class Waiter : public ListNode<Waiter> {
   public:
    virtual ~Waiter() = default;

    virtual void wake() = 0;
  };

  explicit ReplyGate(TimerQueue& timers) : timers_(timers) {}

  void set_settings(const qos::Settings& settings);

  // Returns whether a reply with `byte_count` bytes of data may be sent, and charges it if so.
  // Otherwise `waiter` is woken when it should try again, unless it calls cancel_wait.
  bool try_pass(Waiter& waiter, std::uint32_t byte_count);
  void cancel_wait(Waiter& waiter);
  // Call it when a socket that was full since `start_time` has room again.
  void record_blocked_output(TimePoint start_time);

 private:
  // The replies of a shorter wait and the burst together stay within 5% of a second.
  static constexpr Duration kBlockedTimeMin = 10ms;

  void wake_first_waiter();

  TimerQueue& timers_;
  qos::CapGate gate_{{}, qos::CapGate::kForwardingBurst};
  IntrusiveList<Waiter, Waiter> waiters_;
  Timer release_timer_{[this] { wake_first_waiter(); }};
};

}  // namespace keel::exports
