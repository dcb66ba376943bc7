#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "control_plane/api/control_client.h"

namespace keel::leases {

// The thread that keeps a long poll open at a controller, so that a snapshot does not wait for the
// next periodic report. Its failures cost only that wait. Thread-safe.
class LeaseWatcher {
 public:
  // Receives the volumes that need a report now, on the watcher's thread.
  using Callback = std::function<void(const std::vector<VolumeId>&)>;

  LeaseWatcher(api::ControlClient& control_client, Callback on_events);
  // Calls ControlClient::cancel_calls.
  ~LeaseWatcher();

  // The first call starts the polling, and later ones take effect with the next poll.
  void set_holder(const std::string& holder);

 private:
  void run_loop();

  api::ControlClient& control_client_;
  const Callback on_events_;

  std::mutex mutex_;
  std::condition_variable condition_;
  std::string holder_;
  bool is_stopping_ = false;

  std::jthread thread_;
};

}  // namespace keel::leases
