#include "data_plane/store/plane_loader.h"

#include <bit>

#include "data_plane/store/codec.h"
#include "data_plane/store/page_loader.h"

namespace keel::store {
namespace {

ReferenceCounts::Page& add_page(Components& store, std::uint64_t region_index, unsigned plane) {
  if (region_index * kRegionBlockCount >= store.io_queue.get_block_count()) {
    throw make_damage("region {} is beyond the device's block_count={}", region_index,
                      store.io_queue.get_block_count());
  }
  return store.reference_counts.get_page(region_index, plane);
}

Bitmap* copy_bitmap(Arena& arena, Bytes page) {
  return arena.create_object<Bitmap>(*reinterpret_cast<const Bitmap*>(page.data()));
}

// Collects the words first, so that their cache misses overlap.
void apply_inversions(ReferenceCounts& counts, RunIndex run_index, const InversionPage& page) {
  if (page.plane >= kPlaneCount || page.count > page.addresses.size())
    throw make_damage("invalid inversion page with plane={} count={}", page.plane, page.count);
  std::array<std::pair<Bitmap*, Address>, std::tuple_size_v<decltype(page.addresses)>> inversions;
  std::size_t count = 0;
  for (const Address address : std::span{page.addresses}.first(page.count)) {
    if (address / kRegionBlockCount >= counts.get_region_count()) continue;
    const ReferenceCounts::Region& region = counts.get_region(address / kRegionBlockCount);
    if (page.plane >= region.size()) continue;
    inversions[count] = {region[page.plane].bits, address};
    count += run_index >= region[page.plane].first_unsaved_run ? 1 : 0;
  }
  for (const auto& [bits, address] : std::span{inversions}.first(count)) invert_bit(*bits, address);
}

Task mark_mapped_blocks(Components& store) {
  for (std::size_t index = 0; index < store.reference_counts.get_region_count(); ++index) {
    if (const Bitmap* const bits = store.reference_counts.get_page(index, 0).bits)
      store.allocator.load_region(index, *bits);
    co_await store.runner.charge(kPageCost);
  }
}

}  // namespace

Task load_planes(Components& store, std::span<const StoredPlanePage> pages,
                 std::span<const BlockPointer> run_heads) {
  ReferenceCounts& counts = store.reference_counts;
  counts.get_journal().runs.resize(run_heads.size() + 1);
  const auto get_page = [&](std::size_t index) -> ReferenceCounts::Page& {
    return add_page(store, pages[index].index / kPlaneCount, pages[index].index % kPlaneCount);
  };
  std::vector<BlockPointer> pointers;
  for (std::size_t index = 0; index < pages.size(); ++index) {
    const StoredPlanePage& stored = pages[index];
    if (stored.saved_run_count > run_heads.size() ||
        (index > 0 && stored.index <= pages[index - 1].index)) {
      throw make_damage("invalid plane page with index={} saved_run_count={}", stored.index,
                        stored.saved_run_count);
    }
    ReferenceCounts::Page& page = get_page(index);
    page.pointer = pointers.emplace_back(stored.pointer);
    if (stored.pointer.address == 0) page.bits = store.arena.create_object<Bitmap>();
    if (stored.saved_run_count < run_heads.size()) counts.mark_dirty(page, stored.saved_run_count);
  }
  const PageConsumer use_page = [&](std::size_t index, Bytes page) {
    get_page(index).bits = copy_bitmap(store.arena, page);
  };
  co_await load_pages(store, pointers, use_page);
  const PageConsumer use_inversions = [&](RunIndex run_index, Bytes page) {
    apply_inversions(counts, run_index, *reinterpret_cast<const InversionPage*>(page.data()));
  };
  co_await load_journal(store, counts.get_journal(), run_heads, use_inversions);
  co_await mark_mapped_blocks(store);
}

Task load_legacy_counts(Components& store, std::span<const BlockPointer> bitmap_pages,
                        std::span<const BlockPointer> share_pages) {
  const PageConsumer use_bitmap_page = [&](std::size_t index, Bytes bytes) {
    add_page(store, index, 0) = {.bits = copy_bitmap(store.arena, bytes),
                                 .pointer = bitmap_pages[index]};
  };
  co_await load_pages(store, bitmap_pages, use_bitmap_page);

  const PageConsumer use_share_page = [&](std::size_t index, Bytes bytes) {
    const auto& share_counts = *reinterpret_cast<const LegacySharePage*>(bytes.data());
    std::uint64_t address = index * share_counts.size();
    for (unsigned count : share_counts) {
      for (; count != 0; count &= count - 1) {
        ReferenceCounts::Page& page =
            add_page(store, address / kRegionBlockCount, 1 + std::countr_zero(count));
        if (page.bits == nullptr)
          page = {.bits = store.arena.create_object<Bitmap>(), .must_save = true};
        invert_bit(*page.bits, address);
      }
      ++address;
    }
    store.allocator.release(share_pages[index].address);
    store.member_context.changes.note_garbage();
  };
  co_await load_pages(store, share_pages, use_share_page);
  co_await mark_mapped_blocks(store);
}

}  // namespace keel::store
