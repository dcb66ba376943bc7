#include "node/shard_thread.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/reactor/heap.h"
#include "common/reactor/thread.h"

namespace keel::node {

ShardThread::ShardThread(const NodeConfig& node, std::uint32_t shard_index,
                         const ShardNetwork& network, ResourcePlanner& planner,
                         NodeDaemon::FailureHandler on_failure)
    : shard_index_(shard_index),
      reactor_({.is_spinning = node.is_spinning && node.shards[shard_index].cpu.has_value()}),
      on_failure_(std::move(on_failure)),
      start_result_(opening_report_.get_future()),
      pending_report_(first_report_.get_future()),
      thread_(reactor::start_thread(
          fmt::format("keel-shard-{}", shard_index), node.shards[shard_index].cpu,
          [this, &node, &network, &planner] { run_shard(node, network, planner); })) {}

void ShardThread::wait_until_started() { report_ = start_result_.get(); }

void ShardThread::request_report() {
  if (is_report_pending()) return;
  std::promise<ShardReport> promise;
  pending_report_ = promise.get_future();
  reactor_.post([this, promise = std::move(promise)]() mutable {
    runner_->request_report(std::move(promise));
  });
}

const ShardReport& ShardThread::wait_for_report(std::chrono::steady_clock::time_point deadline) {
  if (is_report_pending() && pending_report_.wait_until(deadline) == std::future_status::ready) {
    try {
      report_ = pending_report_.get();
    } catch (const std::future_error&) {
      // The shard failed before it could answer, and has told on_failure_.
    }
  }
  return report_;
}

void ShardThread::apply_reply(const api::HeartbeatReply& reply) {
  if (report_.offline) {
    const api::HeartbeatReply permissions{.may_format_quarantined = reply.may_format_quarantined,
                                          .may_format_blank = reply.may_format_blank};
    reactor_.post([this, permissions] { runner_->apply_offline_reply(permissions); });
    return;
  }
  const auto directive =
      std::ranges::find(reply.stores, report_.heartbeat.store_id, &api::StoreDirective::store_id);
  if (directive == reply.stores.end()) return;
  // The refusal of another store means that this store's generation was not recorded.
  if (!directive->is_refused &&
      std::ranges::any_of(reply.stores, &api::StoreDirective::is_refused)) {
    return;
  }
  // Repeating the refused report for a hung device would keep all heartbeats from being recorded.
  if (directive->is_refused) {
    report_.offline = {shard_index_, api::OfflineCause::kQuarantined, report_.heartbeat.endpoint,
                       directive->refusal_reason};
  }
  reactor_.post([this, directive = *directive, generation = report_.heartbeat.generation] {
    runner_->apply_directive(directive, generation);
  });
}

std::future<std::vector<qos::LeaseUsage>> ShardThread::request_usage() {
  std::packaged_task task([this] {
    shard::Shard* const shard = runner_->get_shard();
    return shard != nullptr ? shard->take_usage() : std::vector<qos::LeaseUsage>{};
  });
  auto usage = task.get_future();
  reactor_.post(std::move(task));
  return usage;
}

void ShardThread::restrict_leases(std::vector<qos::LeaseRestriction> leases) {
  reactor_.post([this, leases = std::move(leases)] {
    if (shard::Shard* const shard = runner_->get_shard()) {
      for (const qos::LeaseRestriction& lease : leases) shard->restrict_lease(lease);
    }
  });
}

void ShardThread::run_shard(const NodeConfig& node, const ShardNetwork& network,
                            ResourcePlanner& planner) {
  bool is_started = false;
  try {
    if (node.shards[shard_index_].cpu) reactor::prefault_heap();
    network.enter_namespace();
    runner_.emplace(reactor_, node, shard_index_, network, planner);
    opening_report_.set_value(runner_->build_opening_report());
    is_started = true;
    runner_->start_opening();
    runner_->request_report(std::move(first_report_));
    reactor_.run_until_stopped();
    runner_.reset();
  } catch (const std::exception& error) {
    runner_.reset();
    if (is_started) {
      on_failure_(error.what());
    } else {
      opening_report_.set_exception(std::current_exception());
    }
  }
}

}  // namespace keel::node
