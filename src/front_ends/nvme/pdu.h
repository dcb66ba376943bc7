#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "common/io/network.h"
#include "front_ends/nvme/protocol.h"

// The framing of NVMe/TCP, for both directions.
namespace keel::nvme {

// The most bytes that a PDU has besides its data.
inline constexpr std::size_t kPduOverheadBytesMax = 260;

// What the two ends of a connection have negotiated.
struct PduFormat {
  std::uint8_t digests = 0;               // kHasHeaderDigest and kHasDataDigest.
  std::uint8_t data_alignment_bytes = 4;  // Of the PDUs that this end sends; at most 128.
};

struct Pdu {
  template <Packed T>
  T get_header() const {
    return load_object<T>(header);
  }

  PduType type{};
  std::uint8_t flags = 0;
  Bytes header;  // After the CommonHeader. It has the size that `type` implies.
  Bytes data;
};

struct ParseResult {
  // The size of the PDU. While the PDU is incomplete, this may grow with the input.
  std::size_t size_bytes = 0;
  std::optional<Pdu> pdu;  // It refers to the input.
  std::optional<FatalError> error;
};

// Parses the start of `input`, and verifies its digests. The result's size_bytes is at most
// `data_bytes_max` + kPduOverheadBytesMax.
ParseResult parse_pdu(Bytes input, const PduFormat& format, std::size_t data_bytes_max);

// One or two PDUs to send, of which only the first can have data.
class Message {
 public:
  static constexpr std::size_t kSegmentCountMax = 3;

  // `data` must outlive the message.
  template <Packed T>
  void append_pdu(const PduFormat& format, PduType type, const T& header, Bytes data = {},
                  std::uint8_t flags = 0) {
    append_bytes(format, {type, flags}, get_object_bytes(header), data);
  }

  std::size_t get_size() const { return framing_.size() + data_.size(); }
  // Some may be empty.
  std::array<io::Segment, kSegmentCountMax> get_segments() const;

 private:
  void append_bytes(const PduFormat& format, CommonHeader common, Bytes header, Bytes data);
  void append_framing(Bytes bytes) { framing_.insert(framing_.end(), bytes.begin(), bytes.end()); }

  boost::container::static_vector<std::byte, 160> framing_;
  std::size_t data_offset_bytes_ = 0;
  Bytes data_;
};

// For a socket that is about to close, and has no partial PDU in its output.
void send_termination(io::Socket& socket, FatalError error);

}  // namespace keel::nvme
