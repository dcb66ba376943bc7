#include "common/reactor/udp_batch.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/reactor/socket_address.h"

namespace keel::reactor {
namespace {

constexpr std::size_t kMessageBytesMax = 65'507;
constexpr std::size_t kSegmentCountMax = 64;  // UDP_MAX_SEGMENTS of Linux before 6.9

}  // namespace

void UdpBatch::queue_packet(std::size_t byte_count) {
  if (output_count_ > 0 && can_append(outputs_[output_count_ - 1], byte_count)) {
    outputs_[output_count_ - 1].buffer.iov_len += byte_count;
  } else {
    outputs_[output_count_++] = {
        {&buffer_[queued_bytes_], byte_count}, destination_, std::uint16_t(byte_count)};
  }
  queued_bytes_ += byte_count;
}

void UdpBatch::send(int descriptor) {
  const std::span outputs = std::span{outputs_}.first(std::exchange(output_count_, 0));
  queued_bytes_ = 0;
  if (outputs.size() == 1 && !outputs[0].has_segments()) {
    // The kernel need not copy a header and a vector for it.
    send_separately(descriptor, outputs[0]);
  } else {
    send_together(descriptor, outputs);
  }
}

bool UdpBatch::can_append(const Output& output, std::size_t byte_count) const {
  const std::size_t output_bytes = output.buffer.iov_len;
  return output.destination == destination_ && byte_count <= output.segment_bytes &&
         output_bytes < kSegmentCountMax * output.segment_bytes &&
         output_bytes % output.segment_bytes == 0 && output_bytes + byte_count <= kMessageBytesMax;
}

void UdpBatch::send_together(int descriptor, std::span<Output> outputs) {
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
    const int sent_count = sendmmsg(descriptor, &headers[index], outputs.size() - index, 0);
    // GSO fails with IPsec, without checksum offload before Linux 6.11, and if the first packet
    // exceeds the MTU, which the last need not.
    if (sent_count < 0 && errno != EAGAIN && outputs[index].has_segments())
      send_separately(descriptor, outputs[index]);
    index += std::max(sent_count, 1);
  }
}

void UdpBatch::send_separately(int descriptor, const Output& output) {
  const IpSocketAddress address = make_address(output.destination);
  const auto* const bytes = static_cast<const std::byte*>(output.buffer.iov_base);
  for (std::size_t offset = 0; offset < output.buffer.iov_len; offset += output.segment_bytes) {
    sendto(descriptor, bytes + offset,
           std::min<std::size_t>(output.segment_bytes, output.buffer.iov_len - offset), 0,
           &address.generic, sizeof address);
  }
}

}  // namespace keel::reactor
