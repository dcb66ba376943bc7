#include "node/shard_runner.h"

#include <fmt/format.h>

#include "common/logging/log.h"
#include "common/reactor/busy_time.h"
#include "common/reactor/socket_setup.h"
#include "data_plane/shard/inventory.h"
#include "keel/status.h"
#include "node/shard_device.h"

namespace keel::node {
namespace {

using api::OfflineCause;

constexpr std::size_t kPreallocatedBufferBytes = std::size_t{16} << 20;
// The delay before a failed device is opened again doubles with each failure, until the store has
// stayed open for kRetryDelayMax.
constexpr Duration kRetryDelayMin = 1s;
constexpr Duration kRetryDelayMax = 1min;
constexpr std::size_t kSurveyedMembersPerPoll = 8;
// A controller writes a heartbeat's pages before it answers, 50 members in a transaction. With 256
// shards and 256 snapshots of each member, they take about 10 MiB.
constexpr std::size_t kNodeInventoryWeight = 400;
constexpr std::size_t kShardInventoryWeightMin = 16;

void add_survey(const shard::MemberSurvey& survey, ShardReport& report) {
  api::StoreHeartbeat& heartbeat = report.heartbeat;
  survey.fill_statistics(heartbeat.statistics);
  heartbeat.demand = shard::estimate_demand(survey.activities, survey.activity_interval);
  report.allocations.reserve(survey.replica_sizes.size());
  for (const auto& [member_id, allocated_bytes] : survey.replica_sizes)
    report.allocations.push_back({heartbeat.store_id, member_id, allocated_bytes});
}

}  // namespace

ShardRunner::ShardRunner(reactor::Reactor& reactor, const NodeConfig& node,
                         std::uint32_t shard_index, const ShardNetwork& network,
                         ResourcePlanner& planner)
    : reactor_(reactor),
      node_(node),
      shard_index_(shard_index),
      path_(node.shards[shard_index].path.native()),
      network_(network),
      planner_(planner),
      port_reservation_(reactor::reserve_tcp_port(node.shards[shard_index].endpoint)),
      endpoint_{node.shards[shard_index].endpoint.address,
                reactor::get_local_port(port_reservation_)},
      buffer_pool_(kPreallocatedBufferBytes) {}

ShardRunner::~ShardRunner() { close_store(); }

ShardReport ShardRunner::build_opening_report() const {
  return {.offline = api::OfflineShard{
              shard_index_, OfflineCause::kFailed, endpoint_,
              fmt::format("the store at {} is still being opened; check its device", path_)}};
}

void ShardRunner::request_report(std::promise<ShardReport> promise) {
  report_promise_ = std::move(promise);
  if (!offline_) return;
  send_report();
  if (BootClock::now() >= retry_time_) open_store(Formatting::kNever);
}

void ShardRunner::apply_offline_reply(const api::HeartbeatReply& reply) {
  if (!offline_) return;
  if (offline_->cause == OfflineCause::kQuarantined && reply.may_format_quarantined)
    return open_store(Formatting::kIfQuarantined);
  if (offline_->cause != OfflineCause::kBlank) return;
  if (reply.may_format_blank) return open_store(Formatting::kIfBlank);
  if (!std::exchange(has_logged_missing_store_, true))
    logging::log_error("the store is missing",
                       {{"shard", shard_index_}, {"error", offline_->reason}});
}

void ShardRunner::apply_directive(const api::StoreDirective& directive,
                                  std::uint64_t reported_generation) {
  // The store may have been closed or replaced since the report.
  if (store_ == nullptr || store_->get_status() != store::StoreStatus::kReady ||
      store_->get_store_id() != directive.store_id ||
      store_->get_generation() < reported_generation) {
    return;
  }
  if (directive.is_refused) {
    quarantine_store("the controller refused it: " + directive.refusal_reason);
    return;
  }
  inventory_cursor_.reset();
  if (directive.needs_inventory) inventory_cursor_ = directive.inventory_cursor;
  next_generation_ = directive.next_generation;
  if (shard_ == nullptr && !directive.may_start_serving) return;

  if (shard_ == nullptr) start_serving(directive);
  shard_->set_feature_level(directive.feature_level);
  shard_->set_recovery_budget(directive.recovery_budget);
  recovery_budget_ = directive.recovery_budget;
  shard_->set_witness_space(directive.witness_space_bytes);
  shard_->set_queried_volumes(directive.queried_volume_ids);
  if (directive.members) {
    shard_->reconcile_members(*directive.members);
  }
}

bool ShardRunner::poll(TimePoint now) {
  const bool has_worked = shard_ != nullptr ? shard_->poll(now) : store_->poll(now);
  const store::StoreStatus status = store_->get_status();
  if (status == store::StoreStatus::kOpening) return has_worked;
  if (formatting_ == Formatting::kIfQuarantined && describe_store() == quarantined_store_) {
    logging::log_warning(
        "formatting the quarantined store; its members are rebuilt from other nodes",
        {{"path", path_}});
    close_store();
    open_store(Formatting::kIfPresent);
    return true;
  }
  if (status == store::StoreStatus::kReady) {
    formatting_ = Formatting::kNever;
    if (now > retry_time_ + kRetryDelayMax) retry_delay_ = {};
    device_->set_latency_sensitive(shard_ != nullptr && shard_->is_protecting());
    return advance_report() || has_worked;
  }
  if (status == store::StoreStatus::kDamaged && formatting_ != Formatting::kIfPresent) {
    quarantine_store("it is damaged: " + store_->get_error());
    return true;
  }
  fail_shard(status == store::StoreStatus::kUnsupported
                 ? store_->get_error() +
                       "; it is unchanged; check the path, or run the version of Keel that wrote it"
                 : store_->get_error() + "; check the device and its free space");
  return true;
}

TimePoint ShardRunner::get_next_deadline() const {
  if (survey_.next_member_id != MemberId{}) return kImmediately;
  return shard_ != nullptr ? shard_->get_next_deadline() : store_->get_next_deadline();
}

void ShardRunner::open_store(Formatting formatting) {
  formatting_ = formatting;
  try {
    if (!has_store(node_, path_) && formatting != Formatting::kIfBlank) {
      retry_time_ = kImmediately;
      return set_offline(
          OfflineCause::kBlank,
          fmt::format("{} holds no store; mount its disk or, if the data is lost, run `keel node "
                      "format --shard {}` on the node",
                      path_, shard_index_));
    }
    resources_ = planner_.determine_resources(shard_index_);
    device_ = std::make_unique<media::MonitoredDevice>(
        open_device(reactor_, node_, resources_.device_options), resources_.device_model);
  } catch (const std::exception& error) {
    return fail_shard(error.what());
  }
  store::StoreOptions options = make_store_options(node_, formatting == Formatting::kIfPresent);
  options.chunk_source = &chunk_thread_.emplace(resources_.device_options.background_cpus);
  store_ = store::open_store(*device_, buffer_pool_, options);
  offline_.reset();
  retry_time_ = BootClock::now();
  has_logged_missing_store_ = false;
  reactor_.add_poller(*device_);
  reactor_.add_poller(*this);
}

void ShardRunner::close_store() {
  if (device_ == nullptr) return;
  reactor_.remove_poller(*this);
  reactor_.remove_poller(*device_);
  shard_.reset();
  // The device closes first, because the kernel may still be serving the store's requests.
  device_.reset();
  store_.reset();
  next_generation_ = 0;
  inventory_cursor_.reset();
  survey_ = {};
  report_commit_index_.reset();
}

void ShardRunner::set_offline(OfflineCause cause, std::string reason) {
  close_store();
  resources_ = {};
  offline_ = {shard_index_, cause, endpoint_, std::move(reason)};
  if (report_promise_) send_report();
}

std::string ShardRunner::describe_store() const {
  if (store_->get_status() != store::StoreStatus::kReady) return store_->get_error();
  return fmt::format("store_id={} generation={}", to_integer(store_->get_store_id()),
                     store_->get_generation());
}

void ShardRunner::quarantine_store(std::string_view reason) {
  logging::log_error(
      "the store is quarantined: it stays unchanged until the controller confirms that other nodes "
      "have all its data. To discard it now, stop the node, remove the file or zero the device's "
      "first 1 MiB, and run `keel node format`",
      {{"path", path_}, {"reason", reason}});
  retry_time_ = kNever;
  quarantined_store_ = describe_store();
  set_offline(OfflineCause::kQuarantined,
              fmt::format("the store at {} is quarantined, because {}", path_, reason));
}

void ShardRunner::fail_shard(std::string_view reason) {
  std::string message = fmt::format("cannot use the store at {}: {}", path_, reason);
  if (!offline_ || offline_->reason != message) {
    logging::log_error("the shard has failed, and is retried",
                       {{"shard", shard_index_}, {"error", message}});
  }
  retry_delay_ = std::clamp(2 * retry_delay_, kRetryDelayMin, kRetryDelayMax);
  retry_time_ = BootClock::now() + retry_delay_;
  set_offline(OfflineCause::kFailed, std::move(message));
}

void ShardRunner::start_serving(const api::StoreDirective& directive) {
  shard_ =
      shard::create_shard(network_.listen(reactor_, endpoint_), reactor_, *store_, buffer_pool_,
                          {.node_key = directive.node_key,
                           .cost_model = resources_.cost_model,
                           .recovery_budget = directive.recovery_budget,
                           .scrub_interval = node_.scrub_interval});
  logging::log_info("serving a store", {{"path", path_},
                                        {"endpoint", to_string(endpoint_)},
                                        {"store_id", store_->get_store_id()},
                                        {"generation", store_->get_generation()},
                                        {"capacity_iops", build_report().heartbeat.capacity_iops}});
}

bool ShardRunner::advance_report() {
  if (!report_promise_) return false;
  if (next_generation_ > store_->get_generation()) {
    durable_generation_ = get_durable_generation();
    store_->set_generation(next_generation_);
    report_commit_index_ = store_->request_commit();
    return true;
  }
  // A report with the previous generation still counts as hung, but names the cause.
  if (get_durable_generation() != store_->get_generation() && !device_->is_waiting_for_space())
    return false;
  if (shard_ != nullptr) shard_->advance_survey(survey_, kSurveyedMembersPerPoll);
  if (shard_ == nullptr || survey_.is_complete) send_report();
  return true;
}

void ShardRunner::send_report() {
  ShardReport report = build_report();
  const bool is_slow = report.heartbeat.has_slow_device;
  if (!std::exchange(has_logged_slow_device_, is_slow) && is_slow) {
    logging::log_warning("the device is several times slower than at its calibration; check it",
                         {{"path", path_}});
  }
  if (shard_ != nullptr) add_survey(std::exchange(survey_, {}), report);
  if (inventory_cursor_) {
    shard::InventoryPage page = shard::list_inventory(
        *store_, inventory_cursor_->first_member_id,
        std::max(kNodeInventoryWeight / node_.shards.size(), kShardInventoryWeightMin));
    report.inventory = {store_->get_store_id(), std::move(page.entries), *inventory_cursor_,
                        page.next_member_id};
  }
  report_promise_->set_value(std::move(report));
  report_promise_.reset();
}

std::uint64_t ShardRunner::get_durable_generation() const {
  const bool is_committing =
      report_commit_index_ && store_->get_durable_index() < *report_commit_index_;
  return is_committing ? durable_generation_ : store_->get_generation();
}

ShardReport ShardRunner::build_report() const {
  if (offline_) return {.offline = offline_};
  const store::StoreUsage usage = store_->get_usage();
  const ShardResources resources =
      resources_.book_full_store(node_, usage.capacity_block_count)
          .limit_capacity(shard_ != nullptr ? shard_->get_sustained_iops() : std::nullopt);
  // A capacity of 0, from a very slow or full disk, would invalidate the node's whole heartbeat.
  return {
      .heartbeat =
          {
              .store_id = store_->get_store_id(),
              .generation = get_durable_generation(),
              .endpoint = endpoint_,
              .capacity_iops = std::max<std::uint64_t>(resources.capacity_iops, 1),
              .replica_cost_percent = resources_.cost_model.get_replica_cost_percent(),
              .capacity_bytes =
                  std::max<std::uint64_t>(usage.capacity_block_count * kBlockBytes, 1),
              .used_bytes = (usage.capacity_block_count - usage.free_block_count) * kBlockBytes,
              .reconciled_revision = store_->get_reconciled_revision(),
              .statistics = shard_ != nullptr ? shard_->get_statistics() : ShardStatistics{},
              .overcommitted_iops = resources.overcommitted_iops,
              .has_slow_device = device_->is_slow(),
              .is_waiting_for_space =
                  device_->is_waiting_for_space() ? std::optional{true} : std::nullopt,
              .has_failing_device =
                  store_->has_failing_device() ? std::optional{true} : std::nullopt,
          },
      .is_serving = shard_ != nullptr,
      .recovery_budget = recovery_budget_,
      .map_miss_count = store_->get_map_miss_count(),
      .busy_time = reactor::get_thread_busy_time(),
      .network = shard_ != nullptr ? shard_->get_network_statistics() : shard::NetworkStatistics{}};
}

}  // namespace keel::node
