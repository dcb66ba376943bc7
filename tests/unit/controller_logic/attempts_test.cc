#include "control_plane/controller/logic/access/attempts.h"

#include <set>

#include "support/error_matchers.h"

namespace keel::controller {
namespace {

class AttemptsTest : public testing::Test {
 protected:
  // All commands of these tests have the same key.
  Attempt start_attempt(const std::string& command_id, std::uint32_t number) const {
    return {command_id, number, std::string{kTombstoneKeyPrefix} + "0", state.get_revision()};
  }

  void write_tombstone(const Attempt& attempt) {
    state.apply_writes(get_successor(state.get_revision()), plan_tombstone(state, attempt), {});
  }

  Transaction plan_change(const Attempt& attempt) const {
    Transaction transaction{state.make_write(kLeaderKey, LeaderRecord{"a"})};
    add_attempt_condition(state, attempt, transaction);
    return transaction;
  }

  ClusterState state;
};

TEST_F(AttemptsTest, TombstoneEndsThePlannedCommitOfAnEarlierAttempt) {
  const Attempt first = start_attempt("a", 1);
  const Transaction held = plan_change(first);
  ASSERT_TRUE(state.can_commit(held));
  const Attempt second = start_attempt("a", 2);
  write_tombstone(second);

  EXPECT_FALSE(state.can_commit(held));
  EXPECT_ERROR(plan_change(first), kUnavailable, "has ended");
  EXPECT_TRUE(plan_tombstone(state, second).empty());
  EXPECT_TRUE(state.can_commit(plan_change(second)));
}

TEST_F(AttemptsTest, EvictedTombstoneStillEndsTheEarlierAttempts) {
  const Attempt first = start_attempt("a", 1);
  const Attempt second = start_attempt("a", 2);
  write_tombstone(start_attempt("a", 3));
  write_tombstone(start_attempt("b", 2));

  EXPECT_ERROR(plan_change(first), kUnavailable, "has ended");
  EXPECT_ERROR(plan_tombstone(state, second), kUnavailable, "has ended");
  EXPECT_TRUE(state.can_commit(plan_change(start_attempt("c", 1))));
}

TEST_F(AttemptsTest, RepetitionFollowsItsOwnTombstoneThatItsCacheLacked) {
  const Attempt third = start_attempt("a", 3);
  write_tombstone(start_attempt("a", 2));
  EXPECT_EQ(plan_tombstone(state, third).size(), 1);
}

TEST(TombstoneKeyTest, EachTenantHasABoundedSetOfItsOwn) {
  using enum api::Role;
  std::set<std::string> keys;
  for (const api::TokenInfo& token :
       {api::TokenInfo{.roles = {kTenant}, .tenant = "a"},
        api::TokenInfo{.roles = {kTenant}, .tenant = "a1"}, api::TokenInfo{.roles = {kHost}},
        api::TokenInfo{.roles = {kAdmin}}}) {
    for (int index = 0; index < 50'000; ++index)
      keys.insert(get_tombstone_key(token, std::to_string(index)));
  }
  EXPECT_EQ(keys.size(), 4 * 1024);
}

}  // namespace
}  // namespace keel::controller
