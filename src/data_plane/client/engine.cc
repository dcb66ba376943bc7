#include "data_plane/client/engine.h"

#include <algorithm>

#include "data_plane/client/block_cipher.h"
#include "data_plane/client/volume.h"

namespace keel::client {
namespace {

constexpr unsigned kHoldersPerPollMax = 128;

class PollingEngine final : public Engine {
 public:
  PollingEngine(io::Network& network, const EngineOptions& options) : context_(network, options) {}

  std::unique_ptr<AttachedVolume> attach(const wire::Lease& lease, const VolumeOptions& options,
                                         VolumeObserver& observer) override {
    context_.scheduler.select_algorithm(lease.stripes.front().capability.qos.algorithm);
    return std::make_unique<LeasedVolume>(context_, lease, options, observer);
  }

  qos::CoreScheduler& get_core_scheduler() override { return context_.core; }
  const rpc::Statistics& get_network_statistics() const override {
    return context_.connection_pool.get_statistics();
  }
  void reset_connections() override { context_.connection_pool.reset_connections(); }

  // Leases rely on this order. What a completion callback submits and what a reply reveals is acted
  // on in the next poll, so with a time that was read after it, even if the process was paused.
  bool poll(TimePoint now) override {
    if (const TimePoint deadline = context_.timers.get_next_deadline(); deadline < now)
      context_.stalls.record_stall(now - std::max(deadline, context_.core.get_time()), now);
    bool has_worked = context_.core.run_timers(now);
    while (!context_.woken_pipelines.empty()) {
      RequestPipeline& pipeline = take_front(context_.woken_pipelines);
      context_.woken_pipelines.empty() ? pipeline.issue_or_schedule_slice()
                                       : pipeline.schedule_next_slice();
    }
    has_worked |= run_holders();
    schedule_issue_job();
    return context_.core.run_jobs() || has_worked;
  }

  TimePoint get_next_deadline() const override {
    if (!context_.woken_pipelines.empty() || !context_.holders.runnable.empty()) {
      return kImmediately;
    }
    return std::min(context_.core.get_next_deadline(), context_.scheduler.get_next_dispatch_time());
  }

 private:
  void schedule_issue_job() {
    const TimePoint now = context_.core.get_time();
    // Conforming requests that wait for overdue reservations lend the job their priority.
    if (!context_.scheduler.is_idle() && context_.scheduler.get_next_dispatch_time() <= now)
      context_.core.schedule(issue_job_, context_.scheduler.get_waiting_priority());
  }

  // One step issues slices of one priority, so that their frames need not wait for less urgent
  // ones.
  Duration issue_slices() {
    qos::SelectableScheduler& scheduler = context_.scheduler;
    const TimePoint now = context_.core.get_time();
    const qos::Priority priority = scheduler.get_first_priority(now);
    const Duration cost_max = context_.core.get_step_scale() * qos::CoreScheduler::kStepCost;
    Duration cost{};
    while (cost < cost_max && scheduler.get_first_priority(now) == priority) {
      qos::ScheduledRequest* slice = scheduler.dispatch_starved(now);
      if (slice == nullptr) slice = scheduler.dispatch_conforming(now);
      if (slice == nullptr) slice = scheduler.dispatch(now);
      if (slice == nullptr) break;
      cost += slice->cost;
      static_cast<RequestPipeline*>(slice)->issue_slice();
    }
    run_holders();
    schedule_issue_job();
    context_.saturation_start =
        issue_job_.is_linked() ? std::min(context_.saturation_start, now) : kNever;
    return cost;
  }

  bool run_holders() {
    unsigned count = 0;
    for (; count < kHoldersPerPollMax && !context_.holders.runnable.empty(); ++count) {
      take_front(context_.holders.runnable).send_requests();
    }
    return count > 0;
  }

  EngineContext context_;
  qos::Job issue_job_{[this] { return issue_slices(); }};
};

}  // namespace

std::unique_ptr<Engine> create_engine(io::Network& network, const EngineOptions& options) {
  return std::make_unique<PollingEngine>(network, options);
}

}  // namespace keel::client
