#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "control_plane/api/access.h"

namespace keel::setup {

inline constexpr char kAuthorityFileName[] = "ca.pem";
inline constexpr char kCertificateFileName[] = "tls.pem";
inline constexpr char kPrivateKeyFileName[] = "tls.key";
inline constexpr char kClusterSecretFileName[] = "cluster.secret";
inline constexpr char kClusterKeysFileName[] = "cluster.keys";
inline constexpr char kTokensFileName[] = "tokens.toml";
inline constexpr char kAdminTokenFileName[] = "admin.token";
inline constexpr char kHostTokenFileName[] = "host.token";
inline constexpr char kNodeTokenFileName[] = "node.token";

// The directory with a cluster's certificate authority, cluster secret and cluster keys. Methods
// throw Error.
class Credentials {
 public:
  // Generates them, unless an earlier call has. It never replaces one that is missing later,
  // because new cluster keys would make every volume unreadable.
  explicit Credentials(std::filesystem::path directory);
  // Throws Error unless an earlier construction has generated them in `directory`.
  static void check_existing(const std::filesystem::path& directory);

  // Throws Error with kConflict if one of `token_files` exists, but the tokens file in `directory`
  // no longer has its token.
  static void check_not_withdrawn(const std::filesystem::path& directory,
                                  const std::vector<std::filesystem::path>& token_files);

  // Writes a new certificate and its key to `output_directory`.
  void issue_certificate(const std::string& address, const std::filesystem::path& output_directory,
                         const std::string& host_name = "") const;
  void add_cluster_key() const;

  // Each generates a token unless its file exists, and remembers it for write_tokens_file.
  void issue_admin_token(std::vector<api::Role> roles);
  void issue_host_token(const std::string& host_name, const std::filesystem::path& output_directory,
                        bool is_limited);
  void issue_node_token(const std::string& node_name,
                        const std::filesystem::path& output_directory);
  void write_tokens_file() const;
  // Returns whether an earlier write_tokens_file has written a host's token without a host_name.
  bool has_unlimited_host_token() const;

 private:
  void issue_token(api::TokenInfo token, const std::filesystem::path& path);

  std::filesystem::path directory_;
  std::vector<api::TokenInfo> tokens_;
};

// Creates the directory if it is missing, for its owner only.
void create_private_directory(const std::filesystem::path& path);

// Return the keys of a configuration file that name the credentials in `directory`.
nlohmann::json make_etcd_credential_keys(const std::filesystem::path& directory);
std::vector<std::pair<std::string, std::string>> make_controller_credential_keys(
    const std::filesystem::path& directory);

}  // namespace keel::setup
