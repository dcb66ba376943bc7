#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "common/io/network.h"
#include "simulation/world/event_loop.h"

namespace keel::simulation {

enum class HostId : std::uint32_t {};

// The link of a host that drops most large packets, as a rate limiter does.
struct ThrottledLink {
  static constexpr std::size_t kPacketBytesMax = 1500;  // Packets up to this size pass at once.
  // A larger segment arrives this long after its predecessor.
  static constexpr Duration kRetransmissionTimeout = 200ms;

  HostId host{};
  bool drops_large_datagrams = true;
};

// The link between one host and the network, with a FIFO queue in each direction. It affects only
// UDP.
struct HostLink {
  Duration delay{};                    // One way, in addition to NetworkOptions::latency.
  std::uint64_t bytes_per_second = 0;  // Zero is unlimited.
  Duration queue_delay_max = 10ms;     // A packet that would wait longer is lost.
  // No host knows this MTU, and the link sends no ICMP.
  std::size_t mtu_bytes = 9000;
  double loss_probability = 0;
};

struct Packet {
  Endpoint source;
  Endpoint destination;
  std::vector<std::byte> bytes;
};

struct NetworkOptions {
  LatencyModel latency;  // One way. Each UDP packet draws its own, so they are reordered.
  // The bytes that one direction of a connection holds, in flight or unread.
  std::size_t buffer_bytes = std::size_t{256} << 10;
  // The chance that a send is cut into two segments, and that a receive returns fewer bytes.
  double split_probability = 0.1;
  // Traffic resumes up to this long after a partition ends.
  Duration retransmission_delay_max = 5ms;
  // The rate of one FIFO link that all segments pass. Zero is unlimited.
  std::uint64_t link_bytes_per_second = 0;
  double datagram_loss_probability = 0;
  double datagram_replay_probability = 0;  // A copy arrives up to 5 s later.
  std::optional<ThrottledLink> throttled_link{};
  std::size_t mtu_bytes = 9000;  // Of every host's interface.
};

class NetworkInterface;
class SimulatedPacketPort;
struct SimulatedConnection;
class SimulatedListener;
class SimulatedSocket;

// TCP and UDP between hosts. A partition delays segments and loses none. A host without power is
// silent, and afterwards resets an old connection only when a segment of it arrives.
class SimulatedNetwork {
 public:
  // `loop` must not run after the network is destroyed.
  SimulatedNetwork(EventLoop& loop, std::uint64_t seed, const NetworkOptions& options = {});

  static Endpoint get_endpoint(HostId host, std::uint16_t port);
  static HostId get_host(const Endpoint& endpoint);

  // Blocks or unblocks one direction. Calls nest: two blocks need two unblocks.
  void block_link(HostId source, HostId destination);
  void unblock_link(HostId source, HostId destination);
  bool is_reachable(HostId source, HostId destination) const;

  // Call it before destroying the host's sockets, which then close without notifying their peers.
  void power_off(HostId host);
  void power_on(HostId host);

  // With `probability` each, resets the TCP connections of `host` at both ends, and calls the
  // handle_reset of its interfaces.
  void reset_connections(HostId host, double probability);

  void set_host_link(HostId host, const HostLink& link) { host_links_[host].options = link; }
  // `filter` sees each packet that a port sends, may modify it, and returns whether it passes.
  void set_packet_filter(std::function<bool(Packet&)> filter) {
    packet_filter_ = std::move(filter);
  }
  // Bypasses the filter, so a test can forge or replay a packet.
  void send_packet(Packet packet);

  void set_options(const NetworkOptions& options) { options_ = options; }
  std::uint64_t get_packet_count() const { return segment_count_; }
  std::uint64_t get_datagram_count() const { return datagram_count_; }

 private:
  friend class NetworkInterface;
  friend class SimulatedPacketPort;
  friend class SimulatedListener;
  friend class SimulatedSocket;
  friend struct SimulatedConnection;

  enum class Direction { kOutgoing, kIncoming };
  struct HostLinkState {
    HostLink options;
    std::array<TimePoint, 2> free_times;  // By Direction.
  };

  bool is_lost(const Packet& packet, std::size_t mtu_bytes, double loss_probability);
  // Returns the delay, or nothing if the packet is lost.
  std::optional<Duration> cross_host_link(const Packet& packet, HostId host, Direction direction);
  void forward_packet(const std::shared_ptr<const Packet>& packet);
  void resume_deliveries();
  bool is_throttled(HostId source, HostId destination, std::size_t byte_count) const;
  // Returns when the link has carried `byte_count` bytes that are sent now.
  TimePoint occupy_link(std::size_t byte_count);

  EventLoop& loop_;
  Random random_;
  NetworkOptions options_;
  TimePoint link_free_time_;
  std::uint64_t segment_count_ = 0;
  std::multiset<std::pair<HostId, HostId>> blocked_links_;
  std::vector<NetworkInterface*> interfaces_;
  std::set<HostId> unpowered_hosts_;
  std::map<Endpoint, SimulatedListener*> listeners_;
  std::map<Endpoint, SimulatedPacketPort*> packet_ports_;
  std::uint64_t datagram_count_ = 0;
  std::map<HostId, HostLinkState> host_links_;
  std::function<bool(Packet&)> packet_filter_;
  std::vector<std::shared_ptr<SimulatedConnection>> connections_;  // Those with an open end.
};

// The sockets of one process. Its poll() delivers their readiness, so add it to the Process before
// the other Pollers. It must outlive its sockets and listeners.
class NetworkInterface final : public io::Network, public io::Poller {
 public:
  NetworkInterface(SimulatedNetwork& network, HostId host);
  ~NetworkInterface() override;

  std::unique_ptr<io::Socket> connect(const Endpoint& endpoint) override;
  // Ignores the address of `endpoint`. Port 0 selects the lowest free one, so ports are reused.
  std::unique_ptr<io::PacketPort> open_packet_port(const Endpoint& endpoint) override;
  // The port must be free on this host.
  std::unique_ptr<io::Listener> listen(std::uint16_t port);

  bool poll(TimePoint now) override;
  TimePoint get_next_deadline() const override;

  // Ends the process's connections over UDP, which only their ends know.
  std::function<void()> handle_reset;

 private:
  friend class SimulatedNetwork;
  friend class SimulatedPacketPort;
  friend class SimulatedListener;
  friend class SimulatedSocket;
  friend struct SimulatedConnection;

  SimulatedNetwork& network_;
  HostId host_;
  std::vector<SimulatedSocket*> sockets_;
  std::vector<SimulatedPacketPort*> packet_ports_;
  std::vector<SimulatedListener*> listeners_;
  // False only if nothing is ready. It spares idle processes a scan of their sockets in each step.
  mutable bool may_be_ready_ = false;
};

}  // namespace keel::simulation
