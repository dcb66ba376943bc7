#include "control_plane/controller/routes/snapshot_events.h"

#include <utility>

#include "control_plane/controller/logic/leases/leases.h"

namespace keel::controller {

void SnapshotEvents::add_listener(Topic topic, std::function<void()> listener) {
  const std::scoped_lock lock(mutex_);
  listeners_.emplace(std::move(topic),
                     Listener{std::move(listener), BootClock::now() + api::kWatchDuration});
}

void SnapshotEvents::record_writes(const Transaction& writes) {
  const bool has_snapshot_write = std::ranges::any_of(writes, [](const Write& write) {
    return std::holds_alternative<SnapshotRecord>(write.record);
  });
  const std::scoped_lock lock(mutex_);
  for (const Write& write : writes)
    if (const auto* volume = std::get_if<VolumeRecord>(&write.record))
      record_volume(*volume, has_snapshot_write);
  // The leader writes every second, so expiry needs no timer.
  notify_expired_listeners();
}

void SnapshotEvents::record_volume(const VolumeRecord& volume, bool has_snapshot_write) {
  if (has_urgent_grants(volume)) notify_listeners(volume.lease.holder);
  if (!volume.is_snapshot_pending) notify_listeners(volume.volume_id);
  if ((has_snapshot_write || volume.is_snapshot_pending) &&
      volume.lease.holder_kind != HolderKind::kClient) {
    leader_signal_.notify();
  }
}

void SnapshotEvents::notify_listeners(const Topic& topic) {
  while (const auto entry = listeners_.extract(topic)) entry.mapped().callback();
}

void SnapshotEvents::notify_expired_listeners() {
  const TimePoint now = BootClock::now();
  if (now < expiry_check_time_) return;
  expiry_check_time_ = now + 250ms;
  std::erase_if(listeners_, [now](const auto& entry) {
    const bool is_expired = entry.second.expiry_time <= now;
    if (is_expired) entry.second.callback();
    return is_expired;
  });
}

}  // namespace keel::controller
