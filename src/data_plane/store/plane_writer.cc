#include "data_plane/store/plane_writer.h"

#include "data_plane/store/codec.h"
#include "data_plane/store/metadata_writer.h"

namespace keel::store {
namespace {

// A page is saved for each this many inversions, so the journal has about half the planes' size.
constexpr std::uint64_t kInversionCountPerPage = 512;

}  // namespace

Task PlaneWriter::write_planes(CheckpointMode mode) {
  ReferenceCounts& counts = store_.reference_counts;
  Journal& journal = counts.get_journal();
  ReferenceCounts::Inversions inversions = counts.take_inversions();
  const std::uint64_t threshold = store_.journal_threshold;
  // The minimum bounds the number of runs.
  const std::uint64_t page_count_min_in_quarters =
      threshold * (mode == CheckpointMode::kIdle ? 16 : 1);
  credit_ += std::max(inversions.count, page_count_min_in_quarters * kInversionCountPerPage / 4);
  const bool saves_all = std::exchange(journal.has_corrupt_page, false) ||
                         mode == CheckpointMode::kComplete || inversions.is_incomplete ||
                         counts.get_dirty_page_count() < threshold;

  const std::size_t first_index = next_region_index_;
  for (std::size_t offset = 0; offset < counts.get_region_count(); ++offset) {
    const std::size_t index = (first_index + offset) % counts.get_region_count();
    const bool is_due = saves_all || credit_ >= kInversionCountPerPage;
    if (is_due) next_region_index_ = index + 1;
    for (ReferenceCounts::Page& page : counts.get_region(index)) {
      if (!page.must_save && !(is_due && page.is_dirty())) continue;
      credit_ -= std::min(credit_, kInversionCountPerPage);
      co_await save_page(page);
    }
    co_await store_.runner.charge(kItemCost / 2);
  }

  if (counts.get_dirty_page_count() == 0) {
    credit_ = 0;
    inversions.pages.clear();
  }
  for (Buffer& page : inversions.pages)
    co_await append_journal_page(store_, journal, std::move(page));
  co_await close_journal_run(store_, journal);
}

Task PlaneWriter::save_page(ReferenceCounts::Page& page) {
  store_.reference_counts.mark_saved(page);
  if (page.pointer.address != 0)
    retire_metadata_page(store_, std::exchange(page.pointer, {}).address);
  if (page.bits != nullptr && *page.bits == Bitmap{})
    store_.arena.destroy_object(std::exchange(page.bits, nullptr));
  if (page.bits == nullptr) {
    co_await store_.runner.charge(kPageCost);
    co_return;
  }
  Buffer copy = store_.buffer_pool.copy(get_object_bytes(*page.bits));
  co_await write_metadata_page(store_, std::move(copy), page.pointer);
}

Task PlaneWriter::encode_pages(std::vector<std::byte>& output, std::uint64_t& count) {
  ReferenceCounts& counts = store_.reference_counts;
  const Journal& journal = counts.get_journal();
  for (std::uint32_t index = 0; index < counts.get_region_count(); ++index) {
    std::uint32_t page_index = index * kPlaneCount;
    for (const ReferenceCounts::Page& page : counts.get_region(index)) {
      const StoredPlanePage stored{
          page.pointer, page_index++,
          static_cast<std::uint32_t>(
              std::min(page.first_unsaved_run, journal.get_open_run_index()) -
              journal.first_run_index)};
      if (page.pointer.address == 0 && !page.is_dirty()) continue;
      append_bytes(output, get_object_bytes(stored));
      ++count;
    }
    co_await store_.runner.charge(kItemCost);
  }
}

}  // namespace keel::store
