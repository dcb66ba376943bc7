#include "tools/setup/credentials.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "common/config/files.h"
#include "common/config/table.h"
#include "control_plane/api/token_hash.h"
#include "control_plane/security/certificates.h"
#include "keel/status.h"

namespace keel::setup {
namespace {

namespace fs = std::filesystem;
using config::read_text_file;
using config::write_private_file;

constexpr char kAuthorityKeyFileName[] = "ca.key";

}  // namespace

Credentials::Credentials(fs::path directory) : directory_(std::move(directory)) {
  if (fs::exists(directory_ / kAuthorityFileName)) return;
  create_private_directory(directory_);
  for (const char* file_name : {kClusterSecretFileName, kClusterKeysFileName})
    if (!fs::exists(directory_ / file_name))
      write_private_file(directory_ / file_name, security::generate_random_hex() + '\n');
  const security::KeyPair authority = security::create_authority();
  write_private_file(directory_ / kAuthorityKeyFileName, authority.private_key);
  write_private_file(directory_ / kAuthorityFileName, authority.certificate);
}

void Credentials::check_existing(const fs::path& directory) {
  for (const char* file_name : {kClusterKeysFileName, kAuthorityFileName, kAuthorityKeyFileName}) {
    if (fs::exists(directory / file_name)) continue;
    throw Error(
        StatusCode::kNotFound,
        fmt::format(
            "{} has no {}; name the output directory of this cluster's first `keel cluster init`",
            fs::absolute(directory).string(), file_name));
  }
}

void Credentials::check_not_withdrawn(const fs::path& directory,
                                      const std::vector<fs::path>& token_files) {
  const fs::path tokens_path = directory / kTokensFileName;
  if (!fs::exists(tokens_path)) return;
  std::set<security::Sha256> hashes;
  const config::Table root = config::Table::load_file(tokens_path);
  for (const config::Table& token : root.get_tables("token"))
    hashes.insert(api::read_token_hash(token, "sha256"));
  for (const fs::path& path : token_files) {
    if (!fs::exists(path) ||
        hashes.contains(security::compute_sha256(config::read_secret_file(path))))
      continue;
    throw Error(StatusCode::kConflict,
                fmt::format("{0} has a withdrawn token, which {1} lacks; delete {0} to generate a "
                            "new one, or, if the machine was omitted by mistake, copy {2} back "
                            "from a control machine that still has the token",
                            path.native(), tokens_path.native(), kTokensFileName));
  }
}

void Credentials::issue_certificate(const std::string& address, const fs::path& output_directory,
                                    const std::string& host_name) const {
  const security::KeyPair issued =
      security::issue_certificate({read_text_file(directory_ / kAuthorityFileName),
                                   read_text_file(directory_ / kAuthorityKeyFileName)},
                                  address, host_name);
  write_private_file(output_directory / kPrivateKeyFileName, issued.private_key);
  write_private_file(output_directory / kCertificateFileName, issued.certificate);
}

void Credentials::add_cluster_key() const {
  std::string text = read_text_file(directory_ / kClusterKeysFileName);
  if (!text.ends_with('\n')) text += '\n';
  write_private_file(directory_ / kClusterKeysFileName,
                     text + security::generate_random_hex() + '\n');
}

void Credentials::issue_admin_token(std::vector<api::Role> roles) {
  issue_token({.name = "admin", .roles = std::move(roles)}, directory_ / kAdminTokenFileName);
}

void Credentials::issue_host_token(const std::string& host_name, const fs::path& output_directory,
                                   bool is_limited) {
  issue_token({.name = std::string{api::kHostTokenPrefix} + host_name,
               .roles = {api::Role::kHost},
               .host_name = is_limited ? std::optional{host_name} : std::nullopt},
              output_directory / kHostTokenFileName);
}

void Credentials::issue_node_token(const std::string& node_name, const fs::path& output_directory) {
  issue_token({.name = "node@" + node_name, .roles = {api::Role::kNode}, .node_name = node_name},
              output_directory / kNodeTokenFileName);
}

void Credentials::issue_token(api::TokenInfo token, const fs::path& path) {
  if (!fs::exists(path)) write_private_file(path, security::generate_token() + '\n');
  token.sha256 = security::compute_sha256(config::read_secret_file(path));
  tokens_.push_back(std::move(token));
}

void Credentials::write_tokens_file() const {
  toml::array entries;
  for (const api::TokenInfo& token : tokens_) {
    toml::array roles;
    for (const api::Role role : token.roles) roles.push_back(to_string(role));
    toml::table entry{
        {"name", token.name}, {"sha256", security::format_hex(token.sha256)}, {"roles", roles}};
    if (token.node_name) entry.insert("node_name", *token.node_name);
    if (token.host_name) entry.insert("host_name", *token.host_name);
    entries.push_back(std::move(entry));
  }
  std::ostringstream text;
  text << toml::table{{"token", std::move(entries)}} << '\n';
  write_private_file(directory_ / kTokensFileName, text.str());
}

bool Credentials::has_unlimited_host_token() const {
  const fs::path path = directory_ / kTokensFileName;
  return fs::exists(path) &&
         std::ranges::any_of(config::Table::load_file(path).get_tables("token"),
                             [](const config::Table& token) {
                               return token.get_string("name").starts_with(api::kHostTokenPrefix) &&
                                      !token.has_key("host_name");
                             });
}

void create_private_directory(const fs::path& path) {
  if (fs::create_directories(path)) fs::permissions(path, fs::perms::owner_all);
}

// With trusted-ca-file, etcd requires a client certificate. The key client-cert-auth would only map
// it to a user, and log a warning for every request to the JSON gateway.
nlohmann::json make_etcd_credential_keys(const fs::path& directory) {
  const nlohmann::json transport_security{{"cert-file", directory / kCertificateFileName},
                                          {"key-file", directory / kPrivateKeyFileName},
                                          {"trusted-ca-file", directory / kAuthorityFileName}};
  return {{"client-transport-security", transport_security},
          {"peer-transport-security", transport_security}};
}

std::vector<std::pair<std::string, std::string>> make_controller_credential_keys(
    const fs::path& directory) {
  return {{"ca_file", directory / kAuthorityFileName},
          {"certificate_file", directory / kCertificateFileName},
          {"key_file", directory / kPrivateKeyFileName},
          {"tokens_file", directory / kTokensFileName},
          {"cluster_keys_file", directory / kClusterKeysFileName},
          {"cluster_secret_file", directory / kClusterSecretFileName}};
}

}  // namespace keel::setup
