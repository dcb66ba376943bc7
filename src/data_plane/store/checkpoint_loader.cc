#include "data_plane/store/checkpoint_loader.h"

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "data_plane/store/codec.h"

namespace keel::store {
namespace {

// Loads a list of pages in order, with several reads outstanding.
class PageStream {
 public:
  PageStream(PageCache& cache, std::span<const BlockPointer> pointers)
      : cache_(cache), pointers_(pointers) {}

  // The result has no page if the next pointer has no address.
  PageCache::Pin take_next() {
    for (; !pointers_.empty() && pages_.size() < kLoadCountMax; pointers_ = pointers_.subspan(1)) {
      const BlockPointer pointer = pointers_.front();
      pages_.push_back(pointer.address == 0 ? PageCache::Pin{}
                                            : cache_.load_checkpoint_page(pointer));
    }
    PageCache::Pin page = std::move(pages_.front());
    pages_.pop_front();
    return page;
  }

 private:
  static constexpr std::size_t kLoadCountMax = 32;

  PageCache& cache_;
  std::span<const BlockPointer> pointers_;
  std::deque<PageCache::Pin> pages_;
};

// Reads the chain at chain.head. Claiming each page also rejects a cycle.
Task load_chain(Components& store, Chain& chain, std::vector<std::byte>& bytes) {
  for (BlockPointer pointer = chain.head; pointer.address != 0;) {
    store.allocator.claim(pointer.address);
    chain.pages.push_back(pointer);
    const PageCache::Pin page = store.cache.load_checkpoint_page(pointer);
    while (!page.is_loaded()) co_await store.runner.wait();
    Decoder decoder(page.get_bytes());
    const auto header = decoder.read<ChainHeader>();
    append_bytes(bytes, decoder.read_bytes(header.payload_bytes));
    pointer = header.next;
  }
}

// `count` is untrusted, so the result grows only with the bytes that exist.
std::vector<BlockPointer> read_pointers(Decoder& decoder, std::uint64_t count) {
  std::vector<BlockPointer> pointers;
  while (pointers.size() < count) pointers.push_back(decoder.read<BlockPointer>());
  return pointers;
}

// Claims each page that `pointers` names, and passes it to `use_page` with its index.
Task load_pages(Components& store, const std::vector<BlockPointer>& pointers, unsigned cost_factor,
                std::function<void(std::size_t, const PageCache::Pin&)> use_page) {
  PageStream stream(store.cache, pointers);
  for (std::size_t index = 0; index < pointers.size(); ++index) {
    const PageCache::Pin page = stream.take_next();
    if (!page.has_page()) continue;
    while (!page.is_loaded()) co_await store.runner.wait();
    store.allocator.claim(pointers[index].address);
    use_page(index, page);
    co_await store.runner.charge(cost_factor * kPageCost);
  }
}

Task load_bitmap(Components& store, const std::vector<BlockPointer>& pointers) {
  return load_pages(
      store, pointers, /*cost_factor=*/2, [&](std::size_t index, const PageCache::Pin& page) {
        store.allocator.load_region(index, pointers[index], page.get<Allocator::Bitmap>());
      });
}

Task load_share_counts(Components& store, const std::vector<BlockPointer>& pointers) {
  return load_pages(store, pointers, /*cost_factor=*/1,
                    [&](std::size_t index, const PageCache::Pin& page) {
                      store.share_counts.get_page(index) = {
                          std::make_unique<ShareCounts::Counts>(page.get<ShareCounts::Counts>()),
                          pointers[index]};
                    });
}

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
  PageStream stream(store.cache, heads);
  std::vector<std::byte> bytes;
  for (const BlockPointer& head : heads) {
    const PageCache::Pin prefetched_head = stream.take_next();
    Bucket& bucket = store.directory.add_bucket();
    bucket.chain.head = head;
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
  const std::vector<BlockPointer> bitmap_pages = read_pointers(decoder, header.bitmap_page_count);
  const std::vector<BlockPointer> share_pages = read_pointers(decoder, header.share_page_count);
  const std::vector<BlockPointer> bucket_heads = read_pointers(decoder, header.bucket_count);
  while (store.garbage.size() < header.garbage_count) {
    store.garbage.push_back(decoder.read_subtree());
  }
  if (!decoder.is_at_end()) store.scrub_position = decoder.read<ScrubPosition>();
  while (!decoder.is_at_end()) store.corrupt_ranges.push_back(decoder.read_corrupt_range());
  if (!std::ranges::is_sorted(store.corrupt_ranges, {}, &CorruptRange::member_id)) {
    throw make_damage("the checkpoint's corrupt ranges are not in the order of member_id");
  }
  store.state = header.state;
  store.allocator.adjust_map_page_count(header.map_page_count);

  co_await load_bitmap(store, bitmap_pages);
  co_await load_share_counts(store, share_pages);
  co_await load_buckets(store, bucket_heads);
}

}  // namespace keel::store
