#include "data_plane/client/engine.h"

#include <algorithm>

#include "data_plane/client/block_cipher.h"
#include "data_plane/client/volume.h"

namespace keel::client {
namespace {

constexpr unsigned kHoldersPerPollMax = 128;
constexpr unsigned kTightestStepScale = 2;

class PollingEngine final : public Engine {
 public:
  PollingEngine(io::Network& network, const EngineOptions& options) : context_(network, options) {
    if (options.core_group != nullptr)
      options.core_group->add_core(options.core_index, context_, options.wake);
  }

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
    if (context_.core_group != nullptr) has_worked |= receive_from_cores(now);
    while (!context_.woken_pipelines.empty()) {
      RequestPipeline& pipeline = take_front(context_.woken_pipelines);
      context_.woken_pipelines.empty() ? pipeline.issue_or_schedule_slice()
                                       : pipeline.schedule_next_slice();
    }
    has_worked |= run_holders();
    schedule_issue_job();
    has_worked |= context_.core.run_jobs();
    for (MailboxOwner& owner : context_.mailbox_owners) owner.send_batch();
    busy_poll_time_ = has_worked ? now : kNever;
    return has_worked;
  }

  TimePoint get_next_deadline() const override {
    if (!context_.woken_pipelines.empty() || !context_.holders.runnable.empty() ||
        std::ranges::any_of(context_.mailbox_owners, &MailboxOwner::has_mailbox_work)) {
      return kImmediately;
    }
    return std::min(context_.core.get_next_deadline(), context_.scheduler.get_next_dispatch_time());
  }

 private:
  bool receive_from_cores(TimePoint now) {
    measure_load(now);
    bool has_worked = context_.core_group->run_calls(context_.core_index);
    for (MailboxOwner& owner : context_.mailbox_owners) has_worked |= owner.receive_batch();
    return has_worked;
  }

  // A poll that had work lasts until the next one, because the driver does not block after it.
  void measure_load(TimePoint now) {
    busy_time_ += now - std::min(busy_poll_time_, now);
    if (now < load_start_time_ + CoreGroup::kLoadInterval) return;
    const std::chrono::duration<float> length = now - std::exchange(load_start_time_, now);
    const CoreGroup::Load load{busy_time_ / length, std::exchange(context_.own_cost, {}) / length};
    context_.core_group->publish_load(context_.core_index, load, std::exchange(busy_time_, {}),
                                      now);
  }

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
    // Each step ends with a send to each shard, so short steps make a burst cost more. A long one
    // must not delay a tighter tier. See journal/main-job-tail.md.
    tightest_tier_.record(priority, now);
    const bool is_tightest = priority != qos::Priority::kBulk && priority == tightest_tier_.get();
    const Duration cost_max = (is_tightest ? kTightestStepScale : context_.core.get_step_scale()) *
                              qos::CoreScheduler::kStepCost;
    Duration cost{};
    while (cost < cost_max && scheduler.get_first_priority(now) == priority) {
      qos::ScheduledRequest* slice = scheduler.dispatch_starved(now);
      if (slice == nullptr) slice = scheduler.dispatch_conforming(now);
      if (slice == nullptr) slice = scheduler.dispatch(now);
      if (slice == nullptr) break;
      cost += slice->cost;
      static_cast<SliceSource*>(slice)->issue_slice();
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
  qos::RecentPriority tightest_tier_{rpc::kSweepInterval};
  TimePoint busy_poll_time_ = kNever;  // Of the last poll, if that had work.
  TimePoint load_start_time_;
  Duration busy_time_{};  // Since load_start_time_.
};

}  // namespace

EngineContext::EngineContext(io::Network& network, const EngineOptions& options)
    : buffer_pool(options.preallocated_bytes),
      connection_pool(network, core, buffer_pool,
                      {.random_seed = options.random_seed,
                       .ping_timeout = options.ping_timeout,
                       .skips_backoff = options.skips_backoff,
                       .on_version_mismatch = options.on_version_mismatch,
                       .edit_request = options.edit_request}),
      holders{.connection_pool = connection_pool, .buffer_pool = buffer_pool},
      core_group(options.core_group),
      core_index(options.core_index) {}

EngineContext::~EngineContext() = default;

std::unique_ptr<Engine> create_engine(io::Network& network, const EngineOptions& options) {
  return std::make_unique<PollingEngine>(network, options);
}

}  // namespace keel::client
