#include "simulation/history/history_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace keel::simulation {
namespace {

using testing::HasSubstr;

constexpr LeaseEpoch kOldEpoch{1};
constexpr LeaseEpoch kNewEpoch{2};
constexpr RegisterRange kBlock{0, RegisterLayout::kBlockRegisterCount};

class HistoryCheckerTest : public testing::Test {
 protected:
  HistoryChecker::Operation start_write(LeaseEpoch epoch) {
    return checker_.start_write(epoch, kBlock, false);
  }
  void read_register(LeaseEpoch epoch, ContentId content_id, std::uint32_t register_index = 0) {
    checker_.check_read_result(checker_.start_read(epoch, kBlock), register_index, content_id);
  }

  std::string violations_;
  HistoryChecker checker_{kBlock.end, [this](const std::string& text) { violations_ += text; }};
};

TEST_F(HistoryCheckerTest, UnacknowledgedWriteMayBeAdoptedOrDropped) {
  const auto adopted = start_write(kOldEpoch);
  start_write(kOldEpoch);
  read_register(kNewEpoch, HistoryChecker::get_content_id(adopted));
  EXPECT_EQ(violations_, "");
}

TEST_F(HistoryCheckerTest, RejectsReadOlderThanAcknowledgedWrite) {
  checker_.acknowledge_write(start_write(kNewEpoch));
  read_register(kOldEpoch, ContentId::kZeros);
  EXPECT_THAT(violations_, HasSubstr("wrong read"));
}

TEST_F(HistoryCheckerTest, RejectsDroppedWriteThatReturns) {
  const auto write = start_write(kOldEpoch);
  read_register(kNewEpoch, ContentId::kZeros);
  ASSERT_EQ(violations_, "");
  read_register(kNewEpoch, HistoryChecker::get_content_id(write));
  EXPECT_THAT(violations_, HasSubstr("a later read did not see it"));
}

TEST_F(HistoryCheckerTest, RejectsWriteSubmittedAfterTakeover) {
  checker_.record_takeover(kNewEpoch);
  checker_.acknowledge_write(start_write(kOldEpoch));
  EXPECT_THAT(violations_, HasSubstr("after a takeover"));
}

TEST_F(HistoryCheckerTest, RejectsReadOfWriteSubmittedLater) {
  const auto read = checker_.start_read(kOldEpoch, kBlock);
  checker_.check_read_result(read, 0, HistoryChecker::get_content_id(start_write(kOldEpoch)));
  EXPECT_THAT(violations_, HasSubstr("wrong read"));
}

TEST_F(HistoryCheckerTest, RejectsReadThatOvertakesWrite) {
  const auto write = start_write(kOldEpoch);
  const auto read = checker_.start_read(kOldEpoch, kBlock);
  checker_.acknowledge_write(write);
  checker_.check_read_result(read, 0, ContentId::kZeros);
  EXPECT_THAT(violations_, HasSubstr("missed write"));
}

TEST_F(HistoryCheckerTest, RejectsTornBlock) {
  read_register(kNewEpoch, HistoryChecker::get_content_id(start_write(kOldEpoch)), 0);
  read_register(kNewEpoch, ContentId::kZeros, 1);
  EXPECT_THAT(violations_, HasSubstr("wrong read"));
}

TEST_F(HistoryCheckerTest, AmbiguousZerosExcludeNothing) {
  const auto write = start_write(kOldEpoch);
  const auto trim = checker_.start_write(kOldEpoch, kBlock, true);
  read_register(kNewEpoch, ContentId::kZeros);
  checker_.acknowledge_write(write);
  checker_.acknowledge_write(trim);
  EXPECT_EQ(violations_, "");
}

TEST(RegisterLayoutTest, DecodesOnlyIntactContentAtItsOwnRegister) {
  Random random{1};
  const RegisterLayout layout{64, 2, 4, random};
  std::vector<std::byte> block(kBlockBytes);
  layout.encode_content(ContentId{7}, 1, 0, block);
  EXPECT_EQ(layout.decode_content(0, 0, block), ContentId::kZeros);
  EXPECT_EQ(layout.decode_content(1, 0, block), ContentId{7});
  EXPECT_EQ(layout.decode_content(4, kBlockBytes, block), std::nullopt);
  block[layout.get_end_bytes(1) - 1] ^= std::byte{1};
  EXPECT_EQ(layout.decode_content(1, 0, block), std::nullopt);
}

}  // namespace
}  // namespace keel::simulation
