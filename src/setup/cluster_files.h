#pragma once

#include <filesystem>
#include <set>

namespace keel::setup {

inline constexpr char kClientConfigFileName[] = "client.toml";

struct ClusterFilesOptions {
  std::filesystem::path address_list;  // See load_address_list.
  std::filesystem::path output_directory;
  // Optional: a TOML file with further keys in [etcd], [controller], [node], [agent] and [client].
  std::filesystem::path settings_file;
  bool renews_certificates = false;
  bool adds_cluster_key = false;
};

// Writes the configuration and the credentials of each machine to output_directory/ADDRESS, and
// returns those directories. A later call keeps all credentials, so machines can be added. Throws
// Error.
std::set<std::filesystem::path> write_cluster_files(const ClusterFilesOptions& options);

}  // namespace keel::setup
