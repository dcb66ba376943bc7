#include "tools/cli/snapshot_output.h"

#include <fmt/chrono.h>

#include "common/config/units.h"
#include "tools/cli/output.h"

namespace keel::cli {

using api::SnapshotInfo;
using api::SnapshotName;

std::string format_snapshot_name(const SnapshotInfo& snapshot) {
  return to_string(SnapshotName{snapshot.volume_name, snapshot.name});
}

std::string format_time(std::uint64_t time_ms) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(std::time_t(time_ms / 1000)));
}

std::string format_creation_time(const SnapshotInfo& snapshot) {
  return format_time(snapshot.creation_time_ms) + (snapshot.is_pending ? " (pending)" : "");
}

void print_snapshot_table(std::span<const SnapshotInfo> snapshots) {
  std::vector<Row> rows{{"NAME", "CREATED", "SIZE", "ALLOCATED", "BOOKED", "ATTACHED TO"}};
  for (const SnapshotInfo& snapshot : snapshots) {
    rows.push_back({format_snapshot_name(snapshot), format_creation_time(snapshot),
                    config::format_size(snapshot.size_bytes),
                    config::format_size(snapshot.allocated_bytes),
                    config::format_size(snapshot.booked_bytes), snapshot.holder.value_or("-")});
  }
  print_table(rows);
}

}  // namespace keel::cli
