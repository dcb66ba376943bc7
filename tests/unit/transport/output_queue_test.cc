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
    EXPECT_TRUE(
        wire::BodyReader{queue_.peek_stream(queue_.commit_stream()).front().bytes}.read(header));
    return header.frame_index;
  }

  BufferPool pool_;
  OutputQueue queue_;
};

TEST_F(OutputQueueTest, DatagramThatOvertakesTheStreamSaysWhereTheStreamEnds) {
  add_frames(2);
  queue_.consume_stream(queue_.commit_stream());
  add_frames(1);
  ASSERT_TRUE(queue_.fits_datagram());
  const wire::DatagramHeader header = queue_.take_datagram().header;
  EXPECT_EQ(header.frame_index, 2);
  EXPECT_EQ(header.stream_frame_count, 2);
  EXPECT_EQ(header.sent_frame_count, 3);
}

TEST_F(OutputQueueTest, RepeatHasTheSentFramesThatFitFromTheRequestedOne) {
  for (int index = 0; index < 5; ++index) {
    add_frames(1, /*block_count=*/1);
    queue_.take_datagram();
  }
  add_frames(1);
  ASSERT_TRUE(queue_.record_acknowledgment(1));
  const Bytes frames = queue_.get_repeated_datagram(2).frames;
  EXPECT_EQ(frames.size(), 2 * (kHeaderBytes + kBlockBytes));
  wire::FrameHeader header;
  ASSERT_TRUE(wire::BodyReader{frames}.read(header));
  EXPECT_EQ(header.frame_index, 2);
  EXPECT_EQ(queue_.get_repeated_datagram(4).frames.size(), kHeaderBytes + kBlockBytes);
  for (const std::uint64_t frame_index : {std::uint64_t{0}, std::uint64_t{5}, UINT64_MAX})
    EXPECT_TRUE(queue_.get_repeated_datagram(frame_index).frames.empty()) << frame_index;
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
  queue_.commit_stream();
  queue_.consume_stream(1);
  EXPECT_TRUE(queue_.record_acknowledgment(1));
  EXPECT_FALSE(queue_.fits_datagram());
  EXPECT_EQ(queue_.get_unsent_bytes(), kHeaderBytes - 1);
}

// Removes at most `byte_count_max` bytes from the stream of `queue`, and returns them.
std::vector<std::byte> take_stream(OutputQueue& queue, std::size_t byte_count_max) {
  std::vector<std::byte> bytes;
  for (const io::Segment& segment :
       queue.peek_stream(std::min(queue.commit_stream(), byte_count_max)))
    bytes.insert(bytes.end(), segment.bytes.begin(), segment.bytes.end());
  queue.consume_stream(bytes.size());
  return bytes;
}

TEST_F(OutputQueueTest, OnlyDataThatNoDatagramCanCarryIsShared) {
  const Buffer small = pool_.allocate(1), large = pool_.allocate(kChunkBlockCount);
  queue_.add_buffer_frame({}, {}, small, 0);
  ASSERT_TRUE(queue_.fits_datagram());
  queue_.take_datagram();
  queue_.add_buffer_frame({}, {}, large, 0);
  EXPECT_FALSE(queue_.fits_datagram());
  const auto segments = queue_.peek_stream(queue_.commit_stream());
  ASSERT_EQ(segments.size(), 2);
  EXPECT_EQ(segments[0].bytes.size(), 2 * kHeaderBytes + kBlockBytes);
  EXPECT_EQ(segments[1].bytes.data(), large.get_bytes().data());
}

TEST_F(OutputQueueTest, SharedDataOutlivesItsOwnerAndGivesTheSameStreamAsCopies) {
  OutputQueue copying_queue;
  for (const std::size_t step_bytes : {std::size_t{61}, kHeaderBytes, std::size_t{kBlockBytes},
                                       kHeaderBytes + kBlockBytes, OutputQueue::kPeekBytesMax}) {
    for (std::uint32_t index = 0; index < 200; ++index) {
      const Buffer data = index % 7 == 0 ? Buffer{} : pool_.allocate(index % 11 == 0 ? 5 : 1);
      std::ranges::generate(data.get_bytes(), [count = index]() mutable {
        return static_cast<std::byte>(++count % 251);
      });
      const Bytes blocks = data.get_bytes();
      queue_.add_buffer_frame({}, {}, data, 0);
      copying_queue.add_frame({}, {}, {&blocks, 1}, 0);
      if (index < 150) continue;
      ASSERT_EQ(take_stream(queue_, step_bytes), take_stream(copying_queue, step_bytes));
    }
    while (copying_queue.get_unsent_bytes() > 0) {
      ASSERT_EQ(queue_.get_unsent_bytes(), copying_queue.get_unsent_bytes());
      ASSERT_EQ(take_stream(queue_, step_bytes), take_stream(copying_queue, step_bytes));
    }
    EXPECT_EQ(queue_.get_unsent_bytes(), 0);
  }
}

}  // namespace
}  // namespace keel::transport
