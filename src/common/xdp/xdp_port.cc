#include "common/xdp/xdp_port.h"

#include <cstring>

#include "common/base/assert.h"
#include "common/logging/log.h"
#include "common/reactor/udp_port.h"

namespace keel::xdp {
namespace {

// A direct-mapped cache of the MAC address for each IP address. A miss only costs time, because
// the kernel then sends the packet.
class NeighborCache {
 public:
  const MacAddress* find(const Endpoint& endpoint) const {
    const Entry& entry = entries_[get_index(endpoint)];
    return entry.is_valid && entry.address == endpoint.address ? &entry.mac_address : nullptr;
  }
  void insert(const LinkEndpoint& neighbor) {
    entries_[get_index(neighbor.endpoint)] = {neighbor.endpoint.address, neighbor.mac_address,
                                              true};
  }
  void erase(const Endpoint& endpoint) {
    if (find(endpoint) != nullptr) entries_[get_index(endpoint)].is_valid = false;
  }

 private:
  static constexpr int kIndexBitCount = 14;

  struct alignas(32) Entry {
    decltype(Endpoint::address) address{};
    MacAddress mac_address{};
    bool is_valid = false;
  };

  // Fibonacci hashing spreads consecutive addresses evenly.
  static std::size_t get_index(const Endpoint& endpoint) {
    std::array<std::uint64_t, 2> words{};
    std::memcpy(words.data(), endpoint.address.data(), sizeof words);
    return be64toh(words[0] ^ words[1]) * 0x9e3779b97f4a7c15 >> (64 - kIndexBitCount);
  }

  std::vector<Entry> entries_{std::size_t{1} << kIndexBitCount};
};

class XdpPort final : public io::PacketPort, private io::SocketObserver {
 public:
  XdpPort(reactor::Epoll& epoll, const Program& program, Socket& socket, const Endpoint& endpoint,
          std::unique_ptr<io::PacketPort> kernel_port)
      : program_(program),
        socket_(socket),
        kernel_port_(std::move(kernel_port)),
        local_{endpoint, program.get_interface().mac_address},
        headers_bytes_(get_headers_bytes(endpoint)),
        payload_bytes_max_(io::get_payload_bytes_max(program.get_interface().mtu_bytes, endpoint)),
        watch_(epoll, socket.get_descriptor(),
               [this](std::uint32_t) { observer_->on_readable(); }) {
    program_.redirect_endpoint(socket_.get_queue_index(), endpoint, socket_.get_descriptor());
  }
  ~XdpPort() override { program_.stop_redirecting(socket_.get_queue_index()); }

  void set_observer(io::SocketObserver& observer) override {
    observer_ = &observer;
    kernel_port_->set_observer(*this);
    if (!watch_.poll_directly([this] { return socket_.poll_input(); })) watch_.set_events(EPOLLIN);
  }

  std::size_t get_packet_bytes_max(const Endpoint& destination) override {
    return kernel_port_->get_packet_bytes_max(destination);
  }

  std::span<const io::ReceivedPacket> receive_packets() override {
    packets_.clear();
    for (const MutableBytes frame : socket_.receive_frames(headers_bytes_)) {
      if (const std::optional<Datagram> datagram = parse_frame(frame, local_.endpoint)) {
        neighbors_.insert(datagram->source);
        packets_.push_back({datagram->payload, datagram->source.endpoint});
      }
    }
    if (std::exchange(has_kernel_input_, false)) receive_from_kernel();
    return packets_;
  }

  // In copy mode, each frame passes the kernel by itself, so GSO is several times cheaper for many.
  void expect_packets(std::size_t packet_count) override {
    const bool is_burst = packet_count >= kGsoPacketCountMin && !is_zero_copy_;
    if (is_burst == is_in_burst_) return;
    flush_packets();  // The packets must keep their order.
    is_in_burst_ = is_burst;
  }

