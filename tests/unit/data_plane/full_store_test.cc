// What a client sees when stores run out of space.

#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "support/witness_slot.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint64_t kMiB = 1 << 20;

void install_small_disk(TestCluster& cluster, std::uint32_t node_index) {
  cluster.kill_node(node_index);
  cluster.images[node_index] = {16 * kMiB, 16 * kMiB};
  cluster.start_node(node_index);
}

std::uint64_t fill_store(TestClient& client) {
  std::uint64_t offset = 0;
  while (client.run(Operation::kWrite, offset, kChunkBytes, 1).code == StatusCode::kOk) {
    offset += kChunkBytes;
  }
  return offset;
}

TEST(FullStoreTest, AFullStoreFailsWritesUntilATrimFreesSpace) {
  TestCluster cluster{16 << 20};
  TestClient client{cluster, TestCluster::make_lease(1)};
  std::uint64_t offset = fill_store(client);
  EXPECT_EQ(client.requests.back().code, StatusCode::kNoSpace);
  EXPECT_GT(offset, 8 << 20);
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, 0, kChunkBytes).bytes, 1));
  EXPECT_EQ(client.run(Operation::kTrim, 0, offset).code, StatusCode::kOk);
  EXPECT_EQ(client.run(Operation::kWrite, 0, kChunkBytes, 2).code, StatusCode::kOk);
}

// Trims 120 scattered ranges above the blocks of fill_store. Of share_scattered_leaves, they
// include only blocks that the snapshot keeps.
unsigned count_refused_trims(TestCluster& cluster, TestClient& client, std::uint64_t length_bytes) {
  client.requests.clear();
  for (std::uint64_t index = 0; index < 120; ++index) {
    EXPECT_TRUE(client.submit(Operation::kTrim, (32 + 8 * index) * kMiB + kBlockBytes, length_bytes)
                    .is_ok());
  }
  const auto count_results = [&](StatusCode code) {
    return std::ranges::count(client.requests, std::optional{code}, &TestRequest::code);
  };
  EXPECT_TRUE(cluster.loop.run_until(
      [&] { return count_results(StatusCode::kOk) + count_results(StatusCode::kNoSpace) == 120; },
      60s));
  return count_results(StatusCode::kNoSpace);
}

// Writes two blocks in each 4 MiB from 32 MiB on, and takes a snapshot.
void share_scattered_leaves(TestCluster& cluster, TestClient& client) {
  for (std::uint64_t offset = 32 * kMiB; offset < 992 * kMiB; offset += 4 * kMiB)
    ASSERT_EQ(client.run(Operation::kWrite, offset, 2 * kBlockBytes, 1).code, StatusCode::kOk);
  wire::Lease lease = TestCluster::make_lease(1);
  lease.stripes.front().last_snapshot_id = SnapshotId{1};
  lease.stripes.front().is_snapshot_pending = true;
  client.get_volume().update_grants(lease.stripes);
  cluster.loop.run_for(1s);
}

TEST(FullStoreTest, SmallTrimsOfUnwrittenSpaceUseNone) {
  TestCluster cluster{16 << 20};
  TestClient client{cluster, TestCluster::make_lease(1)};
  ASSERT_EQ(client.run(Operation::kWrite, 1000 * kMiB, kBlockBytes, 1).code, StatusCode::kOk);
  fill_store(client);
  ASSERT_EQ(client.requests.back().code, StatusCode::kNoSpace);
  // It settles the writes.
  ASSERT_EQ(client.run(Operation::kTrim, 24 * kMiB, kMiB).code, StatusCode::kOk);
  // Unlike free_block_count, this includes the reserve that a full store's trims would use.
  const auto count_trim_blocks = [&] {
    cluster.loop.run_for(5s);
    return cluster.get_node(0).store->get_usage().trim_block_count;
  };
  const std::uint64_t trim_block_count = count_trim_blocks();
  EXPECT_EQ(count_refused_trims(cluster, client, kBlockBytes), 0);
  EXPECT_EQ(count_trim_blocks(), trim_block_count);
}

