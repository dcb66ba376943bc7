#include "data_plane/store/superblock.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "common/base/checksum.h"
#include "data_plane/store/codec.h"

namespace keel::store {
namespace {

std::optional<Superblock> decode_superblock(Bytes block) {
  const auto superblock = Decoder{block}.read<Superblock>();
  if (superblock.magic != kSuperblockMagic ||
      superblock.checksum != compute_checksum(block.subspan(kChecksumEndOffset))) {
    return std::nullopt;
  }
  return superblock;
}

// `blocks` holds both superblocks and the first log block.
DeviceContents select_superblock(Components& store, const Buffer& blocks) {
  bool is_found = false;
  for (Address address = 0; address < kSuperblockCount; ++address) {
    const std::optional<Superblock> copy = decode_superblock(blocks.get_block(address));
    if (!copy) continue;
    const bool is_supported =
        copy->version >= kFormatVersionMin && copy->version <= get_format_version_max();
    if (!is_found || !is_supported || copy->update_count >= store.superblock.update_count) {
      store.superblock = *copy;
      store.stale_superblock_address = address ^ 1;
    }
    if (!is_supported) return DeviceContents::kUnsupportedStore;
    is_found = true;
  }
  if (is_found) return DeviceContents::kStore;

  // A format writes copy 0 first, so an interrupted one leaves no trace in the other blocks.
  const auto get_magic = [&](Address address) {
    return Decoder{blocks.get_block(address)}.read<std::uint64_t>();
  };
  const bool has_trace = get_magic(1) == kSuperblockMagic || get_magic(kLogAddress) == kLogMagic;
  return has_trace ? DeviceContents::kDamagedStore : DeviceContents::kBlank;
}

}  // namespace

bool is_valid_superblock(Bytes block) { return decode_superblock(block).has_value(); }

Task read_superblock(Components& store, DeviceContents& contents) {
  contents = DeviceContents::kBlank;
  if (store.io_queue.get_block_count() <= kLogAddress) co_return;
  const Buffer blocks = store.buffer_pool.allocate(kLogAddress + 1);
  // Either copy suffices, because the store acts on an update only after it has written both.
  Transfer transfer;
  store.io_queue.add(transfer, IoKind::kDataRead, 0, blocks.get_bytes());
  store.io_queue.flush();
  while (!transfer.is_done()) co_await store.runner.wait();
  contents = select_superblock(store, blocks);
  if (transfer.has_unreadable_block() &&
      (contents == DeviceContents::kBlank || contents == DeviceContents::kDamagedStore)) {
    throw Failure(StoreStatus::kFailed,
                  fmt::format("a read failed within the first {} blocks, and the others hold no "
                              "valid superblock",
                              kLogAddress + 1));
  }
}

Task write_superblock(Components& store) {
  const Buffer buffer = store.buffer_pool.allocate(1);
  const MutableBytes block = buffer.get_bytes();
  ++store.superblock.update_count;
  std::fill(block.begin(), block.end(), std::byte{0});
  std::memcpy(block.data(), &store.superblock, sizeof(Superblock));
  store.superblock.checksum = compute_checksum(block.subspan(kChecksumEndOffset));
  std::memcpy(block.data(), &store.superblock, kChecksumEndOffset);

  const Address first_address = store.stale_superblock_address;
  co_await store.io_queue.transfer_blocks(store.runner, IoKind::kWrite, first_address, block);
  co_await store.io_queue.transfer_blocks(store.runner, IoKind::kWrite, first_address ^ 1, block);
}

Task rewrite_superblocks(Components& store) {
  if (!store.is_superblock_deferred) co_await write_superblock(store);
  if (!store.io_queue.has_outage_timed_out()) co_return;
  const Buffer buffer = store.buffer_pool.allocate(1);
  co_await store.io_queue.transfer_blocks(store.runner, IoKind::kMetadataRead, Address{0},
                                          buffer.get_bytes());
}

}  // namespace keel::store
