#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

#include "front_ends/exports/flow_control.h"
#include "front_ends/exports/payload_pool.h"
#include "front_ends/exports/volume.h"
#include "front_ends/nbd/protocol.h"
#include "keel/request.h"

namespace keel::nbd {

struct CommandError {
  ErrorValue value;
  std::string_view message;  // Has static storage duration.
};

// Removes a request's header from the front of `bytes`. A compact one is returned in the extended
// form, whose magic is valid exactly if the original's was.
std::optional<ExtendedRequestHeader> take_request_header(Bytes& bytes,
                                                         const Extensions& extensions);

// Whether header.length_bytes bytes follow `header` in the stream.
bool has_payload(const ExtendedRequestHeader& header, const Extensions& extensions);

// Returns the error that the protocol prescribes for `header`, if any.
std::optional<CommandError> validate_request(const ExtendedRequestHeader& header,
                                             const Extensions& extensions,
                                             const exports::Volume& volume);

// Whether `header` is that of a write, a trim or a zeroing.
bool changes_data(const ExtendedRequestHeader& header);

// Returns the size of the Payload that a valid request needs.
std::size_t get_payload_bytes(const ExtendedRequestHeader& header);

class Command;

class CommandObserver {
 public:
  virtual ~CommandObserver() = default;

  // The command has a reply.
  virtual void on_reply(Command& command) = 0;
  // The command's Request must be submitted again.
  virtual void on_resubmission(Command& command) = 0;
};

// One NBD request from its header to its reply: translates it to a Request, and encodes the result.
class Command : public exports::Command {
 public:
  // `extensions` and `observer` must outlive the command. A read or write whose `payload` is too
  // small is split: it transfers one piece at a time.
  Command(const ExtendedRequestHeader& header, exports::Payload payload,
          const Extensions& extensions, CommandObserver& observer);

  // False if the command succeeds without any work, and needs no submission.
  bool needs_submission() const;
  bool fail_if_invalid(const exports::Volume& volume) override;

  // False while a split transfer, or a zero fill above kTransferBytesMax, has further Requests.
  bool is_last_piece() const;
  bool is_split_write() const { return is_split_ && operation == Operation::kWrite; }
  // Moves the Request to the next piece of the range. No block is in two pieces.
  void advance_piece();
  // The error of a split write's earlier piece. The current piece is the rest, to be skipped.
  const std::optional<CommandError>& get_piece_error() const { return piece_error_; }

  MutableBytes get_data(std::uint64_t data_offset_bytes) const override;
  void on_completion(Status status) override;
  void fail(const CommandError& error);

  MutableBytes get_payload() const { return payload_.get_bytes(); }

  // The part of the payload that the current piece of a read or write uses.
  MutableBytes get_piece_data() const {
    return get_payload().first(std::min<std::uint64_t>(length_bytes, get_payload().size()));
  }

  // Returns the next contiguous part of the reply, or nothing when all of it has been consumed.
  // It is empty from the start if a split read has failed after its reply had announced success.
  Bytes peek_reply() const { return reply_header_.empty() ? reply_body_ : reply_header_; }
  void consume_reply(std::size_t byte_count);

 private:
  void extend_to_end();
  // Whether a read's reply has begun with a header that covers the current piece too.
  bool is_reply_header_sent() const;
  bool has_chunk_per_piece() const;
  void encode_success();
  bool advance_block_status();
  void append_block_status_chunk(bool is_last);
  // Returns the header's size.
  std::size_t write_chunk_header(MutableBytes output, std::uint16_t type, std::size_t length_bytes,
                                 bool is_last) const;
  void encode_simple_reply(std::uint32_t error, Bytes body);
  void encode_chunk(std::uint16_t type, Bytes prefix, Bytes body, std::size_t body_bytes,
                    bool is_last);

  ExtendedRequestHeader header_;
  exports::Payload payload_;
  const Extensions& extensions_;
  CommandObserver& observer_;
  const bool is_split_;
  std::optional<CommandError> piece_error_;
  std::uint32_t context_index_ = 0;  // In extensions_.context_ids.

  std::array<std::byte, sizeof(ExtendedChunkHeader) + sizeof(BigEndian64)> reply_header_storage_;
  Bytes reply_header_;
  Bytes reply_body_;
};

}  // namespace keel::nbd
