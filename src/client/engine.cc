#include "client/engine.h"

#include <algorithm>

#include "base/step_rotation.h"
#include "client/volume.h"

namespace keel::client {
namespace {

// What a priority request may have to wait for. Without such requests, a longer iteration needs
// fewer receive calls for the same replies: see journal/batching.md.
constexpr Duration kIssueCostPerStepMax = 20us;
constexpr Duration kIssueCostPerPollMax = 150us;
// While there are slices to issue, bulk replies collect this long for one receive call.
constexpr Duration kReceiveDelay = 200us;
constexpr unsigned kHoldersPerPollMax = 128;
constexpr unsigned kTimersPerPollMax = 32;

class PollingEngine final : public Engine {
 public:
  PollingEngine(io::Network& network, const EngineOptions& options) : context_(network, options) {}

  std::unique_ptr<AttachedVolume> attach(const wire::Lease& lease, const VolumeOptions& options,
                                         VolumeObserver& observer) override {
    context_.scheduler.set_algorithm(lease.stripes.front().capability.qos.algorithm);
    return std::make_unique<LeasedVolume>(context_, lease, options, observer);
  }

  bool has_priority_input() const override { return context_.connections.has_priority_input(); }
  void skip_bulk_step() override { is_skip_requested_ = true; }

  // Leases rely on this order. What a completion callback submits and what a reply reveals is acted
  // on in the next poll, so with a time that was read after it, even if the process was paused.
  bool poll(TimePoint now) override {
    context_.timers.set_time(now);
    // The application cannot submit, and so learn of a refusal, while its thread is in here.
    if (std::exchange(context_.has_refused_request, false))
      protection_end_ = now + qos::PriorityMeter::kProtectionTime;
    bool has_worked = issue_priority_slices(now);
    if (!is_protecting()) has_worked |= issue_slices(now);
    has_worked |= run_holders();
    has_worked |= context_.connections.flush_priority(now) > 0;
    if (is_protecting()) {
      has_worked |= run_bulk_step(now);
    } else {
      has_worked |= context_.connections.flush(now);
      has_worked |= context_.connections.receive(now);
    }
    has_worked |= context_.connections.receive_priority(now) > 0;
    has_worked |= context_.timers.run_due_timers(kTimersPerPollMax);
    return has_worked;
  }

  TimePoint get_next_deadline() const override {
    if (!context_.woken_pipelines.empty() || !context_.holders.runnable.empty()) {
      return kImmediately;
    }
    return std::min({context_.timers.get_next_deadline(), context_.connections.get_next_deadline(),
                     context_.scheduler.get_next_dispatch_time()});
  }

 private:
  bool is_protecting() const { return context_.timers.get_time() < protection_end_; }

  // Output that is due goes first: a priority request would wait behind it in its connection.
  bool run_bulk_step(TimePoint now) {
    transport::ConnectionSet& connections = context_.connections;
    const bool should_skip = std::exchange(is_skip_requested_, false) || has_priority_input();
    has_skipped_step_ = should_skip && !has_skipped_step_;
    if (has_skipped_step_) return false;
    const auto issue = [&] {
      const bool has_issued = issue_slices(now);
      return run_holders() || has_issued;
    };
    const auto receive_batch = [&] {
      return connections.get_input_age(now) >= kReceiveDelay && connections.receive_step(now);
    };
    return connections.flush_step(now, /*is_idle=*/false) ||
           steps_.run_next_step(issue, receive_batch) || connections.receive_step(now) ||
           connections.flush_step(now, /*is_idle=*/true);
  }

  bool issue_priority_slices(TimePoint now) {
    bool has_issued = false;
    while (!context_.woken_pipelines.empty()) {
      RequestPipeline& pipeline = take_front(context_.woken_pipelines);
      pipeline.schedule_next_slice();
      for (; pipeline.dispatch_priority_slice(); has_issued = true) pipeline.issue_slice();
    }
    if (has_issued) protection_end_ = now + qos::PriorityMeter::kProtectionTime;
    return has_issued;
  }

  bool issue_slices(TimePoint now) {
    const Duration cost_max = is_protecting() ? kIssueCostPerStepMax : kIssueCostPerPollMax;
    Duration cost{};
    while (cost < cost_max) {
      qos::ScheduledRequest* slice = context_.scheduler.dispatch_starved(now);
      if (slice == nullptr) slice = context_.scheduler.dispatch(now);
      if (slice == nullptr) break;
      cost += slice->cost;
      static_cast<RequestPipeline*>(slice)->issue_slice();
    }
    context_.saturation_start = cost < cost_max ? kNever : std::min(context_.saturation_start, now);
    return cost > Duration{};
  }

  bool run_holders() {
    unsigned count = 0;
    for (; count < kHoldersPerPollMax && !context_.holders.runnable.empty(); ++count) {
      take_front(context_.holders.runnable).run();
    }
    return count > 0;
  }

  EngineContext context_;
  TimePoint protection_end_;
  StepRotation steps_;
  bool is_skip_requested_ = false;
  bool has_skipped_step_ = false;
};

}  // namespace

std::unique_ptr<Engine> create_engine(io::Network& network, const EngineOptions& options) {
  return std::make_unique<PollingEngine>(network, options);
}

}  // namespace keel::client
