#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <mutex>
#include <span>

#include "control_plane/api/heartbeat.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// What holders and nodes have reported about one volume, and its record lacks.
struct UsageChange {
  VolumeId volume_id{};
  std::map<LeaseEpoch, IoTotals> io_totals;  // By attach_epoch.
  std::map<MemberId, std::uint64_t> allocated_bytes;
  std::string tenant{};  // It is set with io_totals.
};

// Merges the reports about each volume until one write records them, so the rate of writes does not
// depend on the rate of reports. It is empty while all volumes are idle, and is only in memory.
// Thread-safe. See journal/metering.md.
class UsageQueue {
 public:
  // A volume stays in the queue for at least this long.
  static constexpr Duration kDelayMin = 5s;

  // Returns whether the database already has the io_totals of `report`.
  bool add_report(const Context& context, const wire::LeaseReport& report);
  void add_heartbeat(const Context& context, const api::Heartbeat& heartbeat);

  // Removes and returns the oldest changes that are due, at most as many as fit one transaction.
  std::vector<UsageChange> take_changes(TimePoint now);

 private:
  // The caller must hold mutex_.
  UsageChange& get_or_add_change(VolumeId volume_id, TimePoint now);

  std::mutex mutex_;
  absl::flat_hash_map<VolumeId, UsageChange> changes_;
  std::deque<std::pair<TimePoint, VolumeId>> arrivals_;  // One for each of changes_.
};

// Writes the changes that the volumes' records lack. Throws Error during a restore.
Transaction plan_usage_changes(const Context& context, std::span<const UsageChange> changes);

}  // namespace keel::controller
