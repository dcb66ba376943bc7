#include <gtest/gtest.h>

#include "unit/packets/port_pair.h"

namespace keel::test {
namespace {

// Returns how many of 1,000 packets arrive.
std::size_t count_arrivals(SimulatedPortPair& pair, std::size_t size_bytes) {
  std::size_t count = 0;
  for (int round = 0; round < 100; ++round) {
    pair.get_client().send_payloads(pair.server_endpoint, std::vector(10, Payload(size_bytes)));
    count += pair.count_server_arrivals();
  }
  return count;
}

TEST(SimulatedLinkTest, LaterLinkWithALowerMtuLosesLargePackets) {
  SimulatedPortPair pair{9000};
  pair.network.set_host_link(pair.kServerHost, {.mtu_bytes = 1500});
  EXPECT_EQ(count_arrivals(pair, 1472), 1000);
  EXPECT_EQ(count_arrivals(pair, 1473), 0);
}

TEST(SimulatedLinkTest, LosesPacketsWithTheGivenProbability) {
  SimulatedPortPair pair{1500};
  pair.network.set_options({.datagram_loss_probability = 0.1, .mtu_bytes = 1500});
  EXPECT_NEAR(count_arrivals(pair, 100), 900, 40);
}

TEST(SimulatedLinkTest, QueueDelaysPacketsAndThenLosesThem) {
  SimulatedPortPair pair{9000};
  pair.network.set_options({.latency = {0us, 0us, 0}});
  pair.network.set_host_link(
      pair.kServerHost, {.delay = 20ms, .bytes_per_second = 1'000'000, .queue_delay_max = 5ms});
  pair.get_client().send_payloads(pair.server_endpoint, std::vector(10, Payload(1000)));
  EXPECT_EQ(pair.count_server_arrivals(), 6);
  EXPECT_EQ(pair.loop.get_elapsed_time(), 26ms);
}

}  // namespace
}  // namespace keel::test
