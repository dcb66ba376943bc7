#pragma once

#include <toml++/toml.h>

#include "tools/setup/cluster_files.h"

namespace keel::setup {

// Merges the top-level keys of the file at `path`, which are `existing`, with the `generated` ones.
// A value that differs from `base`, which the previous settings generate, is an edit and is kept.
// Adds the edits and the changes to `result`. Throws Error if the settings change an edited key.
toml::table merge_config(const std::filesystem::path& path, const toml::table& existing,
                         const toml::table& base, const toml::table& generated,
                         ClusterFilesResult& result);

}  // namespace keel::setup
