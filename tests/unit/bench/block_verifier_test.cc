#include "tools/bench/load/block_verifier.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "common/base/geometry.h"

namespace keel::bench {
namespace {

using testing::HasSubstr;
using WriteOrder = BlockVerifier::WriteOrder;

constexpr std::uint64_t kVolumeTag = 0x1234;
constexpr std::uint64_t kBlockCount = 8;
constexpr std::uint64_t kBlockIndex = 3;

struct Write {
  BlockVerifier::Version version = 0;
  alignas(8) std::array<std::byte, kBlockBytes> bytes{};
};

Write start_write(BlockVerifier& verifier, std::uint64_t block_index = kBlockIndex) {
  Write write{.version = verifier.create_version()};
  verifier.start_write(block_index, write.version, write.bytes);
  return write;
}

Write complete_write(BlockVerifier& verifier, std::uint64_t block_index = kBlockIndex) {
  const Write write = start_write(verifier, block_index);
  verifier.acknowledge_write(block_index, write.version);
  return write;
}

// Returns the verdict on a read of kBlockIndex that starts now and returns `result`.
std::string check_read(const BlockVerifier& verifier, const Write& result) {
  Write buffer;
  const BlockVerifier::Version oldest_version = verifier.start_read(kBlockIndex, buffer.bytes);
  return verifier.check_read(kBlockIndex, oldest_version, result.bytes).value_or("correct");
}

class BlockVerifierTest : public testing::TestWithParam<WriteOrder> {
 protected:
  BlockVerifier verifier{kVolumeTag, kBlockCount, GetParam()};
};

TEST_P(BlockVerifierTest, RejectsStaleBlock) {
  const Write first = complete_write(verifier);
  const Write second = complete_write(verifier);
  EXPECT_EQ(check_read(verifier, second), "correct");
  EXPECT_THAT(check_read(verifier, first), HasSubstr("stale"));
}

TEST_P(BlockVerifierTest, AllowsEitherVersionDuringWrite) {
  const Write first = complete_write(verifier);
  const Write second = start_write(verifier);
  EXPECT_EQ(check_read(verifier, first), "correct");
  EXPECT_EQ(check_read(verifier, second), "correct");
}

TEST_P(BlockVerifierTest, AllowsEitherVersionIfWriteCompletesDuringRead) {
  const Write first = complete_write(verifier);
  Write buffer;
  const BlockVerifier::Version oldest_version = verifier.start_read(kBlockIndex, buffer.bytes);
  const Write second = complete_write(verifier);
  EXPECT_EQ(verifier.check_read(kBlockIndex, oldest_version, first.bytes), std::nullopt);
  EXPECT_EQ(verifier.check_read(kBlockIndex, oldest_version, second.bytes), std::nullopt);
}

TEST_P(BlockVerifierTest, ConcurrentWritesMayBeReorderedOnlyIfOrderIsUnspecified) {
  const Write initial = complete_write(verifier);
  const Write first = start_write(verifier);
  const Write second = complete_write(verifier);
  verifier.acknowledge_write(kBlockIndex, first.version);

  EXPECT_THAT(check_read(verifier, initial), HasSubstr("stale"));
  EXPECT_THAT(check_read(verifier, first),
              HasSubstr(GetParam() == WriteOrder::kSubmission ? "stale" : "correct"));
  EXPECT_EQ(check_read(verifier, second), "correct");
}

TEST_P(BlockVerifierTest, RejectsBlockOfOtherIndexOrVolume) {
  complete_write(verifier);
  EXPECT_THAT(check_read(verifier, complete_write(verifier, kBlockIndex + 1)),
              HasSubstr("misplaced"));
  BlockVerifier other_volume{kVolumeTag + 1, kBlockCount, GetParam()};
  EXPECT_THAT(check_read(verifier, complete_write(other_volume)), HasSubstr("misplaced"));
}

TEST_P(BlockVerifierTest, RejectsMixtureOfTwoAllowedVersions) {
  const Write first = complete_write(verifier);
  const Write second = start_write(verifier);
  for (std::size_t offset = 0; offset < kBlockBytes; offset += 512) {
    Write torn = first;
    std::copy_n(&second.bytes[offset], 512, &torn.bytes[offset]);
    EXPECT_THAT(check_read(verifier, torn), HasSubstr("torn")) << "offset=" << offset;
  }
}

TEST_P(BlockVerifierTest, RejectsEverySingleBitError) {
  Write write = complete_write(verifier);
  for (std::size_t bit = 0; bit < kBlockBytes * 8; ++bit) {
    write.bytes[bit / 8] ^= std::byte{1} << (bit % 8);
    ASSERT_NE(check_read(verifier, write), "correct") << "bit=" << bit;
    write.bytes[bit / 8] ^= std::byte{1} << (bit % 8);
  }
}

TEST_P(BlockVerifierTest, RejectsZeroBlock) {
  complete_write(verifier);
  EXPECT_THAT(check_read(verifier, Write{}), HasSubstr("zero"));
}

TEST_P(BlockVerifierTest, RejectsReusedBufferThatReadDidNotFill) {
  Write buffer = complete_write(verifier);
  verifier.start_read(kBlockIndex, buffer.bytes);
  EXPECT_THAT(check_read(verifier, buffer), HasSubstr("did not fill"));
}

INSTANTIATE_TEST_SUITE_P(WriteOrders, BlockVerifierTest,
                         testing::Values(WriteOrder::kSubmission, WriteOrder::kUnspecified));

}  // namespace
}  // namespace keel::bench
