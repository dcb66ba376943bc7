#pragma once

#include <future>
#include <optional>
#include <thread>

#include "node/node_daemon.h"
#include "node/shard_runner.h"

namespace keel::node {

// Runs a ShardRunner on a thread of its own. Its methods are for one other thread at a time.
class ShardThread {
 public:
  // Starts to open the store, and requests the first report. The references must outlive the
  // thread.
  ShardThread(const NodeConfig& node, std::uint32_t shard_index, const ShardNetwork& network,
              ResourcePlanner& planner, NodeDaemon::FailureHandler on_failure);
  ~ShardThread() { reactor_.stop(); }

  // Throws what kept the runner from being created. Later exceptions go to `on_failure`; a failed
  // device causes none. Call it first.
  void wait_until_started();
  // Returns whether the last request for a report is still unanswered.
  bool is_report_pending() const { return pending_report_.valid(); }

  // Asks for a new report, unless the last request is still unanswered.
  void request_report();
  // Returns the new report, or the previous one at `deadline`: a device that hangs must not stop
  // the heartbeats of the node's other shards.
  const ShardReport& wait_for_report(std::chrono::steady_clock::time_point deadline);
  // Passes on the part of `reply` that answers the result of the last wait_for_report().
  void apply_reply(const api::HeartbeatReply& reply);

  // Any thread may call these two. See shard::Shard::take_usage and shard::Shard::restrict_lease.
  std::future<std::vector<qos::LeaseUsage>> request_usage();
  void restrict_leases(std::vector<qos::LeaseRestriction> leases);

 private:
  void run_shard(const NodeConfig& node, const ShardNetwork& network, ResourcePlanner& planner);

  const std::uint32_t shard_index_;
  reactor::Reactor reactor_;
  NodeDaemon::FailureHandler on_failure_;
  std::optional<ShardRunner> runner_;  // Only the shard's thread uses it.
  std::promise<ShardReport> opening_report_;
  std::future<ShardReport> start_result_;
  std::promise<ShardReport> first_report_;
  std::future<ShardReport> pending_report_;
  ShardReport report_;
  std::jthread thread_;
};

}  // namespace keel::node
