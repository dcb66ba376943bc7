#include "front_ends/nbd/command.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace keel::nbd {
namespace {

// Room for about 2,000 descriptors, or 1,000 extended ones, which the selected contexts share
// equally. A client asks again for the rest of its range.
constexpr std::size_t kBlockStatusPayloadBytes = 16 << 10;

// The source of the writes that fill a range with allocated zeros. It is never modified.
std::array<std::byte, kBlockBytes> zero_block;

constexpr CommandError kFencedError{
    ErrorValue::kIo, "the volume's lease has moved to another holder; attach the volume again"};

// Returns nothing for an unknown command.
std::optional<std::uint16_t> get_allowed_flags(CommandType type, const Extensions& extensions) {
  switch (type) {
    case CommandType::kRead:
      return kCommandFua | (extensions.has_structured_replies ? kCommandDontFragment : 0);
    case CommandType::kWriteZeroes:
      return kCommandFua | kCommandNoHole | kCommandFastZero;
    case CommandType::kBlockStatus:
      return kCommandFua | kCommandRequestOne;
    case CommandType::kWrite:
      return kCommandFua | (extensions.has_extended_headers ? kCommandPayloadLength : 0);
    case CommandType::kDisconnect:
    case CommandType::kFlush:
    case CommandType::kTrim:
    case CommandType::kCache:
      return kCommandFua;
  }
  return std::nullopt;
}

std::optional<CommandError> validate_range(const ExtendedRequestHeader& header,
                                           std::uint64_t size_bytes) {
  const CommandType type = header.get_type();
  if (type == CommandType::kFlush) {
    if (header.offset_bytes == 0 && header.length_bytes == 0) return std::nullopt;
    return CommandError{ErrorValue::kInvalid, "the offset and length of a flush must be zero"};
  }
  if (header.length_bytes == 0) return CommandError{ErrorValue::kInvalid, "the length is zero"};
  if (get_payload_bytes(header) > kTransferBytesMax) {
    return CommandError{ErrorValue::kInvalid, "the length of a read or write exceeds 32 MiB"};
  }
  if (header.offset_bytes > size_bytes || header.length_bytes > size_bytes - header.offset_bytes) {
    const bool is_write = type == CommandType::kWrite || type == CommandType::kWriteZeroes;
    return CommandError{is_write ? ErrorValue::kNoSpace : ErrorValue::kInvalid,
                        "the range extends beyond the end of the volume"};
  }
  return std::nullopt;
}

CommandError translate_error(StatusCode code) {
  switch (code) {
    case StatusCode::kFenced:
      return kFencedError;
    case StatusCode::kNoSpace:
      return {ErrorValue::kNoSpace, "a store that holds the range is full"};
    case StatusCode::kCorrupt:
      return {ErrorValue::kIo, "every copy of a block fails its checksum; overwrite the block"};
    case StatusCode::kDetached:
      return {ErrorValue::kShutdown, "the volume is being detached"};
    default:
      return {ErrorValue::kIo, to_string(code)};
  }
}

Operation get_operation(const ExtendedRequestHeader& header) {
  switch (header.get_type()) {
    case CommandType::kWrite:
      return Operation::kWrite;
    case CommandType::kWriteZeroes:
      return (header.flags & kCommandNoHole) != 0 ? Operation::kWrite : Operation::kTrim;
    case CommandType::kTrim:
      return Operation::kTrim;
    case CommandType::kBlockStatus:
      return Operation::kBlockStatus;
    default:
      return Operation::kRead;
  }
}

bool is_zero_fill(const ExtendedRequestHeader& header) {
  return header.get_type() == CommandType::kWriteZeroes && (header.flags & kCommandNoHole) != 0;
}

std::uint32_t get_extent_state(const VolumeExtent& extent, std::uint32_t context_id) {
  if (context_id != kAllocationContextId) return extent.is_changed ? kStateDirty : 0;
  return extent.is_allocated ? 0 : kStateHole | kStateZero;
}

}  // namespace

std::optional<ExtendedRequestHeader> take_request_header(Bytes& bytes,
                                                         const Extensions& extensions) {
  if (extensions.has_extended_headers) return take_object<ExtendedRequestHeader>(bytes);
  const auto header = take_object<RequestHeader>(bytes);
  if (!header) return std::nullopt;
  return ExtendedRequestHeader{.magic = header->magic == kRequestMagic ? kExtendedRequestMagic : 0,
                               .flags = header->flags,
                               .type = header->type,
                               .cookie = header->cookie,
                               .offset_bytes = header->offset_bytes,
                               .length_bytes = header->length_bytes.value()};
}

bool has_payload(const ExtendedRequestHeader& header, const Extensions& extensions) {
  return header.get_type() == CommandType::kWrite ||
         (extensions.has_extended_headers && (header.flags & kCommandPayloadLength) != 0);
}

