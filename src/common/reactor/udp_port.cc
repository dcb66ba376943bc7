#include "common/reactor/udp_port.h"

#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <system_error>
#include <vector>

#include "common/base/assert.h"
#include "common/logging/log.h"
#include "common/reactor/socket_address.h"

namespace keel::reactor {
namespace {

// Holds one write of each of about 900 clients. The kernel lowers it to net.core.rmem_max and
// net.core.wmem_max.
constexpr int kSocketBufferBytes = 4 << 20;

// Not a power of two, so that the starts of the buffers use different cache sets.
constexpr std::size_t kReceiveBufferBytes = 65'536 + 256;
// A batch is to have about this size, so that it stays in the cache and its step is short.
constexpr std::size_t kBatchBytes = 128 << 10;

void set_option(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof value);
}

class UdpPort final : public io::PacketPort {
 public:
  UdpPort(Epoll& epoll, FileDescriptor descriptor, bool is_server)
      : descriptor_(std::move(descriptor)),
        is_server_(is_server),
        watch_(epoll, descriptor_.get(), [this](std::uint32_t) { observer_->on_readable(); }) {
    for (std::size_t index = 0; index < kBatchPacketCount; ++index) {
      Input& input = inputs_[index];
      input.buffer = {&receive_buffers_[index * kReceiveBufferBytes], kReceiveBufferBytes};
      input_headers_[index].msg_hdr = {.msg_name = &input.source,
                                       .msg_namelen = sizeof input.source,
                                       .msg_iov = &input.buffer,
                                       .msg_iovlen = 1,
                                       .msg_control = &input.control,
                                       .msg_controllen = sizeof input.control};
    }
  }

  void set_observer(io::SocketObserver& observer) override {
    observer_ = &observer;
    if (!is_server_ || !watch_.poll_directly([this] { return fill_batch(); }))
      watch_.set_events(EPOLLIN);
  }

  std::size_t get_packet_bytes_max(const Endpoint& destination) override {
    const IpSocketAddress address = make_address(destination);
    const bool is_ipv4 = destination.is_ipv4();
    const FileDescriptor probe{socket(address.generic.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
    int mtu_bytes = io::kMtuBytesMin;
    socklen_t size = sizeof mtu_bytes;
    if (connect(probe.get(), &address.generic, sizeof address) == 0) {
      getsockopt(probe.get(), is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6, is_ipv4 ? IP_MTU : IPV6_MTU,
                 &mtu_bytes, &size);
    }
    return io::get_payload_bytes_max(mtu_bytes, destination);
  }

  std::span<const io::ReceivedPacket> receive_packets() override {
    fill_batch();
    has_unread_batch_ = false;
    return packets_;
  }

  MutableBytes start_packet(const Endpoint& destination, std::size_t bytes_max) override {
    KEEL_ASSERT(bytes_max <= kPacketBytesMax);
    if (!batch_.has_space(bytes_max)) flush_packets();
    return batch_.start_packet(destination, bytes_max);
  }

  void queue_packet(std::size_t byte_count) override { batch_.queue_packet(byte_count); }

  void flush_packets() override {
    if (batch_.get_byte_count() > 0) batch_.send(descriptor_.get());
  }

 private:
  struct Input {
    iovec buffer;
    IpSocketAddress source;
    SegmentSizeMessage control;
  };

  // Returns whether packets_ has unread packets. A failing recvmmsg costs less than a ppoll, and
  // one that succeeds replaces it.
  bool fill_batch() {
    if (has_unread_batch_) return true;
    packets_.clear();
    const int count =
        recvmmsg(descriptor_.get(), input_headers_.data(), input_count_max_, 0, nullptr);
    std::size_t byte_count = 0;
    for (int index = 0; index < count; ++index) {
      byte_count += input_headers_[index].msg_len;
      split_input(inputs_[index], input_headers_[index]);
    }
    if (byte_count > 0)
      input_count_max_ = std::min(kBatchBytes * count / byte_count, kBatchPacketCount);
    return has_unread_batch_ = !packets_.empty();
  }

  void split_input(const Input& input, mmsghdr& header) {
    MutableBytes rest{static_cast<std::byte*>(input.buffer.iov_base), header.msg_len};
    int segment_bytes = static_cast<int>(rest.size());
    if (const cmsghdr* control = CMSG_FIRSTHDR(&header.msg_hdr))
      std::memcpy(&segment_bytes, CMSG_DATA(control), sizeof segment_bytes);
    header.msg_hdr.msg_controllen = sizeof input.control;
    if (std::cmp_greater(segment_bytes, kPacketBytesMax)) return;
    const Endpoint source = make_endpoint(input.source);
    while (!rest.empty()) {
      packets_.push_back({rest.first(std::min<std::size_t>(segment_bytes, rest.size())), source});
      rest = rest.subspan(packets_.back().bytes.size());
    }
  }

  FileDescriptor descriptor_;
  const bool is_server_;
  io::SocketObserver* observer_ = nullptr;
  // Only the pages that traffic has needed are resident.
  const std::unique_ptr<std::byte[]> receive_buffers_ =
      std::make_unique_for_overwrite<std::byte[]>(kBatchPacketCount * kReceiveBufferBytes);
  std::vector<io::ReceivedPacket> packets_;
  bool has_unread_batch_ = false;
  std::size_t input_count_max_ = kBatchPacketCount;
  UdpBatch batch_;
  std::array<mmsghdr, kBatchPacketCount> input_headers_{};
  std::array<Input, kBatchPacketCount> inputs_{};
  Watch watch_;
};

}  // namespace

std::unique_ptr<io::PacketPort> open_udp_port(Epoll& epoll, const Endpoint& endpoint,
                                              bool is_server) {
  const IpSocketAddress address = make_address(endpoint);
  FileDescriptor descriptor{
      socket(address.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (bind(descriptor.get(), &address.generic, sizeof address) != 0) {
    logging::log_warning(
        "cannot bind a UDP socket, so all requests use TCP and take more CPU time",
        {{"endpoint", to_string(endpoint)}, {"error", std::generic_category().message(errno)}});
    return nullptr;
  }
  for (const int name : {SO_RCVBUF, SO_SNDBUF})
    set_option(descriptor.get(), SOL_SOCKET, name, kSocketBufferBytes);
  set_option(descriptor.get(), SOL_UDP, UDP_GRO, 1);
  // PROBE sets the DF bit and ignores ICMP, which anybody can forge. An IPv6 socket may also
  // carry IPv4.
  set_option(descriptor.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  if (!endpoint.is_ipv4())
    set_option(descriptor.get(), IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
  return std::make_unique<UdpPort>(epoll, std::move(descriptor), is_server);
}

}  // namespace keel::reactor
