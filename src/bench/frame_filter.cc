#include "bench/frame_filter.h"

#include <cstring>
#include <vector>

#include "base/checksum.h"
#include "bench/forwarding_socket.h"

namespace keel::bench {
namespace {

// Accepts every byte at once. The credit windows bound its buffer.
class FilteredSocket final : public ForwardingSocket {
 public:
  FilteredSocket(std::unique_ptr<io::Socket> socket, const FrameFilter::HeaderEditor& edit_header)
      : ForwardingSocket(std::move(socket)), edit_header_(edit_header) {}

  io::TransferResult send(Bytes source) override {
    output_.insert(output_.end(), source.begin(), source.end());
    while (edit_next_frame()) {
    }
    return {.byte_count = source.size(), .is_closed = send_edited_frames().is_closed};
  }

 private:
  void on_writable() override { send_edited_frames(); }

  bool edit_next_frame() {
    const MutableBytes frame = MutableBytes{output_}.subspan(edited_bytes_);
    wire::FrameHeader header;
    if (!wire::BodyReader{frame}.read(header)) return false;
    const std::size_t data_offset = sizeof(header) + header.get_body_bytes();
    const std::size_t frame_bytes =
        data_offset + std::size_t{header.data_block_count} * kBlockBytes;
    if (frame.size() < frame_bytes) return false;

    edit_header_(header);
    std::memcpy(frame.data(), &header, sizeof(header));
    header.checksum = compute_checksum(frame.first(data_offset).subspan(sizeof(header.checksum)));
    std::memcpy(frame.data(), &header.checksum, sizeof(header.checksum));
    edited_bytes_ += frame_bytes;
    return true;
  }

  io::TransferResult send_edited_frames() {
    if (edited_bytes_ == 0) return {};
    const io::TransferResult result = ForwardingSocket::send(Bytes{output_}.first(edited_bytes_));
    output_.erase(output_.begin(), output_.begin() + result.byte_count);
    edited_bytes_ -= result.byte_count;
    return result;
  }

  const FrameFilter::HeaderEditor& edit_header_;
  std::vector<std::byte> output_;
  std::size_t edited_bytes_ = 0;  // The prefix of output_ that may be sent.
};

}  // namespace

std::unique_ptr<io::Socket> FrameFilter::connect(const Endpoint& endpoint) {
  return std::make_unique<FilteredSocket>(network_.connect(endpoint), edit_header_);
}

}  // namespace keel::bench
