#pragma once

#include <functional>
#include <string>

#include "simulation/cluster/context.h"
#include "simulation/history/history_checker.h"

namespace keel::simulation {

// What the checks know about one volume, across all its holders.
struct TrackedVolume {
  TrackedVolume(Context& context, std::string volume_name, RegisterLayout register_layout)
      : name(std::move(volume_name)),
        layout(std::move(register_layout)),
        history(
            layout.get_register_count(),
            [this, &context](const std::string& description) {
              context.report_violation(fmt::format("{} (volume {})", description, name));
            },
            context.history_clock) {}
  TrackedVolume(const TrackedVolume&) = delete;
  TrackedVolume& operator=(const TrackedVolume&) = delete;

  std::string name;  // A rollback renames the volume that it replaces.
  const RegisterLayout layout;
  HistoryChecker history;
  bool may_run_out_of_space = false;
  // The submitted trims, which a replica omits where its blocks are zero. Those of a
  // clone's origin have the lowest order.
  struct Trim {
    RequestOrder order;
    RegisterRange range;
    std::size_t settled_write_count = 0;  // The size of Context::settled_writes at its submission.
  };
  std::vector<Trim> trims;
  bool has_lost_blocks = false;  // No copy of them is left, so a read may fail.
  std::function<void(const HistoryChecker::Operation& write)> on_acknowledgement;
};

}  // namespace keel::simulation
