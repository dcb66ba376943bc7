#include "front_ends/exports/payload_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace keel::exports {
namespace {

bool is_overlapping(Bytes first, Bytes second) {
  return first.data() < second.data() + second.size() &&
         second.data() < first.data() + first.size();
}

TEST(PayloadPoolTest, LivePayloadsNeverOverlap) {
  PayloadPool pool(0);
  std::vector<Payload> payloads(32);
  std::mt19937 random(1);
  for (int step = 0; step < 5000; ++step) {
    const std::size_t size_bytes = 1 + random() % (kTransferBytesMax >> (random() % 14));
    Payload payload = pool.allocate(size_bytes);
    ASSERT_EQ(payload.get_bytes().size(), size_bytes);
    for (const Payload& other : payloads) {
      ASSERT_FALSE(is_overlapping(payload.get_bytes(), other.get_bytes())) << "step=" << step;
    }
    payloads[random() % payloads.size()] = std::move(payload);
  }
}

TEST(PayloadPoolTest, DifferentSizesReuseTheSameMemory) {
  PayloadPool pool(0);
  const std::byte* address = pool.allocate(kTransferBytesMax).get_bytes().data();
  EXPECT_EQ(pool.allocate(kChunkBytes + 1).get_bytes().data(), address);
  EXPECT_EQ(pool.allocate(1 << 20).get_bytes().data(), address);
}

}  // namespace
}  // namespace keel::exports
