#include "control_plane/controller/logic/monitoring/snapshot_page.h"

#include "control_plane/controller/logic/volumes/snapshots.h"

namespace keel::controller {

api::SnapshotPage list_snapshot_page(const Context& context, const SnapshotPageRequest& request) {
  const RecordPage records = select_volume_page(context, request.volumes);
  api::SnapshotPage page{.next_start_after = records.next_start_after};
  for (const VolumeRecord* volume : records.volumes) {
    for (const SnapshotRecord* snapshot : list_snapshot_records(context.state, *volume)) {
      if (request.name.empty() || snapshot->name == request.name)
        page.snapshots.push_back(describe_snapshot(context.state, *snapshot));
    }
    if (page.snapshots.size() >= kPageSnapshotCount && volume != records.volumes.back()) {
      page.next_start_after = volume->name;
      break;
    }
  }
  return page;
}

}  // namespace keel::controller
