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

// A message is one entry of sendmmsg or recvmmsg. With GSO and GRO, it has several packets.
constexpr std::size_t kMessageBytesMax = 65'507;
constexpr std::size_t kSegmentCountMax = 64;  // UDP_MAX_SEGMENTS of Linux before 6.9
// Not a power of two, so that the starts of the buffers use different cache sets.
constexpr std::size_t kReceiveBufferBytes = 65'536 + 256;
constexpr std::size_t kSendBufferBytes = 128 << 10;
constexpr std::size_t kSendMessageCountMax = 32;

// The only control message in use: UDP_SEGMENT with 16 bits, or UDP_GRO with an int.
struct alignas(cmsghdr) SegmentSizeMessage {
  std::array<std::byte, CMSG_SPACE(sizeof(int))> bytes;
};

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
    if (!is_server_ || !watch_.poll_directly()) watch_.set_events(EPOLLIN);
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
    packets_.clear();
    const int count =
        recvmmsg(descriptor_.get(), input_headers_.data(), input_headers_.size(), 0, nullptr);
    for (int index = 0; index < count; ++index) split_input(inputs_[index], input_headers_[index]);
    return packets_;
  }

  MutableBytes start_packet(const Endpoint& destination, std::size_t bytes_max) override {
    KEEL_ASSERT(bytes_max <= kPacketBytesMax);
    if (output_count_ == outputs_.size() || queued_bytes_ + bytes_max > kSendBufferBytes)
      flush_packets();
    destination_ = destination;
    return {&send_buffer_[queued_bytes_], bytes_max};
  }

  void queue_packet(std::size_t byte_count) override {
    if (output_count_ > 0 && can_append(outputs_[output_count_ - 1], byte_count)) {
      outputs_[output_count_ - 1].buffer.iov_len += byte_count;
    } else {
      outputs_[output_count_++] = {
          {&send_buffer_[queued_bytes_], byte_count}, destination_, std::uint16_t(byte_count)};
    }
    queued_bytes_ += byte_count;
  }

  void flush_packets() override {
    const std::span outputs = std::span{outputs_}.first(std::exchange(output_count_, 0));
    queued_bytes_ = 0;
    if (outputs.size() == 1 && !outputs[0].has_segments()) {
      send_separately(outputs[0]);  // The kernel need not copy a header and a vector for it.
    } else if (!outputs.empty()) {
      send_together(outputs);
    }
  }

 private:
  struct Input {
    iovec buffer;
    IpSocketAddress source;
    SegmentSizeMessage control;
  };

  struct Output {
    bool has_segments() const { return buffer.iov_len > segment_bytes; }

    iovec buffer;
    Endpoint destination;
    std::uint16_t segment_bytes;  // Of each packet but the last, which may be shorter.
  };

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

  bool can_append(const Output& output, std::size_t byte_count) const {
    const std::size_t output_bytes = output.buffer.iov_len;
    return output.destination == destination_ && byte_count <= output.segment_bytes &&
           output_bytes < kSegmentCountMax * output.segment_bytes &&
           output_bytes % output.segment_bytes == 0 &&
           output_bytes + byte_count <= kMessageBytesMax;
  }

  void send_together(std::span<Output> outputs) {
    std::array<mmsghdr, kSendMessageCountMax> headers;
    std::array<IpSocketAddress, kSendMessageCountMax> addresses;
    std::array<SegmentSizeMessage, kSendMessageCountMax> controls;
    for (std::size_t index = 0; index < outputs.size(); ++index) {
      Output& output = outputs[index];
      addresses[index] = make_address(output.destination);
      msghdr& header = headers[index].msg_hdr;
      header = {.msg_name = &addresses[index],
                .msg_namelen = sizeof(IpSocketAddress),
                .msg_iov = &output.buffer,
                .msg_iovlen = 1};
      if (!output.has_segments()) continue;
      controls[index] = {};
      header.msg_control = &controls[index];
      header.msg_controllen = sizeof(SegmentSizeMessage);
      cmsghdr* const control = CMSG_FIRSTHDR(&header);
      *control = {CMSG_LEN(sizeof output.segment_bytes), SOL_UDP, UDP_SEGMENT};
      std::memcpy(CMSG_DATA(control), &output.segment_bytes, sizeof output.segment_bytes);
    }
    // sendmmsg stops at a message that fails, and reports the error only if that is the first.
    for (std::size_t index = 0; index < outputs.size();) {
      const int sent_count =
          sendmmsg(descriptor_.get(), &headers[index], outputs.size() - index, 0);
      // GSO fails with IPsec, without checksum offload before Linux 6.11, and if the first packet
      // exceeds the MTU, which the last need not.
      if (sent_count < 0 && errno != EAGAIN && outputs[index].has_segments())
        send_separately(outputs[index]);
      index += std::max(sent_count, 1);
    }
  }

  void send_separately(const Output& output) {
    const IpSocketAddress address = make_address(output.destination);
    const auto* const bytes = static_cast<const std::byte*>(output.buffer.iov_base);
    for (std::size_t offset = 0; offset < output.buffer.iov_len; offset += output.segment_bytes) {
      sendto(descriptor_.get(), bytes + offset,
             std::min<std::size_t>(output.segment_bytes, output.buffer.iov_len - offset), 0,
             &address.generic, sizeof address);
    }
  }

  FileDescriptor descriptor_;
  const bool is_server_;
  Endpoint destination_;  // Of the packet that start_packet has started.
  io::SocketObserver* observer_ = nullptr;
  // Only the pages that traffic has needed are resident.
  const std::unique_ptr<std::byte[]> receive_buffers_ =
      std::make_unique_for_overwrite<std::byte[]>(kBatchPacketCount * kReceiveBufferBytes);
  const std::unique_ptr<std::byte[]> send_buffer_ =
      std::make_unique_for_overwrite<std::byte[]>(kSendBufferBytes);
  std::vector<io::ReceivedPacket> packets_;
  std::size_t queued_bytes_ = 0;
  std::size_t output_count_ = 0;
  std::array<Output, kSendMessageCountMax> outputs_{};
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
