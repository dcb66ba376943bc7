#pragma once

#include <future>
#include <optional>
#include <thread>

#include "node_daemon/node_daemon.h"
#include "node_daemon/shard_runner.h"

namespace keel::node_daemon {

// Runs a ShardRunner on a thread of its own. Its methods are for one other thread at a time.
class ShardThread {
 public:
  // Starts to open the store. `node` must outlive the thread.
  ShardThread(const NodeConfig& node, std::size_t shard_index, const ShardResources& resources,
              NodeDaemon::FailureHandler on_failure);
  ~ShardThread() { reactor_.stop(); }

  // Throws what kept the store from opening. Later failures go to `on_failure`. Call it first.
  void wait_until_open();

  // Asks for a new report, unless the last request is still unanswered.
  void request_report();
  // Returns the new report, or the previous one at `deadline`: a device that hangs must not stop
  // the heartbeats of the node's other shards.
  const ShardReport& wait_for_report(std::chrono::steady_clock::time_point deadline);
  // Passes on the part of `reply` that answers the result of the last wait_for_report().
  void apply_reply(const control::HeartbeatReply& reply);

  // Any thread may call these two. See node::Shard::take_usage and node::Shard::restrict_lease.
  std::future<std::vector<qos::LeaseUsage>> request_usage();
  void restrict_leases(std::vector<qos::LeaseRestriction> leases);

 private:
  void run_shard(const NodeConfig& node, const ShardConfig& shard, const ShardResources& resources);

  reactor::Reactor reactor_;
  NodeDaemon::FailureHandler on_failure_;
  std::optional<ShardRunner> runner_;  // Only the shard's thread uses it.
  std::promise<ShardReport> first_report_;
  std::future<ShardReport> pending_report_;
  ShardReport report_;
  std::jthread thread_;
};

}  // namespace keel::node_daemon
