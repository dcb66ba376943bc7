#include "agent/export_address.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <string_view>

namespace keel::agent {

std::filesystem::path get_socket_path(const std::filesystem::path& socket_directory,
                                      VolumeId volume_id) {
  return socket_directory / fmt::format("{:016x}.sock", to_integer(volume_id));
}

std::string format_uri(const std::filesystem::path& socket_path) {
  constexpr std::string_view kUnescapedPunctuation = "/-._~";
  std::string uri = "nbd+unix:///?socket=";
  for (const unsigned char byte : socket_path.native()) {
    if (absl::ascii_isalnum(byte) || kUnescapedPunctuation.find(byte) != std::string_view::npos) {
      uri += byte;
    } else {
      uri += fmt::format("%{:02X}", byte);
    }
  }
  return uri;
}

}  // namespace keel::agent
