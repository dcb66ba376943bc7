// A premium volume's latency while a store frees map pages that no volume pays for.

#include <gtest/gtest.h>

#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

constexpr Duration kBudget = 1ms;
constexpr MemberId kMemberId{9000};
constexpr std::uint64_t kLeafBlockCount = 256;
// The map of a stripe of 24 GiB. Its pages outnumber the log's blocks six times.
constexpr std::uint64_t kLeafCount = 24 << 10;

media::DeviceProfile make_profile(bool is_flash) {
  media::DeviceProfile profile = media::kNvmeProfile;
  if (is_flash) profile.flash.emplace();
  return profile;
}

// The parameter selects the `flash` profile instead of `nvme`.
class ReclamationIsolationTest : public testing::TestWithParam<bool> {
 protected:
  ReclamationIsolationTest() { cluster_.network.set_options({.latency = {15us, 35us, 0}}); }

  store::MemberStore& create_member(MemberRole role) {
    return store_.create_member({.member_id = kMemberId, .volume_id = VolumeId{9}, .role = role});
  }

  // Changes one block in each leaf. A trim needs a page as a write does, and no data.
  void update_all_leaves(store::MemberStore& member, Sequence sequence) {
    for (std::uint64_t index = 0; index < kLeafCount; ++index) {
      const std::uint64_t block = index * kLeafBlockCount + 2 * to_integer(sequence);
      ASSERT_TRUE(member.merge({.extent = {sequence, block, 1, ExtentKind::kTrim}}));
    }
    member.advance(sequence);
    store_.request_commit();
    cluster_.loop.run_for(5s);
  }

  // Checks each second of the victim's load, which includes the checkpoints after the last change.
  void expect_budget_during_checkpoints() {
    store_.request_commit();
    const std::uint64_t initial_free_count = store_.get_usage().free_block_count;
    victim_.take_result();
    victim_.set_load({.rate_iops = 6400, .read_share = 0.7});
    for (int second = 0; second < 3; ++second) {
      cluster_.loop.run_for(1s);
      const LoadedVolume::Result result = victim_.take_result();
      EXPECT_LE(get_quantile(result.read_latencies, 0.99) / 1us, kBudget / 1us) << second;
      EXPECT_LE(get_quantile(result.write_latencies, 0.99) / 1us, kBudget / 1us) << second;
    }
    EXPECT_GT(store_.get_usage().free_block_count, initial_free_count + kLeafCount);
  }

  TestCluster cluster_{std::uint64_t{2} << 30, 16 << 20, make_profile(GetParam())};
  store::Store& store_ = *cluster_.get_node(0).store;
  LoadedVolume victim_{cluster_, VolumeId{1}, {.reservation_iops = 8000}, kBudget};
};

TEST_P(ReclamationIsolationTest, DeletionOfAMember) {
  update_all_leaves(create_member(MemberRole::kReplica), Sequence{1});
  store_.delete_member(kMemberId);
  expect_budget_during_checkpoints();
}

TEST_P(ReclamationIsolationTest, DeletionOfASnapshot) {
  store::MemberStore& member = create_member(MemberRole::kReplica);
  update_all_leaves(member, Sequence{1});
  member.advance_to_snapshot(make_snapshot_marker(SnapshotId{1}, Sequence{2}));
  update_all_leaves(member, Sequence{3});
  ASSERT_EQ(member.get_snapshot_count(), 1);
  member.set_retention({SnapshotId{1}, {}});
  ASSERT_EQ(member.get_snapshot_count(), 0);
  expect_budget_during_checkpoints();
}

TEST_P(ReclamationIsolationTest, WitnessDropsItsDelta) {
  store::MemberStore& member = create_member(MemberRole::kWitness);
  update_all_leaves(member, Sequence{1});
  member.raise_delta_base(Sequence{1});
  expect_budget_during_checkpoints();
}

INSTANTIATE_TEST_SUITE_P(, ReclamationIsolationTest, testing::Bool());

}  // namespace
}  // namespace keel::data_plane_test
