#include "tools/dev/ports.h"

#include <gtest/gtest.h>

#include <set>

namespace keel::dev {
namespace {

TEST(PortsTest, LiveReservationsHaveDistinctFreePorts) {
  constexpr unsigned kPortCount = 70;
  std::vector<PortReservation> reservations;
  std::set<std::uint16_t> ports;
  // With this many, random bases would collide if reservations did not exclude each other.
  while (reservations.size() < 40) {
    const std::uint16_t base_port = reservations.emplace_back(kPortCount).get_base_port();
    for (unsigned index = 0; index < kPortCount; ++index) {
      const std::uint16_t port = get_reserved_port(base_port, index);
      ASSERT_TRUE(ports.insert(port).second) << port;
      ASSERT_TRUE(is_port_free(port)) << port;
    }
  }
}

}  // namespace
}  // namespace keel::dev
