#include "node/shard_device.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "data_plane/media/file_device.h"
#include "data_plane/media/ram_device.h"
#include "keel/status.h"
#include "node/device_start.h"
#include "node/random.h"

namespace keel::node {

bool has_store(const NodeConfig& node, const std::filesystem::path& path) {
  if (node.media == MediaKind::kFile) media::check_durable_path(path);
  if (is_fifo(path)) reactor::throw_system_error("open", path.native(), ESPIPE);
  const reactor::FileDescriptor file{open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file.is_valid() && errno == ENOENT) return false;
  if (!file.is_valid()) reactor::throw_system_error("open", path.native());

  const DeviceStart start = inspect_device_start(file.get());
  if (start.has_foreign_data) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{} holds data that is not a Keel store: correct the path or, to "
                            "discard the data, remove the file or zero the device's first 1 MiB",
                            path.native()));
  }
  if (!start.has_store && start.read_error != 0)
    reactor::throw_system_error("read", path.native(), start.read_error);
  return start.has_store;
}

std::unique_ptr<io::Device> open_device(reactor::Reactor& reactor, const NodeConfig& node,
                                        const media::DeviceOptions& options) {
  auto device = node.media == MediaKind::kFile ? media::open_file_device(reactor, options)
                                               : media::open_ram_device(reactor, options);
  if (node.device_profile) return apply_profile(std::move(device), *node.device_profile);
  return device;
}

std::pair<std::uint64_t, std::uint64_t> get_map_cache_bounds(const NodeConfig& node) {
  if (node.map_cache_bytes) return {*node.map_cache_bytes, *node.map_cache_bytes};
  // By default, the caches of all shards may take up to half of the machine's memory.
  static const std::uint64_t memory_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return {store::StoreOptions{}.map_cache_bytes,
          memory_bytes / 2 / std::max<std::size_t>(node.shards.size(), 1)};
}

store::StoreOptions make_store_options(const NodeConfig& node, bool is_format_forced) {
  const auto [cache_bytes_min, cache_bytes_max] = get_map_cache_bounds(node);
  return {.new_store_id = generate_random<StoreId>(),
          .new_log_salt = generate_random<std::uint64_t>(),
          .is_format_forced = is_format_forced,
          // The controller may yet refuse the store. Its acceptance leads to the first commit.
          .is_unchanged_until_commit = true,
          .map_cache_bytes = cache_bytes_min,
          .map_cache_bytes_max = cache_bytes_max};
}

bool format_blank_shard(const NodeConfig& node, const ShardConfig& shard) {
  if (has_store(node, shard.path)) return false;
  reactor::Reactor reactor;
  BufferPool buffer_pool;
  // The store outlives the device, which may still use its requests.
  std::unique_ptr<store::Store> store;
  const auto device = open_device(reactor, node, {shard.path, shard.size_bytes});
  store = store::open_store(*device, buffer_pool, make_store_options(node, false));
  reactor.add_poller(*device);
  reactor.add_poller(*store);
  while (store->get_status() == store::StoreStatus::kOpening) reactor.run_once(Duration::max());
  if (store->get_status() == store::StoreStatus::kReady) return true;
  throw Error(StatusCode::kInternal,
              fmt::format("cannot format {}: {}", shard.path.native(), store->get_error()));
}

}  // namespace keel::node
