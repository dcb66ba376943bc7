#pragma once

#include <cstdint>
#include <string_view>

#include "common/base/endpoint.h"
#include "data_plane/rpc/packet.h"

// What an operator sees when two processes have different versions of the wire protocol.

namespace keel::api {

// Throws Error with kInvalidArgument, naming `peer`, unless the controller has the same version.
void check_protocol_version(std::string_view peer, std::uint64_t protocol_version);

// This function is the handler for client::EngineOptions::on_version_mismatch.
void log_version_mismatch(const Endpoint& shard, const rpc::Offer& offer);

}  // namespace keel::api
