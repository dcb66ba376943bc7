#pragma once

#include <optional>

#include "common/base/ids.h"
#include "node/state_file.h"

namespace keel::node {

// Keeps HeartbeatReply::effect_revision across restarts, if the node has a state_directory.
class EffectRevisionFile {
 public:
  // A file that cannot be read counts as missing.
  explicit EffectRevisionFile(const NodeConfig& node);

  Revision get_revision() const { return revision_.value_or(Revision{}); }
  // Call it with every reply, because it also starts a write that had to wait for the previous one.
  void update_revision(std::optional<Revision> revision);
  // Returns whether the write of get_revision() has ended after at most `timeout`.
  bool wait_for_write(Duration timeout) const {
    return revision_ == written_revision_ && file_.wait_for_write(timeout);
  }

 private:
  StateFile file_;
  std::optional<Revision> revision_;
  std::optional<Revision> written_revision_;
};

}  // namespace keel::node
