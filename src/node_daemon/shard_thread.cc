#include "node_daemon/shard_thread.h"

#include <fmt/core.h>

#include <algorithm>

#include "reactor/heap.h"
#include "reactor/thread.h"

namespace keel::node_daemon {

ShardThread::ShardThread(const NodeConfig& node, std::size_t shard_index,
                         const ShardResources& resources, NodeDaemon::FailureHandler on_failure)
    : reactor_({.is_spinning = node.is_spinning && node.shards[shard_index].cpu.has_value()}),
      on_failure_(std::move(on_failure)),
      pending_report_(first_report_.get_future()),
      thread_(reactor::start_thread(fmt::format("keel-shard-{}", shard_index),
                                    node.shards[shard_index].cpu,
                                    [this, &node, shard_index, resources] {
                                      run_shard(node, node.shards[shard_index], resources);
                                    })) {}

void ShardThread::wait_until_open() { report_ = pending_report_.get(); }

void ShardThread::request_report() {
  if (pending_report_.valid()) return;
  std::promise<ShardReport> promise;
  pending_report_ = promise.get_future();
  reactor_.post([this, promise = std::move(promise)]() mutable {
    runner_->request_report(std::move(promise));
  });
}

const ShardReport& ShardThread::wait_for_report(std::chrono::steady_clock::time_point deadline) {
  if (pending_report_.wait_until(deadline) == std::future_status::ready) {
    try {
      report_ = pending_report_.get();
    } catch (const std::future_error&) {
      // The shard failed before it could answer, and has told on_failure_.
    }
  }
  return report_;
}

void ShardThread::apply_reply(const control::HeartbeatReply& reply) {
  if (report_.is_quarantined) {
    if (!reply.may_format_quarantined) return;
    reactor_.post([this] { runner_->format_quarantined_store(); });
    return;
  }
  const auto directive = std::ranges::find(reply.stores, report_.heartbeat.store_id,
                                           &control::StoreDirective::store_id);
  if (directive == reply.stores.end()) return;
  // The refusal of another store means that this store's generation was not recorded.
  if (!directive->is_refused &&
      std::ranges::any_of(reply.stores, &control::StoreDirective::is_refused)) {
    return;
  }
  // Repeating the refused report for a hung device would keep all heartbeats from being recorded.
  report_.is_quarantined = directive->is_refused;
  reactor_.post([this, directive = *directive, generation = report_.heartbeat.generation] {
    runner_->apply_directive(directive, generation);
  });
}

std::future<std::vector<qos::LeaseUsage>> ShardThread::request_usage() {
  std::packaged_task task([this] {
    node::Shard* const shard = runner_->get_shard();
    return shard != nullptr ? shard->take_usage() : std::vector<qos::LeaseUsage>{};
  });
  auto usage = task.get_future();
  reactor_.post(std::move(task));
  return usage;
}

void ShardThread::restrict_leases(std::vector<qos::LeaseRestriction> leases) {
  reactor_.post([this, leases = std::move(leases)] {
    if (node::Shard* const shard = runner_->get_shard()) {
      for (const qos::LeaseRestriction& lease : leases) shard->restrict_lease(lease);
    }
  });
}

void ShardThread::run_shard(const NodeConfig& node, const ShardConfig& shard,
                            const ShardResources& resources) {
  bool is_open = false;
  try {
    if (shard.cpu) reactor::prefault_heap();
    runner_.emplace(reactor_, node, shard, resources);
    std::promise<ShardReport> promise;
    std::future<ShardReport> report = promise.get_future();
    runner_->request_report(std::move(promise));
    while (report.wait_for(0s) != std::future_status::ready) reactor_.run_once(Duration::max());
    first_report_.set_value(report.get());
    is_open = true;
    reactor_.run();
    runner_.reset();
  } catch (const std::exception& error) {
    runner_.reset();
    if (is_open) {
      on_failure_(error.what());
    } else {
      first_report_.set_exception(std::current_exception());
    }
  }
}

}  // namespace keel::node_daemon
