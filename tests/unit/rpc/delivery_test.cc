// The delivery of messages, and their repair after loss.

#include "unit/rpc/rpc_fixture.h"

namespace keel::rpc {
namespace {

using simulation::Packet;

class DeliveryTest : public RpcFixture {
 protected:
  // Drops the `index`-th of the packets that are sent from now on, and returns all of them.
  std::vector<Packet>& drop_packet(std::size_t index) {
    packets_.clear();
    world.network.set_packet_filter([this, index](Packet& packet) {
      packets_.push_back(packet);
      return packets_.size() != index + 1;
    });
    return packets_;
  }
  std::vector<Packet>& record_packets() { return drop_packet(SIZE_MAX - 1); }

 private:
  std::vector<Packet> packets_;
};

TEST_F(DeliveryTest, LoneExchangeTakesTwoPackets) {
  connect();
  const auto& packets = record_packets();
  for (const Call& call : {kRead, kWrite, kRead, kWrite}) {
    caller.post_calls(call);
    ASSERT_TRUE(caller.wait_until_answered());
    world.loop.run_for(50ms);
  }
  EXPECT_EQ(packets.size(), 8);
}

TEST_F(DeliveryTest, BlockTakesThreePacketsAtAnMtuOf1500) {
  set_network(1500);
  connect();
  const auto& packets = record_packets();
  caller.post_calls(kWrite);
  ASSERT_TRUE(caller.wait_until_answered());
  ASSERT_EQ(packets.size(), 4);
  EXPECT_EQ(packets[0].bytes.size(), 1472);
  EXPECT_EQ(packets[1].bytes.size(), 1472);
}

TEST_F(DeliveryTest, RequestsOfOnePollShareAPacket) {
  connect();
  const auto& packets = record_packets();
  caller.post_calls({}, 50);
  ASSERT_TRUE(caller.wait_until_answered());
  EXPECT_EQ(packets.size(), 2);
}

TEST_F(DeliveryTest, BulkRequestsWaitForTheirSlackUnlessAPromptOneLeaves) {
  connect();
  const auto& packets = record_packets();
  const Call call{.urgency = Urgency::kBulk, .slack = 2ms};
  for (int index = 0; index < 3; ++index) {
    caller.post_calls(call);
    world.loop.run_for(500us);
  }
  EXPECT_TRUE(packets.empty());
  ASSERT_TRUE(caller.wait_until_answered(700us));
  EXPECT_EQ(packets.size(), 2);

  caller.post_calls(call);
  caller.post_calls({});
  ASSERT_TRUE(caller.wait_until_answered(200us));
}

TEST_F(DeliveryTest, PromptRequestWaitsForItsSlackOnlyBehindAnUnansweredOne) {
  connect();
  caller.post_calls({.slack = 2ms});
  ASSERT_TRUE(caller.wait_until_answered(200us));

  caller.post_calls({.service_time = 100us});
  world.loop.run_for(50us);
  const auto& packets = record_packets();
  for (int index = 0; index < 3; ++index) {
    caller.post_calls({.slack = 2ms});
    world.loop.run_for(10us);
  }
  world.loop.run_for(1500us);
  EXPECT_EQ(caller.get_unanswered_count(), 3);
  ASSERT_TRUE(caller.wait_until_answered(700us));
  EXPECT_LE(
      std::ranges::count_if(packets, [](const Packet& packet) { return packet.bytes.size() > 64; }),
      3);
}

TEST_F(DeliveryTest, FullBurstLeavesAtOnceAndItsRestWaitsForTheSlack) {
  connect();
  const auto& packets = record_packets();
  Call call = kBulkWrite;
  call.slack = 2ms;
  caller.post_calls(call);
  world.loop.run_for(1900us);
  const auto is_full = [](const Packet& packet) {
    return packet.bytes.size() == io::PacketPort::kPacketBytesMax;
  };
  EXPECT_EQ(std::ranges::count_if(packets, is_full), 7);
  EXPECT_EQ(caller.get_unanswered_count(), 1);
  ASSERT_TRUE(caller.wait_until_answered(200us));
}

TEST_F(DeliveryTest, FrequentRequestsOnALongPathSharePackets) {
  world.network.set_host_link(kClientHost, {.delay = 1500us});
  connect(3ms);
  const auto& packets = record_packets();
  for (const Duration service_time : {20us, 85us})
    caller.start_open_loop({.service_time = service_time}, 200us, 1000);
  ASSERT_TRUE(caller.wait_until_answered());
  EXPECT_LE(packets.size(), 2000 / 2);
  EXPECT_LE(to_microseconds(caller.get_latency(1)), 3050 + 85 + 3050 / 8 + 125 + 20);
  EXPECT_EQ(caller.late_count, 0);
}

TEST_F(DeliveryTest, RareRequestsOnALongPathDoNotWait) {
  world.network.set_host_link(kClientHost, {.delay = 1500us});
  connect(3ms);
  for (int index = 0; index < 10; ++index) {
    caller.post_calls(kRead);
    world.loop.run_for(2ms);
  }
  ASSERT_TRUE(caller.wait_until_answered());
  EXPECT_LE(to_microseconds(caller.get_latency(1)), 3050 + 85 + 20);
}

TEST_F(DeliveryTest, LargestMessagesArriveInTheSmallestPackets) {
  set_network(1280);
  connect();
  caller.post_calls({.request_block_count = kChunkBlockCount,
                     .reply_block_count = kChunkBlockCount,
                     .extra_head_bytes = kHeadBytesMax - sizeof(CallHeader)},
                    3);
  ASSERT_TRUE(caller.wait_until_answered());
  EXPECT_EQ(caller.latencies.size(), 3);
}

TEST_F(DeliveryTest, AnyOneLostPacketIsTheOnlyOneRepeated) {
  set_network(1500);
  connect();
  const Call call{.request_block_count = 4, .reply_block_count = 4};
  for (std::size_t index = 0; index < 24; ++index) {
    SCOPED_TRACE(index);
    const auto& packets = drop_packet(index);
    caller.post_calls(call);
    ASSERT_TRUE(caller.wait_until_answered(600us));
    EXPECT_EQ(std::ranges::count_if(packets, [](auto& sent) { return sent.bytes.size() > 200; }),
              25);
    world.loop.run_for(1ms);
  }
  EXPECT_EQ(get_client_statistics().lost_packet_count, 12);
  EXPECT_EQ(get_server_statistics().lost_packet_count, 12);
}

TEST_F(DeliveryTest, LostBulkReplyIsRepairedAfterAnotherReplyHasArrived) {
  connect();
  drop_packet(2);
  caller.post_calls({});
  caller.post_calls({.urgency = Urgency::kBulk, .service_time = 100us});
  ASSERT_TRUE(caller.wait_until_answered(1ms));
  EXPECT_EQ(get_server_statistics().lost_packet_count, 1);
}

TEST_F(DeliveryTest, LostWriteDelaysOnlyItsOwnStream) {
  connect();
  drop_packet(0);
  caller.post_calls(kWrite);
  world.loop.run_for(10us);
  caller.post_calls({.stream = 1});
  caller.post_calls({.stream = 2});
  ASSERT_TRUE(world.loop.run_until([&] { return !caller.latencies.empty(); }, 1ms));
  EXPECT_THAT(world.execution_counts, testing::ElementsAre(0, 0, 0, 1));
  ASSERT_TRUE(caller.wait_until_answered(200us));
}

TEST_F(DeliveryTest, PromptWriteTakesOnlyItsPredecessorsPastTheWindow) {
  world.network.set_host_link(kClientHost, {.delay = 5ms});
  connect(10ms);
  Call other_stream = kBulkWrite;
  other_stream.stream = 2;
  caller.post_calls(other_stream, 8);
  caller.post_calls(kBulkWrite, 4);
  caller.post_calls(kWrite);
  world.loop.run_for(11ms);
  EXPECT_THAT(world.execution_counts,
              testing::ElementsAre(0, testing::_, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 1));
  ASSERT_TRUE(caller.wait_until_answered());
}

TEST_F(DeliveryTest, RequestThatWaitsInTheServerIsProbedRarelyAndNeverSentAgain) {
  connect();
  caller.post_calls(
      {.urgency = Urgency::kBulk, .request_block_count = kChunkBlockCount, .service_time = 120s});
  ASSERT_TRUE(caller.wait_until_answered(121s));
  EXPECT_EQ(caller.latencies.size(), 1);
  EXPECT_EQ(caller.late_count, 0);
  EXPECT_EQ(get_client_statistics().lost_packet_count, 0);
  EXPECT_LE(get_client_statistics().probe_count, 140);
}

TEST_F(DeliveryTest, PacketsAreDeferrableFromABulkMessageUntilTheServerHasThemAll) {
  connect();
  std::vector<bool> marks;
  world.network.set_packet_filter([&](const simulation::Packet& packet) {
    if (packet.destination == echo.endpoint)
      marks.push_back((read_header(packet).flags & kFlagDeferrable) != 0);
    return true;
  });
  for (const Urgency urgency : {Urgency::kPrompt, Urgency::kBulk}) {
    ASSERT_TRUE(caller.wait_until_answered());
    caller.post_calls({.urgency = urgency});
  }
  // Each of these leaves within a round trip of the previous one.
  for (int count = 0; count < 4; ++count) {
    world.loop.run_for(35us);
    caller.post_calls({});
  }
  ASSERT_TRUE(caller.wait_until_answered());
  caller.post_calls({});
  ASSERT_TRUE(caller.wait_until_answered());
  EXPECT_THAT(marks, testing::ElementsAre(false, true, true, true, true, true, false));
}

class BusyServerTest : public RpcFixture {
 protected:
  // Leaves several batches of requests, with the probes of their timeouts, in the server's socket.
  BusyServerTest() {
    connect();
    initial_probe_count = get_server_statistics().probe_count;
    echo.process.set_paused(true);
    caller.start_open_loop({}, 20us, 200);
    world.loop.run_for(2ms);
    world.network.set_packet_filter([this](const simulation::Packet& packet) {
      const PacketType type = read_header(packet).type;
      answer_count += type == PacketType::kProbeAnswer ? 1 : 0;
      return true;
    });
  }

