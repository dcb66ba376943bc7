#include "common/reactor/udp_port.h"

#include <linux/filter.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <optional>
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
// After a deferrable packet, this many polls read its socket without waiting for epoll's next turn.
constexpr int kDeferrablePollCount = 256;

void set_option(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof value);
}

// Reads batches from one socket into buffers of its own.
class UdpReceiver {
 public:
  UdpReceiver(FileDescriptor descriptor, std::size_t batch_bytes)
      : descriptor_(std::move(descriptor)), batch_bytes_(batch_bytes) {
    for (std::size_t index = 0; index < kMessageCountMax; ++index) {
      Input& input = inputs_[index];
      input.buffer = {&buffers_[index * kReceiveBufferBytes], kReceiveBufferBytes};
      input_headers_[index].msg_hdr = {.msg_name = &input.source,
                                       .msg_namelen = sizeof input.source,
                                       .msg_iov = &input.buffer,
                                       .msg_iovlen = 1,
                                       .msg_control = &input.control,
                                       .msg_controllen = sizeof input.control};
    }
  }
  UdpReceiver(const UdpReceiver&) = delete;

  int get_descriptor() const { return descriptor_.get(); }

  // Inserts a batch before the other `packets`, and returns whether it has any. They are valid
  // until the next call.
  bool prepend_batch(std::vector<io::ReceivedPacket>& packets) {
    const int count =
        recvmmsg(descriptor_.get(), input_headers_.data(), input_count_max_, 0, nullptr);
    if (count <= 0) return false;
    const std::ptrdiff_t other_count = std::ssize(packets);
    std::size_t byte_count = 0;
    for (int index = 0; index < count; ++index) {
      byte_count += input_headers_[index].msg_len;
      split_input(inputs_[index], input_headers_[index], packets);
    }
    std::rotate(packets.begin(), packets.begin() + other_count, packets.end());
    if (byte_count > 0)
      input_count_max_ =
          std::clamp<std::size_t>(batch_bytes_ * count / byte_count, 1, kMessageCountMax);
    return std::ssize(packets) > other_count;
  }

 private:
  static constexpr std::size_t kMessageCountMax = io::PacketPort::kBatchPacketCount;

  struct Input {
    iovec buffer;
    IpSocketAddress source;
    SegmentSizeMessage control;
  };

  static void split_input(const Input& input, mmsghdr& header,
                          std::vector<io::ReceivedPacket>& packets) {
    MutableBytes rest{static_cast<std::byte*>(input.buffer.iov_base), header.msg_len};
    int segment_bytes = static_cast<int>(rest.size());
    if (const cmsghdr* control = CMSG_FIRSTHDR(&header.msg_hdr))
      std::memcpy(&segment_bytes, CMSG_DATA(control), sizeof segment_bytes);
    header.msg_hdr.msg_controllen = sizeof input.control;
    if (std::cmp_greater(segment_bytes, io::PacketPort::kPacketBytesMax)) return;
    const Endpoint source = make_endpoint(input.source);
    while (!rest.empty()) {
      packets.push_back({rest.first(std::min<std::size_t>(segment_bytes, rest.size())), source});
      rest = rest.subspan(packets.back().bytes.size());
    }
  }

  FileDescriptor descriptor_;
  const std::size_t batch_bytes_;
  // Only the pages that traffic has needed are resident.
  const std::unique_ptr<std::byte[]> buffers_ =
      std::make_unique_for_overwrite<std::byte[]>(kMessageCountMax * kReceiveBufferBytes);
  std::size_t input_count_max_ = kMessageCountMax;
  std::array<mmsghdr, kMessageCountMax> input_headers_{};
  std::array<Input, kMessageCountMax> inputs_{};
};

class UdpPort final : public io::PacketPort {
 public:
  // Only a server has a valid `deferrable_descriptor`.
  UdpPort(Epoll& epoll, FileDescriptor descriptor, FileDescriptor deferrable_descriptor)
      : receiver_(std::move(descriptor), kBatchBytes),
        watch_(epoll, receiver_.get_descriptor(),
               [this](std::uint32_t) { observer_->on_readable(); }) {
    if (!deferrable_descriptor.is_valid()) return;
    deferrable_receiver_.emplace(std::move(deferrable_descriptor), kDeferrableBatchBytes);
    deferrable_watch_.emplace(epoll, deferrable_receiver_->get_descriptor(), [this](std::uint32_t) {
      deferrable_poll_count_ = kDeferrablePollCount;
      observer_->on_readable();
    });
  }

