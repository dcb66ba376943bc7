#include "transport/output_batch.h"

#include <gtest/gtest.h>

namespace keel::transport {
namespace {

constexpr TimePoint kStart{1s};
constexpr std::size_t kPacketBytes = OutputBatch::kPacketBytes;

TEST(OutputBatchTest, LaterFramesDoNotPostponeTheDeadline) {
  OutputBatch batch;
  batch.add_frame(kStart);
  batch.add_frame(kStart + OutputBatch::kBusyDelay - 1ns);
  EXPECT_EQ(batch.get_due_bytes(200, kStart + OutputBatch::kBusyDelay - 1ns), 0);
  EXPECT_EQ(batch.get_due_bytes(200, kStart + OutputBatch::kBusyDelay), 200);
}

TEST(OutputBatchTest, WaitsForTheLeastSlackOfItsFrames) {
  OutputBatch batch;
  batch.add_frame(kStart, 1s);
  EXPECT_EQ(batch.get_idle_deadline(), kStart + OutputBatch::kSlackMax);
  EXPECT_EQ(batch.get_due_bytes(200, kStart + OutputBatch::kSlackMax - 1ns), 0);
  EXPECT_EQ(batch.get_due_bytes(200, kStart + OutputBatch::kSlackMax), 200);
  batch.add_frame(kStart);
  EXPECT_EQ(batch.get_idle_deadline(), kStart);
  EXPECT_EQ(batch.get_due_bytes(200, kStart + OutputBatch::kBusyDelay), 200);
}

TEST(OutputBatchTest, FramesWithSlackHaveNoFrameLimit) {
  OutputBatch batch;
  for (std::uint32_t count = 0; count < 2 * OutputBatch::kFrameCountMax; ++count) {
    batch.add_frame(kStart, 50us);
  }
  EXPECT_EQ(batch.get_due_bytes(1000, kStart + 49us), 0);
  EXPECT_EQ(batch.get_due_bytes(1000, kStart + 50us), 1000);
}

TEST(OutputBatchTest, IsDueAtTheFrameLimit) {
  OutputBatch batch;
  for (std::uint32_t count = 0; count < OutputBatch::kFrameCountMax; ++count) {
    ASSERT_EQ(batch.get_due_bytes(1000, kStart), 0);
    batch.add_frame(kStart);
  }
  EXPECT_EQ(batch.get_due_bytes(1000, kStart), 1000);
}

TEST(OutputBatchTest, SendsWholePacketsAndKeepsADeadlineForTheRest) {
  OutputBatch batch;
  batch.add_frame(kStart);
  EXPECT_EQ(batch.get_due_bytes(2 * kPacketBytes + 100, kStart), 2 * kPacketBytes);
  batch.record_send(100, kStart);
  EXPECT_EQ(batch.get_due_bytes(100, kStart), 0);
  EXPECT_EQ(batch.get_due_bytes(100, kStart + OutputBatch::kBusyDelay), 100);
}

TEST(OutputBatchTest, StaysExpeditedUntilEverythingIsSent) {
  OutputBatch batch;
  batch.add_frame(kStart);
  batch.expedite();
  batch.record_send(100, kStart);
  EXPECT_EQ(batch.get_due_bytes(100, kStart), 100);
  batch.record_send(0, kStart);
  batch.add_frame(kStart);
  EXPECT_EQ(batch.get_due_bytes(100, kStart), 0);
}

}  // namespace
}  // namespace keel::transport