  void resume_server() {
    world.loop.run_for(1ms);
    echo.process.set_paused(false);
    ASSERT_TRUE(caller.wait_until_answered());
  }

  std::uint64_t answer_count = 0;
  std::uint64_t initial_probe_count = 0;
};

TEST_F(BusyServerTest, ProbeThatAReplyHasCrossedGetsNoAnswer) {
  resume_server();
  EXPECT_LT(answer_count, get_server_statistics().probe_count - initial_probe_count);
}

TEST_F(BusyServerTest, RequestedProbeIsAnsweredAlthoughRepliesCrossIt) {
  const TimePoint request_time = world.loop.get_time();
  world.loop.run_for(200us);
  caller.connection.request_probe();
  resume_server();
  EXPECT_GE(caller.connection.get_answered_probe_time(/*is_padded=*/false), request_time);
}

TEST_F(DeliveryTest, LongRequestNeitherAddsProbesToOthersNorSlowsTheirRepair) {
  connect();
  caller.post_calls({.urgency = Urgency::kBulk, .service_time = 100s});
  world.loop.run_for(5s);
  const std::uint64_t probe_count = get_client_statistics().probe_count;
  caller.start_open_loop(kRead, 2ms, 200);
  world.loop.run_for(1s);
  EXPECT_LE(get_client_statistics().probe_count, probe_count + 1);

  drop_packet(0);
  caller.post_calls(kBulkRead);
  ASSERT_TRUE(world.loop.run_until([&] { return caller.get_unanswered_count() == 1; }, 1ms));
}

TEST_F(DeliveryTest, StatusReachesAWaitingClientAtOnceAndItsEndAnIdleOne) {
  connect();
  std::vector<std::uint16_t> statuses;
  caller.on_event = [&] { statuses.push_back(caller.connection.get_server_status()); };
  caller.post_calls({.urgency = Urgency::kBulk, .service_time = 1s});
  world.loop.run_for(400ms);
  echo.server->set_status(5);
  world.loop.run_for(100us);
  EXPECT_THAT(statuses, testing::ElementsAre(5));
  ASSERT_TRUE(caller.wait_until_answered());
  echo.server->set_status(0);
  world.loop.run_for(kSweepInterval);
  EXPECT_THAT(statuses, testing::ElementsAre(5, 0));
}

TEST_F(DeliveryTest, ProbesStayRareWhateverTheServiceTime) {
  connect();
  caller.set_closed_loop({.service_time = 5ms}, 1);
  world.loop.run_for(200ms);
  const std::uint64_t probe_count = get_client_statistics().probe_count;
  caller.latencies.clear();
  world.loop.run_for(5s);
  EXPECT_LE(get_client_statistics().probe_count - probe_count, caller.latencies.size() / 20);
}

TEST_F(DeliveryTest, LossOf3PerMilleKeepsP99WithinABudgetOf1Ms) {
  set_network(1500, 0.003);
  connect();
  caller.start_open_loop(kRead, 2ms, 3500);
  caller.start_open_loop(kWrite, 5ms, 1500);
  ASSERT_TRUE(caller.wait_until_answered(20s));
  EXPECT_EQ(caller.latencies.size(), 5000);
  EXPECT_GE(get_client_statistics().lost_packet_count, 10);
  EXPECT_LE(to_microseconds(caller.get_latency(0.99)), 350);
  EXPECT_LE(to_microseconds(caller.get_latency(0.999)), 1000);
}

TEST_F(DeliveryTest, PathThatReordersAllPacketsRepeatsFew) {
  options.latency = {.minimum = 20us, .maximum = 100us, .outlier_probability = 0};
  set_network(1500);
  connect();
  caller.start_open_loop(kRead, 100us, 1000);
  caller.start_open_loop(kBulkWrite, 1ms, 100);
  ASSERT_TRUE(caller.wait_until_answered());
  for (const Statistics& statistics : {get_client_statistics(), get_server_statistics()})
    EXPECT_LE(statistics.lost_packet_count, statistics.sent_packet_count / 50);
}

TEST_F(DeliveryTest, EndlessPromptBacklogDoesNotStarveBulk) {
  connect();
  caller.set_closed_loop({.request_block_count = 1}, 500);
  world.loop.run_for(1ms);
  caller.post_calls({.urgency = Urgency::kBulk, .extra_head_bytes = 10'000});
  const std::size_t bulk_id = world.execution_counts.size();
  world.loop.run_for(1ms);
  EXPECT_EQ(world.execution_counts.at(bulk_id), 1);
}

TEST_F(DeliveryTest, HeavyLossReorderingAndDuplicationOnlyDelay) {
  options.latency = {};
  options.datagram_replay_probability = 0.2;
  set_network(1500, 0.25);
  connect();
  for (const Call& call : {kBulkWrite, kRead, kWrite, kBulkRead}) caller.post_calls(call, 30);
  ASSERT_TRUE(caller.wait_until_answered(30s));
  world.loop.run_for(5s);
  EXPECT_EQ(caller.latencies.size(), 120);
  EXPECT_GT(get_server_statistics().replayed_packet_count, 100);
}

TEST_F(DeliveryTest, IdleClientReleasesItsLastRepliesAndStaysConnected) {
  connect();
  caller.post_calls(kRead, 5);
  ASSERT_TRUE(caller.wait_until_answered());
  EXPECT_GT(echo.server->get_held_bytes(), 0);
  world.loop.run_for(2 * kSweepInterval + 1ms);
  EXPECT_EQ(echo.server->get_held_bytes(), 0);

  const auto& packets = record_packets();
  world.loop.run_for(5 * kIdleTimeout);
  EXPECT_EQ(caller.disconnect_count, 0);
  EXPECT_LE(packets.size(), 2 * 5 * kIdleTimeout / kKeepaliveInterval);
}

}  // namespace
}  // namespace keel::rpc