// Each trim copies a leaf of the snapshot.
TEST(FullStoreTest, ScatteredTrimsFailWithoutAFailoverAndLeaveRoomForALargeOne) {
  TestCluster cluster{16 << 20};
  TestClient client{cluster, TestCluster::make_lease(1)};
  share_scattered_leaves(cluster, client);
  const std::uint64_t end_offset = fill_store(client);
  for (std::uint64_t offset = 32 * kMiB; offset < 992 * kMiB; offset += 4 * kMiB) {
    if (client.run(Operation::kTrim, offset, kBlockBytes).code != StatusCode::kOk) break;
  }
  EXPECT_EQ(client.requests.back().code, StatusCode::kNoSpace);
  EXPECT_EQ(count_refused_trims(cluster, client, kBlockBytes), 120);
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, 0, kChunkBytes).bytes, 1));

  EXPECT_EQ(client.run(Operation::kTrim, 0, end_offset).code, StatusCode::kOk);
  EXPECT_EQ(client.run(Operation::kWrite, 0, kChunkBytes, 2).code, StatusCode::kOk);
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 0);
}

// Adds map pages to another member of each replica's store, as a sync of scattered trims does.
void use_up_trim_reserves(TestCluster& cluster) {
  for (const std::uint32_t index : {0, 1}) {
    store::Store& store = *cluster.get_node(index).store;
    if (store.get_usage().capacity_block_count > 16 * kMiB / kBlockBytes) continue;
    store::MemberStore& member = store.create_member({.member_id = MemberId{1 << 20}});
    std::uint64_t block = 0;
    for (int count = 0; count < 8; ++count) {
      while (member.merge({{Sequence{1}, block += 256, 1, ExtentKind::kTrim}})) continue;
      store.request_commit();
      cluster.loop.run_for(2s);
    }
  }
}

TEST(FullStoreTest, LargeTrimsOfUnwrittenSpaceLeaveTheReserveForATrimOfData) {
  TestCluster cluster{16 << 20};
  TestClient client{cluster, TestCluster::make_lease(1)};
  const std::uint64_t end_offset = fill_store(client);
  for (std::uint64_t length = 4; length < 8; ++length)
    EXPECT_EQ(count_refused_trims(cluster, client, length * kMiB), 0);
  EXPECT_EQ(client.run(Operation::kTrim, 0, end_offset).code, StatusCode::kOk);
  EXPECT_EQ(client.run(Operation::kWrite, 0, kChunkBytes, 2).code, StatusCode::kOk);
}

// A witness lacks the earlier writes, so it cannot omit a trim where its map has no page.
TEST(FullStoreTest, LargeTrimsOfUnwrittenSpaceSucceedOnAFullWitness) {
  TestCluster cluster;
  install_small_disk(cluster, kWitnessSlot);
  TestClient client{cluster, TestCluster::make_lease(1)};
  cluster.kill_node(1);
  ASSERT_TRUE(client.submit(Operation::kWrite, 0, 24 * kMiB, 2).is_ok());
  ASSERT_TRUE(cluster.loop.run_until([&] { return client.requests.back().code.has_value(); }, 60s));
  ASSERT_EQ(client.requests.back().code, StatusCode::kNoSpace);
  unsigned failed_count = 0;
  for (std::uint64_t length = 4; length < 8; ++length)
    failed_count += count_refused_trims(cluster, client, length * kMiB);
  test::expect_known_issue([&] { EXPECT_EQ(failed_count, 0); });
}

