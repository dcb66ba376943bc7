#include "node/heartbeat_thread.h"

#include <algorithm>
#include <random>

#include "common/logging/log.h"
#include "common/reactor/thread.h"
#include "node/random.h"

namespace keel::node {
namespace {

// While a shard waits to serve, heartbeats follow each other after a delay that doubles from this
// value up to the configured interval.
constexpr Duration kStartupDelayMin = 5ms;

}  // namespace

HeartbeatThread::HeartbeatThread(const NodeConfig& node, std::deque<ShardThread>& shards,
                                 const std::vector<unsigned>& cpus)
    : interval_(node.heartbeat_interval),
      shards_(shards),
      client_({.controller_urls = node.controller_access.controller_urls,
               .token = node.controller_access.token,
               .retry_timeout = 0s,
               .ca_file = node.controller_access.ca_file}),
      heartbeat_{.node_name = node.name,
                 .failure_domain = node.failure_domain,
                 .instance_id = generate_random<std::uint64_t>()},
      store_marker_(node),
      effect_revision_file_(node),
      generation_file_(node),
      stop_signal_(stop_request_.get_future()),
      thread_(
          reactor::start_thread_on_cpus("keel-heartbeat", cpus, [this] { send_heartbeats(); })) {}

HeartbeatThread::~HeartbeatThread() {
  stop_request_.set_value();
  client_.cancel_calls();
}

NodeReport HeartbeatThread::get_node_report() const {
  const std::scoped_lock lock(report_mutex_);
  return node_report_;
}

void HeartbeatThread::send_heartbeats() {
  std::minstd_rand random(heartbeat_.instance_id);
  std::uniform_real_distribution jitter(0.8, 1.2);
  Duration startup_delay = kStartupDelayMin;
  Duration delay{};
  while (stop_signal_.wait_for(delay * jitter(random)) == std::future_status::timeout) {
    const std::size_t previous_store_count = heartbeat_.stores.size();
    const bool is_serving = collect_reports();
    const bool has_progressed =
        exchange_heartbeat() || heartbeat_.stores.size() > previous_store_count;
    startup_delay =
        is_serving || has_progressed ? kStartupDelayMin : std::min(2 * startup_delay, interval_);
    delay = is_serving ? interval_ : startup_delay;
    const auto has_next_page = [](const auto& page) { return page.next_member_id.has_value(); };
    if (last_error_.empty() && std::ranges::any_of(heartbeat_.inventories, has_next_page))
      delay = kStartupDelayMin;
  }
}

bool HeartbeatThread::collect_reports() {
  for (ShardThread& shard : shards_) shard.request_report();
  const auto deadline = std::chrono::steady_clock::now() + interval_ / 2;
  bool is_serving = true;
  heartbeat_.stores.clear();
  heartbeat_.offline_shards.clear();
  heartbeat_.inventories.clear();
  std::vector<ShardReport> reports;
  for (ShardThread& shard : shards_) {
    const ShardReport& report = reports.emplace_back(shard.wait_for_report(deadline));
    if (report.offline) {
      heartbeat_.offline_shards.push_back(*report.offline);
    } else {
      api::StoreHeartbeat& store = heartbeat_.stores.emplace_back(report.heartbeat);
      api::truncate_lists(store, shards_.size());
      if (report.inventory) heartbeat_.inventories.push_back(*report.inventory);
    }
    is_serving &= report.is_serving;
    if (report.is_serving) store_marker_.set_marker();
  }
  heartbeat_.has_had_store = store_marker_.is_set();
  heartbeat_.effect_revision = effect_revision_file_.get_revision();
  heartbeat_.recorded_generations = generation_file_.get_unconfirmed_generations();
  heartbeat_.allocations = allocation_filter_.select_allocations(reports, BootClock::now());
  const std::scoped_lock lock(report_mutex_);
  node_report_.shards = std::move(reports);
  return is_serving;
}

bool HeartbeatThread::exchange_heartbeat() {
  ++heartbeat_.heartbeat_number;
  try {
    const api::HeartbeatReply reply = client_.send_heartbeat(heartbeat_);
    for (ShardThread& shard : shards_) shard.apply_reply(reply);
    effect_revision_file_.update_revision(reply.effect_revision);
    generation_file_.update_generations(reply.recorded_generations, BootClock::now());
    {
      const std::scoped_lock lock(report_mutex_);
      node_report_.heartbeat_time = BootClock::now();
    }
    if (reply.needs_repetition.value_or(false)) repeat_heartbeat();
  } catch (const Error& error) {
    generation_file_.update_generations(std::nullopt, BootClock::now());
    if (heartbeat_.allocations) allocation_filter_.clear_sent_allocations();
    const bool is_stopping = stop_signal_.wait_for(0s) == std::future_status::ready;
    if (last_error_ != error.what() && !is_stopping) {
      logging::log_warning("the heartbeat failed, and is retried", {{"error", error.what()}});
    }
    last_error_ = error.what();
    return false;
  }
  if (last_error_.empty()) return false;
  logging::log_info("the controller accepts heartbeats again");
  last_error_.clear();
  return true;
}

void HeartbeatThread::repeat_heartbeat() try {
  if (!effect_revision_file_.wait_for_write(interval_ / 10)) return;
  api::Heartbeat repetition = heartbeat_;
  repetition.effect_revision = effect_revision_file_.get_revision();
  repetition.allocations.reset();
  client_.send_heartbeat(repetition);
} catch (const Error&) {
  // The next heartbeat has the revision too, and logs a failure that lasts.
}

}  // namespace keel::node