std::optional<CommandError> validate_request(const ExtendedRequestHeader& header,
                                             const Extensions& extensions,
                                             const exports::Volume& volume) {
  const auto allowed_flags = get_allowed_flags(header.get_type(), extensions);
  if (!allowed_flags) return CommandError{ErrorValue::kInvalid, "the command type is unknown"};
  if ((header.flags & ~*allowed_flags) != 0) {
    return CommandError{ErrorValue::kInvalid, "a flag is not valid for the command type"};
  }
  if (header.get_type() == CommandType::kBlockStatus && extensions.context_ids.empty()) {
    return CommandError{ErrorValue::kInvalid, "no metadata context was selected"};
  }
  if (changes_data(header) && extensions.is_read_only) {
    return CommandError{ErrorValue::kPermission,
                        volume.is_read_only() ? "a snapshot is read-only; clone it to write"
                                              : "this connection uses the volume's read-only URI"};
  }
  const std::uint64_t size_bytes = volume.is_size_current() ? volume.get_size_bytes() : UINT64_MAX;
  if (auto error = validate_range(header, size_bytes)) return error;
  if (is_zero_fill(header) && (header.flags & kCommandFastZero) != 0) {
    return CommandError{ErrorValue::kNotSupported, "allocating zeros is no faster than a write"};
  }
  if (volume.is_fenced()) return kFencedError;
  return std::nullopt;
}

bool changes_data(const ExtendedRequestHeader& header) {
  const Operation operation = get_operation(header);
  return operation == Operation::kWrite || operation == Operation::kTrim;
}

std::size_t get_payload_bytes(const ExtendedRequestHeader& header) {
  switch (header.get_type()) {
    case CommandType::kRead:
    case CommandType::kWrite:
      return header.length_bytes;
    case CommandType::kBlockStatus:
      return kBlockStatusPayloadBytes;
    default:
      return 0;
  }
}

Command::Command(const ExtendedRequestHeader& header, exports::Payload payload,
                 const Extensions& extensions, CommandObserver& observer)
    : header_(header),
      payload_(std::move(payload)),
      extensions_(extensions),
      observer_(observer),
      is_split_(!get_payload().empty() && get_payload().size() < get_payload_bytes(header)) {
  operation = get_operation(header);
  offset_bytes = header.offset_bytes;
  if (operation == Operation::kBlockStatus && !extensions.context_ids.empty()) {
    base_snapshot_id = extensions.context_ids.front();
  }
  data = is_zero_fill(header) ? zero_block.data() : get_payload().data();
  if (is_split_ || is_zero_fill(header)) {
    advance_piece();
  } else {
    length_bytes = header.length_bytes;
  }
}

bool Command::needs_submission() const {
  return header_.get_type() != CommandType::kFlush && header_.get_type() != CommandType::kCache;
}

bool Command::fail_if_invalid(const exports::Volume& volume) {
  const auto error = validate_request(header_, extensions_, volume);
  if (error) fail(*error);
  return error.has_value();
}

bool Command::is_last_piece() const {
  return offset_bytes + length_bytes == header_.offset_bytes + header_.length_bytes;
}

MutableBytes Command::get_data(std::uint64_t data_offset_bytes) const {
  return is_zero_fill(header_) ? zero_block : Request::get_data(data_offset_bytes);
}

void Command::on_completion(Status status) {
  if (!status.is_ok()) return fail(translate_error(status.code));
  if (!is_last_piece() && operation == Operation::kWrite) {
    advance_piece();
    return observer_.on_resubmission(*this);
  }
  if (operation != Operation::kBlockStatus) {
    encode_success();
  } else if (advance_block_status()) {
    return observer_.on_resubmission(*this);
  }
  observer_.on_reply(*this);
}

void Command::fail(const CommandError& error) {
  if (is_split_write() && !is_last_piece()) {
    piece_error_ = error;
    offset_bytes += length_bytes;
    extend_to_end();
    return observer_.on_resubmission(*this);
  }
  extend_to_end();
  if (is_reply_header_sent()) return observer_.on_reply(*this);
  const auto value = static_cast<std::uint32_t>(error.value);
  if (extensions_.has_structured_replies) {
    const ErrorChunkPrefix prefix{value, error.message.size()};
    encode_chunk(kChunkError, get_object_bytes(prefix), std::as_bytes(std::span{error.message}),
                 error.message.size(), /*is_last=*/true);
  } else {
    encode_simple_reply(value, {});
  }
  observer_.on_reply(*this);
}

void Command::consume_reply(std::size_t byte_count) {
  Bytes& part = reply_header_.empty() ? reply_body_ : reply_header_;
  part = part.subspan(byte_count);
}

void Command::advance_piece() {
  offset_bytes += length_bytes;
  extend_to_end();
  const std::uint64_t piece_bytes_max = is_split_ ? get_payload().size() : kTransferBytesMax;
  if (length_bytes > piece_bytes_max) length_bytes = piece_bytes_max - offset_bytes % kBlockBytes;
}

void Command::extend_to_end() {
  length_bytes = header_.offset_bytes + header_.length_bytes - offset_bytes;
}

