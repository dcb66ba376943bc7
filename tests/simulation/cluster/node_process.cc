#include "simulation/cluster/node_process.h"

#include <algorithm>
#include <utility>

#include "data_plane/shard/inventory.h"
#include "simulation/cluster/observed_store.h"

namespace keel::simulation {

using store::StoreStatus;

// The time between heartbeats until the shard serves.
constexpr Duration kStartupInterval = 50ms;
// Many stores need several pages.
constexpr std::size_t kInventoryPageWeight = 4;

NodeProcess::NodeProcess(Context& context, ControlPlane& control_plane, HostId host,
                         std::uint16_t port, DiskImage& image, const NodeOptions& options,
                         Observer& observer)
    : context_(context),
      control_plane_(control_plane),
      host_(host),
      port_(port),
      image_(image),
      options_(options),
      observer_(observer),
      process_(context.loop, context.draw_clock()),
      interface_(context.network, host),
      heartbeat_{.node_name = options.name,
                 .failure_domain = options.failure_domain,
                 .instance_id = context.random.draw() | 1} {
  process_.add_poller(interface_);
  process_.add_poller(*this);
  open_store(false);
}

NodeProcess::~NodeProcess() { close_store(); }

store::Store* NodeProcess::find_serving_store() const {
  return shard_ && store_->get_status() == StoreStatus::kReady ? store_.get() : nullptr;
}

bool NodeProcess::poll(TimePoint now) {
  if (has_failed_) return false;
  device_->poll(now);
  shard_ ? shard_->poll(now) : store_->poll(now);
  const StoreStatus status = store_->get_status();
  if (status == StoreStatus::kReady) {
    poll_heartbeat(now);
  } else if (status != StoreStatus::kOpening) {
    context_.trace("{}: {}", options_.name, store_->get_error());
    if (status == StoreStatus::kDamaged) {
      context_.record_probe(Probe::kStoreDamaged, host_);
      format_store();
    } else {
      context_.record_probe(Probe::kStoreFailed, host_);
      has_failed_ = true;
      observer_.on_store_failure();
    }
  }
  return true;
}

TimePoint NodeProcess::get_next_deadline() const {
  if (has_failed_) return kNever;
  const bool is_heartbeat_timed =
      !generation_commit_index_ && store_->get_status() == StoreStatus::kReady;
  return std::min({device_->get_next_deadline(),
                   shard_ ? shard_->get_next_deadline() : store_->get_next_deadline(),
                   is_heartbeat_timed ? heartbeat_time_ : kNever});
}

void NodeProcess::open_store(bool is_format_forced) {
  store::StoreOptions store_options = options_.store;
  store_options.new_store_id = StoreId{context_.random.draw() | 1};
  store_options.is_format_forced = is_format_forced;
  store_options.is_unchanged_until_commit = true;
  device_ = std::make_unique<SimulatedDevice>(image_, context_.random.draw(), options_.device);
  store_ = std::make_unique<ObservedStore>(
      context_, host_, store::open_store(*device_, buffer_pool_, store_options));
  context_.record_probe(Probe::kStoreOpening, host_);
}

void NodeProcess::close_store() {
  device_->lose_power();
  shard_.reset();
  device_.reset();
  store_.reset();
  next_generation_ = 0;
  inventory_cursor_.reset();
  generation_commit_index_.reset();
}

void NodeProcess::format_store() {
  close_store();
  observer_.on_format();
  open_store(true);
}

void NodeProcess::poll_heartbeat(TimePoint now) {
  if (now < heartbeat_time_) return;
  if (next_generation_ > store_->get_generation()) {
    store_->set_generation(next_generation_);
    generation_commit_index_ = store_->request_commit();
  }
  if (generation_commit_index_ && store_->get_durable_index() < *generation_commit_index_) return;
  generation_commit_index_.reset();
  const Duration interval = shard_ ? options_.heartbeat_interval : kStartupInterval;
  heartbeat_time_ = now + context_.random.draw_duration(interval * 4 / 5, interval * 6 / 5);
  send_heartbeat();
}

void NodeProcess::send_heartbeat() {
  const store::StoreUsage usage = store_->get_usage();
  const std::uint64_t generation = store_->get_generation();
  ++heartbeat_.heartbeat_number;
  heartbeat_.stores = {{
      .store_id = store_->get_store_id(),
      .generation = generation,
      .endpoint = SimulatedNetwork::get_endpoint(host_, port_),
      .capacity_iops = options_.shard.cost_model.get_capacity_iops(),
      .capacity_bytes = usage.capacity_block_count * kBlockBytes,
      .used_bytes = (usage.capacity_block_count - usage.free_block_count) * kBlockBytes,
      .reconciled_revision = store_->get_reconciled_revision(),
      .statistics = shard_ ? shard_->get_statistics() : ShardStatistics{},
  }};
  if (shard_) {
    shard::MemberSurvey survey;
    shard_->advance_survey(survey, SIZE_MAX);
    survey.fill_statistics(heartbeat_.stores[0].statistics);
  }
  heartbeat_.inventories.clear();
  if (inventory_cursor_) {
    shard::InventoryPage page =
        shard::list_inventory(*store_, inventory_cursor_->first_member_id, kInventoryPageWeight);
    heartbeat_.inventories = {
        {store_->get_store_id(), std::move(page.entries), *inventory_cursor_, page.next_member_id}};
  }
  heartbeat_.offline_shards.clear();
  if (is_unmounted_) {
    heartbeat_.offline_shards = {{.endpoint = heartbeat_.stores[0].endpoint}};
    heartbeat_.stores.clear();
  }
  // The daemon gives up on a call before it makes the next one.
  control_plane_.send_heartbeat(
      {host_, process_.get_poster()}, heartbeat_,
      [this, generation, number = heartbeat_.heartbeat_number](const api::HeartbeatReply& reply) {
        if (reply.may_format_blank)
          context_.report_violation(
              fmt::format("store lost: {} may format its mount point", options_.name));
        if (number == heartbeat_.heartbeat_number && !reply.stores.empty())
          apply_directive(reply.stores.at(0), generation);
      });
}

void NodeProcess::apply_directive(const api::StoreDirective& directive,
                                  std::uint64_t reported_generation) {
  if (store_->get_status() != StoreStatus::kReady || store_->get_store_id() != directive.store_id) {
    return;
  }
  if (directive.is_refused) {
    context_.trace("{}: store refused: {}", options_.name, directive.refusal_reason);
    context_.record_probe(Probe::kStoreRefused, host_);
    return format_store();
  }
  inventory_cursor_.reset();
  if (directive.needs_inventory) inventory_cursor_ = directive.inventory_cursor;
  if (std::exchange(next_generation_, directive.next_generation) == 0)
    heartbeat_time_ = kImmediately;
  if (!shard_ && !directive.may_start_serving) return;
  if (!shard_) {
    shard::ShardOptions shard_options = options_.shard;
    shard_options.node_key = directive.node_key;
    shard_options.recovery_budget = directive.recovery_budget;
    shard_ = shard::create_shard(interface_.listen(port_), interface_, *store_, buffer_pool_,
                                 shard_options);
    interface_.handle_reset = [this] {
      if (shard_) shard_->reset_connections();
    };
    context_.trace("{}: serving with generation {}", options_.name, reported_generation);
    context_.record_probe(Probe::kShardStarted, host_);
    observer_.on_serving(directive.store_id);
  }
  shard_->set_recovery_budget(directive.recovery_budget);
  shard_->set_witness_space(directive.witness_space_bytes);
  shard_->set_queried_volumes(directive.queried_volume_ids);
  if (directive.members) {
    shard_->reconcile_members(*directive.members);
  }
}

}  // namespace keel::simulation
