#include "front_ends/nvme/pdu.h"

#include "common/base/checksum.h"
#include "common/base/geometry.h"

namespace keel::nvme {
namespace {

constexpr std::size_t kDigestBytes = sizeof(std::uint32_t);

// Returns zero for an unknown type.
std::size_t get_header_bytes(PduType type) {
  switch (type) {
    case PduType::kInitializeRequest:
    case PduType::kInitializeResponse:
      return sizeof(CommonHeader) + sizeof(Initialization);
    case PduType::kHostTermination:
    case PduType::kControllerTermination:
      return sizeof(CommonHeader) + sizeof(Termination);
    case PduType::kCommand:
      return sizeof(CommonHeader) + sizeof(Submission);
    case PduType::kResponse:
      return sizeof(CommonHeader) + sizeof(Completion);
    case PduType::kHostData:
    case PduType::kControllerData:
    case PduType::kReadyToTransfer:
      return sizeof(CommonHeader) + sizeof(DataHeader);
  }
  return 0;
}

std::size_t get_digest_bytes(const PduFormat& format, PduType type, std::uint8_t digest) {
  return type >= PduType::kCommand && (format.digests & digest) != 0 ? kDigestBytes : 0;
}

// Whether the digest of `bytes` follows them in `input`.
bool has_valid_digest(Bytes input, std::size_t offset_bytes, std::size_t size_bytes) {
  return compute_checksum(input.subspan(offset_bytes, size_bytes)) ==
         load_object<std::uint32_t>(input.subspan(offset_bytes + size_bytes));
}

}  // namespace

ParseResult parse_pdu(Bytes input, const PduFormat& format, std::size_t data_bytes_max) {
  if (input.size() < sizeof(CommonHeader)) return {sizeof(CommonHeader)};
  const auto common = load_object<CommonHeader>(input);
  const std::size_t header_bytes = get_header_bytes(common.type);
  const std::size_t header_end =
      header_bytes + get_digest_bytes(format, common.type, kHasHeaderDigest);
  if (header_bytes == 0 || common.header_bytes != header_bytes || common.length_bytes < header_end)
    return {.error = FatalError::kInvalidHeader};
  if (input.size() < header_end) return {header_end};
  if (header_end > header_bytes && !has_valid_digest(input, 0, header_bytes))
    return {.error = FatalError::kDigestError};

  Pdu pdu{common.type, common.flags, input.first(header_bytes).subspan(sizeof(CommonHeader))};
  if (common.length_bytes == header_end) return {header_end, pdu};
  // The data of a termination follows its header directly.
  const std::size_t data_offset =
      common.type < PduType::kCommand ? header_end : common.data_offset_bytes;
  const std::size_t digest_bytes = get_digest_bytes(format, common.type, kHasDataDigest);
  if (data_offset < header_end || data_offset + digest_bytes >= common.length_bytes)
    return {.error = FatalError::kInvalidHeader};
  const std::size_t data_bytes = common.length_bytes - data_offset - digest_bytes;
  if (data_bytes > data_bytes_max) return {.error = FatalError::kDataLimitExceeded};
  if (input.size() < common.length_bytes) return {common.length_bytes};
  if (digest_bytes > 0 && !has_valid_digest(input, data_offset, data_bytes))
    return {.error = FatalError::kDigestError};
  pdu.data = input.subspan(data_offset, data_bytes);
  return {common.length_bytes, pdu};
}

void Message::append_bytes(const PduFormat& format, CommonHeader common, Bytes header, Bytes data) {
  const std::size_t header_digest_bytes = get_digest_bytes(format, common.type, kHasHeaderDigest);
  const std::size_t data_digest_bytes =
      data.empty() ? 0 : get_digest_bytes(format, common.type, kHasDataDigest);
  common.header_bytes = sizeof(common) + header.size();
  common.length_bytes = common.header_bytes + header_digest_bytes;
  if (!data.empty()) {
    const std::size_t alignment_bytes = format.data_alignment_bytes;
    common.data_offset_bytes =
        divide_rounding_up(common.length_bytes, alignment_bytes) * alignment_bytes;
    common.length_bytes = common.data_offset_bytes + data.size() + data_digest_bytes;
  }
  if (header_digest_bytes > 0) common.flags |= kHasHeaderDigest;
  if (data_digest_bytes > 0) common.flags |= kHasDataDigest;

  append_framing(get_object_bytes(common));
  append_framing(header);
  if (header_digest_bytes > 0) {
    append_framing(
        get_object_bytes(compute_checksum(header, compute_checksum(get_object_bytes(common)))));
  }
  if (data.empty()) return;
  framing_.resize(data_offset_bytes_ = common.data_offset_bytes);
  data_ = data;
  if (data_digest_bytes > 0) append_framing(get_object_bytes(compute_checksum(data)));
}

std::array<io::Segment, Message::kSegmentCountMax> Message::get_segments() const {
  const Bytes framing{framing_.data(), framing_.size()};
  return {{{framing.first(data_offset_bytes_)}, {data_}, {framing.subspan(data_offset_bytes_)}}};
}

void send_termination(io::Socket& socket, FatalError error) {
  Message message;
  message.append_pdu({}, PduType::kControllerTermination, Termination{error});
  socket.send_segments(message.get_segments());
}

}  // namespace keel::nvme
