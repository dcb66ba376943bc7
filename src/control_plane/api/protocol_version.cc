#include "control_plane/api/protocol_version.h"

#include <fmt/format.h>

#include "common/logging/log.h"
#include "data_plane/wire/messages.h"
#include "keel/status.h"

namespace keel::api {

void check_protocol_version(std::string_view peer, std::uint64_t protocol_version) {
  if (protocol_version == wire::kProtocolVersion) return;
  throw Error(
      StatusCode::kInvalidArgument,
      fmt::format("\"{}\" has wire protocol version {}, but this controller supports version "
                  "{}; run the same release of Keel on both",
                  peer, protocol_version, wire::kProtocolVersion));
}

void log_version_mismatch(const Endpoint& shard, std::uint64_t protocol_version) {
  logging::log_error(
      "a shard has an unknown wire protocol version, and counts as down; run the same release of "
      "Keel on both",
      {{"endpoint", to_string(shard)},
       {"protocol_version", protocol_version},
       {"supported_version", wire::kProtocolVersion}});
}

}  // namespace keel::api