TEST(FullStoreTest, LargeTrimsOnAFullWitnessReachTheStaleReplica) {
  TestCluster cluster;
  install_small_disk(cluster, kWitnessSlot);
  TestClient client{cluster, TestCluster::make_lease(1)};
  const auto get_offset = [](std::uint64_t index) { return (32 + 8 * index) * kMiB + kBlockBytes; };
  for (std::uint64_t index = 0; index < 120; ++index)
    ASSERT_EQ(client.run(Operation::kWrite, get_offset(index), kBlockBytes, 1).code,
              StatusCode::kOk);
  cluster.loop.run_for(2s);
  cluster.kill_node(1);
  ASSERT_TRUE(client.submit(Operation::kWrite, 0, 24 * kMiB, 2).is_ok());
  ASSERT_TRUE(cluster.loop.run_until([&] { return client.requests.back().code.has_value(); }, 60s));
  ASSERT_EQ(client.requests.back().code, StatusCode::kNoSpace);
  count_refused_trims(cluster, client, 4 * kMiB);
  std::vector<std::uint64_t> trimmed_offsets;
  for (std::uint64_t index = 0; index < 120; ++index)
    if (client.requests[index].code == StatusCode::kOk)
      trimmed_offsets.push_back(get_offset(index));
  ASSERT_FALSE(trimmed_offsets.empty());
  cluster.loop.run_for(5s);

  cluster.kill_node(0);
  cluster.start_node(1);
  for (const std::uint64_t offset : trimmed_offsets) {
    const TestRequest& read = client.run(Operation::kRead, offset, kBlockBytes);
    ASSERT_EQ(read.code, StatusCode::kOk);
    EXPECT_TRUE(is_filled(read.bytes, 0)) << offset;
  }
}

// Each trim ends in a leaf of the snapshot, and frees no block.
TEST(FullStoreTest, LargeTrimsOfASnapshotsBlocksSucceed) {
  TestCluster cluster{16 << 20};
  TestClient client{cluster, TestCluster::make_lease(1)};
  share_scattered_leaves(cluster, client);
  fill_store(client);
  ASSERT_EQ(cluster.get_node(0).store->list_members().front()->get_snapshot_count(), 1);
  const unsigned failed_count = count_refused_trims(cluster, client, 4 * kMiB);
  test::expect_known_issue([&] { EXPECT_EQ(failed_count, 0); });
}

TEST(FullStoreTest, LargeTrimsFailWithoutAFailoverOnceTheReserveIsUsed) {
  TestCluster cluster{16 << 20};
  TestClient client{cluster, TestCluster::make_lease(1)};
  fill_store(client);
  use_up_trim_reserves(cluster);
  unsigned failed_count = 0;
  for (std::uint64_t length = 4; length < 8; ++length) {
    failed_count += count_refused_trims(cluster, client, length * kMiB);
  }
  EXPECT_GT(failed_count, 0);
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 0);
}

TEST(FullStoreTest, OverwritesOfANearlyFullStoreWaitForReplacedBlocks) {
  TestCluster cluster{16 << 20};
  TestClient client{cluster, TestCluster::make_lease(3)};
  std::uint64_t offset = fill_store(client);
  offset -= 12 * kChunkBytes;
  ASSERT_EQ(client.run(Operation::kTrim, offset, 12 * kChunkBytes).code, StatusCode::kOk);
  cluster.loop.run_for(5s);
  while (offset > 0) {
    offset -= kChunkBytes;
    ASSERT_EQ(client.run(Operation::kWrite, offset, kChunkBytes, 2).code, StatusCode::kOk);
  }
}

