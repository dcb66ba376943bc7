#include <gtest/gtest.h>

#include <string_view>
#include <vector>

#include "common/base/buffer_pool.h"
#include "common/base/checksum.h"
#include "common/base/endpoint.h"
#include "common/base/geometry.h"
#include "common/base/object_pool.h"
#include "common/base/timer_queue.h"
#include "keel/status.h"

namespace keel {
namespace {

TEST(ChecksumTest, MatchesTheCrc32cCheckValueInOneOrTwoParts) {
  const Bytes bytes = std::as_bytes(std::span{std::string_view{"123456789"}});
  EXPECT_EQ(compute_checksum(bytes), 0xe3069283);
  EXPECT_EQ(compute_checksum(bytes.subspan(4), compute_checksum(bytes.first(4))), 0xe3069283);
}

TEST(StripeLayoutTest, StripeBlocksAreDenseAndMapBack) {
  const StripeLayout layout{3};
  std::vector<std::uint64_t> block_counts(3);
  for (std::uint64_t block = 0; block < 200; ++block) {
    for (std::uint32_t stripe = 0; stripe < 3; ++stripe) {
      ASSERT_EQ(layout.count_stripe_blocks(stripe, block), block_counts[stripe]);
    }
    const std::uint32_t stripe = layout.get_stripe_index(block);
    ASSERT_EQ(layout.get_volume_block(stripe, block_counts[stripe]++), block);
  }
}

TEST(EndpointTest, RoundTripsBothFamiliesAndRejectsOtherText) {
  for (const char* text : {"127.0.0.1:7000", "[::1]:1"}) {
    EXPECT_EQ(to_string(parse_endpoint(text)), text);
  }
  for (const char* text :
       {"", "127.0.0.1", "127.0.0.1:65536", "localhost:1", "1:2", "::1:5", "1:1.2.3.4:5"}) {
    EXPECT_THROW(parse_endpoint(text), Error) << text;
  }
  EXPECT_THROW(parse_endpoint({"1.2.3.4\0x:5", 11}), Error);
}

TEST(BufferPoolTest, ReusesAnAlignedBufferOfTheSameSizeClass) {
  BufferPool pool;
  const std::byte* first_address = pool.allocate(3).get_bytes().data();
  const Buffer buffer = pool.allocate(4);
  EXPECT_EQ(buffer.get_bytes().data(), first_address);
  EXPECT_EQ(reinterpret_cast<std::uintptr_t>(first_address) % kBlockBytes, 0);
  EXPECT_NE(pool.allocate(4).get_bytes().data(), first_address);
}

TEST(BufferPoolTest, ReusesASharedBufferOnlyAfterItsLastOwner) {
  BufferPool pool;
  Buffer second_owner = pool.allocate(1).share();
  const std::byte* const address = second_owner.get_bytes().data();
  EXPECT_NE(pool.allocate(1).get_bytes().data(), address);
  second_owner = {};
  EXPECT_EQ(pool.allocate(1).get_bytes().data(), address);
}

TEST(ObjectPoolTest, ReusesStorageForAFreshObject) {
  ObjectPool<std::vector<int>> pool;
  auto* first = &pool.create(3U);
  pool.destroy(*first);
  const auto& second = pool.create();
  EXPECT_EQ(&second, first);
  EXPECT_TRUE(second.empty());
}

TEST(TimerQueueTest, RunsATimerOnceAtItsEarliestDeadline) {
  TimerQueue timers;
  int run_count = 0;
  Timer timer([&] { ++run_count; });
  timers.schedule(timer, TimePoint{2s});
  timers.schedule(timer, TimePoint{1s});
  timers.schedule(timer, TimePoint{3s});
  EXPECT_FALSE(timers.run_due_timers(8));
  timers.set_time(TimePoint{1s});
  EXPECT_TRUE(timers.run_due_timers(8));
  EXPECT_EQ(run_count, 1);
  EXPECT_EQ(timers.get_next_deadline(), kNever);
}

}  // namespace
}  // namespace keel
