#include "data_plane/store/recovery.h"

#include "data_plane/store/checkpoint_loader.h"
#include "data_plane/store/log_replay.h"
#include "data_plane/store/superblock.h"

namespace keel::store {
namespace {

constexpr std::uint64_t kDataBlockCountMin = 32;
// The segment of a checkpoint is partly lost, so a small log has small segments.
constexpr std::uint32_t kInitialSegmentCountMin = 16;
// Far beyond any real log, and far from overflow.
constexpr LogPosition kLogPositionMax = LogPosition{1} << 62;

bool is_valid_log_size(std::uint64_t block_count) {
  return block_count >= kLogBlockCountMin && block_count <= kLogBlockCountMax;
}

bool has_valid_log(const Superblock& superblock, std::uint64_t device_block_count) {
  return is_valid_log_size(superblock.initial_log_block_count) &&
         kLogAddress + superblock.initial_log_block_count <= device_block_count &&
         superblock.log_segment_count <= kLogSegmentCountMax &&
         superblock.log_segment_count >= kLogBlockCountMin &&
         superblock.log_segment_block_count <= kLogSegmentBlockCountMax &&
         superblock.get_log_block_count() >= superblock.initial_log_block_count &&
         superblock.checkpoint_position <= kLogPositionMax;
}

// Prepares the superblock of an empty store. A format writes nothing else, so an interrupted one
// leaves the previous contents or the empty store.
Task prepare_format(Components& store, const StoreOptions& options) {
  const std::uint64_t log_block_count = options.log_bytes / kBlockBytes;
  if (!is_valid_log_size(log_block_count) || options.new_store_id == StoreId{}) {
    throw Failure(StoreStatus::kFailed,
                  fmt::format("cannot format a store with log_bytes={} and new_store_id={}; "
                              "expected {} to {} bytes and an id that is not zero",
                              options.log_bytes, to_integer(options.new_store_id),
                              kLogBlockCountMin * kBlockBytes, kLogBlockCountMax * kBlockBytes));
  }
  const std::uint64_t block_count_min = kLogAddress + log_block_count + kDataBlockCountMin;
  IoQueue& io_queue = store.io_queue;
  while (io_queue.get_block_count() < block_count_min) {
    if (io_queue.get_block_count_limit() < block_count_min) {
      throw Failure(StoreStatus::kFailed,
                    fmt::format("cannot format a device that is limited to {} bytes; with "
                                "log_bytes={} it needs at least {} bytes",
                                io_queue.get_block_count_limit() * kBlockBytes, options.log_bytes,
                                block_count_min * kBlockBytes));
    }
    io_queue.request_block_count(block_count_min);
    co_await store.runner.wait();
  }

  Superblock& superblock = store.superblock;
  const std::uint64_t update_count = superblock.update_count;
  superblock = {};
  superblock.update_count = update_count;
  superblock.store_id = options.new_store_id;
  superblock.log_id = to_integer(options.new_store_id) ^ options.new_log_salt;
  superblock.log_segment_block_count = std::clamp<std::uint32_t>(
      log_block_count / kInitialSegmentCountMin, 1, kLogSegmentBlockCountMax);
  superblock.log_segment_count = log_block_count / superblock.log_segment_block_count;
  for (std::uint32_t index = 0; index < superblock.log_segment_count; ++index) {
    superblock.log_segments[index] = kLogAddress + index * superblock.log_segment_block_count;
  }
  superblock.initial_log_block_count = superblock.get_log_block_count();
  store.allocator.open(superblock);
}

Task recover(Components& store) {
  Superblock& superblock = store.superblock;
  if (!has_valid_log(superblock, store.io_queue.get_block_count())) {
    throw make_damage("log_block_count={} at position={} is invalid for a device of {} blocks",
                      superblock.get_log_block_count(), superblock.checkpoint_position,
                      store.io_queue.get_block_count());
  }
  store.allocator.open(superblock);
  co_await load_checkpoint(store);
  LogPosition end_position = 0;
  co_await replay_log(store, end_position);

  // Log blocks beyond the end may be intact. The new open_count invalidates them for good.
  superblock.open_position = end_position;
  ++superblock.open_count;
  // A release that knows only version 1 would misread the lost entries in the log.
  superblock.version = std::max<std::uint32_t>(superblock.version, 2);
}

}  // namespace

Task recover_or_format(Components& store, StoreOptions options) {
  DeviceContents contents{};
  co_await read_superblock(store, contents);
  if (contents == DeviceContents::kBlank || options.is_format_forced) {
    co_await prepare_format(store, options);
  } else if (contents == DeviceContents::kStore) {
    co_await recover(store);
    store.is_superblock_deferred = options.is_unchanged_until_commit;
  } else if (contents == DeviceContents::kDamagedStore) {
    throw make_damage("both superblocks fail their checksum");
  } else {
    throw Failure(
        StoreStatus::kUnsupported,
        fmt::format("the store has format version {}, but this program supports "
                    "versions {} to {}; run the release that wrote it",
                    store.superblock.version, kFormatVersionMin, get_format_version_max()));
  }
  if (!store.is_superblock_deferred) co_await write_superblock(store);
  store.log_writer.open(store.superblock);
}

}  // namespace keel::store
