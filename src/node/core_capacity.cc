#include "node/core_capacity.h"

namespace keel::node {
namespace {

// From this MTU on, a request or a reply with one block is one packet.
constexpr std::size_t kBlockMtuBytesMin = 4500;

struct CoreCapacity {
  std::uint64_t large_mtu_iops;
  std::uint64_t small_mtu_iops;
};

// With these, four fully booked nodes of which one is down offer each Zen 3 core 3/4 of the lone
// requests that saturate it, at 30% reads. A zero-copy driver has not been measured, and counts as
// kXdpCapacity. See journal/admission-by-back-end.md.
constexpr CoreCapacity kUdpCapacity{80'000, 60'000};
constexpr CoreCapacity kXdpCapacity{100'000, 60'000};
constexpr CoreCapacity kXdpTransmitterCapacity{168'000, 80'000};

}  // namespace

std::uint64_t get_core_iops_max(NetworkKind network, const ShardConfig& shard,
                                std::size_t mtu_bytes) {
  const CoreCapacity& capacity = network == NetworkKind::kUdp ? kUdpCapacity
                                 : shard.xdp_transmit_cpu     ? kXdpTransmitterCapacity
                                                              : kXdpCapacity;
  return mtu_bytes >= kBlockMtuBytesMin ? capacity.large_mtu_iops : capacity.small_mtu_iops;
}

}  // namespace keel::node
