#include "node/corrupt_member_filter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/known_issue.h"

namespace keel::node {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::SizeIs;

constexpr MemberId kNewMemberId{1000};

class CorruptMemberFilterTest : public testing::Test {
 protected:
  CorruptMemberFilterTest() {
    for (std::uint64_t value = 1; value <= 100; ++value) member_ids_.push_back(MemberId{value});
  }

  std::vector<MemberId> member_ids_;
  CorruptMemberFilter filter_;
};

TEST_F(CorruptMemberFilterTest, IrreparableMembersDoNotHideANewOne) {
  const std::vector<MemberId> initial_ids = filter_.select_members(member_ids_);
  member_ids_.push_back(kNewMemberId);
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(filter_.select_members(member_ids_),
                AllOf(SizeIs(api::kCorruptMemberCountMax), Contains(kNewMemberId)));
  }
  member_ids_.pop_back();
  EXPECT_EQ(filter_.select_members(member_ids_), initial_ids);
}

TEST_F(CorruptMemberFilterTest, RepairsMakeRoomForTheOtherMembers) {
  filter_.select_members(member_ids_);
  member_ids_.erase(member_ids_.begin(), member_ids_.begin() + api::kCorruptMemberCountMax);
  EXPECT_EQ(filter_.select_members(member_ids_), member_ids_);
}

// A node that has restarted finds all of them at once.
TEST_F(CorruptMemberFilterTest, MemberThatIsNoNewerThanIrreparableOnesIsListed) {
  member_ids_.push_back(kNewMemberId);
  std::vector<MemberId> listed_ids;
  for (int count = 0; count < 1000; ++count)
    std::ranges::copy(filter_.select_members(member_ids_), std::back_inserter(listed_ids));
  test::expect_known_issue([&] { EXPECT_GT(std::ranges::count(listed_ids, kNewMemberId), 0); });
}

}  // namespace
}  // namespace keel::node
