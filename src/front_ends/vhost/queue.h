#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "common/base/intrusive_list.h"
#include "common/io/poller.h"
#include "common/reactor/reactor.h"
#include "front_ends/vhost/ring.h"

namespace keel::vhost {

class QueuePoller;
struct CompletionTag;
struct PublicationTag;

// A ring with its notifications. A running queue is in one of three states:
//
//   ready    It may have a request, and is in its device's list.
//   polled   It is empty, and in the QueuePoller's list. The guest does not kick.
//   waiting  It is empty and in no list, until the guest kicks.
class Queue : public ListNode<>,
              public ListNode<CompletionTag>,
              public ListNode<PublicationTag>,
              private io::SocketObserver {
 public:
  // The queue calls `on_ready` with itself, after it has left any list.
  Queue(QueuePoller& poller, std::function<void(Queue&)> on_ready)
      : poller_(poller), on_ready_(std::move(on_ready)) {}

  // Both take an eventfd, and throw Error.
  void set_kick_event(reactor::FileDescriptor event);
  void set_call_event(reactor::FileDescriptor event);

  // Makes the queue ready if it is running.
  void wake();
  // See Ring. The completions are published by the end of the reactor's iteration.
  void use_next_completion();
  // Shows the guest any completions now.
  void publish_completions();
  // Drops the ring. Requests whose completion is not published stay in the InflightLog.
  void stop();

  // What the front end has set.
  std::uint32_t size = 0;
  vhost_vring_addr addresses{};
  std::uint16_t base_index = 0;  // stop() sets it to the index of the next available request.
  bool is_enabled = false;
  bool is_stopping = false;  // stop() resets it.

  std::optional<Ring> ring;   // Present while the queue is running.
  bool has_failed = false;    // The ring is corrupt, or MemoryState::kStale. stop() resets it.
  InflightLog private_log{};  // For a front end that keeps none.

 private:
  friend class QueuePoller;

  void on_readable() override { wake(); }
  void send_interrupt() const;

  QueuePoller& poller_;
  std::function<void(Queue&)> on_ready_;
  reactor::FileDescriptor call_event_;
  reactor::FileDescriptor kick_event_;
  std::unique_ptr<reactor::Watch> kick_watch_;
  TimePoint empty_time_;  // Since then, it has been polled.
};

// Polls the queues of one core that were recently busy, for as long as the reactor spins, and
// publishes their completions. It must outlive them. Only the reactor's thread may use it or them.
class QueuePoller final : public io::Poller {
 public:
  // A queue that is empty for this long waits for a kick, so that idle guests cost nothing.
  static constexpr Duration kPollTime = 100ms;
  // Each polled queue lengthens every iteration. Beyond this many, only the busiest are polled.
  static constexpr std::size_t kLongPollQueueCountMax = 16;
  static constexpr Duration kShortPollTime = 200us;

  explicit QueuePoller(reactor::Reactor& reactor) : reactor_(reactor) {}

  // Notifies `observer` of each new input of `descriptor`, read or not. Throws Error.
  std::unique_ptr<reactor::Watch> watch_edges(int descriptor, io::SocketObserver& observer);
  // `queue` must be running, and in no list.
  void start_polling(Queue& queue);

  bool poll(TimePoint now) override;
  TimePoint get_next_deadline() const override;

 private:
  friend class Queue;

  reactor::Reactor& reactor_;
  IntrusiveList<Queue> polled_queues_;  // The most recently busy one first.
  IntrusiveList<Queue, PublicationTag> unpublished_queues_;
};

}  // namespace keel::vhost
