#include "data_plane/store/checkpoint_verifier.h"

#include <algorithm>

#include "common/base/checksum.h"
#include "data_plane/store/superblock.h"

namespace keel::store {
namespace {

// A superblock holds its own checksum.
constexpr std::array<BlockPointer, kSuperblockCount> kSuperblockPages{
    {{.address = 0}, {.address = 1}}};
// Bounds the time of one call.
constexpr unsigned kSkippedStructureCountMax = 2 * kPlaneCount;

}  // namespace

Journal& CheckpointVerifier::get_journal() const {
  return section_ == kPlaneRuns ? store_.reference_counts.get_journal() : store_.backlogs.journal;
}

// A run has two structures: its pages and its index.
std::uint64_t CheckpointVerifier::get_first_index() const {
  return section_ >= kPlaneRuns ? 2 * get_journal().first_run_index : 0;
}

std::uint64_t CheckpointVerifier::get_end_index() const {
  if (section_ == kBuckets) return store_.directory.get_bucket_count();
  if (section_ == kPlanes) return store_.reference_counts.get_region_count() * kPlaneCount;
  return section_ >= kPlaneRuns ? 2 * get_journal().get_open_run_index() : 1;
}

CheckpointVerifier::Structure CheckpointVerifier::get_structure() const {
  if (structure_index_ < get_first_index() || structure_index_ >= get_end_index()) return {};
  if (section_ == kSuperblocks) return {kSuperblockPages};
  if (section_ == kRoot) return {store_.root_chain.pages};
  if (section_ == kBuckets) {
    Bucket& bucket = store_.directory.get_bucket(structure_index_);
    return {bucket.chain.pages, &bucket.flags.is_dirty};
  }
  if (section_ == kPlanes) {
    auto& region = store_.reference_counts.get_region(structure_index_ / kPlaneCount);
    if (structure_index_ % kPlaneCount >= region.size()) return {};
    ReferenceCounts::Page& page = region[structure_index_ % kPlaneCount];
    return {{&page.pointer, page.pointer.address == 0 ? 0U : 1U}, &page.must_save};
  }
  const Journal::Run& run = get_journal().get_run(structure_index_ / 2);
  return {structure_index_ % 2 == 0 ? run.pages : run.index.pages, &get_journal().has_corrupt_page};
}

// An upper bound of the calls of verify_next_page in one cycle.
std::uint64_t CheckpointVerifier::count_pages() const {
  const ReferenceCounts& counts = store_.reference_counts;
  std::uint64_t page_count =
      kSuperblockCount + store_.root_chain.pages.size() +
      std::max<std::uint64_t>(counts.get_page_count(), counts.get_region_count()) +
      counts.get_journal().page_count + store_.backlogs.journal.page_count;
  for (std::size_t index = 0; index < store_.directory.get_bucket_count(); ++index)
    page_count += std::max<std::size_t>(store_.directory.get_bucket(index).chain.pages.size(), 1);
  return page_count;
}

void CheckpointVerifier::select_next_structure() {
  next_page_index_ = 0;
  while (structure_index_ <= get_first_index()) {
    section_ = static_cast<Section>((section_ + 1) % kSectionCount);
    structure_index_ = get_end_index();
    // Truncating the log is cheaper than reading it.
    if (section_ == kSuperblocks &&
        store_.log_writer.get_durable_position() > store_.superblock.checkpoint_position) {
      checkpointer_.request_checkpoint();
    }
  }
  --structure_index_;
}

void CheckpointVerifier::verify_next_page() {
  if (!is_done()) return;
  for (unsigned count = 0; next_page_index_ >= get_structure().pages.size(); ++count) {
    if (count == kSkippedStructureCountMax) return;
    select_next_structure();
  }
  const Structure structure = get_structure();
  page_ = structure.pages[next_page_index_++];
  if (store_.cache.is_unwritten(page_.address)) return;
  store_.io_queue.add(*this, IoKind::kDataRead, page_.address, buffer_.get_bytes());
  store_.io_queue.flush();
}

void CheckpointVerifier::on_done() {
  const Bytes bytes = buffer_.get_bytes();
  const bool is_valid = page_.address < kSuperblockCount
                            ? is_valid_superblock(bytes)
                            : compute_checksum(bytes) == page_.checksum;
  const Structure structure = get_structure();
  // A checkpoint may have replaced the page during the read.
  if (is_valid || std::ranges::count(structure.pages, page_) == 0) return;
  ++corrupt_page_count_;
  if (structure.is_dirty != nullptr) *structure.is_dirty = true;
  checkpointer_.request_checkpoint();
}

}  // namespace keel::store
