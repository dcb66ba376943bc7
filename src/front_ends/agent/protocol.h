#pragma once

#include <cstdint>

namespace keel::agent {

// How an attachment exports its volume. The agent's records store the values.
enum class Protocol : std::uint8_t { kNbd = 0, kVhost = 1 };

}  // namespace keel::agent
