#pragma once

#include <cstdint>
#include <string_view>

namespace keel::agent {

// How an attachment exports its volume. The agent's records store the values.
enum class Protocol : std::uint8_t { kNbd = 0, kVhost = 1, kNvme = 2 };

inline std::string_view to_string(Protocol protocol) {
  return protocol == Protocol::kNbd ? "NBD" : protocol == Protocol::kVhost ? "vhost" : "NVMe";
}

}  // namespace keel::agent
