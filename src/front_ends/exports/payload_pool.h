#pragma once

#include <bitset>
#include <deque>
#include <memory>

#include "common/base/buffer_pool.h"
#include "keel/request.h"

namespace keel::exports {

// Recycles one core's contiguous buffers of up to kTransferBytesMax, and must outlive them. It
// grows to the peak demand and never shrinks, because unmapping stalls the core.
//
// Buffers above one chunk are runs of chunks in regions of kTransferBytesMax. All sizes share the
// regions and the lowest free run is taken, so new requests land on pages that are already mapped.
class PayloadPool {
 private:
  static constexpr std::size_t kRegionChunkCount = kTransferBytesMax / kChunkBytes;
  using ChunkSet = std::bitset<kRegionChunkCount>;

  struct Region {
    struct alignas(kBlockBytes) Memory {
      std::array<std::byte, kTransferBytesMax> bytes;
    };

    std::unique_ptr<Memory> memory = std::make_unique_for_overwrite<Memory>();
    ChunkSet used_chunks;
  };

 public:
  // Owns uninitialized bytes, or nothing.
  class Payload {
   public:
    MutableBytes get_bytes() const { return bytes_; }

   private:
    friend class PayloadPool;

    struct RunDeleter {
      ChunkSet chunks;
      void operator()(Region* region) const { region->used_chunks &= ~chunks; }
    };

    MutableBytes bytes_;
    Buffer small_buffer_;
    std::unique_ptr<Region, RunDeleter> run_;
  };

  // Faults in `preallocated_bytes`, at most kTransferBytesMax, for each of small and large buffers.
  explicit PayloadPool(std::size_t preallocated_bytes);

  // `size_bytes` is at most kTransferBytesMax, and may be zero.
  Payload allocate(std::size_t size_bytes);

 private:
  static bool allocate_run(Region& region, std::size_t size_bytes, Payload& payload);

  BufferPool small_buffers_;
  std::deque<Region> regions_;
};

using Payload = PayloadPool::Payload;

}  // namespace keel::exports
