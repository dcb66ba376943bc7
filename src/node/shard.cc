#include "node/shard.h"

#include <algorithm>
#include <map>

#include "base/step_rotation.h"
#include "node/client_connection.h"
#include "node/media_monitor.h"
#include "node/scrubber.h"

namespace keel::node {
namespace {

constexpr unsigned kAcceptsPerPollMax = 2;
// Input that is older than a few steps take is a backlog.
constexpr Duration kInputAgeMax = 500us;
// Consecutive steps that drain the sockets. A client that never stops sending must not get them
// all.
constexpr unsigned kDrainStepCountMax = 4;
// Consecutive steps that send. Pings cause output without any dispatch, so it may never end.
constexpr unsigned kFlushStepCountMax = 16;
constexpr unsigned kTimersPerPollMax = 16;
// Bulk work gets a further step for each this many system calls with priority, so it cannot starve.
constexpr unsigned kPriorityCallsPerStep = 3;

constexpr qos::FlowPolicy kHandshakePolicy{
    .base_iops = 2000, .settings = {.reservation_iops = 2000, .limit_iops = 20'000, .weight = 16}};

// A limit that equals the reservation must still leave a margin for it. Margin and credit together
// keep every second within 1.05 times the limit.
constexpr double kRecoveryLimitMargin = 1.02;
constexpr Duration kRecoveryLimitCredit = 15ms;

// Holders send no reads to slow media, so only the shard's own show whether it has recovered.
constexpr Duration kSlowMediaProbeInterval = 50ms;

class PollingShard final : public Shard, private io::SocketObserver {
 public:
  PollingShard(std::unique_ptr<io::Listener> listener, io::Network& network, store::Store& store,
               BufferPool& buffer_pool, const ShardOptions& options)
      : context_(network, store, buffer_pool, options),
        listener_(std::move(listener)),
        scrubber_(context_),
        media_monitor_(options.slow_media_threshold,
                       options.cost_model.saturation_cost + options.cost_model.batching_cost) {
    listener_->set_observer(*this);
    set_policy(context_.handshake_flow, kHandshakePolicy);
    set_recovery_budget(options.recovery_budget);
  }

  // Replies leave before new requests are read, and the store commits the new writes as one group.
  bool poll(TimePoint now) override {
    context_.timers.set_time(now);
    bool has_worked = context_.store.poll_requests(now);
    if (context_.store.get_status() != store::StoreStatus::kReady) return close_connections();
    has_worked |= context_.dispatcher.complete_commits();
    unsigned priority_call_count = context_.connections.flush_priority(now);
    priority_call_count += context_.connections.receive_priority(now);
    has_worked |= priority_call_count > 0;
    has_worked |= is_protecting() ? run_bulk_steps(priority_call_count, now) : run_bulk_work(now);
    has_worked |= context_.store.poll_requests(now);
    check_media(now);
    return has_worked;
  }

  TimePoint get_next_deadline() const override {
    if (context_.store.get_status() != store::StoreStatus::kReady) {
      return listener_ ? kImmediately : kNever;
    }
    if (is_listener_readable_) return kImmediately;
    return std::min({context_.store.get_next_deadline(), context_.timers.get_next_deadline(),
                     context_.dispatcher.get_next_deadline(), media_monitor_.get_next_deadline(),
                     context_.connections.get_next_deadline()});
  }

  void reconcile_members(const MemberList& list) override { context_.members.reconcile(list); }

  std::vector<qos::LeaseUsage> take_usage() override { return context_.members.take_usage(); }
  void restrict_lease(const qos::LeaseRestriction& lease) override {
    context_.members.restrict_lease(lease);
  }

  void set_recovery_budget(const RecoveryBudget& budget) override {
    const double reservation_iops = static_cast<double>(budget.reservation_iops);
    const double limit_iops =
        std::max(static_cast<double>(budget.limit_iops), kRecoveryLimitMargin * reservation_iops);
    context_.pull_pacer.set_rate(limit_iops);
    set_policy(context_.recovery_flow,
               {.base_iops = reservation_iops,
                .settings = {.reservation_iops = budget.reservation_iops,
                             .limit_bytes_per_second =
                                 static_cast<std::uint64_t>(limit_iops * kBlockBytes)},
                .limit_credit = kRecoveryLimitCredit});
  }

  void set_witness_space(std::uint64_t size_bytes) override {
    context_.members.set_witness_space(size_bytes);
  }

  bool is_protecting() const override { return context_.dispatcher.is_protecting(); }

  ShardStatistics get_statistics() const override {
    ShardStatistics statistics = context_.statistics;
    statistics.time_us = context_.timers.get_time().time_since_epoch() / 1us;
    statistics.corrupt_page_count = context_.store.get_corrupt_page_count();
    statistics.corrupt_member_ids = context_.members.list_corrupt_members();
    statistics.member_sizes = context_.members.sum_member_sizes();
    return statistics;
  }

  ReservedDemand measure_demand() override { return context_.members.measure_demand(); }

 private:
  void on_readable() override { is_listener_readable_ = true; }

  bool run_bulk_work(TimePoint now) {
    bool has_worked = context_.connections.flush(now);
    has_worked |= accept_connections();
    has_worked |= context_.connections.receive(now);
    has_worked |= context_.timers.run_due_timers(kTimersPerPollMax);
    has_worked |= context_.dispatcher.run_tasks();
    // Two slices, so that a checkpoint keeps up with the writes of a long iteration.
    has_worked |= context_.store.poll(now);
    return context_.store.poll(now) || has_worked;
  }

  // A priority request that has just arrived reaches the device first, unless the previous
  // iteration has postponed the steps already.
  bool run_bulk_steps(unsigned priority_call_count, TimePoint now) {
    const bool may_postpone = due_step_count_ == 0;
    due_step_count_ = std::max(due_step_count_, 1U) + priority_call_count / kPriorityCallsPerStep;
    if (may_postpone && context_.dispatcher.get_priority_time() == now) return false;
    bool has_worked = false;
    for (unsigned count = std::exchange(due_step_count_, 0); count > 0 && run_bulk_step(now);
         --count) {
      has_worked = true;
    }
    return has_worked;
  }

  // The short device queue is refilled in every other step. Output that is due goes before other
  // work, and a long run of it stops the refills, so that the backlog stays in the scheduler.
  bool run_bulk_step(TimePoint now) {
    if (context_.store.get_status() != store::StoreStatus::kReady) return false;
    if (drain_sockets(now)) return true;
    const auto run_tasks = [&] { return context_.dispatcher.run_tasks(); };
    has_refilled_ = !has_refilled_ && flush_step_count_ <= 1 && run_tasks();
    if (has_refilled_) return true;
    const bool has_flushed = flush_step_count_ < kFlushStepCountMax &&
                             context_.connections.flush_step(now, /*is_idle=*/false);
    flush_step_count_ = has_flushed ? flush_step_count_ + 1 : 0;
    return has_flushed ||
           steps_.run_next_step(
               [&] { return context_.connections.receive_step(now); }, run_tasks,
               [&] { return context_.store.poll(now); }, [&] { return accept_connections(); },
               [&] { return context_.timers.run_due_timers(kTimersPerPollMax); }) ||
           context_.connections.flush_step(now, /*is_idle=*/true);
  }

  // The other steps can dispatch several times what one receives. If the core is the bottleneck,
  // the queue would then be in the sockets, in arrival order. See journal/reservable-iops.md.
  bool drain_sockets(TimePoint now) {
    const bool has_received = drain_step_count_ < kDrainStepCountMax &&
                              context_.connections.get_input_age(now) > kInputAgeMax &&
                              context_.connections.receive_step(now);
    drain_step_count_ = has_received ? drain_step_count_ + 1 : 0;
    return has_received;
  }

  void set_policy(qos::Flow& flow, const qos::FlowPolicy& policy) {
    context_.dispatcher.get_scheduler().set_policy(flow, policy, context_.timers.get_time());
  }

  void check_media(TimePoint now) {
    context_.media_flags = media_monitor_.check(context_.store.get_oldest_request_time(), now);
    if (context_.media_flags != 0)
      context_.timers.schedule(probe_timer_, now + kSlowMediaProbeInterval);
  }

  bool accept_connections() {
    if (!std::exchange(is_listener_readable_, false)) return false;
    for (unsigned count = 0; count < kAcceptsPerPollMax; ++count) {
      auto socket = listener_->accept();
      if (!socket) break;
      const std::uint64_t number = ++accepted_count_;
      connections_.try_emplace(number, context_, router_, std::move(socket),
                               wire::derive_challenge(context_.options.random_seed, number),
                               [this, number] { connections_.erase(number); });
    }
    return true;
  }

  // A failed store completes nothing, so its clients should fail over at once.
  bool close_connections() {
    listener_.reset();
    connections_.clear();
    return false;
  }

  ShardContext context_;
  RequestRouter router_;
  std::unique_ptr<io::Listener> listener_;
  bool is_listener_readable_ = false;
  std::uint64_t accepted_count_ = 0;
  std::map<std::uint64_t, ClientConnection> connections_;
  Scrubber scrubber_;
  MediaMonitor media_monitor_;
  StepRotation steps_;
  unsigned drain_step_count_ = 0;  // Since the last step of another kind.
  bool has_refilled_ = false;      // In the previous step.
  unsigned flush_step_count_ = 0;  // Since the last step of the rotation.
  unsigned due_step_count_ = 0;    // Postponed by the previous iteration.
  Timer probe_timer_{[this] { context_.store.probe_device(); }};
};

}  // namespace

std::unique_ptr<Shard> create_shard(std::unique_ptr<io::Listener> listener, io::Network& network,
                                    store::Store& store, BufferPool& buffer_pool,
                                    const ShardOptions& options) {
  return std::make_unique<PollingShard>(std::move(listener), network, store, buffer_pool, options);
}

}  // namespace keel::node