TEST(FullStoreTest, AReadBehindAFailedWriteReturnsTheOldDataDespiteALaterTrim) {
  TestCluster cluster{16 << 20};
  TestClient client{cluster, TestCluster::make_lease(1)};
  fill_store(client);
  client.requests.clear();
  ASSERT_TRUE(client.submit(Operation::kWrite, 0, kBlockBytes, 2).is_ok());
  ASSERT_TRUE(client.submit(Operation::kRead, 0, kBlockBytes).is_ok());
  ASSERT_TRUE(client.submit(Operation::kTrim, 0, kBlockBytes).is_ok());
  const auto get_write_count = [&] {
    return cluster.get_node(0).shard->get_statistics().write_count;
  };
  const std::uint64_t write_count = get_write_count();
  ASSERT_TRUE(cluster.loop.run_until([&] { return client.requests[1].code.has_value(); }, 10s));
  EXPECT_EQ(get_write_count(), write_count) << "the trim did not wait for the read";
  client.wait_for_requests();
  EXPECT_EQ(client.requests[0].code, StatusCode::kNoSpace);
  EXPECT_TRUE(is_filled(client.requests[1].bytes, 1));
  EXPECT_EQ(client.requests[2].code, StatusCode::kOk);
}

TEST(FullStoreTest, ReadsAndTrimsOvertakeWritesThatWaitForAFullWitnessUnlessTheyOverlap) {
  TestCluster cluster;
  install_small_disk(cluster, kWitnessSlot);
  TestClient client{cluster, TestCluster::make_lease(1)};
  client.run(Operation::kWrite, 0, 2 * kBlockBytes, 1);
  cluster.kill_node(1);
  for (std::uint64_t index = 1; index <= 24; ++index) {
    ASSERT_TRUE(client.submit(Operation::kWrite, index * kMiB, kMiB, 2).is_ok());
  }
  cluster.loop.run_for(1s);
  const TestRequest& last_write = client.requests.back();

  EXPECT_EQ(client.run(Operation::kTrim, kBlockBytes, kBlockBytes).code, StatusCode::kOk);
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, 0, kBlockBytes).bytes, 1));
  ASSERT_TRUE(client.submit(Operation::kRead, 24 * kMiB, kBlockBytes).is_ok());
  const TestRequest& overlapping_read = client.requests.back();
  cluster.loop.run_for(1s);
  EXPECT_FALSE(last_write.code || overlapping_read.code);

  cluster.start_node(1);
  client.wait_for_requests();
  EXPECT_EQ(last_write.code, StatusCode::kOk);
  EXPECT_TRUE(is_filled(overlapping_read.bytes, 2));
}

TEST(FullStoreTest, AWriteFailsIfTheWitnessStaysFullWhileTheReplicaIsDown) {
  TestCluster cluster;
  install_small_disk(cluster, kWitnessSlot);
  TestClient client{cluster, TestCluster::make_lease(1)};
  cluster.kill_node(1);
  ASSERT_TRUE(client.submit(Operation::kWrite, 0, 24 * kMiB, 2).is_ok());
  cluster.loop.run_for(25s);
  EXPECT_FALSE(client.requests.back().code);
  client.wait_for_requests();
  EXPECT_EQ(client.requests.back().code, StatusCode::kNoSpace);

  cluster.start_node(1);
  client.wait_until_clean();
  EXPECT_EQ(client.run(Operation::kWrite, 0, 24 * kMiB, 2).code, StatusCode::kOk);
}

TEST(FullStoreTest, AWriteThatWaitsForALongSyncSurvivesItsInterruption) {
  TestCluster cluster;
  install_small_disk(cluster, kWitnessSlot);
  TestClient client{cluster, TestCluster::make_lease(1)};
  cluster.kill_node(1);
  ASSERT_TRUE(client.submit(Operation::kWrite, 0, 24 * kMiB, 2).is_ok());
  cluster.loop.run_for(5s);
  cluster.start_node(1);
  cluster.get_node(1).shard->set_recovery_budget({50, 50});
  cluster.loop.run_for(35s);
  cluster.kill_node(1);
  cluster.loop.run_for(1s);
  cluster.start_node(1);
  client.wait_for_requests();
  EXPECT_EQ(client.requests.back().code, StatusCode::kOk);
}

