#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

// No heartbeat falls between the image and the rollback, so the generations do not reveal it.
class RollbackAfterDetachTest : public ScriptFixture {
 protected:
  RollbackAfterDetachTest() : ScriptFixture({.heartbeat_interval = 10s}) { write(first_, kX); }

  // The next holder at first reaches only `node` and the member outside the pair.
  void expect_detection(SimulatedNode& node) {
    const DiskImage image = node.get_image();
    const ContentId content = write(first_, kX);
    first_.start_detach(5s);
    wait_until([&] { return cluster_.get_record(volume_).lease.holder.empty(); });
    node.crash(CrashKind::kPowerLoss);
    node.replace_disk(image);
    node.start();
    wait_until([&] { return node.find_serving_store() != nullptr; });
    ASSERT_EQ(context_.get_probe_count(Probe::kStoreRefused), 0);

    a_.crash(CrashKind::kKill);
    context_.loop.schedule(5s, [&] { a_.start(); });
    EXPECT_EQ(read(attach(h2_), kX), content);
  }

  LeaseSession& first_ = attach(h1_);
};

TEST_F(RollbackAfterDetachTest, ReplicaWithoutTheLastWriteIsLost) { expect_detection(b_); }

TEST_F(RollbackAfterDetachTest, WitnessWithoutTheLastWriteIsLost) {
  partition(h1_.get_host(), b_.get_host());
  partition(kControllerHost, b_.get_host());
  write(first_, kY);
  expect_detection(w_);
}

}  // namespace
}  // namespace keel::simulation
