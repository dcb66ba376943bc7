#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace keel::setup {

inline constexpr char kClientConfigFileName[] = "client.toml";

struct ClusterFilesOptions {
  std::filesystem::path address_list;  // See load_address_list.
  std::filesystem::path output_directory;
  std::filesystem::path settings_file;  // Optional. See Settings.
  bool renews_certificates = false;
  bool adds_cluster_key = false;
  bool limits_host_tokens = false;  // Also if an earlier call has written unlimited ones.
};

struct ClusterFilesResult {
  bool is_new_cluster = false;
  bool has_unlimited_host_tokens = false;
  std::set<std::filesystem::path> machine_directories;
  // By the path of a file that existed: the keys that have changed, and the edits that were kept.
  std::map<std::string, std::vector<std::string>> changed_keys;
  std::map<std::string, std::vector<std::string>> edited_keys;
  std::vector<std::filesystem::path> kept_files;  // Prometheus's files that differ from Keel's.
};

// Writes the configuration and the credentials of each machine to output_directory/NAME. A later
// call keeps all credentials, settings and edits, so machines can be added. Throws Error, before it
// writes anything if the input is invalid.
ClusterFilesResult write_cluster_files(const ClusterFilesOptions& options);

}  // namespace keel::setup
