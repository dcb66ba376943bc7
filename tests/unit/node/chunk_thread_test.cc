#include "node/chunk_thread.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

namespace keel::node {
namespace {

TEST(ChunkThreadTest, SuppliesChunksWhosePagesAreResident) {
  constexpr std::size_t kSizeBytes = store::ChunkSource::kChunkSizeBytes;
  ChunkThread source({});
  store::Arena arena;
  arena.use_chunk_source(&source);
  // An allocation never waits, so the first ones get memory that nobody has touched.
  std::vector<void*> chunks;
  for (int count = 0; count < 8;) {
    void* const chunk = arena.allocate(kSizeBytes);
    std::vector<unsigned char> residency(kSizeBytes / 4096);
    ASSERT_EQ(mincore(chunk, kSizeBytes, residency.data()), 0);
    if (std::ranges::count(residency, 0) == 0) {
      ++count;
    } else {
      std::this_thread::sleep_for(std::chrono::milliseconds{50});
    }
    chunks.push_back(chunk);
    ASSERT_LT(chunks.size(), 2000);
  }
  for (void* const chunk : chunks) arena.deallocate(chunk, kSizeBytes);
}

}  // namespace
}  // namespace keel::node
