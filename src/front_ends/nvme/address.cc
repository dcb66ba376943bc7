#include "front_ends/nvme/address.h"

#include <fmt/core.h>

#include <algorithm>

#include "control_plane/security/secrets.h"
#include "keel/status.h"

namespace keel::nvme {
namespace {

constexpr std::string_view kUriPrefix = "nvme+tcp://";
constexpr std::size_t kNqnBytesMax = 223;

}  // namespace

std::array<std::uint8_t, 16> derive_uuid(std::string_view text) {
  std::array<std::uint8_t, 16> uuid{};
  std::copy_n(security::compute_sha256(text).begin(), uuid.size(), uuid.begin());
  uuid[6] = (uuid[6] & 0x0f) | 0x80;  // Version 8 of RFC 9562, and its variant.
  uuid[8] = (uuid[8] & 0x3f) | 0x80;
  return uuid;
}

std::string format_uuid(const std::array<std::uint8_t, 16>& uuid) {
  std::string text = security::format_hex(uuid);
  for (const std::size_t index : {20, 16, 12, 8}) text.insert(index, "-");
  return text;
}

std::string derive_nqn(std::string_view text) {
  return "nqn.2014-08.org.nvmexpress:uuid:" + format_uuid(derive_uuid(text));
}

std::string generate_secret_nqn() { return derive_nqn(security::generate_random_hex()); }

std::string format_uri(const Address& address) {
  return fmt::format("{}{}/{}", kUriPrefix, to_string(address.endpoint), address.nqn);
}

bool is_nvme_uri(std::string_view uri) { return uri.starts_with(kUriPrefix); }

Address parse_uri(std::string_view uri) {
  const std::string_view rest = is_nvme_uri(uri) ? uri.substr(kUriPrefix.size()) : "";
  const std::size_t slash_index = rest.find('/');
  if (slash_index == std::string_view::npos || rest.size() - slash_index - 1 > kNqnBytesMax) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("expected a URI of the form {}ADDRESS:PORT/NQN, with an NQN of at most "
                            "{} bytes",
                            kUriPrefix, kNqnBytesMax));
  }
  return {parse_endpoint(rest.substr(0, slash_index)), std::string{rest.substr(slash_index + 1)}};
}

}  // namespace keel::nvme
