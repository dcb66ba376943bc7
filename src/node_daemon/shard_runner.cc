#include "node_daemon/shard_runner.h"

#include <fmt/format.h>

#include "keel/status.h"
#include "logging/log.h"
#include "media/file_device.h"
#include "media/ram_device.h"
#include "node_daemon/foreign_data.h"
#include "node_daemon/random.h"
#include "reactor/socket_setup.h"

namespace keel::node_daemon {
namespace {

constexpr std::size_t kPreallocatedBufferBytes = std::size_t{16} << 20;

}  // namespace

ShardRunner::ShardRunner(reactor::Reactor& reactor, const NodeConfig& node,
                         const ShardConfig& shard, ShardResources resources)
    : reactor_(reactor),
      node_(node),
      resources_(std::move(resources)),
      port_reservation_(reactor::reserve_tcp_port(shard.endpoint)),
      endpoint_{shard.endpoint.address, reactor::get_local_port(port_reservation_)},
      buffer_pool_(kPreallocatedBufferBytes) {
  reject_foreign_data(shard.path);
  open_store(false);
}

ShardRunner::~ShardRunner() { close_store(); }

void ShardRunner::request_report(std::promise<ShardReport> promise) {
  report_promise_ = std::move(promise);
  if (store_ == nullptr) send_report();
}

void ShardRunner::apply_directive(const control::StoreDirective& directive,
                                  std::uint64_t reported_generation) {
  // The store may have been quarantined or formatted since the report.
  if (store_ == nullptr || store_->get_status() != store::StoreStatus::kReady ||
      store_->get_store_id() != directive.store_id) {
    return;
  }
  if (directive.is_refused) {
    quarantine_store("the controller refused it: " + directive.refusal_reason);
    return;
  }
  needs_inventory_ = directive.needs_inventory;
  if (!first_accepted_generation_) first_accepted_generation_ = reported_generation;
  if (reported_generation == *first_accepted_generation_) return;
  if (shard_ == nullptr && !directive.may_start_serving) return;

  if (shard_ == nullptr) start_serving(directive.recovery_budget);
  shard_->set_recovery_budget(directive.recovery_budget);
  recovery_budget_ = directive.recovery_budget;
  shard_->set_witness_space(directive.witness_space_bytes);
  if (directive.members) {
    shard_->reconcile_members(*directive.members);
  }
}

bool ShardRunner::poll(TimePoint now) {
  const bool has_worked = shard_ != nullptr ? shard_->poll(now) : store_->poll(now);
  const store::StoreStatus status = store_->get_status();
  if (status == store::StoreStatus::kOpening) return has_worked;
  if (status == store::StoreStatus::kReady) {
    is_formatting_ = false;
    device_->set_latency_sensitive(shard_ != nullptr && shard_->is_protecting());
    return advance_report() || has_worked;
  }
  if (status == store::StoreStatus::kDamaged && !is_formatting_) {
    quarantine_store("it is damaged: " + store_->get_error());
    return true;
  }
  const std::string_view remedy =
      status == store::StoreStatus::kUnsupported
          ? "it is unchanged; check the path, or run the version of Keel that wrote it"
          : "check the device and its free space, then restart the node";
  throw Error(StatusCode::kInternal,
              fmt::format("cannot use the store at {}: {}; {}",
                          resources_.device_options.path.native(), store_->get_error(), remedy));
}

TimePoint ShardRunner::get_next_deadline() const {
  return shard_ != nullptr ? shard_->get_next_deadline() : store_->get_next_deadline();
}

void ShardRunner::open_store(bool is_format_forced) {
  device_ = node_.media == MediaKind::kFile
                ? media::open_file_device(reactor_, resources_.device_options)
                : media::open_ram_device(reactor_, resources_.device_options);
  if (node_.device_profile) device_ = apply_profile(std::move(device_), *node_.device_profile);
  store_ = store::open_store(*device_, buffer_pool_,
                             {.new_store_id = generate_random<StoreId>(),
                              .new_log_salt = generate_random<std::uint64_t>(),
                              .is_format_forced = is_format_forced,
                              .map_cache_bytes = node_.map_cache_bytes});
  is_formatting_ = is_format_forced;
  reactor_.add_poller(*device_);
  reactor_.add_poller(*this);
}

void ShardRunner::close_store() {
  if (device_ == nullptr) return;
  reactor_.remove_poller(*this);
  reactor_.remove_poller(*device_);
  shard_.reset();
  device_.reset();  // Before the store, whose requests the kernel may still be serving.
  store_.reset();
  first_accepted_generation_.reset();
  report_commit_index_.reset();
}

void ShardRunner::quarantine_store(std::string_view reason) {
  logging::log_error(
      "the store is quarantined: it stays unchanged until the controller confirms that other nodes "
      "have all its data. To discard it now, stop the node and remove the file or zero the "
      "device's first 1 MiB",
      {{"path", resources_.device_options.path.native()}, {"reason", reason}});
  close_store();
  if (report_promise_) send_report();
}

void ShardRunner::format_quarantined_store() {
  if (store_ != nullptr) return;
  logging::log_warning("formatting the quarantined store; its members are rebuilt from other nodes",
                       {{"path", resources_.device_options.path.native()}});
  open_store(true);
}

void ShardRunner::start_serving(const node::RecoveryBudget& recovery_budget) {
  shard_ =
      node::create_shard(reactor_.listen_tcp(endpoint_).listener, reactor_, *store_, buffer_pool_,
                         {.cluster_secret = node_.cluster_secret,
                          .random_seed = generate_random<wire::Digest>(),
                          .cost_model = resources_.cost_model,
                          .recovery_budget = recovery_budget,
                          .scrub_interval = node_.scrub_interval});
  logging::log_info("serving a store", {{"path", resources_.device_options.path.native()},
                                        {"endpoint", to_string(endpoint_)},
                                        {"store_id", store_->get_store_id()},
                                        {"generation", store_->get_generation()},
                                        {"capacity_iops", build_report().heartbeat.capacity_iops}});
}

bool ShardRunner::advance_report() {
  if (!report_promise_) return false;
  if (first_accepted_generation_ && !report_commit_index_) {
    store_->set_generation(store_->get_generation() + 1);
    report_commit_index_ = store_->request_commit();
    return true;
  }
  if (report_commit_index_ && store_->get_durable_index() < *report_commit_index_) return false;
  send_report();
  return true;
}

void ShardRunner::send_report() {
  ShardReport report = build_report();
  if (shard_ != nullptr) report.heartbeat.demand = shard_->measure_demand();
  if (store_ != nullptr && needs_inventory_)
    report.inventory = {store_->get_store_id(), node::list_inventory(*store_)};
  report_promise_->set_value(std::move(report));
  report_promise_.reset();
  report_commit_index_.reset();
}

ShardReport ShardRunner::build_report() const {
  if (store_ == nullptr) return {.heartbeat = {.endpoint = endpoint_}, .is_quarantined = true};
  const store::StoreUsage usage = store_->get_usage();
  return {
      .heartbeat =
          {
              .store_id = store_->get_store_id(),
              .generation = store_->get_generation(),
              .endpoint = endpoint_,
              .capacity_iops = resources_.capacity_iops,
              .replica_cost_percent = resources_.cost_model.get_replica_cost_percent(),
              .capacity_bytes = usage.capacity_block_count * kBlockBytes,
              .used_bytes = (usage.capacity_block_count - usage.free_block_count) * kBlockBytes,
              .reconciled_revision = store_->get_reconciled_revision(),
              .statistics = shard_ != nullptr ? shard_->get_statistics() : node::ShardStatistics{},
              .overcommitted_iops = resources_.overcommitted_iops,
          },
      .is_serving = shard_ != nullptr,
      .recovery_budget = recovery_budget_};
}

}  // namespace keel::node_daemon
