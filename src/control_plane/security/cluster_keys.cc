#include "control_plane/security/cluster_keys.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "common/base/assert.h"
#include "common/config/files.h"
#include "control_plane/security/openssl.h"
#include "keel/status.h"

namespace keel::security {
namespace {

// Wraps if `output` is the longer one, and otherwise unwraps. Returns false if the check fails.
bool run_key_wrap(const Sha256& key, std::span<const std::uint8_t> input,
                  std::span<std::uint8_t> output) {
  const OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context{EVP_CIPHER_CTX_new()};
  int output_bytes = 0;
  return EVP_CipherInit(context.get(), EVP_aes_256_wrap(), key.data(), nullptr,
                        output.size() > input.size()) == 1 &&
         EVP_CipherUpdate(context.get(), output.data(), &output_bytes, input.data(),
                          input.size()) == 1 &&
         output_bytes == std::ssize(output);
}

}  // namespace

ClusterKeys::ClusterKeys(const std::vector<std::string>& secrets) {
  KEEL_ASSERT(!secrets.empty());
  for (const std::string& secret : secrets) {
    Key& key = keys_.emplace_back();
    key.bytes = compute_sha256(secret);
    std::copy_n(compute_sha256(format_hex(key.bytes)).begin(), key.id.size(), key.id.begin());
  }
}

ClusterKeys ClusterKeys::load_file(const std::filesystem::path& path) {
  const std::string text = config::read_text_file(path);
  const std::vector<std::string> secrets =
      absl::StrSplit(text, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  const auto is_valid = [](const std::string& secret) {
    return config::is_valid_secret(secret) && secret.size() >= kSecretBytes;
  };
  if (secrets.empty() || !std::ranges::all_of(secrets, is_valid)) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("each line of {} must hold a key of at least {} characters; generate "
                            "one with `openssl rand -hex 32`",
                            path.string(), kSecretBytes));
  }
  return ClusterKeys{secrets};
}

WrappedKey ClusterKeys::wrap_key(const wire::VolumeKey& volume_key,
                                 ClusterKeyId cluster_key_id) const {
  WrappedKey wrapped_key{cluster_key_id};
  KEEL_ASSERT(run_key_wrap(get_key(cluster_key_id), volume_key, wrapped_key.ciphertext));
  return wrapped_key;
}

wire::VolumeKey ClusterKeys::unwrap_key(const WrappedKey& wrapped_key) const {
  wire::VolumeKey volume_key{};
  if (run_key_wrap(get_key(wrapped_key.cluster_key_id), wrapped_key.ciphertext, volume_key))
    return volume_key;
  throw Error(StatusCode::kInternal,
              fmt::format("the volume's wrapped key is damaged ({}); restore its record in etcd",
                          take_openssl_error()));
}

const Sha256& ClusterKeys::get_key(ClusterKeyId id) const {
  const auto key = std::ranges::find(keys_, id, &Key::id);
  if (key != keys_.end()) return key->bytes;
  throw Error(StatusCode::kUnavailable,
              fmt::format("the controller's cluster_keys_file lacks the cluster key {}; copy the "
                          "file from another controller or from a backup",
                          format_hex(id)));
}

}  // namespace keel::security
