#include "front_ends/vhost/request_dispatcher.h"

#include "common/logging/log.h"

namespace keel::vhost {
namespace {

// The CPU time of a queue's turn and of a descriptor, in the unit of a slice.
constexpr std::size_t kTurnCostBytes = 512;
constexpr std::size_t kDescriptorCostBytes = 128;

constexpr auto kMigratedRetryDelay = 10ms;

// The volume keeps the ciphertext of a write until it completes. A read takes no buffer.
std::size_t get_ciphertext_bytes(const Request& request) {
  return request.operation == Operation::kWrite ? request.length_bytes : 0;
}

}  // namespace

void RequestDispatcher::add_ready_queue(Queue& queue) {
  ready_queues_.push_back(queue);
  if (can_take_request()) context_.request_slice();
}

std::size_t RequestDispatcher::run_slice(std::size_t slice_bytes) {
  release_completions();
  std::size_t cost = 0;
  while (cost < slice_bytes && can_take_request()) {
    Queue& queue = take_front(ready_queues_);
    try {
      cost += kTurnCostBytes + serve_queue(queue) * kDescriptorCostBytes;
    } catch (const Error& error) {
      queue.has_failed = true;
      cost += slice_bytes;
      if (std::exchange(has_logged_error_, true)) break;
      logging::log_warning("a guest's queue is malformed, and stays stopped until a reset",
                           {{"volume_id", context_.serial_number}, {"error", error.what()}});
    }
  }
  // The request that waited may be gone, because the guest has changed it or its queue has stopped.
  if (!needs_memory_) ciphertext_memory_.stop_waiting();
  if (can_take_request()) context_.request_slice();
  return cost;
}

void RequestDispatcher::pause() {
  is_paused_ = true;
  ready_queues_.remove_if([this](const Queue& queue) { return !may_serve(queue); });
}

void RequestDispatcher::close() {
  is_closed_ = is_paused_ = true;
  ciphertext_memory_.stop_waiting();
  completing_queues_.clear();
  request_count_ -= std::exchange(held_completion_count_, 0);
  if (!part_timer_.is_linked()) return;
  part_timer_.cancel();
  complete_request(*split_write_, StatusCode::kDetached);
}

// A front end enables a queue after it has sent the dirty log, which recovered requests need too.
bool RequestDispatcher::may_serve(const Queue& queue) const {
  if (queue.has_failed) return false;
  return queue.ring->has_recovered_request() ? queue.is_enabled || queue.is_stopping
                                             : queue.is_enabled && !is_paused_;
}

// A QEMU that has sent its guest away still starts the rings when it reconnects. The destination
// has repeated their requests, and may have overwritten them since.
bool RequestDispatcher::may_be_migrated(const Queue& queue) {
  if (has_guest_run_) return false;
  const auto has_advanced = [](const Queue& other) { return other.ring->has_guest_advanced(); };
  has_guest_run_ = has_advanced(queue);
  if (has_guest_run_ || !context_.volume.has_handed_over()) return false;
  has_guest_run_ = std::ranges::any_of(ready_queues_, has_advanced);
  if (!has_guest_run_ && !std::exchange(has_logged_wait_, true)) {
    logging::log_warning(
        "the requests of a QEMU that reconnected after a migration wait until its guest adds one; "
        "end that QEMU, or pause and resume its guest if it runs",
        {{"volume_id", context_.serial_number}});
  }
  return !has_guest_run_;
}

// Starts at most one request, and returns its number of descriptors.
std::size_t RequestDispatcher::serve_queue(Queue& queue) {
  if (!may_serve(queue)) return 0;
  Ring& ring = *queue.ring;
  const std::optional<std::uint16_t> head = ring.peek_request();
  if (!head) {
    context_.poller.start_polling(queue);
    return 0;
  }
  if (may_be_migrated(queue)) {
    // A queue that is to stop leaves its requests in the ring. The end of a pause wakes the others.
    if (is_paused_) {
      context_.request_slice();
    } else {
      ready_queues_.push_back(queue);
      exports::schedule_retry(context_.timers, retry_timer_,
                              {StatusCode::kBusy, kMigratedRetryDelay});
    }
    return 0;
  }
  DescriptorChain chain = BlockRequest::read_chain(memory_, ring.get_descriptor_table(), *head);
  const std::size_t descriptor_count = chain.descriptor_count;
  QueuedRequest& request = requests_.create(std::move(chain), *this, queue);
  const auto result = request.prepare(context_.volume, context_.serial_number);
  if (memory_.has_faulted()) {
    requests_.destroy(request);
    return descriptor_count;
  }
  const Status status = result ? Status{*result} : submit_request(request);
  if (status.code == StatusCode::kBusy) {
    requests_.destroy(request);
    ready_queues_.push_front(queue);
    return descriptor_count;
  }
  request.index = ring.take_request(*head);
  request.is_submitted = !result && status.is_ok();
  ++request_count_;
  ciphertext_memory_.charge(request.charged_bytes);
  ready_queues_.push_back(queue);
  if (!request.is_submitted) complete_request(request, status.code);
  return descriptor_count;
}

Status RequestDispatcher::submit_request(QueuedRequest& request) {
  request.charged_bytes = get_ciphertext_bytes(request);
  needs_memory_ =
      request.charged_bytes > 0 && !ciphertext_memory_.request_memory(request.charged_bytes);
  // Stalled volumes can hold the shared memory without a time limit.
  if (needs_memory_ && ciphertext_memory_.get_used_bytes() == 0) {
    needs_memory_ = false;
    ciphertext_memory_.stop_waiting();
    request.charged_bytes = exports::MemoryBudget::kPrivateBytes;
    request.split_write(request.charged_bytes);
  }
  if (needs_memory_) return {StatusCode::kBusy};
  const Status status = context_.volume.submit(request);
  if (status.code == StatusCode::kBusy)
    exports::schedule_retry(context_.timers, retry_timer_, status);
  return status;
}

void RequestDispatcher::submit_part(QueuedRequest& request) {
  split_write_ = &request;
  // The lease can move between two parts. A taken request cannot return to a queue that is to stop.
  if (may_be_migrated(request.queue)) {
    if (is_paused_) return complete_request(request, StatusCode::kDetached);
    return exports::schedule_retry(context_.timers, part_timer_,
                                   {StatusCode::kBusy, kMigratedRetryDelay});
  }
  const Status status = context_.volume.submit(request);
  if (status.code == StatusCode::kBusy)
    return exports::schedule_retry(context_.timers, part_timer_, status);
  if (!status.is_ok()) complete_request(request, status.code);
}

void RequestDispatcher::end_memory_wait() {
  if (std::exchange(needs_memory_, false)) context_.request_slice();
}

void RequestDispatcher::complete_request(QueuedRequest& request, StatusCode code) {
  if (code == StatusCode::kOk && !is_closed_ && !memory_.has_faulted() &&
      request.try_advance_part()) {
    return submit_part(request);
  }
  Queue& queue = request.queue;
  const std::uint16_t index = request.index;
  Ring::Completion completion;
  if (request.is_submitted)
    completion.capped_bytes = request.operation == Operation::kTrim ? 0 : request.get_total_bytes();
  if (memory_.is_logging() && !is_closed_ && request.is_submitted &&
      (has_guest_run_ || request.operation == Operation::kRead)) {
    on_logged_request_(*queue.ring);
  }
  if (!is_closed_) completion.written_bytes = request.write_status(memory_, code);
  ciphertext_memory_.release(request.charged_bytes);
  end_memory_wait();
  requests_.destroy(request);
  if (is_closed_) return finish_request();
  // After a fault, the session ends, and the next one repeats the request.
  if (memory_.has_faulted()) {
    context_.request_slice();
    return finish_request();
  }
  queue.ring->complete_request(index, completion);
  ++held_completion_count_;
  if (queue.ring->find_next_completion() != nullptr) link_once(completing_queues_, queue);
  release_completions();
}

// A whole queue may have completed behind one slow request, and must not reach the guest at once.
void RequestDispatcher::release_completions() {
  const TimePoint now = context_.timers.get_time();
  while (!completing_queues_.empty()) {
    Queue& queue = completing_queues_.front();
    if (const auto byte_count = queue.ring->find_next_completion()->capped_bytes) {
      const TimePoint release_time = context_.completion_gate.get_release_time(1, *byte_count);
      if (release_time > now) return context_.timers.schedule(release_timer_, release_time);
      context_.completion_gate.charge(1, *byte_count, now);
    }
    completing_queues_.pop_front();
    queue.use_next_completion();
    if (queue.ring->find_next_completion() != nullptr) completing_queues_.push_back(queue);
    --held_completion_count_;
    finish_request();
  }
}

void RequestDispatcher::finish_request() {
  const bool was_full = request_count_-- == kRequestCountMax;
  if (was_full || (is_paused_ && request_count_ == 0)) context_.request_slice();
}

}  // namespace keel::vhost
