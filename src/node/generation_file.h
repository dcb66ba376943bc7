#pragma once

#include <optional>

#include "control_plane/api/heartbeat.h"
#include "node/state_file.h"

namespace keel::node {

// Keeps HeartbeatReply::recorded_generations, across restarts if the node has a state_directory.
class GenerationFile {
 public:
  // A file that cannot be read counts as missing.
  explicit GenerationFile(const NodeConfig& node);

  // Returns Heartbeat::recorded_generations.
  std::optional<api::RecordedGenerations> get_unconfirmed_generations() const {
    return is_confirmed_ ? std::nullopt : generations_;
  }
  // Call it after every heartbeat, also one that has failed, because it also starts a write that
  // had to wait.
  void update_generations(const std::optional<api::RecordedGenerations>& generations,
                          TimePoint now);

 private:
  StateFile file_;
  std::optional<api::RecordedGenerations> generations_;
  std::optional<api::RecordedGenerations> written_generations_;
  bool is_confirmed_ = false;  // The last heartbeat's reply had generations.
  TimePoint next_write_time_ = kImmediately;
};

}  // namespace keel::node
