#pragma once

#include <functional>
#include <memory>
#include <string>

#include "node/node_config.h"

namespace keel::node {

// Logs `message` and ends the process with status 1.
void exit_after_failure(const std::string& message);

// A storage node: one thread for each shard, and one for the heartbeat.
class NodeDaemon {
 public:
  // Called from the thread of a shard that has ended with an exception, after it has closed its
  // sockets. A failed device only takes its shard offline.
  using FailureHandler = std::function<void(const std::string& message)>;

  // Returns when every shard has opened its store or is offline, and throws Error if all have
  // failed. It does not wait for the controller: each shard starts to serve once the controller has
  // accepted its store.
  explicit NodeDaemon(const NodeConfig& config,
                      const FailureHandler& on_failure = exit_after_failure);
  ~NodeDaemon();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace keel::node
