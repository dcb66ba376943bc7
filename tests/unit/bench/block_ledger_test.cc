#include "tools/bench/load/block_ledger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "common/base/geometry.h"

namespace keel::bench {
namespace {

using testing::HasSubstr;
using WriteOrder = BlockLedger::WriteOrder;

constexpr std::uint64_t kVolumeTag = 0x1234;
constexpr std::uint64_t kBlockCount = 8;
constexpr std::uint64_t kBlockIndex = 3;

struct Write {
  BlockLedger::Version version = 0;
  alignas(8) std::array<std::byte, kBlockBytes> bytes{};
};

Write start_write(BlockLedger& ledger, std::uint64_t block_index = kBlockIndex) {
  Write write{.version = ledger.create_version()};
  ledger.start_write(block_index, write.version, write.bytes);
  return write;
}

Write complete_write(BlockLedger& ledger, std::uint64_t block_index = kBlockIndex) {
  const Write write = start_write(ledger, block_index);
  ledger.acknowledge_write(block_index, write.version);
  return write;
}

// Returns the verdict on a read of kBlockIndex that starts now and returns `result`.
std::string check_read(const BlockLedger& ledger, const Write& result) {
  Write buffer;
  const BlockLedger::Version oldest_version = ledger.start_read(kBlockIndex, buffer.bytes);
  return ledger.check_read(kBlockIndex, oldest_version, result.bytes).value_or("correct");
}

class BlockLedgerTest : public testing::TestWithParam<WriteOrder> {
 protected:
  BlockLedger ledger{kVolumeTag, kBlockCount, GetParam()};
};

TEST_P(BlockLedgerTest, RejectsStaleBlock) {
  const Write first = complete_write(ledger);
  const Write second = complete_write(ledger);
  EXPECT_EQ(check_read(ledger, second), "correct");
  EXPECT_THAT(check_read(ledger, first), HasSubstr("stale"));
}

TEST_P(BlockLedgerTest, AllowsEitherVersionDuringWrite) {
  const Write first = complete_write(ledger);
  const Write second = start_write(ledger);
  EXPECT_EQ(check_read(ledger, first), "correct");
  EXPECT_EQ(check_read(ledger, second), "correct");
}

TEST_P(BlockLedgerTest, AllowsEitherVersionIfWriteCompletesDuringRead) {
  const Write first = complete_write(ledger);
  Write buffer;
  const BlockLedger::Version oldest_version = ledger.start_read(kBlockIndex, buffer.bytes);
  const Write second = complete_write(ledger);
  EXPECT_EQ(ledger.check_read(kBlockIndex, oldest_version, first.bytes), std::nullopt);
  EXPECT_EQ(ledger.check_read(kBlockIndex, oldest_version, second.bytes), std::nullopt);
}

TEST_P(BlockLedgerTest, ConcurrentWritesMayBeReorderedOnlyIfOrderIsUnspecified) {
  const Write initial = complete_write(ledger);
  const Write first = start_write(ledger);
  const Write second = complete_write(ledger);
  ledger.acknowledge_write(kBlockIndex, first.version);

  EXPECT_THAT(check_read(ledger, initial), HasSubstr("stale"));
  EXPECT_THAT(check_read(ledger, first),
              HasSubstr(GetParam() == WriteOrder::kSubmission ? "stale" : "correct"));
  EXPECT_EQ(check_read(ledger, second), "correct");
}

TEST_P(BlockLedgerTest, RejectsBlockOfOtherIndexOrVolume) {
  complete_write(ledger);
  EXPECT_THAT(check_read(ledger, complete_write(ledger, kBlockIndex + 1)), HasSubstr("misplaced"));
  BlockLedger other_volume{kVolumeTag + 1, kBlockCount, GetParam()};
  EXPECT_THAT(check_read(ledger, complete_write(other_volume)), HasSubstr("misplaced"));
}

TEST_P(BlockLedgerTest, RejectsMixtureOfTwoAllowedVersions) {
  const Write first = complete_write(ledger);
  const Write second = start_write(ledger);
  for (std::size_t offset = 0; offset < kBlockBytes; offset += 512) {
    Write torn = first;
    std::copy_n(&second.bytes[offset], 512, &torn.bytes[offset]);
    EXPECT_THAT(check_read(ledger, torn), HasSubstr("torn")) << "offset=" << offset;
  }
}

TEST_P(BlockLedgerTest, RejectsEverySingleBitError) {
  Write write = complete_write(ledger);
  for (std::size_t bit = 0; bit < kBlockBytes * 8; ++bit) {
    write.bytes[bit / 8] ^= std::byte{1} << (bit % 8);
    ASSERT_NE(check_read(ledger, write), "correct") << "bit=" << bit;
    write.bytes[bit / 8] ^= std::byte{1} << (bit % 8);
  }
}

TEST_P(BlockLedgerTest, RejectsZeroBlock) {
  complete_write(ledger);
  EXPECT_THAT(check_read(ledger, Write{}), HasSubstr("zero"));
}

TEST_P(BlockLedgerTest, RejectsReusedBufferThatReadDidNotFill) {
  Write buffer = complete_write(ledger);
  ledger.start_read(kBlockIndex, buffer.bytes);
  EXPECT_THAT(check_read(ledger, buffer), HasSubstr("did not fill"));
}

INSTANTIATE_TEST_SUITE_P(WriteOrders, BlockLedgerTest,
                         testing::Values(WriteOrder::kSubmission, WriteOrder::kUnspecified));

}  // namespace
}  // namespace keel::bench
