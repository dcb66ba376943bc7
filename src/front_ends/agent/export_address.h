#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "common/base/endpoint.h"
#include "common/base/ids.h"
#include "front_ends/agent/protocol.h"

namespace keel::agent {

// An export's identity in file names, and of its writable key in TLS.
std::string format_identity(VolumeId volume_id);
std::optional<VolumeId> parse_identity(const std::string& identity);

// What a pre-shared key permits.
struct KeyIdentity {
  VolumeId volume_id{};
  bool is_read_only = false;
};

std::string format_key_identity(const KeyIdentity& identity);
std::optional<KeyIdentity> parse_key_identity(std::string_view text);

// The file name derives from the identifier, not from the volume's name: it has a fixed length, and
// a client that reconnects never reaches a new volume that reuses the name.
std::filesystem::path get_socket_path(const std::filesystem::path& socket_directory,
                                      VolumeId volume_id, Protocol protocol);

// The second socket of an NBD export, whose clients cannot write.
std::filesystem::path get_read_only_socket_path(const std::filesystem::path& socket_directory,
                                                VolumeId volume_id);

// Returns an address in 127.0.0.0/8, so that the agents of one machine can all have the same port.
Endpoint derive_loopback_address(const std::string& agent_id);

// Returns the NBD URI of the default export on `socket_path`.
std::string format_uri(const std::filesystem::path& socket_path);
// Returns the NBD URI for TLS. It names this host if `endpoint` has a wildcard address.
std::string format_tcp_uri(const Endpoint& endpoint, const KeyIdentity& identity,
                           const std::filesystem::path& key_path);

}  // namespace keel::agent
