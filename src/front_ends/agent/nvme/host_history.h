#pragma once

#include <filesystem>
#include <string>

namespace keel::agent {

// Recognizes a host that another one has replaced. It must be fenced, since it would repeat its old
// writes after those of its successor. The file at `path` lists the hosts of the attachment that
// has `public_nqn`, and outlasts a restart of the agent.
//
// Returns whether `host_nqn` is the latest host. A new one becomes that if `may_replace`. Blocks
// for the file, and throws Error.
bool admit_nvme_host(const std::filesystem::path& path, const std::string& public_nqn,
                     const std::string& host_nqn, bool may_replace);

}  // namespace keel::agent
