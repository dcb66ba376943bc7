#pragma once

#include <vector>

#include "control_plane/api/snapshot.h"
#include "control_plane/controller/routes/snapshot_events.h"
#include "control_plane/controller/server/request_executor.h"

namespace keel::controller {

// Returns when the snapshot is complete or deleted, or well before ControlClient's attempt_timeout.
void wait_for_snapshot(Database& database, SnapshotEvents& events,
                       const api::SnapshotInfo& snapshot);

// The requests about snapshots. A clone is created like any other volume.
class SnapshotApi : RequestExecutor {
 public:
  // The arguments must outlive this object.
  SnapshotApi(Database& database, SnapshotEvents& events)
      : RequestExecutor(database), events_(events) {}

  std::vector<Route> get_routes();

 private:
  std::string create_snapshot(const ApiRequest& request);
  std::string show_snapshot(const ApiRequest& request);
  std::string show_snapshots(const ApiRequest& request);
  std::string delete_snapshot(const ApiRequest& request);
  std::string roll_back_volume(const ApiRequest& request);
  std::string watch_leases(const ApiRequest& request);

  SnapshotEvents& events_;
};

}  // namespace keel::controller
