// A snapshot and the writes that its holder had accepted before it.

#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

class SnapshotOrderTest : public testing::Test {
 protected:
  void request_snapshot() {
    for (wire::StripeGrant& grant : lease_.stripes) {
      grant.last_snapshot_id = SnapshotId{1};
      grant.is_snapshot_pending = true;
    }
    client_.get_volume().update_grants(lease_.stripes);
  }

  bool wait_for_snapshot(Duration timeout) {
    return cluster_.loop.run_until(
        [&] {
          return client_.get_volume().get_report().get_complete_snapshot_id() == SnapshotId{1};
        },
        timeout);
  }

  void grow_volume() {
    for (wire::StripeGrant& grant : lease_.stripes) grant.volume_size_bytes = 2 * lease_.size_bytes;
    client_.get_volume().update_grants(lease_.stripes);
    cluster_.loop.run_for(10ms);
    EXPECT_EQ(client_.get_volume().get_size_bytes(), 2 * lease_.size_bytes);
  }

  StatusCode submit_write_beyond_first_size() {
    return client_.submit(Operation::kWrite, lease_.size_bytes, kBlockBytes).code;
  }

  void submit_writes(std::uint64_t count) {
    for (std::uint64_t index = 0; index < count; ++index)
      ASSERT_TRUE(client_.submit(Operation::kWrite, index * kBlockBytes, kBlockBytes).is_ok());
  }

  TestCluster cluster_;
  wire::Lease lease_ = TestCluster::make_lease(2, {.limit_iops = 100}, LeaseEpoch{1});
  TestClient client_{cluster_, lease_, {.queue_deadline = 1min}};
};

TEST_F(SnapshotOrderTest, SnapshotWaitsOnlyForTheEarlierWrites) {
  submit_writes(100);
  request_snapshot();
  submit_writes(1000);
  ASSERT_TRUE(wait_for_snapshot(1500ms));
  EXPECT_GE(client_.get_volume().get_statistics().write_count, 99);
}

TEST_F(SnapshotOrderTest, WriteBeyondTheSizeOfTheSnapshotFollowsItsMarkers) {
  submit_writes(100);
  request_snapshot();
  grow_volume();
  EXPECT_EQ(submit_write_beyond_first_size(), StatusCode::kBusy);
  ASSERT_TRUE(wait_for_snapshot(1500ms));
  EXPECT_GE(client_.get_volume().get_statistics().write_count, 99);
  EXPECT_EQ(submit_write_beyond_first_size(), StatusCode::kOk);
}

TEST_F(SnapshotOrderTest, SnapshotThatTheControllerGivesUpDelaysNoWrite) {
  submit_writes(4000);
  request_snapshot();
  grow_volume();
  EXPECT_FALSE(wait_for_snapshot(30s));
  for (wire::StripeGrant& grant : lease_.stripes) grant.is_snapshot_pending = false;
  client_.get_volume().update_grants(lease_.stripes);
  EXPECT_EQ(submit_write_beyond_first_size(), StatusCode::kOk);
}

// At the cap, 1,500 writes take 15 s.
TEST_F(SnapshotOrderTest, SnapshotWaitsForABacklogOfMoreThanTenSeconds) {
  submit_writes(1500);
  request_snapshot();
  ASSERT_TRUE(wait_for_snapshot(20s));
  EXPECT_GE(client_.get_volume().get_statistics().write_count, 1499);
}

}  // namespace
}  // namespace keel::data_plane_test
