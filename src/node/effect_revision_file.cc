#include "node/effect_revision_file.h"

#include <fmt/core.h>

#include <fstream>

namespace keel::node {

EffectRevisionFile::EffectRevisionFile(const NodeConfig& node)
    : file_(node.state_directory, node.name, "revision") {
  if (std::uint64_t value = 0; std::ifstream{file_.get_path()} >> value)
    revision_ = written_revision_ = Revision{value};
}

void EffectRevisionFile::update_revision(std::optional<Revision> revision) {
  if (revision) revision_ = revision;
  if (revision_ && revision_ != written_revision_ &&
      file_.start_write(fmt::format("{}\n", to_integer(*revision_))))
    written_revision_ = revision_;
}

}  // namespace keel::node
