#include "front_ends/vhost/queue.h"

#include <fcntl.h>

#include "front_ends/vhost/shared_event.h"

namespace keel::vhost {

// An edge-triggered watch reports each kick, so the event is never read.
void Queue::set_kick_event(reactor::FileDescriptor event) {
  kick_watch_.reset();
  kick_event_ = std::move(event);
  kick_watch_ = poller_.watch_edges(kick_event_.get(), *this);
  // The queue is starting, and its last interrupt may have been lost in a crash of the agent.
  send_interrupt();
}

void Queue::set_call_event(reactor::FileDescriptor event) {
  if (event.is_valid() && fcntl(event.get(), F_SETFL, O_NONBLOCK) != 0)
    reactor::throw_system_error("set up", "a queue's call event");
  call_event_ = std::move(event);
  // The last interrupt may have gone to the previous event. A stopped queue must send none.
  if (ring) send_interrupt();
}

void Queue::wake() {
  if (!ring || has_failed) return;
  ring->set_kicks_enabled(false);
  ListNode<>::unlink();
  on_ready_(*this);
}

void Queue::use_next_completion() {
  ring->use_next_completion();
  link_once(poller_.unpublished_queues_, *this);
}

void Queue::publish_completions() {
  if (!ListNode<PublicationTag>::is_linked()) return;
  ListNode<PublicationTag>::unlink();
  if (ring->publish_completions()) send_interrupt();
}

void Queue::stop() {
  if (ring) base_index = ring->get_available_index();
  ring.reset();
  has_failed = is_stopping = false;
  kick_watch_.reset();
  ListNode<>::unlink();
  ListNode<CompletionTag>::unlink();
  ListNode<PublicationTag>::unlink();
}

void Queue::send_interrupt() const {
  if (call_event_.is_valid()) signal_event(call_event_);
}

std::unique_ptr<reactor::Watch> QueuePoller::watch_edges(int descriptor,
                                                         io::SocketObserver& observer) {
  auto watch = reactor_.watch_descriptor(descriptor, &observer);
  if (!watch->set_events(EPOLLIN | EPOLLET)) reactor::throw_system_error("watch", "an event");
  return watch;
}

void QueuePoller::start_polling(Queue& queue) {
  queue.empty_time_ = kNever;  // The next poll knows the time.
  polled_queues_.push_front(queue);
}

bool QueuePoller::poll(TimePoint now) {
  bool has_worked = !unpublished_queues_.empty();
  while (!unpublished_queues_.empty()) unpublished_queues_.front().publish_completions();

  const bool may_block = reactor_.may_block();
  std::size_t empty_queue_count = 0;
  for (auto next = polled_queues_.begin(); next != polled_queues_.end();) {
    Queue& queue = *next++;
    queue.empty_time_ = std::min(queue.empty_time_, now);
    if (queue.ring->has_request()) {
      queue.ListNode<>::unlink();
      queue.on_ready_(queue);
      has_worked = true;
    } else if (may_block ||
               now - queue.empty_time_ >=
                   (++empty_queue_count <= kLongPollQueueCountMax ? kPollTime : kShortPollTime)) {
      queue.ListNode<>::unlink();
      queue.ring->set_kicks_enabled(true);
      if (queue.ring->has_request()) queue.wake();
    }
  }
  return has_worked;
}

TimePoint QueuePoller::get_next_deadline() const {
  return polled_queues_.empty() && unpublished_queues_.empty() ? kNever : kImmediately;
}

}  // namespace keel::vhost
