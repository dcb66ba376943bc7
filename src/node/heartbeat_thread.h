#pragma once

#include <deque>
#include <future>
#include <mutex>
#include <string>
#include <thread>

#include "control_plane/api/control_client.h"
#include "node/allocation_filter.h"
#include "node/effect_revision_file.h"
#include "node/generation_file.h"
#include "node/shard_thread.h"
#include "node/store_marker.h"

namespace keel::node {

struct NodeReport {
  std::vector<ShardReport> shards;
  // The time of the last answered heartbeat, or of the start.
  TimePoint heartbeat_time = BootClock::now();
};

// Sends the shards' reports to the controller, and passes its directives to them. It retries for as
// long as no controller answers.
class HeartbeatThread {
 public:
  // The shards must be open, and they and `node` must outlive the thread.
  HeartbeatThread(const NodeConfig& node, std::deque<ShardThread>& shards,
                  const std::vector<unsigned>& cpus);
  ~HeartbeatThread();

  // Any thread may call it. It does not involve the shards.
  NodeReport get_node_report() const;

 private:
  void send_heartbeats();
  // Returns whether every shard serves.
  bool collect_reports();
  // Returns whether the heartbeat is the first to succeed after a failure.
  bool exchange_heartbeat();
  // See HeartbeatReply::needs_repetition.
  void repeat_heartbeat();

  Duration interval_;
  std::deque<ShardThread>& shards_;
  api::ControlClient client_;
  api::Heartbeat heartbeat_;
  StoreMarker store_marker_;
  EffectRevisionFile effect_revision_file_;
  GenerationFile generation_file_;
  AllocationFilter allocation_filter_{BootClock::now()};
  std::string last_error_;
  mutable std::mutex report_mutex_;
  NodeReport node_report_;
  std::promise<void> stop_request_;
  std::future<void> stop_signal_;
  std::jthread thread_;
};

}  // namespace keel::node
