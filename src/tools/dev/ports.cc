#include "tools/dev/ports.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <fstream>
#include <random>

#include "common/base/geometry.h"
#include "common/reactor/socket_address.h"
#include "common/reactor/socket_setup.h"
#include "keel/status.h"

namespace keel::dev {
namespace {

constexpr unsigned kUsablePortCount = kBlockPortCount - 1;
constexpr unsigned kPortMin = 10'240;
constexpr unsigned kPortEnd = 65'536;
constexpr unsigned kAttemptCountMax = 1000;

std::pair<unsigned, unsigned> read_ephemeral_range() {
  std::pair<unsigned, unsigned> range{32'768, 60'999};
  std::ifstream{"/proc/sys/net/ipv4/ip_local_port_range"} >> range.first >> range.second;
  return range;
}

reactor::FileDescriptor try_listen(std::uint16_t port) {
  try {
    return reactor::open_tcp_listener(parse_endpoint(fmt::format("127.0.0.1:{}", port)));
  } catch (const Error&) {
    return {};
  }
}

}  // namespace

PortReservation::PortReservation(unsigned port_count) {
  const unsigned block_count = divide_rounding_up(port_count, kUsablePortCount);
  const auto [ephemeral_first, ephemeral_last] = read_ephemeral_range();
  std::random_device random;
  std::uniform_int_distribution<unsigned> block_indexes(kPortMin / kBlockPortCount,
                                                        kPortEnd / kBlockPortCount - block_count);
  for (unsigned attempt = 0; attempt < kAttemptCountMax; ++attempt) {
    base_port_ = block_indexes(random) * kBlockPortCount;
    const bool is_ephemeral = base_port_ <= ephemeral_last &&
                              base_port_ + block_count * kBlockPortCount > ephemeral_first;
    // On some hosts the ephemeral range covers every port.
    if ((!is_ephemeral || attempt >= kAttemptCountMax / 2) && try_reserve(block_count)) return;
  }
  throw Error(StatusCode::kUnavailable,
              fmt::format("found no {} consecutive free ports on 127.0.0.1; check that the "
                          "loopback interface is up, or use fewer nodes",
                          port_count));
}

bool PortReservation::try_reserve(unsigned block_count) {
  listeners_.clear();
  for (unsigned offset = 0; offset < block_count * kBlockPortCount; ++offset) {
    reactor::FileDescriptor listener = try_listen(base_port_ + offset);
    if (!listener.is_valid()) return false;
    if (offset % kBlockPortCount == 0) listeners_.push_back(std::move(listener));
  }
  return true;
}

std::uint16_t get_reserved_port(std::uint16_t base_port, unsigned port_index) {
  return base_port + port_index / kUsablePortCount * kBlockPortCount + 1 +
         port_index % kUsablePortCount;
}

bool is_port_free(std::uint16_t port) { return try_listen(port).is_valid(); }

bool is_accepting(const Endpoint& endpoint) {
  const reactor::IpSocketAddress address = reactor::make_address(endpoint);
  const reactor::FileDescriptor connection{
      socket(address.generic.sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  return connect(connection.get(), &address.generic, sizeof address) == 0;
}

}  // namespace keel::dev
