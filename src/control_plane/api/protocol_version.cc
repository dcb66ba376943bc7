#include "control_plane/api/protocol_version.h"

#include <fmt/format.h>

#include "common/logging/log.h"
#include "common/model/release.h"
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

void log_version_mismatch(const Endpoint& shard, const rpc::Offer& offer) {
  logging::log_error(
      "a shard shares no wire protocol version or feature level with this program, and counts as "
      "down; see the upgrade steps in CHANGELOG.md",
      {{"endpoint", to_string(shard)},
       {"protocol_version", offer.versions.highest},
       {"supported_version", wire::kProtocolVersion},
       {"feature_levels", fmt::format("{}-{}", offer.levels.lowest, offer.levels.highest)},
       {"supported_levels",
        fmt::format("{}-{}", get_release().lowest_level, get_release().highest_level)}});
}

}  // namespace keel::api
