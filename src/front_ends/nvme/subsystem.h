#pragma once

#include <optional>
#include <string>
#include <vector>

#include "front_ends/nvme/protocol.h"

namespace keel::nvme {

inline constexpr std::uint32_t kVersion = 0x010400;
inline constexpr std::size_t kEventRequestCountMax = 4;

// What a host learns about an export, which is a subsystem with one namespace.
struct Subsystem {
  // Returns the data of an Identify command, or nothing if `type` is unknown.
  std::optional<std::vector<std::byte>> identify(IdentifyType type, std::uint32_t namespace_id,
                                                 std::uint16_t controller_id) const;

  std::string public_nqn;
  std::string serial_number;  // At most 20 bytes. The namespace's UUID derives from it.
  std::uint64_t size_bytes = 0;
  bool is_read_only = false;
};

}  // namespace keel::nvme