  MutableBytes start_packet(const Endpoint& destination, std::size_t bytes_max) override {
    KEEL_ASSERT(bytes_max <= kPacketBytesMax);
    const MacAddress* const mac_address = is_in_burst_ ? nullptr : neighbors_.find(destination);
    frame_ =
        mac_address != nullptr ? socket_.start_frame(headers_bytes_ + bytes_max) : MutableBytes{};
    if (mac_address == nullptr || frame_.empty())
      return kernel_port_->start_packet(destination, bytes_max);
    destination_ = {destination, *mac_address};
    return frame_.subspan(headers_bytes_);
  }

  void queue_packet(std::size_t byte_count) override {
    if (!frame_.empty()) {
      const MutableBytes frame = frame_.first(headers_bytes_ + byte_count);
      if (byte_count <= payload_bytes_max_) {
        write_headers(frame, local_, destination_);
        // The transport's tag covers the payload, and a checksum would cost 3% of the core.
        if (!local_.endpoint.is_ipv4())
          write_udp_checksum(frame, local_.endpoint, destination_.endpoint);
        return socket_.queue_frame(frame);
      }
      std::memcpy(kernel_port_->start_packet(destination_.endpoint, byte_count).data(),
                  &frame[headers_bytes_], byte_count);
    }
    kernel_port_->queue_packet(byte_count);
    has_kernel_output_ = true;
  }

  void flush_packets() override {
    is_in_burst_ = false;
    socket_.flush_frames();
    if (std::exchange(has_kernel_output_, false)) kernel_port_->flush_packets();
  }

 private:
  static constexpr std::uint64_t kWarningPacketCount = 100'000;
  static constexpr std::size_t kGsoPacketCountMin = 4;

  void on_readable() override {
    has_kernel_input_ = true;
    observer_->on_readable();
  }

  void receive_from_kernel() {
    for (const io::ReceivedPacket& packet : kernel_port_->receive_packets()) {
      neighbors_.erase(packet.source);
      packets_.push_back(packet);
      if (packet.source.address != local_.endpoint.address) count_remote_kernel_packet();
    }
  }

  // Without a flow rule, the NIC spreads the clients over all its queues.
  void count_remote_kernel_packet() {
    if (++remote_kernel_packet_count_ != kWarningPacketCount) return;
    logging::log_warning(
        "packets reach the shard through the kernel instead of AF_XDP; steer its UDP port to its "
        "queue with `ethtool -N`",
        {{"endpoint", to_string(local_.endpoint)},
         {"interface", program_.get_interface().name},
         {"queue", socket_.get_queue_index()},
         {"packet_count", remote_kernel_packet_count_}});
  }

  const Program& program_;
  Socket& socket_;
  const std::unique_ptr<io::PacketPort> kernel_port_;
  const LinkEndpoint local_;
  const std::size_t headers_bytes_;
  const std::size_t payload_bytes_max_;
  io::SocketObserver* observer_ = nullptr;
  const bool is_zero_copy_ = socket_.is_zero_copy();
  bool is_in_burst_ = false;
  bool has_kernel_input_ = false;
  bool has_kernel_output_ = false;
  MutableBytes frame_;  // Empty if kernel_port_ has lent the buffer of the started packet.
  LinkEndpoint destination_;
  NeighborCache neighbors_;
  std::vector<io::ReceivedPacket> packets_;
  std::uint64_t remote_kernel_packet_count_ = 0;
  reactor::Watch watch_;
};

}  // namespace

std::unique_ptr<io::PacketPort> open_xdp_port(reactor::Epoll& epoll, const Program& program,
                                              Socket& socket, const Endpoint& endpoint) {
  auto kernel_port = reactor::open_udp_port(epoll, endpoint, /*is_server=*/false);
  if (!kernel_port) return nullptr;
  return std::make_unique<XdpPort>(epoll, program, socket, endpoint, std::move(kernel_port));
}

}  // namespace keel::xdp
