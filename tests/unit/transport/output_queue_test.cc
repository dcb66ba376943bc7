#include "data_plane/transport/output_queue.h"

#include <gtest/gtest.h>

namespace keel::transport {
namespace {

constexpr std::size_t kHeaderBytes = sizeof(wire::FrameHeader);

class OutputQueueTest : public testing::Test {
 protected:
  void add_frames(int frame_count, std::size_t block_count = 0) {
    const std::vector<std::byte> blocks(block_count * kBlockBytes);
    const Bytes data{blocks};
    for (int index = 0; index < frame_count; ++index) queue_.add_frame({}, {}, {&data, 1}, 0);
  }
  std::uint32_t get_first_stream_index() {
    wire::FrameHeader header;
    EXPECT_TRUE(wire::BodyReader{queue_.peek_stream()}.read(header));
    return header.frame_index;
  }

  OutputQueue queue_;
};

TEST_F(OutputQueueTest, NoDatagramOvertakesTheStream) {
  add_frames(2);
  queue_.consume_stream(queue_.peek_stream().size());
  add_frames(1);
  ASSERT_TRUE(queue_.record_acknowledgment(1));
  EXPECT_FALSE(queue_.fits_datagram());
  ASSERT_TRUE(queue_.record_acknowledgment(2));
  ASSERT_TRUE(queue_.fits_datagram());
  EXPECT_EQ(queue_.take_datagram().frame_index, 2);
}

TEST_F(OutputQueueTest, StreamResumesAtTheFirstUnacknowledgedFrameAfterALongBurst) {
  add_frames(3, /*block_count=*/1);
  queue_.take_datagram();
  add_frames(100);
  EXPECT_FALSE(queue_.fits_datagram());
  ASSERT_TRUE(queue_.record_acknowledgment(2));
  EXPECT_EQ(get_first_stream_index(), 2);
  EXPECT_EQ(queue_.get_unsent_bytes(), 101 * kHeaderBytes + kBlockBytes);
}

TEST_F(OutputQueueTest, AcknowledgmentOfAnUnsentFrameIsRejectedOrHarmless) {
  add_frames(1);
  EXPECT_FALSE(queue_.record_acknowledgment(1));
  queue_.peek_stream();
  queue_.consume_stream(1);
  EXPECT_TRUE(queue_.record_acknowledgment(1));
  EXPECT_FALSE(queue_.fits_datagram());
  EXPECT_EQ(queue_.get_unsent_bytes(), kHeaderBytes - 1);
}

}  // namespace
}  // namespace keel::transport
