#pragma once

#include <algorithm>
#include <memory>

#include "data_plane/qos/comparison/textbook_scheduler.h"

namespace keel::qos {

// A Scheduler that passes all flows to a TextbookScheduler while a benchmark selects a weaker
// Algorithm. See journal/weaker-policies.md.
class SelectableScheduler final : public Scheduler {
 public:
  using Scheduler::Scheduler;

  // A weaker algorithm is replaced only if it has no queued request.
  void select_algorithm(Algorithm algorithm) {
    if (textbook_ && (textbook_->get_algorithm() == algorithm || !textbook_->is_empty())) return;
    textbook_ =
        algorithm == Algorithm::kKeel ? nullptr : std::make_unique<TextbookScheduler>(algorithm);
  }

  void enqueue(Flow& flow, ScheduledRequest& request, TimePoint now) override {
    if (!textbook_) return Scheduler::enqueue(flow, request, now);
    // The requests from before the selection keep their order.
    while (!flow.is_empty()) {
      ScheduledRequest& earlier = flow.get_first_request();
      Scheduler::cancel(flow, earlier, now);
      textbook_->enqueue(flow, earlier, now);
    }
    textbook_->enqueue(flow, request, now);
  }

  bool try_dispatch_on_arrival(Flow& flow, ScheduledRequest& request, TimePoint now) override {
    return !textbook_ && Scheduler::try_dispatch_on_arrival(flow, request, now);
  }

  void cancel(Flow& flow, ScheduledRequest& request, TimePoint now) override {
    flow.is_empty() ? textbook_->cancel(flow, request, now) : Scheduler::cancel(flow, request, now);
  }

  ScheduledRequest* dispatch(TimePoint now, Phase last_phase = Phase::kWeight) override {
    ScheduledRequest* request = Scheduler::dispatch(now, last_phase);
    return request == nullptr && textbook_ ? textbook_->dispatch(now, last_phase) : request;
  }

  TimePoint get_next_dispatch_time(Phase last_phase = Phase::kWeight) const override {
    const TimePoint time = Scheduler::get_next_dispatch_time(last_phase);
    return textbook_ ? std::min(time, textbook_->get_next_dispatch_time(last_phase)) : time;
  }

  bool is_idle() const override {
    return Scheduler::is_idle() && (!textbook_ || textbook_->is_empty());
  }

 private:
  std::unique_ptr<TextbookScheduler> textbook_;
};

}  // namespace keel::qos
