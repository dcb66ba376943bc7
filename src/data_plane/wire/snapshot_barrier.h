#pragma once

#include <cstdint>

#include "common/base/time.h"

// The holders of a group snapshot's volumes meet twice: when all have drained their backlogs, and
// when all have queued their markers. In between, each withholds its completions. See
// docs/design/replication.md.

namespace keel {

enum class SnapshotGroupId : std::uint64_t {};

}  // namespace keel

namespace keel::wire {

// A holder withholds completions for at most this long, and then fails the group.
inline constexpr std::chrono::seconds kBarrierTimeout = 1s;

struct SnapshotBarrier {
  SnapshotGroupId group_id{};
  std::uint32_t member_count = 0;

  bool operator==(const SnapshotBarrier&) const = default;
};

enum class BarrierStage : std::uint8_t {
  kDraining,  // Earlier writes are incomplete, or a previous holder can still write.
  kDrained,
  kMarked,    // The markers are queued, and completions are withheld.
  kReleased,  // Final. It withheld them until all holders had reached kMarked.
  kAborted,   // Final. It stopped withholding them earlier.
};

struct BarrierProgress {
  SnapshotBarrier barrier;
  BarrierStage stage = BarrierStage::kDraining;
  std::uint64_t pause_us = 0;  // In a final stage: the time in kMarked.

  bool is_waiting() const {
    return stage == BarrierStage::kDrained || stage == BarrierStage::kMarked;
  }
  bool operator==(const BarrierProgress&) const = default;
};

// Says that all holders of the group have reached `stage`.
struct BarrierPassage {
  SnapshotGroupId group_id{};
  BarrierStage stage = BarrierStage::kDraining;
};

}  // namespace keel::wire
