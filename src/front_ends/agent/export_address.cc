#include "front_ends/agent/export_address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <sys/utsname.h>

#include <string_view>

#include "control_plane/security/secrets.h"

namespace keel::agent {
namespace {

constexpr std::string_view kReadOnlySuffix = "-read";

std::string escape_path(const std::filesystem::path& path) {
  constexpr std::string_view kUnescapedPunctuation = "/-._~";
  std::string text;
  for (const unsigned char byte : path.native()) {
    if (absl::ascii_isalnum(byte) || kUnescapedPunctuation.find(byte) != std::string_view::npos) {
      text += byte;
    } else {
      text += fmt::format("%{:02X}", byte);
    }
  }
  return text;
}

std::string format_authority(const Endpoint& endpoint) {
  const std::string address = format_address(endpoint);
  if (address != "0.0.0.0" && address != "::") return to_string(endpoint);
  utsname system{};
  uname(&system);
  return fmt::format("{}:{}", system.nodename, endpoint.port);
}

}  // namespace

std::string format_identity(VolumeId volume_id) {
  return fmt::format("{:016x}", to_integer(volume_id));
}

std::optional<VolumeId> parse_identity(const std::string& identity) {
  std::uint64_t number = 0;
  return absl::SimpleHexAtoi(identity, &number) ? std::optional{VolumeId{number}} : std::nullopt;
}

std::string format_key_identity(const KeyIdentity& identity) {
  return format_identity(identity.volume_id).append(identity.is_read_only ? kReadOnlySuffix : "");
}

// Each key has one spelling, because the gateway limits the connections of each.
std::optional<KeyIdentity> parse_key_identity(std::string_view text) {
  const bool is_read_only = text.ends_with(kReadOnlySuffix);
  const auto volume_id = parse_identity(std::string{text.substr(0, text.find('-'))});
  if (!volume_id || format_key_identity({*volume_id, is_read_only}) != text) return std::nullopt;
  return KeyIdentity{*volume_id, is_read_only};
}

std::filesystem::path get_socket_path(const std::filesystem::path& socket_directory,
                                      VolumeId volume_id, Protocol protocol) {
  return socket_directory /
         (format_identity(volume_id) + (protocol == Protocol::kNbd ? ".sock" : ".vblk"));
}

std::filesystem::path get_read_only_socket_path(const std::filesystem::path& socket_directory,
                                                VolumeId volume_id) {
  return socket_directory / (format_identity(volume_id) + ".read");
}

Endpoint derive_loopback_address(const std::string& agent_id) {
  const security::Sha256 hash = security::compute_sha256(agent_id);
  return parse_endpoint(
      fmt::format("127.{}.{}.{}:0", 1 + hash[0] % 254, hash[1], 1 + hash[2] % 254));
}

std::string format_uri(const std::filesystem::path& socket_path) {
  return "nbd+unix:///?socket=" + escape_path(socket_path);
}

std::string format_tcp_uri(const Endpoint& endpoint, const KeyIdentity& identity,
                           const std::filesystem::path& key_path) {
  return fmt::format("nbds://{}@{}/?tls-psk-file={}", format_key_identity(identity),
                     format_authority(endpoint), escape_path(key_path));
}

}  // namespace keel::agent
