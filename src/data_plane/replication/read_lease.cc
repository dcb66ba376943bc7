#include "data_plane/replication/read_lease.h"

namespace keel::replication {

bool ReadLease::claim_early_renewal(TimePoint now) {
  if (now < start_time_ + duration_ / 2 || now < early_renewal_time_ + duration_ / 8) return false;
  early_renewal_time_ = now;
  return true;
}

void ShardClock::record_reading(const Reading& reading, const ReadLease& lease) {
  // Under steady load, the last reply is always newer than the lease. So a reading is kept until
  // the lease has passed it, or until the allowance for drift takes a quarter of the lease.
  const Duration drift = (reading.arrival_time - get_reading_time()) / kClockDriftDivisor;
  if (get_reading_time() >= lease.get_start_time() && drift < lease.get_duration() / 4) return;
  older_ = find_reading_before(lease.get_start_time());
  newer_ = reading;
}

void ShardClock::restart(const Reading& reading) {
  older_.reset();
  newer_ = reading;
}

std::optional<std::uint64_t> ShardClock::get_lease_end_ns(const ReadLease& lease,
                                                          TimePoint now) const {
  const std::optional<Reading>& reading = find_reading_before(lease.get_start_time());
  if (!reading) return std::nullopt;
  const Duration drift = (lease.get_start_time() - reading->arrival_time) / kClockDriftDivisor;
  const TimePoint end_time = lease.get_start_time() + lease.get_duration() - drift;
  if (now >= end_time) return std::nullopt;
  return reading->shard_time_ns + (end_time - reading->arrival_time).count();
}

}  // namespace keel::replication
