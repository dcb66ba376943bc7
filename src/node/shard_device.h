#pragma once

#include <filesystem>
#include <memory>

#include "common/reactor/reactor.h"
#include "data_plane/media/backing_file.h"
#include "node/node_config.h"

// The access to a shard's file or block device. All functions throw Error.

namespace keel::node {

// Returns false if `path` is missing or blank, and changes nothing. Throws if it is unreadable,
// does not suit the node's media, or holds other data: a store formats any device that it does not
// recognize, so a mistyped path would destroy its contents.
bool has_store(const NodeConfig& node, const std::filesystem::path& path);

// Returns StoreOptions::map_cache_bytes and map_cache_bytes_max of each shard.
std::pair<std::uint64_t, std::uint64_t> get_map_cache_bounds(const NodeConfig& node);

std::unique_ptr<io::Device> open_device(reactor::Reactor& reactor, const NodeConfig& node,
                                        const media::DeviceOptions& options);
store::StoreOptions make_store_options(const NodeConfig& node, bool is_format_forced);

// Writes an empty store to the shard's path unless it has a store, and returns whether it did. The
// node may be running.
bool format_blank_shard(const NodeConfig& node, const ShardConfig& shard);

}  // namespace keel::node
