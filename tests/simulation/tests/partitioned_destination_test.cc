// The destination of a live migration has the lease and a read in flight, and loses its shards.

#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

class PartitionedDestinationTest : public ScriptFixture {
 protected:
  PartitionedDestinationTest() {
    destination_.request_standby(source_);
    wait_until([&] { return destination_.find_attached_volume() != nullptr; });
    destination_.submit_probing_read();
    wait_until([&] { return destination_.get_request_count() == 0; });
  }

  LeaseSession& source_ = attach(h1_);
  LeaseSession& destination_ = h2_.create_session(volume_);
};

TEST_F(PartitionedDestinationTest, SourceContinuesWithinEightSeconds) {
  for (const SimulatedNode& node : cluster_.get_nodes()) partition(h2_.get_host(), node.get_host());
  const TimePoint failure_time = context_.loop.get_time();
  destination_.submit_probing_read();
  read(source_, kX);
  EXPECT_LE((context_.loop.get_time() - failure_time) / 1ms, 8000);
  write(source_, kX);
  wait_until([&] { return destination_.is_finished(); });
}

TEST_F(PartitionedDestinationTest, SourceContinuesWhileANodeIsDown) {
  w_.set_paused(true);
  for (const SimulatedNode& node : cluster_.get_nodes()) partition(h2_.get_host(), node.get_host());
  destination_.submit_probing_read();
  const PendingOutcome outcome = start_request(source_, Operation::kRead, kX);
  cluster_.run_for(8s);
  const bool has_completed = outcome->has_value();
  w_.set_paused(false);
  ASSERT_EQ(wait_for_outcome(outcome).code, StatusCode::kOk);
  EXPECT_TRUE(has_completed);
}

TEST_F(PartitionedDestinationTest, SourceContinuesAfterAWriteWhileAReplicaIsDown) {
  a_.set_paused(true);
  for (const SimulatedNode& node : cluster_.get_nodes()) partition(h2_.get_host(), node.get_host());
  const TimePoint failure_time = context_.loop.get_time();
  start_request(destination_, Operation::kWrite, kY);
  read(source_, kX);
  EXPECT_LE((context_.loop.get_time() - failure_time) / 1ms, 8000);
}

// A's link may have failed, and the source could then not continue either.
TEST_F(PartitionedDestinationTest, DestinationThatReachesOneMemberKeepsTheLeaseWhileANodeIsDown) {
  w_.set_paused(true);
  partition(h2_.get_host(), a_.get_host());
  destination_.submit_probing_read();
  const PendingOutcome pending_write = start_request(source_, Operation::kWrite, kX);
  cluster_.run_for(20s);
  w_.set_paused(false);
  EXPECT_EQ(wait_for_outcome(pending_write).code, StatusCode::kOk);
  EXPECT_FALSE(destination_.is_finished());
}

TEST_F(PartitionedDestinationTest, OutageOfTheNodesFencesNoHost) {
  for (SimulatedNode* node : {&a_, &b_}) node->set_paused(true);
  destination_.submit_probing_read();
  const PendingOutcome pending_write = start_request(source_, Operation::kWrite, kX);
  cluster_.run_for(20s);
  for (SimulatedNode* node : {&a_, &b_}) node->set_paused(false);
  EXPECT_EQ(wait_for_outcome(pending_write).code, StatusCode::kOk);
  EXPECT_FALSE(destination_.is_finished());
}

}  // namespace
}  // namespace keel::simulation
