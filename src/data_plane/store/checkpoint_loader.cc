#include "data_plane/store/checkpoint_loader.h"

#include <algorithm>
#include <vector>

#include "data_plane/store/backlog_loader.h"
#include "data_plane/store/page_loader.h"
#include "data_plane/store/plane_loader.h"

namespace keel::store {
namespace {

void load_member(Components& store, Bucket& bucket, Decoder& decoder) {
  const auto header = decoder.read<MemberHeader>();
  const MemberRecord record = decode_member_record(header.record);
  if (store.directory.find_member(record.member_id) != nullptr) {
    throw make_damage("the checkpoint holds member_id={} twice", to_integer(record.member_id));
  }
  Member& member = store.directory.add_member(bucket, record);
  member.restore_state(header.state);
  member.apply_retention(decoder.read_retention());
  for (std::uint64_t index = 0; index < header.tail_size; ++index) {
    const StoredWrite write = decoder.read_write();
    for (const BlockPointer& pointer : write.get_pointers()) store.allocator.claim(pointer.address);
    member.apply_write(RecordType::kAppend, write);
  }
  for (Sequence sequence{}; sequence != kLiveLayer;) {
    const StoredLayer layer = decoder.read_layer(sequence);
    member.restore_layer(layer);
    sequence = layer.sequence;
  }
}

Task load_buckets(Components& store, const std::vector<BlockPointer>& heads) {
  std::vector<std::byte> bytes;
  for (std::size_t index = 0; index < heads.size(); ++index) {
    prefetch_chains(store, heads, index);
    Bucket& bucket = store.directory.add_bucket();
    bucket.chain.head = heads[index];
    bytes.clear();
    co_await load_chain(store, bucket.chain, bytes);
    for (Decoder decoder(bytes); !decoder.is_at_end();) {
      load_member(store, bucket, decoder);
      co_await store.runner.charge(kPageCost);
    }
    bucket.flags.is_dirty = false;
  }
  store.member_context.changes = {};
}

}  // namespace

Task load_checkpoint(Components& store) {
  store.root_chain.head = store.superblock.root;
  if (store.root_chain.head.address == 0) co_return;
  std::vector<std::byte> bytes;
  co_await load_chain(store, store.root_chain, bytes);

  Decoder decoder(bytes);
  const auto header = decoder.read<RootHeader>();
  const bool is_legacy = store.superblock.version < 3;
  const auto plane_pages =
      decoder.read_array<StoredPlanePage>(is_legacy ? 0 : header.plane_page_count);
  const auto bitmap_pages =
      decoder.read_array<BlockPointer>(is_legacy ? header.plane_page_count : 0);
  const auto share_pages = decoder.read_array<BlockPointer>(header.legacy_share_page_count);
  const auto bucket_heads = decoder.read_array<BlockPointer>(header.bucket_count);
  while (store.garbage.size() < header.garbage_count) {
    store.garbage.push_back(decoder.read_subtree());
  }
  const auto journals = is_legacy ? JournalHeader{} : decoder.read<JournalHeader>();
  const auto plane_runs = decoder.read_array<BlockPointer>(journals.plane_run_count);
  const auto backlog_runs = decoder.read_array<BlockPointer>(journals.backlog_run_count);

  co_await load_buckets(store, bucket_heads);
  if (is_legacy) {
    co_await load_legacy_counts(store, bitmap_pages, share_pages);
  } else {
    co_await load_planes(store, plane_pages, plane_runs);
  }
  co_await load_backlogs(store, decoder, journals.backlog_count, backlog_runs);

  if (!decoder.is_at_end()) store.scrub_position = decoder.read<ScrubPosition>();
  while (!decoder.is_at_end()) store.corrupt_ranges.push_back(decoder.read_corrupt_range());
  if (!std::ranges::is_sorted(store.corrupt_ranges, {}, &CorruptRange::member_id)) {
    throw make_damage("the checkpoint's corrupt ranges are not in the order of member_id");
  }
  if (is_legacy ? std::ranges::any_of(store.member_context.layers, &Layer::may_have_lost_blocks)
                : journals.may_have_leak != 0) {
    store.note_leak();
  }
  store.state = header.state;
  store.allocator.adjust_map_page_count(header.map_page_count);
}

}  // namespace keel::store
