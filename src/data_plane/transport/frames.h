#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "common/model/release.h"
#include "data_plane/qos/arrival_curve.h"
#include "data_plane/rpc/message.h"
#include "data_plane/rpc/packet.h"
#include "data_plane/wire/messages.h"

// A frame is one rpc message, whose head is the frame's header and body.

namespace keel::transport {

inline constexpr Duration kSlackMax = 4ms;

// Returns what this program offers in a handshake, as a client and as a shard.
inline rpc::Offer make_offer() {
  static_assert(rpc::kProtocolVersion == wire::kProtocolVersion);
  return {.levels = {get_release().lowest_level, get_release().highest_level}};
}

// Takes the header of a request.
inline rpc::Urgency get_urgency(const wire::FrameHeader& header) {
  using enum wire::MessageType;
  const bool is_control = header.type == kOpen || header.type == kPromise || header.type == kAccept;
  // A conforming burst of large requests has up to 4 MiB, which must not pass the window.
  const bool has_budget = header.priority != qos::Priority::kBulk &&
                          header.credit <= qos::ArrivalCurve::kSmallBlockCountMax;
  return is_control || header.is_reserved != 0 || has_budget ? rpc::Urgency::kPrompt
                                                             : rpc::Urgency::kBulk;
}

// Such requests, and their replies, keep their order within a channel.
inline bool is_ordered(wire::MessageType type) {
  using enum wire::MessageType;
  return type != kRead && type != kList && type != kPullBlocks && type != kPullList;
}

using FrameParts = boost::container::static_vector<Bytes, 4>;

// The result refers to the arguments.
inline FrameParts make_head(const wire::FrameHeader& header, std::initializer_list<Bytes> body) {
  FrameParts parts{get_object_bytes(header)};
  parts.insert(parts.end(), body);
  return parts;
}

inline std::optional<wire::Frame> parse_frame(const rpc::Message& message) {
  wire::Frame frame;
  if (!wire::BodyReader{message.head}.read(frame.header)) return std::nullopt;
  frame.header.is_prompt = message.urgency == rpc::Urgency::kPrompt ? 1 : 0;
  frame.body = message.head.subspan(sizeof(frame.header));
  frame.data = message.data;
  frame.buffer = message.buffer;
  if (frame.body.size() > wire::kBodyBytesMax) return std::nullopt;
  return frame;
}

}  // namespace keel::transport