TEST(FullStoreTest, AWriteFailsIfTheWitnessAndTheStaleReplicaAreBothFull) {
  TestCluster cluster;
  install_small_disk(cluster, 1);
  install_small_disk(cluster, kWitnessSlot);
  TestClient client{cluster, TestCluster::make_lease(1)};
  client.run(Operation::kWrite, 0, 8 * kMiB, 1);
  cluster.kill_node(1);
  ASSERT_TRUE(client.submit(Operation::kWrite, 8 * kMiB, 24 * kMiB, 2).is_ok());
  cluster.loop.run_for(1s);
  ASSERT_FALSE(client.requests.back().code);

  cluster.start_node(1);
  client.wait_for_requests();
  EXPECT_EQ(client.requests.back().code, StatusCode::kNoSpace);
  EXPECT_EQ(client.run(Operation::kTrim, 8 * kMiB, 24 * kMiB).code, StatusCode::kOk);
  client.wait_until_clean();
}

TEST(FullStoreTest, AFullStaleReplicaAndTheWitnessServeReadsTogether) {
  TestCluster cluster;
  install_small_disk(cluster, 1);
  TestClient client{cluster, TestCluster::make_lease(1)};
  cluster.kill_node(1);
  client.run(Operation::kWrite, 0, 24 * kMiB, 1);
  cluster.start_node(1);
  cluster.kill_node(0);
  ASSERT_TRUE(client.submit(Operation::kRead, 0, kBlockBytes).is_ok());
  client.wait_for_requests();
  EXPECT_TRUE(is_filled(client.requests.back().bytes, 1));
}

TEST(FullStoreTest, TheCurrentReplicaServesReadsWithoutTheWitnessWhileTheStaleOneIsFull) {
  TestCluster cluster;
  install_small_disk(cluster, 1);
  TestClient client{cluster, TestCluster::make_lease(1)};
  cluster.kill_node(1);
  client.run(Operation::kWrite, 0, 24 * kMiB, 1);
  cluster.start_node(1);
  cluster.loop.run_for(10s);
  cluster.kill_node(2);
  cluster.loop.run_for(2s);
  const TimePoint start_time = cluster.loop.get_time();
  for (std::uint64_t index = 0; index < 500; ++index)
    ASSERT_TRUE(
        is_filled(client.run(Operation::kRead, index * 12 * kBlockBytes, kBlockBytes).bytes, 1));
  EXPECT_LT((cluster.loop.get_time() - start_time) / 1ms, 500);
}

// Replica 1 has missed more than fits its store. The first chunk has a block that only it has, one
// that was overwritten since, one that was trimmed, and one that was first written.
class FullStaleReplicaTest : public testing::Test {
 protected:
  FullStaleReplicaTest() {
    install_small_disk(cluster_, 1);
    client_.emplace(cluster_, TestCluster::make_lease(1));
    client_->run(Operation::kWrite, 0, 3 * kBlockBytes, 1);
    cluster_.loop.run_for(2s);
    cluster_.kill_node(1);
    client_->run(Operation::kWrite, kMiB, 24 * kMiB, 2);
    cluster_.start_node(1);
    cluster_.loop.run_for(10s);
    // The replica gets none of these writes, because it is full by now.
    cluster_.kill_node(1);
    client_->run(Operation::kWrite, kBlockBytes, kBlockBytes, 3);
    client_->run(Operation::kTrim, 2 * kBlockBytes, kBlockBytes);
    client_->run(Operation::kWrite, 3 * kBlockBytes, kBlockBytes, 4);
    cluster_.kill_node(0);
    cluster_.start_node(1);
  }

  void expect_blocks(const std::vector<int>& fills) {
    const TestRequest& read = client_->run(Operation::kRead, 0, fills.size() * kBlockBytes);
    ASSERT_EQ(read.code, StatusCode::kOk);
    for (std::size_t index = 0; index < fills.size(); ++index)
      EXPECT_TRUE(is_filled({&read.bytes[index * kBlockBytes], kBlockBytes}, fills[index]))
          << index;
  }
  wire::StripeReport get_report() { return client_->get_volume().get_report().stripes[0]; }

