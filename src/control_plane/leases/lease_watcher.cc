#include "control_plane/leases/lease_watcher.h"

#include <random>
#include <utility>

#include "common/base/backoff.h"

namespace keel::leases {

LeaseWatcher::LeaseWatcher(api::ControlClient& control_client, Callback on_events)
    : control_client_(control_client),
      on_events_(std::move(on_events)),
      thread_([this] { run_loop(); }) {}

LeaseWatcher::~LeaseWatcher() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  control_client_.cancel_calls();
}

void LeaseWatcher::set_holder(const std::string& holder) {
  const std::scoped_lock lock(mutex_);
  holder_ = holder;
  condition_.notify_one();
}

void LeaseWatcher::run_loop() {
  RandomEngine random(std::random_device{}());
  // A controller that fails ends the polls of all its holders at the same moment.
  Backoff backoff{1s, 5s};
  Revision revision{};
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [this] { return is_stopping_ || !holder_.empty(); });
    if (is_stopping_) return;
    const std::string holder = holder_;
    lock.unlock();
    Duration delay{};
    try {
      const api::LeaseEvents events = control_client_.watch_leases(holder, revision);
      revision = events.revision;
      backoff.reset();
      if (!events.volume_ids.empty()) on_events_(events.volume_ids);
    } catch (const Error&) {
      delay = backoff.draw_delay(random);  // The reporter logs the outage.
    }
    lock.lock();
    condition_.wait_for(lock, delay, [this] { return is_stopping_; });
  }
}

}  // namespace keel::leases
