#pragma once

#include <span>
#include <string>

#include "control_plane/api/snapshot.h"

namespace keel::cli {

// Returns a Unix time as text such as "2027-01-10T15:04:05Z".
std::string format_time(std::uint64_t time_ms);
std::string format_snapshot_name(const api::SnapshotInfo& snapshot);
std::string format_creation_time(const api::SnapshotInfo& snapshot);
void print_snapshot_table(std::span<const api::SnapshotInfo> snapshots);

}  // namespace keel::cli
