#include "tools/setup/config_merge.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "control_plane/metrics/metrics_config.h"
#include "keel/status.h"
#include "tools/setup/settings.h"

namespace keel::setup {
namespace {

// These follow the list of control machines or a token's file, or name a file that only some
// machines receive.
constexpr auto kAlwaysGeneratedKeys = std::to_array<std::string_view>(
    {"controllers", "etcd_urls", "initial-cluster", "cluster_secret_file", metrics::kTokenHashKey});

// Returns a table with only `key`, or an empty one.
toml::table select_key(const toml::table& table, std::string_view key) {
  toml::table selection;
  if (const toml::node* value = table.get(key)) selection.insert(key, *value);
  return selection;
}

}  // namespace

toml::table merge_config(const std::filesystem::path& path, const toml::table& existing,
                         const toml::table& base, const toml::table& generated,
                         ClusterFilesResult& result) {
  toml::table merged = generated;
  for (const auto& [key, value] : merge_tables(generated, existing)) {
    const toml::table existing_value = select_key(existing, key);
    const toml::table base_value = select_key(base, key);
    const toml::table generated_value = select_key(generated, key);
    if (existing_value == generated_value) continue;
    if (existing_value.empty() || existing_value == base_value ||
        std::ranges::count(kAlwaysGeneratedKeys, key.str()) > 0) {
      result.changed_keys[path].emplace_back(key.str());
    } else if (generated_value == base_value) {
      result.edited_keys[path].emplace_back(key.str());
      merged.insert_or_assign(key, value);
    } else {
      throw Error(StatusCode::kConflict,
                  fmt::format("the settings change the key {}, which was edited in {}; delete it "
                              "there, or give its value in the settings of that machine",
                              key.str(), path.string()));
    }
  }
  return merged;
}

}  // namespace keel::setup
