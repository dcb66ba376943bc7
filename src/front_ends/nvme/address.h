#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/base/endpoint.h"

// The names of an export. A host connects to a secret NQN, and the controller identifies itself by
// a public one, which is the only one that Linux shows in sysfs and in its log. See
// journal/nvme.md.
namespace keel::nvme {

inline constexpr std::string_view kModelName = "Keel";
// A replaced host's controller has at least this ID, which Linux shows in sysfs.
inline constexpr std::uint16_t kFencedControllerIdMin = 0x8000;

// Returns a UUID that depends only on `text`, and does not reveal it.
std::array<std::uint8_t, 16> derive_uuid(std::string_view text);
std::string format_uuid(const std::array<std::uint8_t, 16>& uuid);

// Returns an NQN that depends only on `text`, and does not reveal it.
std::string derive_nqn(std::string_view text);
std::string generate_secret_nqn();
inline std::string get_public_nqn(std::string_view secret_nqn) { return derive_nqn(secret_nqn); }

struct Address {
  Endpoint endpoint;
  std::string nqn;
};

// Returns "nvme+tcp://ADDRESS:PORT/NQN".
std::string format_uri(const Address& address);
bool is_nvme_uri(std::string_view uri);
// Throws Error with kInvalidArgument.
Address parse_uri(std::string_view uri);

}  // namespace keel::nvme