  TestCluster cluster_;
  std::optional<TestClient> client_;
};

TEST_F(FullStaleReplicaTest, ReadsReturnTheLatestVersionOfEachBlock) {
  expect_blocks({1, 3, 0, 4, 0});
  EXPECT_TRUE(is_filled(client_->run(Operation::kRead, kMiB, 24 * kMiB).bytes, 2));
}

TEST_F(FullStaleReplicaTest, BlockStatusIsThatOfTheCurrentReplica) {
  const auto list_extents = [&] {
    std::vector<std::pair<std::uint64_t, bool>> extents;
    for (const VolumeExtent& extent : client_->run(Operation::kBlockStatus, 0, 2 * kMiB).extents)
      extents.emplace_back(extent.length_bytes, extent.is_allocated);
    return extents;
  };
  const auto combined_extents = list_extents();
  EXPECT_EQ(combined_extents.size(), 5);
  cluster_.start_node(0);
  ASSERT_TRUE(cluster_.loop.run_until([&] { return get_report().is_available; }, 10s));
  EXPECT_EQ(combined_extents, list_extents());
}

TEST_F(FullStaleReplicaTest, AWriteWaitsForTheOtherReplicaAndTheReportNamesTheFullOne) {
  ASSERT_TRUE(client_->submit(Operation::kWrite, 8 * kBlockBytes, kBlockBytes, 5).is_ok());
  expect_blocks({1, 3});
  EXPECT_EQ(get_report().full_member_id,
            TestCluster::make_lease(1).stripes[0].capability.members[1].member_id);
  cluster_.start_node(0);
  client_->wait_for_requests();
  expect_blocks({1, 3, 0, 4, 0, 0, 0, 0, 5});
  EXPECT_FALSE(get_report().full_member_id);
}

TEST_F(FullStaleReplicaTest, ReadsOvertakeManyWaitingWrites) {
  for (std::uint64_t index = 1; index <= 24; ++index)
    ASSERT_TRUE(client_->submit(Operation::kWrite, index * kMiB, kMiB, 5).is_ok());
  expect_blocks({1, 3});
}

TEST_F(FullStaleReplicaTest, AFencedHolderReadsNothing) {
  expect_blocks({1});
  const TestClient successor{
      cluster_, TestCluster::make_lease(1, {}, LeaseEpoch{2}), {}, /*waits_until_clean=*/false};
  cluster_.loop.run_for(20ms);
  const Status status = client_->submit(Operation::kRead, 0, kBlockBytes);
  client_->wait_for_requests();
  EXPECT_EQ(status.is_ok() ? client_->requests.back().code : status.code, StatusCode::kFenced);
}

// Only the end of the sync frees the tail, although its writes have been trimmed since.
void rejoin_behind_stale_tail(std::uint64_t sync_bytes, bool has_tail = true) {
  TestCluster cluster;
  install_small_disk(cluster, 1);
  TestClient client{cluster, TestCluster::make_lease(1)};
  const std::uint64_t offset = fill_store(client) - 3 * kChunkBytes;
  client.run(Operation::kTrim, offset, 3 * kChunkBytes);
  ASSERT_EQ(client.run(Operation::kWrite, offset, kBlockBytes, 2).code, StatusCode::kOk);
  cluster.loop.run_for(10s);

  if (has_tail) {
    cluster.get_node(0).process.set_paused(true);  // So the writes do not settle.
    ASSERT_TRUE(client.submit(Operation::kWrite, offset, 8 * kChunkBytes, 2).is_ok());
    const store::MemberStore& member = *cluster.get_node(1).store->list_members().at(0);
    ASSERT_TRUE(cluster.loop.run_until([&] { return member.get_tail_size() == 8; }, 20ms));
    cluster.loop.run_for(5ms);  // For their commit.
    ASSERT_EQ(member.get_tail_size(), 8);
  }
  cluster.kill_node(1);
  cluster.get_node(0).process.set_paused(false);
  client.run(Operation::kTrim, offset, 8 * kChunkBytes);
  ASSERT_EQ(client.run(Operation::kWrite, offset, sync_bytes, 3).code, StatusCode::kOk);
  cluster.loop.run_for(2s);
  ASSERT_FALSE(client.get_volume().get_report().stripes[0].is_clean);
  cluster.start_node(1);
  client.wait_until_clean();
  cluster.kill_node(0);
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, offset, sync_bytes).bytes, 3));
}

