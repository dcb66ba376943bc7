// Takeovers that cannot read a write from the first member that has it in its tail.

#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

// Each test starts after the crash of H1, with y settled and x in the tails of both replicas.
class UnreadableTailTest : public ScriptFixture {
 protected:
  UnreadableTailTest() {
    LeaseSession& first = attach(h1_);
    wait_until_clean(first);
    y1_ = write(first, kY);
    for (SimulatedNode* node : {&a_, &b_})
      old_blocks_[node] = node->get_image().list_written_blocks();
    x1_ = write(first, kX);
    h1_.crash(CrashKind::kPowerLoss);
  }

  void corrupt_tail(SimulatedNode& node) {
    node.record_bit_rot();
    DiskImage& image = node.get_image();
    for (const std::uint64_t block : image.list_written_blocks()) {
      if (image.has_dense_data(block) && std::ranges::count(old_blocks_[&node], block) == 0)
        image.flip_bit(block, 0);
    }
  }

  // The checks of a run allow no failed read, so x is overwritten instead.
  void expect_service() {
    LeaseSession& second = attach(h2_);
    EXPECT_EQ(read(second, kY), y1_);
    const ContentId x2 = write(second, kX);
    EXPECT_EQ(read(second, kX), x2);
  }

  std::map<const SimulatedNode*, std::vector<std::uint64_t>> old_blocks_;
  ContentId y1_{};
  ContentId x1_{};
};

TEST_F(UnreadableTailTest, CorruptWriteOnTheLastReplicaLeavesOtherBlocksAvailable) {
  corrupt_tail(a_);
  b_.crash(CrashKind::kKill);
  b_.wipe_disk();
  b_.start();
  expect_service();
}

TEST_F(UnreadableTailTest, WriteThatIsCorruptOnBothReplicasLeavesOtherBlocksAvailable) {
  corrupt_tail(a_);
  corrupt_tail(b_);
  expect_service();
}

TEST_F(UnreadableTailTest, TakeoverWaitsForTheReplicaWithTheIntactCopy) {
  corrupt_tail(a_);
  b_.crash(CrashKind::kKill);
  const PendingOutcome outcome = start_request(start_attach(h2_), Operation::kRead, kX);
  cluster_.run_for(20s);
  EXPECT_TRUE(get_stripe().awaited_member.has_value());
  b_.start();
  EXPECT_EQ(wait_for_outcome(outcome).content_id, x1_);
}

TEST_F(UnreadableTailTest, DiskThatHangsAfterItsPromiseDoesNotBlockTheTakeover) {
  w_.set_paused(true);  // The holder then chooses its history only after both promises are durable.
  LeaseSession& second = start_attach(h2_);
  wait_for_probe(Probe::kPromiseRaised, a_.get_host());
  cluster_.run_for(10ms);
  a_.set_device_hung(true);
  w_.set_paused(false);
  EXPECT_EQ(read(second, kX), x1_);
}

// The takeover needs A's promise, so it must read the write from B.
TEST_F(UnreadableTailTest, DiskThatHangsAfterItsPromiseDoesNotBlockATakeoverWithRestartedMembers) {
  for (SimulatedNode* node : {&b_, &w_}) {
    node->crash(CrashKind::kPowerLoss);
    node->start();
  }
  cluster_.run_for(2s);
  w_.set_paused(true);  // The holder then chooses its history only after both promises are durable.
  LeaseSession& second = start_attach(h2_);
  wait_for_probe(Probe::kPromiseRaised, a_.get_host());
  cluster_.run_for(10ms);
  a_.set_device_hung(true);
  w_.set_paused(false);
  EXPECT_EQ(read(second, kX), x1_);
}

}  // namespace
}  // namespace keel::simulation
