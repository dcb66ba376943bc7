#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "common/base/endpoint.h"
#include "common/base/ids.h"
#include "front_ends/agent/protocol.h"

namespace keel::agent {

// An export's identity in TLS and in file names.
std::string format_identity(VolumeId volume_id);
std::optional<VolumeId> parse_identity(const std::string& identity);

// The file name derives from the identifier, not from the volume's name: it has a fixed length, and
// a client that reconnects never reaches a new volume that reuses the name.
std::filesystem::path get_socket_path(const std::filesystem::path& socket_directory,
                                      VolumeId volume_id, Protocol protocol);

// Returns the NBD URI of the default export on `socket_path`.
std::string format_uri(const std::filesystem::path& socket_path);
// Returns the NBD URI for TLS. It names this host if `endpoint` has a wildcard address.
std::string format_tcp_uri(const Endpoint& endpoint, VolumeId volume_id,
                           const std::filesystem::path& key_path);

}  // namespace keel::agent
