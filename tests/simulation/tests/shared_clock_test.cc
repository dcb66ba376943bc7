// A hypervisor can stop the clocks of a holder and of a replica together.

#include "simulation/tests/script_fixture.h"

namespace keel::simulation {
namespace {

class SharedClockTest : public ScriptFixture {
 protected:
  SharedClockTest() : ScriptFixture({.reservation_iops = 1000}) {}

  // H1 and A pause and are cut off, while H2 takes over and overwrites x. Then H1 reads x.
  void read_after_joint_pause(LeaseSession& first) {
    write(first, kX);
    read(first, kX);
    for (const HostId host : cluster_.list_hosts()) {
      if (host == h1_.get_host() || host == a_.get_host()) continue;
      partition(host, h1_.get_host());
      partition(host, a_.get_host());
    }
    h1_.pause_with_clock();
    a_.pause_with_clock();
    write(attach(h2_), kX);
    a_.set_paused(false);
    h1_.set_paused(false);
    // Equal replicas alternate.
    const PendingOutcome first_read = start_request(first, Operation::kRead, kX);
    const PendingOutcome second_read = start_request(first, Operation::kRead, kX);
    cluster_.run_for(1s);
    EXPECT_FALSE(first_read->has_value() || second_read->has_value());
  }

  // H1 pauses with requests that wait in B. B's replies are then in flight while H2 takes over
  // without A and overwrites x, and until H1 has submitted two reads of x, which must not complete.
  void read_before_late_replies(LeaseSession& first, const std::function<void()>& start_requests) {
    constexpr Duration kReplyDelay = 1s;
    partition(h1_.get_host(), kControllerHost);
    partition(h1_.get_host(), w_.get_host());
    partition(h2_.get_host(), a_.get_host());
    b_.set_paused(true);
    start_requests();
    cluster_.run_for(2ms);
    h1_.pause_with_clock();
    cluster_.run_for(10ms);
    context_.network.set_options({.latency = {kReplyDelay, kReplyDelay, 0}});
    const TimePoint resume_time = context_.loop.get_time() + kReplyDelay - 3ms;
    b_.set_paused(false);
    cluster_.run_for(2ms);
    context_.network.set_options({});
    write(attach(h2_), kX);
    ASSERT_LT(context_.loop.get_time(), resume_time);
    cluster_.run_for(resume_time - context_.loop.get_time());
    context_.network.block_link(h1_.get_host(), b_.get_host());
    const PendingOutcome first_read = start_request(first, Operation::kRead, kX);
    const PendingOutcome second_read = start_request(first, Operation::kRead, kX);
    h1_.set_paused(false);
    cluster_.run_for(1s);
    EXPECT_FALSE(first_read->has_value() || second_read->has_value());
  }
};

TEST_F(SharedClockTest, HolderReadsNoOldDataWhenTwoMachinesPauseTogether) {
  read_after_joint_pause(attach(h1_));
}

// B's replies to the first reads wait in H1's socket, while H2 takes over without A.
TEST_F(SharedClockTest, CheckFromBeforeAPauseConfirmsNoLaterRead) {
  LeaseSession& first = attach(h1_);
  write(first, kX);
  partition(h1_.get_host(), kControllerHost);
  partition(h1_.get_host(), w_.get_host());
  partition(h2_.get_host(), a_.get_host());
  b_.set_paused(true);
  for (int count = 0; count < 2; ++count) start_request(first, Operation::kRead, kY);
  cluster_.run_for(100us);
  h1_.pause_with_clock();
  b_.set_paused(false);
  write(attach(h2_), kX);
  context_.network.block_link(h1_.get_host(), b_.get_host());
  const PendingOutcome first_read = start_request(first, Operation::kRead, kX);
  const PendingOutcome second_read = start_request(first, Operation::kRead, kX);
  h1_.set_paused(false);
  cluster_.run_for(1s);
  EXPECT_FALSE(first_read->has_value() || second_read->has_value());
}

TEST_F(SharedClockTest, CheckThatArrivesAfterAPauseConfirmsNoLaterRead) {
  LeaseSession& first = attach(h1_);
  write(first, kX);
  read_before_late_replies(first, [&] {
    for (int count = 0; count < 2; ++count) start_request(first, Operation::kRead, kY);
  });
}

TEST_F(SharedClockTest, WriteThatSettlesAfterAPauseConfirmsNoLaterRead) {
  LeaseSession& first = attach(h1_);
  write(first, kX);
  PendingOutcome late_write;
  read_before_late_replies(first,
                           [&] { late_write = start_request(first, Operation::kWrite, kY); });
  EXPECT_TRUE(late_write->has_value());
}

// The reads take their data from that write.
TEST_F(SharedClockTest, ReadThatFollowsAWriteFromBeforeAPauseIsNotConfirmed) {
  LeaseSession& first = attach(h1_);
  write(first, kX);
  read(first, kX);
  PendingOutcome late_write;
  read_before_late_replies(first,
                           [&] { late_write = start_request(first, Operation::kWrite, kX); });
  EXPECT_TRUE(late_write->has_value());
}

TEST_F(SharedClockTest, WitnessConfirmsReadsWhileAReplicaStallsOrIsDown) {
  LeaseSession& holder = attach(h1_);
  const ContentId x1 = write(holder, kX);
  for (int count = 0; count < 100; ++count) {
    read(holder, kX);
    cluster_.run_for(2ms);
  }
  const auto expect_prompt_read = [&] {
    const TimePoint start_time = context_.loop.get_time();
    EXPECT_EQ(read(holder, kX), x1);
    EXPECT_LT(context_.loop.get_time() - start_time, 10ms);
  };
  b_.set_paused(true);
  expect_prompt_read();
  b_.crash(CrashKind::kKill);
  cluster_.run_for(1s);
  expect_prompt_read();
}

}  // namespace
}  // namespace keel::simulation
