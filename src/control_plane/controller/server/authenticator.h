#pragma once

#include <filesystem>
#include <string>

#include "control_plane/controller/database/database.h"
#include "control_plane/controller/logic/access/tokens.h"
#include "control_plane/controller/reloading_file.h"
#include "control_plane/controller/server/http_server.h"

namespace keel::controller {

// Reads a tokens_file. Throws Error, naming the line, if it is invalid.
ConfiguredTokens load_tokens(const std::filesystem::path& path);

// Maps bearer tokens to their roles. Thread-safe. The tokens_file has an entry for each token that
// must work before the first call of the API:
//
//   [[token]]
//   name = "node@10.0.1.7"
//   sha256 = "9f86d081..."   # of the token, in 64 hexadecimal digits
//   roles = ["node"]         # admin, host or node
//   node_name = "10.0.1.7"   # optional; a host's token has host_name instead
class Authenticator {
 public:
  // `database` must outlive this object. Throws Error if the file is invalid.
  Authenticator(Database& database, const std::filesystem::path& tokens_file);

  // The cache may lack a token that another controller has just created, and the latest
  // revocations, which execute_request checks. Throws Error with kUnavailable if etcd is needed and
  // does not answer.
  std::optional<api::TokenInfo> look_up_token(std::string_view token, TokenSource source);

  std::shared_ptr<const ConfiguredTokens> get_configured_tokens() { return tokens_.get_value(); }
  // A host's token for this process's repairs, which no other controller accepts.
  const std::string& get_repair_token() const { return repair_token_; }

 private:
  Database& database_;
  ReloadingFile<ConfiguredTokens> tokens_;
  const std::string repair_token_ = security::generate_token();
  const api::TokenInfo repair_token_info_{
      "repair", security::compute_sha256(repair_token_), {api::Role::kHost}};
};

}  // namespace keel::controller
