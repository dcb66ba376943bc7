#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

#include "common/base/timer_queue.h"
#include "keel/request.h"

namespace keel::exports {

// The storage behind an export. A completed write must be durable and visible to all later reads:
// that is what lets the server advertise multi-conn, and answer flush and FUA without any work.
class Volume {
 public:
  virtual ~Volume() = default;

  // It never decreases.
  virtual std::uint64_t get_size_bytes() const = 0;
  // False without the lease: a client may know a larger size. Then submit() takes any range, and
  // accepts no request.
  virtual bool is_size_current() const { return true; }
  // False while a restart would forget the size. A handshake waits for on_volume_change().
  virtual bool is_size_recorded() const { return true; }
  // Whether a live migration's destination has the lease, or has taken it since the last call of
  // submit().
  virtual bool has_handed_over() const { return false; }
  // How often the volume has left standby, in which another host may have served requests.
  virtual std::uint64_t get_lease_return_count() const { return 0; }
  // Whether to serve a migrated guest whose memory can lack the data of reads.
  virtual bool allows_stale_memory() const { return false; }
  // Whether a client may select the export by `name`, which the volume has or had.
  virtual bool has_name(std::string_view /*name*/) const { return false; }

  virtual bool is_read_only() const = 0;
  // The values for Request::base_snapshot_id. Each is offered as a dirty bitmap.
  virtual std::span<const Snapshot> get_base_snapshots() const = 0;

  // Whether all I/O fails with kFenced. Commands that need no Request then fail too.
  virtual bool is_fenced() const = 0;

  // Returns kOk if request.on_completion will be called. The range is non-empty and inside the
  // volume, and has any alignment. After kBusy the server submits the request again.
  virtual Status submit(Request& request) = 0;
};

// Runs `timer` when a request that got `busy_status` should be submitted again.
inline void schedule_retry(TimerQueue& timers, Timer& timer, Status busy_status) {
  // Keeps a volume that suggests no delay from making the core spin on retries.
  constexpr Duration kRetryDelayMin = 50us;
  timers.schedule(timer,
                  timers.get_time() + std::max<Duration>(busy_status.retry_delay, kRetryDelayMin));
}

}  // namespace keel::exports
