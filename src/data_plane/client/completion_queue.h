#pragma once

#include "data_plane/client/pending_request.h"
#include "data_plane/qos/cap_gate.h"
#include "data_plane/qos/core_scheduler.h"

namespace keel::client {

class CompletionObserver {
 public:
  virtual ~CompletionObserver() = default;

  // The request has passed the gate. The observer must destroy it.
  virtual void on_release(PendingRequest& pending) = 0;
};

// The requests of one volume whose pieces have all completed. It merges the listings of a block
// status, and paces the completions to the caps.
class CompletionQueue {
 public:
  CompletionQueue(qos::CoreScheduler& core, CompletionObserver& observer,
                  const qos::Settings& settings)
      : core_(core), observer_(observer), gate_(settings, qos::CapGate::kCompletionBurst) {}

  void set_settings(const qos::Settings& settings);
  void set_tier_priority(qos::Priority priority) { tier_priority_ = priority; }
  void discard_burst() { gate_.discard_burst(core_.get_time()); }
  // While this is set, no request is released.
  void set_withheld(bool are_completions_withheld);

  // `pending` must be in no list. It may be released at once.
  void add_request(PendingRequest& pending);
  // Moves all requests to the front of `requests`.
  void take_requests(RequestList& requests);

 private:
  void schedule_merge_job();
  Duration merge_listings();
  void release_completions();

  qos::CoreScheduler& core_;
  CompletionObserver& observer_;
  RequestList merging_;  // Block status with all its listings.
  RequestList gated_;    // Waiting for gate_.
  qos::CapGate gate_;
  Duration excluded_stall_time_{};
  qos::Priority tier_priority_{};
  bool are_completions_withheld_ = false;
  Timer timer_{[this] { release_completions(); }};
  qos::Job merge_job_{[this] { return merge_listings(); }};
};

}  // namespace keel::client
