#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "control_plane/security/secrets.h"
#include "data_plane/wire/lease.h"

namespace keel::security {

// The start of the SHA-256 hash of a cluster key. It is not secret.
using ClusterKeyId = std::array<std::uint8_t, 4>;

struct WrappedKey {
  ClusterKeyId cluster_key_id{};
  std::array<std::uint8_t, sizeof(wire::VolumeKey) + 8> ciphertext{};

  bool operator==(const WrappedKey&) const = default;
};

// The keys that wrap volume keys (AES-256 key wrap, RFC 3394). Only controllers have them.
class ClusterKeys {
 public:
  // Derives a key from each of `secrets`, of which there is at least one, the oldest first.
  explicit ClusterKeys(const std::vector<std::string>& secrets);
  // Reads one secret from each line. Throws Error.
  static ClusterKeys load_file(const std::filesystem::path& path);

  ClusterKeyId get_oldest_id() const { return keys_.front().id; }
  ClusterKeyId get_newest_id() const { return keys_.back().id; }
  bool has_key(ClusterKeyId id) const { return std::ranges::count(keys_, id, &Key::id) > 0; }

  // Both throw Error with kUnavailable if the cluster key is missing, because another controller
  // may have it.
  WrappedKey wrap_key(const wire::VolumeKey& volume_key, ClusterKeyId cluster_key_id) const;
  // Throws Error with kInternal if the ciphertext was altered.
  wire::VolumeKey unwrap_key(const WrappedKey& wrapped_key) const;

 private:
  struct Key {
    ClusterKeyId id;
    Sha256 bytes;
  };

  const Sha256& get_key(ClusterKeyId id) const;

  std::vector<Key> keys_;
};

}  // namespace keel::security
