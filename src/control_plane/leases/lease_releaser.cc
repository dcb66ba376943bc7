#include "control_plane/leases/lease_releaser.h"

#include <boost/asio/post.hpp>
#include <utility>

namespace keel::leases {
namespace {

// Concurrent releases share etcd's commits.
constexpr std::size_t kThreadCount = 4;

}  // namespace

LeaseReleaser::LeaseReleaser(api::ControlClient& control_client)
    : control_client_(control_client), thread_pool_(kThreadCount) {}

void LeaseReleaser::start_release(wire::LeaseReport report, Callback on_released) {
  boost::asio::post(
      thread_pool_,
      [this, report = std::move(report), on_released = std::move(on_released),
       request_time = BootClock::now()] { on_released(release_lease(report, request_time)); });
}

std::optional<Error> LeaseReleaser::release_lease(const wire::LeaseReport& report,
                                                  TimePoint request_time) {
  {
    // Releases that were queued behind a timeout share its result. Otherwise detaching hundreds of
    // volumes during an outage would take hundreds of timeouts.
    const std::scoped_lock lock(outage_mutex_);
    if (outage_error_ && outage_time_ > request_time) return outage_error_;
  }
  try {
    control_client_.detach_volume(report);
    return std::nullopt;
  } catch (const Error& error) {
    if (error.get_code() == StatusCode::kUnavailable) {
      const std::scoped_lock lock(outage_mutex_);
      outage_error_ = error;
      outage_time_ = BootClock::now();
    }
    return error;
  }
}

}  // namespace keel::leases
