#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

// Keel's configuration is TOML. That of etcd is JSON, which is a subset of YAML. The extension of
// `path` selects the format. The functions throw Error.

namespace keel::setup {

toml::table convert_to_toml(const nlohmann::json& object);
toml::table read_config_file(const std::filesystem::path& path);
void write_config_file(const std::filesystem::path& path, const toml::table& table);

}  // namespace keel::setup
