#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/rpc/support/test_world.h"

namespace keel::rpc {

inline constexpr HostId kClientHost{1};
inline constexpr HostId kServerHost{2};

inline constexpr Call kRead{.reply_block_count = 1, .extra_head_bytes = 64, .service_time = 85us};
inline constexpr Call kWrite{.request_block_count = 1, .extra_head_bytes = 84, .stream = 1};
inline constexpr Call kBulkRead{.urgency = Urgency::kBulk, .reply_block_count = kChunkBlockCount};
inline constexpr Call kBulkWrite{
    .urgency = Urgency::kBulk, .request_block_count = kChunkBlockCount, .stream = 1};

inline PacketHeader read_header(const simulation::Packet& packet) {
  PacketHeader header;
  Bytes bytes = packet.bytes;
  EXPECT_TRUE(take_object(bytes, header));
  return header;
}

inline std::int64_t to_microseconds(Duration duration) { return duration / 1us; }

// One client and one server. Every test fails if either of them has found a violation.
class RpcFixture : public testing::Test {
 protected:
  ~RpcFixture() override {
    EXPECT_THAT(world.violations, testing::IsEmpty());
    world.network.set_packet_filter(nullptr);
  }

  // Also waits for the discovery of the MTU.
  void connect(Duration round_trip = 1ms) {
    ASSERT_TRUE(caller.wait_until_established());
    world.loop.run_for(2 * round_trip);
  }
  void set_network(std::size_t mtu_bytes, double loss_probability = 0) {
    options.mtu_bytes = mtu_bytes;
    options.datagram_loss_probability = loss_probability;
    world.network.set_options(options);
  }
  // Returns the bytes per second that `caller` transfers during the next `duration`.
  double measure_rate(Duration duration) {
    const std::uint64_t previous_bytes = caller.transferred_bytes;
    world.loop.run_for(duration);
    return static_cast<double>(caller.transferred_bytes - previous_bytes) * 1e9 / duration.count();
  }

  const Statistics& get_client_statistics() const { return core.client.get_statistics(); }
  const Statistics& get_server_statistics() const { return echo.server->get_statistics(); }

  simulation::NetworkOptions options = TestWorld::get_default_options();
  TestWorld world;
  EchoServer echo{world, kServerHost};
  ClientCore core{world, kClientHost};
  Caller caller{core, echo.endpoint};
};

}  // namespace keel::rpc
