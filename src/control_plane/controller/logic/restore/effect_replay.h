#pragma once

#include "control_plane/controller/logic/restore/effects.h"
#include "control_plane/controller/logic/restore/restored_records.h"

namespace keel::controller {

struct EffectReplayResult {
  // The log has every effect from the backup up to this revision.
  Revision complete_revision{};
  // Why the records may lack a confirmed change.
  std::vector<std::string> problems;
};

// Applies the effects that follow the backup. `log` may join the logs of several controllers, in
// any order.
EffectReplayResult replay_effects(std::vector<Effects> log, RestoredRecords& records);

}  // namespace keel::controller
