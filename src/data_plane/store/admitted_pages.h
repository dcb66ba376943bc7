#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "data_plane/store/arena.h"
#include "data_plane/store/compact_page.h"

namespace keel::store {

// The pages that a PageCache has admitted, by address. Reading an entry takes two dependent cache
// misses: the slot of an open-addressed table, and the entry.
//
// Each volume that has pages has an equal quota. Pages within a quota are evicted last, unless they
// have long been unused, so a scan replaces its own pages and not its neighbors'.
class AdmittedPages {
 public:
  // The bytes that a compact page takes with its share of the table.
  static constexpr std::size_t kCompactPageBytes = sizeof(CompactPage) + 40;

  // The table has a fixed size, because a rehash would stall the core.
  AdmittedPages(Arena& arena, std::uint64_t capacity_bytes_max);
  AdmittedPages(const AdmittedPages&) = delete;
  AdmittedPages& operator=(const AdmittedPages&) = delete;
  ~AdmittedPages();

  std::uint64_t get_used_bytes() const { return used_bytes_; }
  bool contains(Address address) const { return find_slot(address).page != nullptr; }
  // Whether the volume has less than 7/8 of its quota.
  bool is_below_quota(VolumeId volume_id) const;
  // Starts to load the slot of `address` into the CPU's cache.
  void prefetch_slot(Address address) const;

  // The age of a page is the number of these calls since its last use.
  void advance_time() { ++time_; }

  // Both count as a use. They fail if the page is absent.
  std::optional<MapEntry> find_entry(Address address, unsigned index) {
    Slot& slot = find_slot(address);
    if (slot.page == nullptr) return std::nullopt;
    slot.use_time = time_;
    return slot.is_compact ? static_cast<const CompactPage*>(slot.page)->get_entry(index)
                           : static_cast<const LeafPage*>(slot.page)->entries[index];
  }
  bool copy_page(Address address, LeafPage& output);

  // Only counts as a use if the page is present.
  void add_page(Address address, const LeafPage& page, VolumeId volume_id);
  void remove_page(Address address);
  // Removes the least valuable of a few pages, if there are any.
  void evict_one_page();

 private:
  // Volumes that collide modulo this count as one.
  static constexpr std::size_t kVolumeIndexCount = 4093;

  struct Slot {
    void* page = nullptr;  // A CompactPage or a LeafPage. Null in an empty slot.
    Address address = 0;
    std::uint32_t use_time = 0;
    std::uint16_t volume_index = 0;
    bool is_compact = false;
    std::uint32_t position = 0;  // Of a compact page in the slabs.
  };

  static std::size_t count_bytes(const Slot& slot) {
    return kCompactPageBytes + (slot.is_compact ? 0 : sizeof(LeafPage) - sizeof(CompactPage));
  }
  // Fibonacci hashing, which spreads consecutive addresses evenly.
  std::size_t get_home_index(Address address) const {
    return static_cast<std::uint32_t>(address * 0x9e37'79b9U) * slots_.size() >> 32;
  }
  std::size_t get_next_index(std::size_t index) const {
    return index + 1 == slots_.size() ? 0 : index + 1;
  }
  // Returns the slot of `address`, or the empty one that it would get.
  const Slot& find_slot(Address address) const {
    std::size_t index = get_home_index(address);
    while (slots_[index].page != nullptr && slots_[index].address != address)
      index = get_next_index(index);
    return slots_[index];
  }
  Slot& find_slot(Address address) {
    return const_cast<Slot&>(std::as_const(*this).find_slot(address));
  }
  void remove_slot(Slot& slot);
  CompactPage& get_compact_page(std::size_t position);
  void remove_compact_page(const Slot& slot);

  Arena& arena_;
  std::pmr::vector<Slot> slots_;
  // The compact pages fill the slabs without gaps, so a cache that shrinks returns its memory.
  const std::size_t slab_bytes_;
  std::vector<CompactPage*> slabs_;
  std::deque<Address> compact_addresses_;  // By position.
  std::size_t page_count_ = 0;
  std::uint64_t used_bytes_ = 0;
  std::uint32_t time_ = 0;
  std::size_t probe_index_ = 0;  // Where the last eviction ended.
  std::array<std::uint32_t, kVolumeIndexCount> volume_page_counts_{};
  std::size_t volume_count_ = 0;  // Of those that have pages.
};

}  // namespace keel::store
