#include "node/generation_file.h"

#include "common/config/files.h"
#include "control_plane/api/json.h"
#include "keel/status.h"

namespace keel::node {
namespace {

// Bounds the rate of fsync calls with a short heartbeat_interval.
constexpr Duration kWriteIntervalMin = 500ms;

std::optional<api::RecordedGenerations> read_generations(const std::filesystem::path& path) try {
  return api::decode_json<api::RecordedGenerations>(config::read_text_file(path));
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

GenerationFile::GenerationFile(const NodeConfig& node)
    : file_(node.state_directory, node.name, "generations"),
      generations_(read_generations(file_.get_path())),
      written_generations_(generations_) {}

void GenerationFile::update_generations(const std::optional<api::RecordedGenerations>& generations,
                                        TimePoint now) {
  is_confirmed_ = generations.has_value();
  if (generations) generations_ = generations;
  if (!generations_ || generations_ == written_generations_ || now < next_write_time_ ||
      !file_.start_write(api::encode_json(*generations_)))
    return;
  written_generations_ = generations_;
  next_write_time_ = now + kWriteIntervalMin;
}

}  // namespace keel::node