  void set_observer(io::SocketObserver& observer) override {
    observer_ = &observer;
    if (deferrable_watch_) deferrable_watch_->set_events(EPOLLIN);
    if (!deferrable_watch_ || !watch_.poll_directly([this] { return fill_batch(); }))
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
    if (batch_.get_byte_count() > 0) batch_.send(receiver_.get_descriptor());
  }

 private:
  // Returns whether packets_ has unread packets. A failing recvmmsg costs less than a ppoll, and
  // one that succeeds replaces it.
  bool fill_batch() {
    if (has_unread_batch_) return true;
    packets_.clear();
    // At most every second batch delays the other packets by deferrable ones.
    if (std::exchange(has_deferrable_batch_, false) && receiver_.prepend_batch(packets_))
      return has_unread_batch_ = true;
    if (deferrable_poll_count_ > 0) {
      has_deferrable_batch_ = deferrable_receiver_->prepend_batch(packets_);
      deferrable_poll_count_ =
          has_deferrable_batch_ ? kDeferrablePollCount : deferrable_poll_count_ - 1;
    }
    // This socket is read last, so that no deferrable packet overtakes an earlier one of it.
    receiver_.prepend_batch(packets_);
    return has_unread_batch_ = !packets_.empty();
  }

  UdpReceiver receiver_;
  io::SocketObserver* observer_ = nullptr;
  std::vector<io::ReceivedPacket> packets_;
  bool has_unread_batch_ = false;
  bool has_deferrable_batch_ = false;
  int deferrable_poll_count_ = 0;  // Those that remain.
  UdpBatch batch_;
  Watch watch_;
  std::optional<UdpReceiver> deferrable_receiver_;
  std::optional<Watch> deferrable_watch_;
};

// The result is invalid if it cannot be bound.
FileDescriptor open_socket(const Endpoint& endpoint, bool shares_port) {
  const IpSocketAddress address = make_address(endpoint);
  FileDescriptor descriptor{
      socket(address.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (shares_port) set_option(descriptor.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  if (bind(descriptor.get(), &address.generic, sizeof address) != 0) {
    logging::log_warning(
        "cannot bind a UDP socket, so all requests use TCP and take more CPU time",
        {{"endpoint", to_string(endpoint)}, {"error", std::generic_category().message(errno)}});
    return {};
  }
  for (const int name : {SO_RCVBUF, SO_SNDBUF})
    set_option(descriptor.get(), SOL_SOCKET, name, kSocketBufferBytes);
  set_option(descriptor.get(), SOL_UDP, UDP_GRO, 1);
  // PROBE sets the DF bit and ignores ICMP, which anybody can forge. An IPv6 socket may also
  // carry IPv4.
  set_option(descriptor.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  if (!endpoint.is_ipv4())
    set_option(descriptor.get(), IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
  return descriptor;
}

// Has the kernel deliver deferrable packets to the second socket of the port, and all others to the
// first.
void steer_packets(int descriptor) {
  std::array<sock_filter, 4> instructions{
      {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, io::PacketPort::kDeferrableByteIndex),
       BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, io::PacketPort::kDeferrableMask, 1, 0),
       BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, 1)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program);
}

}  // namespace

std::unique_ptr<io::PacketPort> open_udp_port(Epoll& epoll, const Endpoint& endpoint,
                                              bool is_server) {
  FileDescriptor descriptor = open_socket(endpoint, /*shares_port=*/is_server);
  if (!descriptor.is_valid()) return nullptr;
  FileDescriptor deferrable_descriptor;
  if (is_server) {
    deferrable_descriptor = open_socket(endpoint, /*shares_port=*/true);
    if (!deferrable_descriptor.is_valid()) return nullptr;
    steer_packets(descriptor.get());
  }
  return std::make_unique<UdpPort>(epoll, std::move(descriptor), std::move(deferrable_descriptor));
}

}  // namespace keel::reactor
