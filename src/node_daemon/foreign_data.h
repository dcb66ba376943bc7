#pragma once

#include <filesystem>

namespace keel::node_daemon {

// Throws Error unless `path` is missing, starts with zeros, or starts with blocks of a store. A
// store formats any device that it does not recognize, so a mistyped path would destroy its data.
void reject_foreign_data(const std::filesystem::path& path);

}  // namespace keel::node_daemon
