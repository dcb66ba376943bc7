#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <variant>

#include "common/base/time.h"
#include "common/base/wake_signal.h"
#include "control_plane/controller/logic/state/records.h"

namespace keel::controller {

// Wakes the requests that wait for a snapshot's next state, as soon as this controller's cache has
// the previous one. They also poll, so a missed event costs only time. Thread-safe.
class SnapshotEvents {
 public:
  // A holder's name stands for has_urgent_grants of one of its volumes, and a VolumeId for a
  // change of that volume which leaves no snapshot pending.
  using Topic = std::variant<std::string, VolumeId>;

  // Calls `listener` once: after the next event of `topic`, or after about api::kWatchDuration.
  // It must not block.
  void add_listener(Topic topic, std::function<void()> listener);

  // The signal is notified when the leader has a lease to take or release for a snapshot.
  WakeSignal& get_leader_signal() { return leader_signal_; }

  // Call it after the cache has applied `writes`.
  void record_writes(const Transaction& writes);

 private:
  struct Listener {
    std::function<void()> callback;
    TimePoint expiry_time;
  };

  // These require mutex_.
  void record_volume(const VolumeRecord& volume, bool has_snapshot_write);
  void notify_listeners(const Topic& topic);
  void notify_expired_listeners();

  std::mutex mutex_;
  std::multimap<Topic, Listener> listeners_;
  TimePoint expiry_check_time_;
  WakeSignal leader_signal_;
};

}  // namespace keel::controller
