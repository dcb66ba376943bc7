#pragma once

#include <functional>
#include <string>

#include "common/base/object_pool.h"
#include "common/base/timer_queue.h"
#include "data_plane/qos/cap_gate.h"
#include "front_ends/exports/memory_budget.h"
#include "front_ends/vhost/block_request.h"
#include "front_ends/vhost/queue.h"

namespace keel::vhost {

// What an export gives to the device of each front end.
struct DeviceContext {
  QueuePoller& poller;
  TimerQueue& timers;
  exports::MemoryBudget& memory_budget;
  Unmapper* unmapper;  // See Mapping.
  exports::Volume& volume;
  std::string serial_number;
  std::function<void()> request_slice;  // Called when the device has work.
  // The volume has paced its completions, so this delays only those that waited for an earlier one.
  qos::CapGate completion_gate{{}, qos::CapGate::kForwardingBurst};
};

// Moves the requests of one device from its queues to the volume, one from each queue in turn, and
// their results back. A request that the volume cannot take stays in its ring, so the guest's
// backlog takes no memory here.
class RequestDispatcher {
 public:
  static constexpr std::size_t kRequestCountMax = 1024;

  // Both must outlive the dispatcher. So must a queue that has requests in flight, and its ring.
  // Under logging, it calls `on_logged_request` before it completes a read, or any request once
  // has_guest_run().
  RequestDispatcher(DeviceContext& context, const GuestMemory& memory,
                    std::function<void(const Ring&)> on_logged_request)
      : context_(context),
        memory_(memory),
        on_logged_request_(std::move(on_logged_request)),
        retry_timer_(context.request_slice),
        ciphertext_memory_(context.memory_budget, [this] { end_memory_wait(); }) {}

  void add_ready_queue(Queue& queue);
  // See exports::Task.
  std::size_t run_slice(std::size_t slice_bytes);

  // While it is paused, it takes only recovered requests. Wake the queues after a pause.
  void pause();
  void resume() { is_paused_ = false; }
  // Drops the completions of the requests in flight, so their queues may stop.
  void close();

  // The guest has run during this session, so its rings are not those that a migration has left.
  void record_guest_run() { has_guest_run_ = true; }
  bool has_guest_run() const { return has_guest_run_; }

  bool has_requests_in_flight() const { return request_count_ > 0; }
  bool is_idle() const { return request_count_ == 0 && ready_queues_.empty(); }

 private:
  struct QueuedRequest : BlockRequest {
    QueuedRequest(DescriptorChain&& chain, RequestDispatcher& owner, Queue& source)
        : BlockRequest(std::move(chain)), dispatcher(owner), queue(source) {}
    void on_completion(Status status) override { dispatcher.complete_request(*this, status.code); }

    RequestDispatcher& dispatcher;
    Queue& queue;
    std::uint16_t index = 0;  // From Ring::take_request.
    bool is_submitted = false;
    std::uint32_t charged_bytes = 0;  // Of ciphertext_memory_.
  };

  bool can_take_request() const {
    return !ready_queues_.empty() && request_count_ < kRequestCountMax &&
           !retry_timer_.is_linked() && !needs_memory_;
  }
  bool may_serve(const Queue& queue) const;
  bool may_be_migrated(const Queue& queue);
  std::size_t serve_queue(Queue& queue);
  void complete_request(QueuedRequest& request, StatusCode code);
  void release_completions();
  void finish_request();
  Status submit_request(QueuedRequest& request);
  void submit_part(QueuedRequest& request);
  void end_memory_wait();

  DeviceContext& context_;
  const GuestMemory& memory_;
  std::function<void(const Ring&)> on_logged_request_;
  IntrusiveList<Queue> ready_queues_;
  ObjectPool<QueuedRequest> requests_;
  std::size_t request_count_ = 0;
  std::size_t held_completion_count_ = 0;  // Of those, the ones that only wait for the used ring.
  IntrusiveList<Queue, CompletionTag> completing_queues_;  // Each has a next completion.
  Timer release_timer_{[this] { release_completions(); }};
  Timer retry_timer_;  // Scheduled while the volume is busy.
  // Scheduled while the volume is busy for a later part of split_write_. There is only one such
  // write, because it takes all the private memory.
  Timer part_timer_{[this] { submit_part(*split_write_); }};
  QueuedRequest* split_write_ = nullptr;
  exports::MemoryBudget::Share ciphertext_memory_;
  bool needs_memory_ = false;  // For the next request of the first ready queue.
  bool has_guest_run_ = false;
  bool is_paused_ = false;
  bool is_closed_ = false;
  bool has_logged_error_ = false;
  bool has_logged_wait_ = false;
};

}  // namespace keel::vhost
