#pragma once

#include <deque>
#include <future>
#include <optional>
#include <thread>

#include "control_plane/api/control_client.h"
#include "data_plane/qos/usage.h"
#include "node/shard_thread.h"

namespace keel::node {

// Reports the usage of the node's shards to a controller's qos::UsageAuditor, and passes the
// restrictions in its reply to them. All nodes must choose the same controller, so it is the first
// in the order of URLs that answers. It sends nothing while no volume has usage to report.
class UsageThread {
 public:
  // The shards must be open, and must outlive the thread.
  UsageThread(const NodeConfig& node, std::deque<ShardThread>& shards,
              const std::vector<unsigned>& cpus);
  ~UsageThread();

 private:
  struct Auditor {
    explicit Auditor(api::ControlClientOptions options) : client(std::move(options)) {}

    api::ControlClient client;
    TimePoint retry_time;
    // A lower bound of the auditor's clock minus this node's.
    Duration clock_offset{};
  };

  static std::deque<Auditor> create_auditors(const NodeConfig& node);
  void send_reports();
  std::vector<qos::LeaseUsage> collect_usage();
  void send_report(std::vector<qos::LeaseUsage> leases, TimePoint start_time);

  std::deque<ShardThread>& shards_;
  std::deque<Auditor> auditors_;
  std::vector<std::future<std::vector<qos::LeaseUsage>>> pending_usage_;  // For each shard.
  std::promise<void> stop_request_;
  std::future<void> stop_signal_;
  std::jthread thread_;
};

}  // namespace keel::node
