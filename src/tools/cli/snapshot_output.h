#pragma once

#include <span>
#include <string>

#include "control_plane/api/snapshot.h"

namespace keel::cli {

std::string format_snapshot_name(const api::SnapshotInfo& snapshot);
std::string format_creation_time(const api::SnapshotInfo& snapshot);
void print_snapshot_table(std::span<const api::SnapshotInfo> snapshots);

}  // namespace keel::cli
