#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "front_ends/nbd/protocol.h"
#include "unit/nbd/memory_socket.h"

namespace keel::nbd {

inline constexpr std::byte kPattern{0x5a};

// A write carries `length_bytes` of kPattern.
inline void write_request(Channel& channel, CommandType type, std::uint64_t offset_bytes,
                          std::uint32_t length_bytes, std::uint16_t flags = 0) {
  channel.write_object(RequestHeader{.flags = flags,
                                     .type = static_cast<std::uint16_t>(type),
                                     .offset_bytes = offset_bytes,
                                     .length_bytes = length_bytes});
  if (type == CommandType::kWrite) channel.write(std::vector(length_bytes, kPattern));
}

inline void write_reads(Channel& channel, std::size_t request_count, std::uint32_t length_bytes) {
  for (std::size_t index = 0; index < request_count; ++index) {
    write_request(channel, CommandType::kRead, 0, length_bytes);
  }
}

// Removes the output, which must be simple replies, and returns their error fields.
inline std::vector<int> take_errors(Channel& channel, std::size_t read_bytes = 0) {
  std::vector<int> errors;
  Bytes output = channel.output;
  while (const auto reply = take_object<SimpleReply>(output)) {
    EXPECT_EQ(reply->magic, kSimpleReplyMagic);
    errors.push_back(reply->error);
    output = output.subspan(std::min(output.size(), reply->error == 0 ? read_bytes : 0));
  }
  EXPECT_TRUE(output.empty());
  channel.output.clear();
  return errors;
}

}  // namespace keel::nbd
