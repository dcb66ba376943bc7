#pragma once

#include <algorithm>
#include <cstring>

#include "common/base/bytes.h"
#include "common/base/geometry.h"
#include "common/base/prefetch.h"
#include "keel/request.h"

// Access to a request's data, which may be in several buffers. Offsets are those in the volume.
// `request` is a Request or a PieceDescriptor.

namespace keel::client {

constexpr bool has_data(Operation operation) {
  return operation == Operation::kRead || operation == Operation::kWrite;
}

inline MutableBytes get_request_data(const Request& request, std::uint64_t offset_bytes) {
  return request.get_data(offset_bytes - request.offset_bytes);
}

// Starts to load a block of a read's or write's data, which usually is in the cache of the
// application's CPU. A prefetch stalls once the CPU's 16 or so fill buffers are taken, so the rest
// of the block is left to the hardware, which continues while the cipher runs. See
// journal/vhost.md.
void prefetch_request_data(const auto& request, std::uint64_t offset_bytes) {
  constexpr std::size_t kPrefetchBytesMax = 16 * kCacheLineBytes;
  const Bytes data = get_request_data(request, offset_bytes);
  const std::size_t byte_count = std::min(data.size(), kPrefetchBytesMax);
  for (std::size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    __builtin_prefetch(&data[offset], /*rw=*/0, /*locality=*/2);
    asm volatile("");  // GCC 12 removes a loop that only prefetches.
  }
}

void gather_request_data(const auto& request, std::uint64_t offset_bytes,
                         MutableBytes destination) {
  for (std::size_t copied_bytes = 0; copied_bytes < destination.size();) {
    const Bytes part = get_request_data(request, offset_bytes + copied_bytes);
    const std::size_t byte_count = std::min(part.size(), destination.size() - copied_bytes);
    std::memcpy(&destination[copied_bytes], part.data(), byte_count);
    copied_bytes += byte_count;
  }
}

void scatter_request_data(const auto& request, std::uint64_t offset_bytes, Bytes source) {
  for (std::size_t copied_bytes = 0; copied_bytes < source.size();) {
    const MutableBytes part = get_request_data(request, offset_bytes + copied_bytes);
    const std::size_t byte_count = std::min(part.size(), source.size() - copied_bytes);
    std::memcpy(part.data(), &source[copied_bytes], byte_count);
    copied_bytes += byte_count;
  }
}

}  // namespace keel::client