bool Command::has_chunk_per_piece() const {
  return extensions_.has_structured_replies && (header_.flags & kCommandDontFragment) == 0;
}

bool Command::is_reply_header_sent() const {
  return operation == Operation::kRead && offset_bytes != header_.offset_bytes &&
         !has_chunk_per_piece();
}

void Command::encode_success() {
  if (header_.get_type() != CommandType::kRead && extensions_.has_extended_headers) {
    encode_chunk(kChunkNone, {}, {}, 0, /*is_last=*/true);
  } else if (header_.get_type() != CommandType::kRead) {
    encode_simple_reply(0, {});
  } else if (is_reply_header_sent()) {
    reply_body_ = get_piece_data();
  } else if (extensions_.has_structured_replies) {
    const BigEndian64 offset = offset_bytes;
    const bool is_partial = has_chunk_per_piece();
    encode_chunk(kChunkOffsetData, get_object_bytes(offset), get_piece_data(),
                 is_partial ? length_bytes : header_.length_bytes.value(),
                 !is_partial || is_last_piece());
  } else {
    encode_simple_reply(0, get_piece_data());
  }
}

// Encodes the result, and moves the Request to the next context. Returns false if there is none.
bool Command::advance_block_status() {
  const bool is_last = ++context_index_ == extensions_.context_ids.size();
  append_block_status_chunk(is_last);
  // The memory limits count only the payload, so a reply that waits must not hold anything else.
  extents = std::vector<VolumeExtent>{};
  if (!is_last) base_snapshot_id = extensions_.context_ids[context_index_];
  return !is_last;
}

void Command::append_block_status_chunk(bool is_last) {
  const MutableBytes payload = get_payload();
  const auto append_object = [&](const auto& object) {
    std::memcpy(&payload[reply_body_.size()], &object, sizeof(object));
    reply_body_ = payload.first(reply_body_.size() + sizeof(object));
  };
  const bool is_extended = extensions_.has_extended_headers;
  const BigEndian32 context_id = base_snapshot_id;
  const std::size_t prefix_bytes = sizeof(context_id) + (is_extended ? sizeof(BigEndian32) : 0);
  const std::size_t descriptor_bytes =
      is_extended ? sizeof(ExtendedBlockDescriptor) : sizeof(BlockDescriptor);
  const std::size_t descriptor_bytes_max =
      payload.size() / extensions_.context_ids.size() - sizeof(ExtendedChunkHeader) - prefix_bytes;
  const std::size_t count_max =
      (header_.flags & kCommandRequestOne) != 0 ? 1 : descriptor_bytes_max / descriptor_bytes;
  const std::size_t count = std::min(extents.size(), count_max);
  const std::size_t header_bytes =
      write_chunk_header(payload.subspan(reply_body_.size()),
                         is_extended ? kChunkExtendedBlockStatus : kChunkBlockStatus,
                         prefix_bytes + count * descriptor_bytes, is_last);
  reply_body_ = payload.first(reply_body_.size() + header_bytes);
  append_object(context_id);
  if (is_extended) append_object(BigEndian32{static_cast<std::uint32_t>(count)});
  for (const VolumeExtent& extent : std::span{extents}.first(count)) {
    const std::uint32_t state = get_extent_state(extent, context_id);
    if (is_extended) {
      append_object(ExtendedBlockDescriptor{extent.length_bytes, state});
    } else {
      append_object(BlockDescriptor{extent.length_bytes, state});
    }
  }
}

std::size_t Command::write_chunk_header(MutableBytes output, std::uint16_t type,
                                        std::size_t length_bytes, bool is_last) const {
  const auto write_header = [&](auto header) {
    header.flags = is_last ? kChunkDone : std::uint16_t{0};
    header.type = type;
    header.cookie = header_.cookie;
    header.length_bytes = length_bytes;
    std::memcpy(output.data(), &header, sizeof(header));
    return sizeof(header);
  };
  return extensions_.has_extended_headers
             ? write_header(ExtendedChunkHeader{.offset_bytes = header_.offset_bytes})
             : write_header(ChunkHeader{});
}

void Command::encode_simple_reply(std::uint32_t error, Bytes body) {
  const SimpleReply reply{.error = error, .cookie = header_.cookie};
  std::memcpy(reply_header_storage_.data(), &reply, sizeof(reply));
  reply_header_ = Bytes{reply_header_storage_}.first(sizeof(reply));
  reply_body_ = body;
}

// `body_bytes` exceeds the size of `body` if further pieces continue the chunk.
void Command::encode_chunk(std::uint16_t type, Bytes prefix, Bytes body, std::size_t body_bytes,
                           bool is_last) {
  const std::size_t header_bytes =
      write_chunk_header(reply_header_storage_, type, prefix.size() + body_bytes, is_last);
  std::ranges::copy(prefix, reply_header_storage_.begin() + header_bytes);
  reply_header_ = Bytes{reply_header_storage_}.first(header_bytes + prefix.size());
  reply_body_ = body;
}

}  // namespace keel::nbd
