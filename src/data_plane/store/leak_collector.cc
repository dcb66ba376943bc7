#include "data_plane/store/leak_collector.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>

#include "data_plane/store/leaf_prefetcher.h"

namespace keel::store {
namespace {

constexpr Duration kRetryIntervalMin = 10min;
constexpr Duration kRetryIntervalMax = 24h;
// As many as a batch of garbage has.
constexpr std::size_t kFreedBlockCountMax = kPageLoadCountMax * kLeafEntryCount;

// The copy of one region of ReferenceCounts.
struct RegionCopy {
  bool has_bit(unsigned plane, Address address) const {
    return plane < planes.size() && planes[plane] != nullptr && test_bit(*planes[plane], address);
  }

  // Returns false if `address` has no reference left. A saturated count becomes inexact, which is
  // harmless, because ReferenceCounts never lowers it.
  bool subtract_reference(Address address) {
    for (unsigned plane = 1; plane < planes.size(); ++plane) {
      if (!has_bit(plane, address)) continue;
      for (; plane > 0; --plane) {
        if (planes[plane] == nullptr) planes[plane] = std::make_unique<Bitmap>();
        invert_bit(*planes[plane], address);
      }
      return true;
    }
    if (!has_bit(0, address)) return false;
    invert_bit(*planes[0], address);
    return true;
  }

  bool is_visited(Address address) const {
    return visited_pages != nullptr && test_bit(*visited_pages, address);
  }

  absl::InlinedVector<std::unique_ptr<Bitmap>, 2> planes;  // Null if all bits are zero.
  std::unique_ptr<Bitmap> visited_pages;
};

}  // namespace

struct LeakCollector::Search {
  RegionCopy* find_region(Address address) {
    return address / kRegionBlockCount < regions.size() ? &regions[address / kRegionBlockCount]
                                                        : nullptr;
  }
  bool subtract_reference(Address address) {
    RegionCopy* const region = find_region(address);
    return region != nullptr && region->subtract_reference(address);
  }

