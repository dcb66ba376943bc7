#include "front_ends/agent/nvme/host_history.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "common/config/files.h"
#include "keel/status.h"

namespace keel::agent {
namespace {

constexpr std::size_t kHostCountMax = 1024;

}  // namespace

bool admit_nvme_host(const std::filesystem::path& path, const std::string& public_nqn,
                     const std::string& host_nqn, bool may_replace) {
  // The attachment's NQN, and then those of its hosts, the oldest first.
  std::vector<std::string> lines;
  std::error_code error;
  if (exists(path, error) || error) lines = absl::StrSplit(config::read_text_file(path), '\n');
  if (lines.empty() || lines.front() != public_nqn) lines = {public_nqn};

  const auto position = std::find(lines.begin() + 1, lines.end(), host_nqn);
  if (position != lines.end()) return position + 1 == lines.end();
  if (!may_replace) return false;
  if (lines.size() > kHostCountMax) {
    throw Error(StatusCode::kInsufficientCapacity,
                fmt::format("the attachment has had its maximum of {} hosts; detach it and attach "
                            "it again",
                            kHostCountMax));
  }
  lines.push_back(host_nqn);
  config::write_private_file(path, absl::StrJoin(lines, "\n"));
  return true;
}

}  // namespace keel::agent
