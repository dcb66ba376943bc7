#pragma once

#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <mutex>
#include <optional>

#include "common/base/time.h"
#include "control_plane/api/control_client.h"

namespace keel::leases {

// Sends the last reports of leases, on threads of its own so that they do not delay the periodic
// reports. Thread-safe.
class LeaseReleaser {
 public:
  using Callback = std::function<void(const std::optional<Error>& error)>;

  explicit LeaseReleaser(api::ControlClient& control_client);

  // Calls `on_released` from another thread, unless the releaser is destroyed first.
  void start_release(wire::LeaseReport report, Callback on_released);

 private:
  std::optional<Error> release_lease(const wire::LeaseReport& report, TimePoint request_time);

  api::ControlClient& control_client_;
  std::mutex outage_mutex_;
  std::optional<Error> outage_error_;  // The latest kUnavailable, which was thrown at outage_time_.
  TimePoint outage_time_;
  boost::asio::thread_pool thread_pool_;
};

}  // namespace keel::leases
