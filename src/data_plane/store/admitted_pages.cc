#include "data_plane/store/admitted_pages.h"

#include <bit>

#include "common/base/prefetch.h"

namespace keel::store {
namespace {

// A scan keeps about one page in this many, or its quota if that is more.
constexpr std::size_t kEvictionProbeCount = 8;
// A few seconds of the fastest scan.
constexpr std::uint32_t kProtectedAgeMax = 1 << 18;
// Enough for the leaves of the largest device, with a snapshot of everything.
constexpr std::uint64_t kPageCountMax = 1 << 25;
constexpr std::uint64_t kSlabBytesMin = 32 << 10;
constexpr std::uint64_t kSlabBytesMax = ChunkSource::kChunkSizeBytes;

}  // namespace

// The table is at most 60% full.
AdmittedPages::AdmittedPages(Arena& arena, std::uint64_t capacity_bytes_max)
    : arena_(arena),
      slots_(std::min(capacity_bytes_max / kCompactPageBytes, kPageCountMax) * 5 / 3 +
                 kEvictionProbeCount,
             &arena),
      slab_bytes_(
          std::clamp(std::bit_floor(capacity_bytes_max / 128), kSlabBytesMin, kSlabBytesMax)) {}

AdmittedPages::~AdmittedPages() {
  for (CompactPage* const slab : slabs_) arena_.deallocate(slab, slab_bytes_);
}

bool AdmittedPages::is_below_quota(VolumeId volume_id) const {
  return 8 * volume_count_ * volume_page_counts_[to_integer(volume_id) % kVolumeIndexCount] <
         7 * page_count_;
}

void AdmittedPages::prefetch_slot(Address address) const {
  prefetch_bytes(&slots_[get_home_index(address)], 2 * kCacheLineBytes);
}

bool AdmittedPages::copy_page(Address address, LeafPage& output) {
  Slot& slot = find_slot(address);
  if (slot.page == nullptr) return false;
  slot.use_time = time_;
  if (slot.is_compact) {
    static_cast<const CompactPage*>(slot.page)->decode(output);
  } else {
    output = *static_cast<const LeafPage*>(slot.page);
  }
  return true;
}

void AdmittedPages::add_page(Address address, const LeafPage& page, VolumeId volume_id) {
  if (4 * page_count_ >= 3 * slots_.size()) evict_one_page();
  Slot& slot = find_slot(address);
  slot.use_time = time_;
  if (slot.page != nullptr) return;
  slot.position = compact_addresses_.size();
  CompactPage& compact_page = get_compact_page(slot.position);
  slot.is_compact = compact_page.encode(page);
  if (slot.is_compact) {
    slot.page = &compact_page;
    compact_addresses_.push_back(address);
  } else {
    slot.page = arena_.create_object<LeafPage>(page);
  }
  slot.address = address;
  slot.volume_index = to_integer(volume_id) % kVolumeIndexCount;
  if (volume_page_counts_[slot.volume_index]++ == 0) ++volume_count_;
  ++page_count_;
  used_bytes_ += count_bytes(slot);
}

void AdmittedPages::remove_page(Address address) {
  if (Slot& slot = find_slot(address); slot.page != nullptr) remove_slot(slot);
}

void AdmittedPages::evict_one_page() {
  Slot* victim = nullptr;
  std::pair<bool, std::uint64_t> score_max;
  for (std::size_t count = std::min(kEvictionProbeCount, page_count_); count > 0;) {
    probe_index_ = get_next_index(probe_index_);
    Slot& slot = slots_[probe_index_];
    if (slot.page == nullptr) continue;
    --count;
    const std::uint64_t volume_page_count = volume_page_counts_[slot.volume_index];
    const std::uint32_t age = time_ - slot.use_time;
    const bool is_over_quota = volume_page_count * volume_count_ > page_count_;
    const std::pair score{is_over_quota || age > kProtectedAgeMax, age * volume_page_count};
    if (score >= score_max) {
      victim = &slot;
      score_max = score;
    }
  }
  if (victim != nullptr) remove_slot(*victim);
  prefetch_bytes(&slots_[probe_index_], 2 * kEvictionProbeCount * sizeof(Slot));
}

// `position` is at most the number of compact pages.
CompactPage& AdmittedPages::get_compact_page(std::size_t position) {
  const std::size_t slab_page_count = slab_bytes_ / sizeof(CompactPage);
  if (position == slabs_.size() * slab_page_count)
    slabs_.push_back(static_cast<CompactPage*>(arena_.allocate(slab_bytes_)));
  return slabs_[position / slab_page_count][position % slab_page_count];
}

// Moves the last page into the gap, and keeps one spare slab.
void AdmittedPages::remove_compact_page(const Slot& slot) {
  Slot& last = find_slot(compact_addresses_.back());
  if (&last != &slot) *static_cast<CompactPage*>(slot.page) = *static_cast<CompactPage*>(last.page);
  last.page = slot.page;
  last.position = slot.position;
  compact_addresses_[slot.position] = last.address;
  compact_addresses_.pop_back();
  if (compact_addresses_.size() / (slab_bytes_ / sizeof(CompactPage)) + 2 < slabs_.size()) {
    arena_.deallocate(slabs_.back(), slab_bytes_);
    slabs_.pop_back();
  }
}

// Moves back each later slot of the cluster whose search would otherwise end at the empty one.
void AdmittedPages::remove_slot(Slot& slot) {
  used_bytes_ -= count_bytes(slot);
  --page_count_;
  if (--volume_page_counts_[slot.volume_index] == 0) --volume_count_;
  if (slot.is_compact) {
    remove_compact_page(slot);
  } else {
    arena_.destroy_object(static_cast<LeafPage*>(slot.page));
  }
  std::size_t empty_index = &slot - slots_.data();
  for (std::size_t index = get_next_index(empty_index); slots_[index].page != nullptr;
       index = get_next_index(index)) {
    // Unsigned differences order the indexes by their distance before `index`, in a cycle.
    if (index - get_home_index(slots_[index].address) >= index - empty_index)
      slots_[std::exchange(empty_index, index)] = slots_[index];
  }
  slots_[empty_index] = {};
}

}  // namespace keel::store
