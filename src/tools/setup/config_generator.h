#pragma once

#include <map>

#include "tools/setup/settings.h"

namespace keel::setup {

inline constexpr char kEtcdConfigFileName[] = "etcd.yaml";

// By their paths within the output directory.
using ConfigFiles = std::map<std::filesystem::path, toml::table>;

// Returns the configuration of every process and client. It performs no I/O.
ConfigFiles generate_config_files(const AddressList& machines, const Settings& settings);

}  // namespace keel::setup
