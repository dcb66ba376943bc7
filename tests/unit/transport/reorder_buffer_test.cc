#include "data_plane/transport/reorder_buffer.h"

#include <gtest/gtest.h>

namespace keel::transport {
namespace {

TEST(ReorderBufferTest, ReturnsDatagramsOnlyOnceNoFrameBeforeThemIsMissing) {
  ReorderBuffer buffer;
  const std::vector frames{std::byte{7}};
  ASSERT_TRUE(buffer.add_datagram(12, frames, /*next_index=*/10));
  EXPECT_FALSE(buffer.add_datagram(12, frames, 10));
  EXPECT_FALSE(buffer.take_datagram(11));
  EXPECT_EQ(buffer.take_datagram(12), frames);
  EXPECT_FALSE(buffer.take_datagram(13));
}

TEST(ReorderBufferTest, RefusesReplaysAndDatagramsBeyondTheWindow) {
  ReorderBuffer buffer;
  EXPECT_FALSE(buffer.add_datagram(9, {}, /*next_index=*/10));
  EXPECT_FALSE(buffer.add_datagram(10 + wire::kDatagramWindowFrameCount, {}, 10));
}

TEST(ReorderBufferTest, OnlyAMissingDatagramIsAGap) {
  ReorderBuffer buffer;
  const TimePoint now{1s};
  buffer.record_header({.sent_frame_count = 13, .stream_frame_count = 11}, 10, now);
  EXPECT_FALSE(buffer.take_gap(10, now));
  EXPECT_TRUE(buffer.take_gap(11, now));
  EXPECT_FALSE(buffer.take_gap(11, now + 10us));
  EXPECT_TRUE(buffer.take_gap(11, now + 500us));
  EXPECT_TRUE(buffer.take_gap(12, now + 510us));
  EXPECT_FALSE(buffer.take_gap(13, now + 520us));
}

TEST(ReorderBufferTest, AGapMustPersistOnceARepeatHasProvedUnnecessary) {
  ReorderBuffer buffer;
  const TimePoint now{1s};
  buffer.record_header({.frame_index = 11, .sent_frame_count = 12}, 10, now);
  ASSERT_TRUE(buffer.take_gap(10, now));
  buffer.record_header({.frame_index = 10, .sent_frame_count = 14}, 12, now);
  EXPECT_FALSE(buffer.take_gap(12, now));
  EXPECT_TRUE(buffer.take_gap(12, now + 500us));
}

}  // namespace
}  // namespace keel::transport
