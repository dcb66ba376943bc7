#pragma once

#include <functional>
#include <list>

#include "data_plane/replication/stripe_operation.h"

namespace keel::replication {

// Takes the snapshots of one stripe: writes a marker, and then asks a replica for the summary. The
// marker's own sequence is of no use, because members ignore it if an earlier holder wrote one too.
class SnapshotTaker {
 public:
  // `submit` passes an operation to the holder. `on_change` follows a change of get_summary().
  SnapshotTaker(std::function<void(StripeOperation&)> submit, std::function<void()> on_change)
      : submit_(std::move(submit)), on_change_(std::move(on_change)) {}

  void start_snapshot(SnapshotId snapshot_id);
  // Returns the summary of the last complete snapshot.
  const SnapshotSummary& get_summary() const { return summary_; }

 private:
  struct Attempt final : StripeOperation {
    Attempt(SnapshotTaker& taker, SnapshotId id) : owner(taker), snapshot_id(id) {}
    void on_list(const wire::ReceivedList& list) override;
    void on_completion(StatusCode code, qos::Phase phase) override;

    SnapshotTaker& owner;
    const SnapshotId snapshot_id;
    bool is_complete = false;
  };

  std::function<void(StripeOperation&)> submit_;
  std::function<void()> on_change_;
  std::list<Attempt> attempts_;  // There are several if a pending snapshot was deleted.
  SnapshotSummary summary_;
};

}  // namespace keel::replication
