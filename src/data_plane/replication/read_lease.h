#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "common/base/time.h"

// A later holder collects promises from two members of every stripe, and then waits for one read
// lease before it writes. So if two members of any one stripe had made no such promise at some
// time, no later holder writes until one read lease after that time. The holder and the replica
// that serves a read both check this, each on its own clock, because the clock of a paused virtual
// machine stops. A read that was submitted before that time needs no clock. See
// journal/read-lease.md.

namespace keel::replication {

// The clocks of two machines may differ in rate by this fraction.
inline constexpr int kClockDriftDivisor = 64;

// The read lease of a volume, on the holder's clock. All stripes share it.
class ReadLease {
 public:
  explicit ReadLease(Duration duration) : duration_(duration) {}

  Duration get_duration() const { return duration_; }
  // Returns how long a new holder waits between its last promise and its first write.
  Duration get_takeover_delay() const { return duration_ + duration_ / kClockDriftDivisor; }

  TimePoint get_start_time() const { return start_time_; }
  // Records that two members of one stripe had not promised a later holder at `time`.
  void renew(TimePoint time) { start_time_ = std::max(start_time_, time); }
  // Returns whether the caller is to renew the lease, of which less than half remains. Of the
  // stripes that ask at about the same time, only the first is.
  bool claim_early_renewal(TimePoint now);

 private:
  const Duration duration_;
  TimePoint start_time_;
  TimePoint early_renewal_time_;
};

// Translates the end of a ReadLease to the clock of one member's shard. It uses only a reading of
// that clock that arrived before the lease started. If the holder's clock has stopped since that
// reading, the result is therefore too early, and never too late.
class ShardClock {
 public:
  struct Reading {
    std::uint64_t shard_time_ns = 0;
    TimePoint arrival_time;
  };

  void record_reading(const Reading& reading, const ReadLease& lease);
  // Discards the earlier readings, because one of the two clocks may have jumped.
  void restart(const Reading& reading);

  // Returns nothing if `lease` has ended at `now`, or if it started before the first reading.
  std::optional<std::uint64_t> get_lease_end_ns(const ReadLease& lease, TimePoint now) const;
  // A lease that starts after this time is translated with the newest recorded reading.
  TimePoint get_reading_time() const { return newer_ ? newer_->arrival_time : kImmediately; }

 private:
  const std::optional<Reading>& find_reading_before(TimePoint time) const {
    return get_reading_time() < time ? newer_ : older_;
  }

  std::optional<Reading> older_;  // It arrived before the lease started.
  std::optional<Reading> newer_;
};

}  // namespace keel::replication