TEST(FullStoreTest, AReplicaThatIsFullOnlyBecauseOfItsStaleTailRejoins) {
  rejoin_behind_stale_tail(kBlockBytes);
}

TEST(FullStoreTest, ALargeSyncFitsANearlyFullReplicaWithoutATail) {
  rejoin_behind_stale_tail(3 * kChunkBytes, /*has_tail=*/false);
}

TEST(FullStoreTest, ALargeSyncFitsAReplicaThatIsFullOnlyBecauseOfItsStaleTail) {
  rejoin_behind_stale_tail(3 * kChunkBytes);
}

// A holder crashes while replica 1 is away, and leaves a write in the witness's tail. A neighbor
// then uses up the space of the replicas, so that they cannot stage all of a write that they lack.
class AdoptedTailTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kWriteBytes = 8 * kChunkBytes;
  static constexpr simulation::HostId kReplicaHost{0};
  static constexpr simulation::HostId kStaleReplicaHost{1};

  void leave_write_in_tail(bool is_acknowledged) {
    {
      TestClient client{cluster_, TestCluster::make_lease(1)};
      client.run(Operation::kWrite, 0, kWriteBytes, 1);
      cluster_.loop.run_for(40s);  // An idle holder has its members settle everything.
      // After a restart, a takeover would wait for all three members whatever their space.
      cluster_.network.block_link(kClientHost, kStaleReplicaHost);
      client.run(Operation::kRead, 0, kBlockBytes);
      cluster_.loop.run_for(1s);
      if (!is_acknowledged) cluster_.network.block_link(kClientHost, kReplicaHost);
      ASSERT_TRUE(client.submit(Operation::kWrite, 0, kWriteBytes, 2).is_ok());
      cluster_.loop.run_for(5ms);
      ASSERT_EQ(client.requests.back().code.has_value(), is_acknowledged);
    }
    for (const simulation::HostId host : {kReplicaHost, kStaleReplicaHost}) {
      cluster_.network.reset_connections(host, 1);
      cluster_.network.unblock_link(kClientHost, host);
    }
    ASSERT_EQ(cluster_.get_node(kWitnessSlot).store->list_members().at(0)->get_tail_size(), 8);

    TestClient neighbor{cluster_, TestCluster::make_lease(1, {}, LeaseEpoch{1}, VolumeId{2})};
    fill_store(neighbor);
    use_up_trim_reserves(cluster_);
  }

  TestClient take_over() {
    return {
        cluster_, TestCluster::make_lease(1, {}, LeaseEpoch{2}), {}, /*waits_until_clean=*/false};
  }

  TestCluster cluster_{16 * kMiB};
};

TEST_F(AdoptedTailTest, AWriteThatTwoFullMembersLackIsDropped) {
  leave_write_in_tail(/*is_acknowledged=*/false);
  TestClient client = take_over();
  const TestRequest& read = client.run(Operation::kRead, kWriteBytes - kChunkBytes, kChunkBytes);
  EXPECT_TRUE(is_filled(read.bytes, 1));
}