  std::vector<RegionCopy> regions;
  std::deque<Subtree> pending_subtrees;  // Each has a page, and a reference to subtract.
  std::int64_t unvisited_page_count = 0;
  std::uint64_t next_address = 0;  // The leaked blocks below it are freed.
};

LeakCollector::LeakCollector(Components& store) : store_(store) {}
LeakCollector::~LeakCollector() = default;

bool LeakCollector::has_work() const { return is_searching() || store_.has_new_leak; }

Task LeakCollector::update_search() {
  if (is_searching()) {
    // The space that is withheld for the copies of map pages does not cover the retained ones.
    const StoreUsage usage = store_.allocator.get_usage();
    if (usage.writable_block_count == 0 &&
        retained_pages_.size() > usage.trim_reserve_block_count / 4)
      co_await end_search(/*is_complete=*/false);
  } else if (store_.has_new_leak ||
             (store_.may_have_leak && store_.io_queue.get_time() >= retry_time_)) {
    co_await start_search();
  }
}

Task LeakCollector::start_search() {
  store_.has_new_leak = false;
  search_ = std::make_unique<Search>();
  search_->unvisited_page_count = static_cast<std::int64_t>(store_.allocator.get_map_page_count());
  ReferenceCounts& counts = store_.reference_counts;
  search_->regions.reserve(counts.get_region_count());
  for (std::size_t index = 0; index < counts.get_region_count(); ++index) {
    RegionCopy& copy = search_->regions.emplace_back();
    for (const ReferenceCounts::Page& page : counts.get_region(index))
      copy.planes.push_back(page.bits == nullptr ? nullptr : std::make_unique<Bitmap>(*page.bits));
    co_await store_.runner.charge(kItemCost + copy.planes.size() * kPageCost);
  }
  // Only a checkpoint destroys a layer or changes its root.
  for (const Layer& layer : store_.member_context.layers) {
    if (layer.get_base() == nullptr && layer.get_root().entry.has_address())
      search_->pending_subtrees.push_back(layer.get_root());
    co_await store_.runner.charge(kLookupCost);
  }
  for (const Subtree& subtree : store_.garbage) {
    search_->pending_subtrees.push_back(subtree);
    co_await store_.runner.charge(kItemCost);
  }
}

Task LeakCollector::advance_search() {
  return search_->pending_subtrees.empty() ? free_leaked_blocks() : read_pages();
}

Task LeakCollector::read_pages() {
  std::deque<Subtree>& pending = search_->pending_subtrees;
  std::vector<std::pair<PageCache::Pin, std::uint64_t>> pages;  // With their levels.
  bool is_consistent = true;
  while (is_consistent && !pending.empty() && pages.size() < kPageLoadCountMax) {
    // Depth first, which keeps the list short.
    const Subtree subtree = pending.back();
    pending.pop_back();
    const Address address = subtree.entry.pointer.address;
    is_consistent = search_->subtract_reference(address);
    if (RegionCopy* const region = search_->find_region(address);
        is_consistent && !region->is_visited(address)) {
      if (region->visited_pages == nullptr) region->visited_pages = std::make_unique<Bitmap>();
      invert_bit(*region->visited_pages, address);
      --search_->unvisited_page_count;
      pages.emplace_back(store_.cache.load_map_page(subtree.entry.pointer, VolumeId{}),
                         subtree.level);
    }
    co_await store_.runner.charge(kLookupCost);
  }
  for (const auto& [page, level] : pages) {
    while (page.is_loading()) co_await store_.runner.wait();
    // The blocks below a page that does not load would count as leaked.
    is_consistent &= page.is_loaded();
    if (!is_consistent) continue;
    if (level == kLeafLevel) {
      for (const MapEntry& entry : page.get<LeafPage>().entries)
        is_consistent &= !entry.has_address() || search_->subtract_reference(entry.pointer.address);
    } else {
      for (const MapEntry& entry : page.get<InteriorPage>().entries) {
        if (entry.has_address()) pending.push_back({.entry = entry, .level = level - 1});
      }
    }
    co_await store_.runner.charge(2 * kLeafEntryCount * kItemCost);
  }
  if (!is_consistent) co_await end_search(/*is_complete=*/false);
}

Task LeakCollector::free_leaked_blocks() {
  std::uint64_t& next_address = search_->next_address;
  if (next_address == search_->regions.size() * kRegionBlockCount) {
    store_.allocator.adjust_map_page_count(-search_->unvisited_page_count);
    co_await end_search(/*is_complete=*/true);
    co_return;
  }
  RegionCopy& region = *search_->find_region(next_address);
  const std::uint64_t end_address = (next_address / kRegionBlockCount + 1) * kRegionBlockCount;
  if (region.planes.empty() || region.planes[0] == nullptr) next_address = end_address;
  std::size_t count = 0;
  while (next_address < end_address && count < kFreedBlockCountMax) {
    const std::uint64_t bits = get_word(*region.planes[0], next_address) >> next_address % 64;
    if (bits == 0) {
      next_address = (next_address | 63) + 1;
      continue;
    }
    const Address address = next_address += std::countr_zero(bits);
    region.subtract_reference(address);
    ++count;
    if (!store_.reference_counts.drop_shared_reference(address)) {
      store_.reference_counts.clear_mapped(address);
      store_.allocator.retire(address);
      // The trees have dropped this page during the search, so its own references are leaked now.
      store_.has_new_leak |= region.is_visited(address);
    }
    co_await store_.runner.charge(2 * kItemCost);
  }
  co_await store_.runner.charge(kPageCost);
}

Task LeakCollector::end_search(bool is_complete) {
  store_.may_have_leak = !is_complete || store_.has_new_leak;
  retry_interval_ = is_complete
                        ? Duration{}
                        : std::clamp(2 * retry_interval_, kRetryIntervalMin, kRetryIntervalMax);
  retry_time_ = store_.io_queue.get_time() + retry_interval_;
  for (; !search_->regions.empty(); search_->regions.pop_back())
    co_await store_.runner.charge(kLookupCost);
  search_.reset();
  for (; !retained_pages_.empty(); retained_pages_.pop_back()) {
    store_.allocator.retire(retained_pages_.back());
    co_await store_.runner.charge(kItemCost);
  }
}

bool LeakCollector::retain_page(Address address) {
  if (!is_searching() || search_->pending_subtrees.empty()) return false;
  const RegionCopy* const region = search_->find_region(address);
  if (region == nullptr || !region->has_bit(0, address) || region->is_visited(address))
    return false;
  retained_pages_.push_back(address);
  return true;
}

}  // namespace keel::store
