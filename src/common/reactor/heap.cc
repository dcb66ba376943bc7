#include "common/reactor/heap.h"

#include <malloc.h>
#include <sys/mman.h>

#include <array>
#include <cstddef>
#include <memory>

#include "common/base/geometry.h"

namespace keel::reactor {
namespace {

// The size of one heap of a thread's arena in glibc, which unmaps no heap with this much padding.
constexpr int kArenaHeapBytes = 64 << 20;
constexpr int kArenaCountMax = 16;
constexpr int kRegionBytes = 12 << 20;
// The regions together exceed the 64 MiB of data that a shard's credit admits.
constexpr std::size_t kRegionCount = 8;

struct alignas(kBlockBytes) Region {
  std::array<std::byte, kRegionBytes> bytes;
};

}  // namespace

void limit_heap_arenas() { mallopt(M_ARENA_MAX, kArenaCountMax); }

void prefault_heap() {
  mallopt(M_TOP_PAD, kArenaHeapBytes);
  mallopt(M_MMAP_THRESHOLD, 2 * kRegionBytes);
  std::array<std::unique_ptr<Region>, kRegionCount> regions;
  for (std::unique_ptr<Region>& region : regions) {
    region = std::make_unique_for_overwrite<Region>();
    madvise(region.get(), sizeof(Region), MADV_HUGEPAGE);
    madvise(region.get(), sizeof(Region), MADV_POPULATE_WRITE);
  }
}

}  // namespace keel::reactor
