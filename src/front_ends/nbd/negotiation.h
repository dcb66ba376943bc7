#pragma once

#include <cstdint>
#include <initializer_list>
#include <string_view>
#include <vector>

#include "front_ends/exports/volume.h"
#include "front_ends/nbd/protocol.h"

namespace keel::nbd {

// Longer option data is skipped and answered with OptionReply::kErrorTooBig.
inline constexpr std::size_t kOptionBytesMax = 16 << 10;

// The server's side of the fixed newstyle handshake, for a socket that has exactly one export. The
// export answers to its name and to the empty default name.
class Negotiation {
 public:
  enum class State : std::uint8_t {
    kExpectingFlags,
    kExpectingOption,
    kSucceeded,  // The transmission phase follows.
    kEnded,      // The client aborted or violated the protocol. Send the output, then close.
  };

  // The arguments must outlive this object. The initial output is the greeting.
  Negotiation(std::string_view export_name, const exports::Volume& volume, bool is_read_only);

  // Handles at most one message, and removes it from the front of `input`. Returns false if it
  // needs more input.
  bool consume_message(Bytes& input);

  // Returns the bytes to send since the last call. One message causes less than kOptionBytesMax,
  // plus 300 for each base snapshot.
  std::vector<std::byte> take_output();

  State get_state() const { return state_; }
  bool is_relayed() const { return is_relayed_; }
  const Extensions& get_extensions() const { return extensions_; }

 private:
  bool consume_flags(Bytes& input);
  bool consume_option(Bytes& input);
  void handle_option(Bytes data);
  void handle_export_name(Bytes data);
  void handle_list(Bytes data);
  void handle_info(Bytes data);
  void handle_reply_format(Bytes data);
  void handle_meta_context(Bytes data);

  bool is_export_name(std::string_view name) const {
    return name.empty() || name == export_name_ || volume_.has_name(name);
  }
  ExportDescription describe_export() const;

  void append_output(Bytes bytes);
  void send_reply(OptionReply type, std::initializer_list<Bytes> parts = {});
  void send_error(OptionReply type, std::string_view message);

  std::string_view export_name_;
  const exports::Volume& volume_;
  State state_ = State::kExpectingFlags;
  Extensions extensions_;
  bool is_padding_omitted_ = false;
  bool is_relayed_ = false;
  Option option_{};  // The option being answered.
  std::size_t bytes_to_skip_ = 0;
  std::vector<std::byte> output_;
};

}  // namespace keel::nbd