TEST_F(AdoptedTailTest, AWriteThatOneFullMemberLacksWaitsForTheThirdMember) {
  cluster_.images[0].set_size_limit(64 * kMiB);
  leave_write_in_tail(/*is_acknowledged=*/true);
  cluster_.network.block_link(kClientHost, kReplicaHost);
  TestClient client = take_over();
  ASSERT_TRUE(client.submit(Operation::kRead, 0, kWriteBytes).is_ok());
  cluster_.loop.run_for(5s);
  EXPECT_FALSE(client.requests.back().code);

  cluster_.network.unblock_link(kClientHost, kReplicaHost);
  client.wait_for_requests();
  EXPECT_TRUE(is_filled(client.requests.back().bytes, 2));
}

class AdoptedTailPartitionTest : public AdoptedTailTest {
 protected:
  void read_without_replica_0() {
    cluster_.network.block_link(kClientHost, kReplicaHost);
    TestClient client = take_over();
    ASSERT_TRUE(client.submit(Operation::kRead, 0, kWriteBytes).is_ok());
    const TestRequest& read = client.requests.back();
    ASSERT_TRUE(cluster_.loop.run_until([&] { return read.code.has_value(); }, 120s));
    EXPECT_TRUE(is_filled(read.bytes, 2));
  }

  AdoptedTailPartitionTest() {
    cluster_.images[0].set_size_limit(64 * kMiB);
    leave_write_in_tail(/*is_acknowledged=*/true);
  }
};

TEST_F(AdoptedTailPartitionTest, TwoMembersServeAReadIfBothHaveSpace) {
  cluster_.images[1].set_size_limit(64 * kMiB);
  read_without_replica_0();
}

TEST_F(AdoptedTailPartitionTest, TheReportNamesTheFullMemberUntilItHasSpace) {
  cluster_.network.block_link(kClientHost, kReplicaHost);
  TestClient client = take_over();
  cluster_.loop.run_for(10s);
  const auto get_report = [&] { return client.get_volume().get_report().stripes[0]; };
  EXPECT_EQ(get_report().full_member_id,
            TestCluster::make_lease(1).stripes[0].capability.members[1].member_id);
  cluster_.images[1].set_size_limit(64 * kMiB);
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, 0, kWriteBytes).bytes, 2));
  EXPECT_FALSE(get_report().full_member_id);
}

TEST_F(AdoptedTailPartitionTest, TwoMembersServeAReadIfOneIsFull) {
  test::expect_known_issue([&] { read_without_replica_0(); });
}

TEST(FullStoreTest, AReplicaWithSlowMediaRejoinsOnceTheWitnessIsFull) {
  TestCluster cluster;
  install_small_disk(cluster, kWitnessSlot);
  TestClient client{cluster, TestCluster::make_lease(1)};
  cluster.get_node(1).device.set_options({.latency = {.minimum = 60ms, .maximum = 60ms}});
  ASSERT_TRUE(client.submit(Operation::kWrite, 0, 20 * kMiB, 1).is_ok());
  const TestRequest& write = client.requests.back();
  ASSERT_TRUE(cluster.loop.run_until([&] { return write.code.has_value(); }, 120s));
  EXPECT_EQ(write.code, StatusCode::kOk);
}

TEST(FullStoreTest, AttachedSnapshotsReserveNoSpace) {
  const auto measure_space = [](std::uint32_t reader_count) {
    TestCluster cluster{16 << 20};
    std::deque<TestClient> readers;
    for (std::uint32_t index = 0; index < reader_count; ++index) {
      wire::Lease lease = TestCluster::make_lease(1, {}, LeaseEpoch{1}, VolumeId{2 + index});
      wire::StripeGrant& grant = lease.stripes.front();
      grant.capability.is_read_only = 1;
      grant.member_signatures.fill(wire::sign_capability(kNodeKey, grant.capability));
      readers.emplace_back(cluster, lease);
    }
    TestClient client{cluster, TestCluster::make_lease(1)};
    return fill_store(client);
  };
  EXPECT_GE(measure_space(3) + kMiB / 2, measure_space(0));
}

}  // namespace
}  // namespace keel::data_plane_test
