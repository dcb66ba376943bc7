#include "front_ends/agent/export_address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <sys/utsname.h>

#include <string_view>

namespace keel::agent {
namespace {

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

std::filesystem::path get_socket_path(const std::filesystem::path& socket_directory,
                                      VolumeId volume_id, Protocol protocol) {
  return socket_directory /
         (format_identity(volume_id) + (protocol == Protocol::kNbd ? ".sock" : ".vblk"));
}

std::string format_uri(const std::filesystem::path& socket_path) {
  return "nbd+unix:///?socket=" + escape_path(socket_path);
}

std::string format_tcp_uri(const Endpoint& endpoint, VolumeId volume_id,
                           const std::filesystem::path& key_path) {
  return fmt::format("nbds://{}@{}/?tls-psk-file={}", format_identity(volume_id),
                     format_authority(endpoint), escape_path(key_path));
}

}  // namespace keel::agent
