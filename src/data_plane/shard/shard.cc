#include "data_plane/shard/shard.h"

#include <algorithm>

#include "data_plane/qos/time_scales.h"
#include "data_plane/shard/client_connection.h"
#include "data_plane/shard/media_monitor.h"
#include "data_plane/shard/scrubber.h"

namespace keel::shard {
namespace {

constexpr qos::FlowPolicy kHandshakePolicy{
    .base_iops = 2000, .settings = {.reservation_iops = 2000, .limit_iops = 20'000, .weight = 16}};

// A limit that equals the reservation must still leave a margin for it. Margin and credit together
// keep every second within 1.05 times the limit.
constexpr double kRecoveryLimitMargin = 1.02;

// Returns the blocks per second at which no second exceeds budget.limit_iops, although it can also
// hold the credit and one transfer.
double get_recovery_rate(const RecoveryBudget& budget) {
  const auto limit_iops = static_cast<double>(budget.limit_iops);
  const double block_count = std::max(limit_iops - kChunkBlockCount, limit_iops / 2);
  return std::max<double>(block_count / ((1.0s + qos::kRecoveryCredit) / 1s),
                          kRecoveryLimitMargin * static_cast<double>(budget.reservation_iops));
}

// Holders send no reads to slow media, so only the shard's own show whether it has recovered.
constexpr Duration kSlowMediaProbeInterval = 50ms;

class PollingShard final : public Shard {
 public:
  PollingShard(std::unique_ptr<io::Listener> listener, io::Network& network, store::Store& store,
               BufferPool& buffer_pool, const ShardOptions& options)
      : context_(network, store, buffer_pool, options),
        server_(std::in_place, context_.core, buffer_pool, std::move(listener),
                rpc::Server::Options{.offer = transport::make_offer()},
                [this](rpc::ServerConnection& connection) {
                  return std::make_unique<ClientConnection>(context_, router_, connection);
                }),
        scrubber_(context_),
        media_monitor_(options.slow_media_threshold,
                       options.cost_model.saturation_cost + options.cost_model.batching_cost) {
    set_policy(context_.handshake_flow, kHandshakePolicy);
    set_recovery_budget(options.recovery_budget);
    context_.members.collect_lost_ranges();  // Those of the replayed log.
  }

  // The store commits the writes that a poll has started as one group.
  bool poll(TimePoint now) override {
    if (context_.store.get_status() != store::StoreStatus::kReady) return close_connections();
    context_.dispatcher.get_cost_estimator().advance_time(now);
    if (const std::uint64_t probe_count = server_->get_statistics().probe_count;
        std::exchange(probe_count_, probe_count) != probe_count)
      context_.throttle_monitor.record_probe(now);
    context_.throttle_monitor.record_poll(now);
    bool has_worked = context_.core.run_timers(now);
    has_worked |= context_.store.poll_requests(now);
    if (context_.store.get_status() != store::StoreStatus::kReady) return close_connections();
    has_worked |= context_.dispatcher.complete_commits();
    has_worked |= context_.dispatcher.start_tasks();
    schedule_store_job(now);
    if (context_.core.run_jobs()) {
      has_worked = true;
      if (context_.store.get_status() != store::StoreStatus::kReady) return close_connections();
      context_.dispatcher.start_tasks();
    }
    if (has_worked) context_.store.poll_requests(now);
    check_media(now);
    return has_worked;
  }

  TimePoint get_next_deadline() const override {
    if (context_.store.get_status() != store::StoreStatus::kReady) {
      return server_ ? kImmediately : kNever;
    }
    return std::min({context_.store.get_next_deadline(), context_.core.get_next_deadline(),
                     context_.dispatcher.get_next_deadline(), media_monitor_.get_next_deadline(),
                     context_.throttle_monitor.get_next_deadline()});
  }

  void reconcile_members(const MemberList& list) override { context_.members.reconcile(list); }

  std::vector<qos::LeaseUsage> take_usage() override { return context_.members.take_usage(); }
  void restrict_lease(const qos::LeaseRestriction& lease) override {
    context_.members.restrict_lease(lease);
  }

  void set_recovery_budget(const RecoveryBudget& budget) override {
    const double reservation_iops = static_cast<double>(budget.reservation_iops);
    const double limit_iops = get_recovery_rate(budget);
    context_.forward_limit.set_recovery_rate(limit_iops);
    context_.pull_admission.set_reservation(budget.reservation_iops);
    context_.pull_pacer.set_rate(limit_iops);
    context_.pull_pacer.set_reservation(budget.reservation_iops);
    set_policy(context_.recovery_flow,
               {.base_iops = reservation_iops,
                .settings = {.reservation_iops = budget.reservation_iops,
                             .limit_bytes_per_second =
                                 static_cast<std::uint64_t>(limit_iops * kBlockBytes)},
                .limit_credit = qos::kRecoveryCredit,
                .has_shared_limit = true});
  }

  void set_queried_volumes(std::vector<VolumeId> volume_ids) override {
    queried_volume_ids_ = std::move(volume_ids);
  }

  void set_feature_level(FeatureLevel level) override {
    context_.feature_level = level;
    context_.store.set_feature_level(level);
  }

  void set_witness_space(std::uint64_t size_bytes) override {
    context_.members.set_witness_space(size_bytes);
  }

  void reset_connections() override {
    if (server_) server_->close_connections();
    context_.peer_pool.reset_connections();
  }

  bool is_protecting() const override { return context_.core.has_short_steps(); }
  bool is_member_confirmed(MemberId member_id) const override {
    return context_.members.is_confirmed(member_id);
  }

  ShardStatistics get_statistics() const override {
    ShardStatistics statistics = context_.statistics;
    statistics.time_us = context_.timers.get_time().time_since_epoch() / 1us;
    statistics.corrupt_page_count = context_.store.get_corrupt_page_count();
    for (const VolumeId volume_id : queried_volume_ids_) {
      if (const auto time = context_.members.find_holder_request_time(volume_id)) {
        const std::uint64_t silence_ms = (context_.timers.get_time() - *time) / 1ms;
        statistics.holder_silences.push_back({volume_id, silence_ms});
      }
    }
    return statistics;
  }

  NetworkStatistics get_network_statistics() const override {
    return {server_ ? server_->get_statistics() : rpc::Statistics{},
            context_.peer_pool.get_statistics()};
  }

  std::optional<std::uint64_t> get_sustained_iops() const override {
    return context_.dispatcher.get_cost_estimator().get_sustained_iops();
  }

  void advance_survey(MemberSurvey& survey, std::size_t member_count_max) override {
    context_.members.advance_survey(survey, member_count_max);
  }

 private:
  // On a saturated core, a bulk job waits for the send jobs of all connections, and a checkpoint
  // with one step in each such round ends after the log is full. So while the store delays writes,
  // its job passes the other bulk jobs. See journal/bugs/saturated-core-starves-checkpoint.md.
  void schedule_store_job(TimePoint now) {
    constexpr Duration kWaitMax = 200us;
    constexpr Duration kLead = 1s;
    if (store_job_.is_linked()) {
      if (now >= store_job_deadline_ && context_.store.get_write_delay() > Duration{}) {
        context_.core.schedule(store_job_, qos::Priority::kBulk, -kLead);
        store_job_deadline_ = kNever;
      }
    } else if (context_.store.get_background_deadline() <= now) {
      context_.core.schedule(store_job_, qos::Priority::kBulk);
      store_job_deadline_ = now + kWaitMax;
    }
  }

  Duration run_checkpoint_step() {
    context_.core.end_poll();
    context_.members.get_damage_table().save_new_ranges();
    context_.store.poll(context_.core.get_time());
    context_.members.collect_lost_ranges();
    return qos::CoreScheduler::kStepCost;
  }

  void set_policy(qos::Flow& flow, const qos::FlowPolicy& policy) {
    context_.dispatcher.get_scheduler().set_policy(flow, policy, context_.timers.get_time());
  }

  void check_media(TimePoint now) {
    const wire::ShardStatus media_status =
        media_monitor_.update_status(context_.store.get_oldest_request_time(), now);
    server_->set_status(media_status |
                        (context_.throttle_monitor.is_throttled() ? wire::kStatusSlow : 0));
    if (media_status != 0) context_.timers.schedule(probe_timer_, now + kSlowMediaProbeInterval);
  }

  // A failed store completes nothing, so its clients should fail over at once.
  bool close_connections() {
    server_.reset();
    return false;
  }

  ShardContext context_;
  RequestRouter router_;
  std::optional<rpc::Server> server_;
  std::uint64_t probe_count_ = 0;
  std::vector<VolumeId> queried_volume_ids_;
  Scrubber scrubber_;
  MediaMonitor media_monitor_;
  qos::Job store_job_{[this] { return run_checkpoint_step(); }};
  TimePoint store_job_deadline_;
  Timer probe_timer_{[this] { context_.store.probe_device(); }};
};

}  // namespace

std::unique_ptr<Shard> create_shard(std::unique_ptr<io::Listener> listener, io::Network& network,
                                    store::Store& store, BufferPool& buffer_pool,
                                    const ShardOptions& options) {
  return std::make_unique<PollingShard>(std::move(listener), network, store, buffer_pool, options);
}

}  // namespace keel::shard
