#pragma once

#include <openssl/sha.h>

#include <string_view>

#include "data_plane/wire/capability.h"

namespace keel::wire {

// Returns the key for the text of a cluster secret file. Controllers and nodes must both use it.
inline ClusterSecret derive_cluster_secret(std::string_view text) {
  ClusterSecret secret{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), secret.data());
  return secret;
}

}  // namespace keel::wire
