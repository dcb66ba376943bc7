#pragma once

#include <isa-l/crc.h>

#include <cstdint>

#include "common/base/bytes.h"

namespace keel {

// Returns the CRC32C of `bytes`, continuing from the checksum `previous` of the preceding bytes.
inline std::uint32_t compute_checksum(Bytes bytes, std::uint32_t previous = 0) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

}  // namespace keel
