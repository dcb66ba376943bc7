#include "data_plane/replication/snapshot_taker.h"

namespace keel::replication {

void SnapshotTaker::start_snapshot(SnapshotId snapshot_id) {
  attempts_.remove_if([](const Attempt& attempt) { return attempt.is_complete; });
  Attempt& attempt = attempts_.emplace_back(*this, snapshot_id);
  attempt.kind = StripeOperation::Kind::kWrite;
  attempt.write.extent = make_snapshot_marker(snapshot_id);
  submit_(attempt);
}

// The replica lacks the snapshot only if it has been deleted.
void SnapshotTaker::Attempt::on_list(const wire::ReceivedList& list) {
  if (list.snapshot.snapshot_id == snapshot_id && snapshot_id > owner.summary_.snapshot_id) {
    owner.summary_ = list.snapshot;
  }
}

// Neither a marker nor a listing fails.
void SnapshotTaker::Attempt::on_completion(StatusCode /*code*/, qos::Phase /*phase*/) {
  if (kind == Kind::kList) {
    is_complete = true;
    return owner.on_change_();
  }
  kind = Kind::kList;
  needs_current_replica = true;
  // No write is above this sequence, so the listing reads no map page, which could be corrupt.
  write.extent = {.sequence = Sequence{UINT64_MAX}, .block_count = 1};
  owner.submit_(*this);
}

}  // namespace keel::replication
