#include "data_plane/store/checkpoint_verifier.h"

#include <algorithm>

#include "common/base/checksum.h"
#include "data_plane/store/superblock.h"

namespace keel::store {
namespace {

// A superblock holds its own checksum.
constexpr std::array<BlockPointer, kSuperblockCount> kSuperblocks{{{.address = 0}, {.address = 1}}};
// The superblocks and the root chain.
constexpr std::size_t kFixedStructureCount = 2;

std::span<const BlockPointer> get_table_pages(const BlockPointer& pointer) {
  return {&pointer, pointer.address == 0 ? 0U : 1U};
}

}  // namespace

std::size_t CheckpointVerifier::count_structures() const {
  return kFixedStructureCount + store_.directory.get_bucket_count() +
         store_.allocator.get_region_count() + store_.share_counts.get_page_count();
}

CheckpointVerifier::Structure CheckpointVerifier::get_structure(std::size_t index) const {
  if (index == 0) return {kSuperblocks};
  if (index == 1) return {store_.root_chain.pages};
  index -= kFixedStructureCount;
  if (index < store_.directory.get_bucket_count()) {
    Bucket& bucket = store_.directory.get_bucket(index);
    return {bucket.chain.pages, &bucket.flags.is_dirty};
  }
  index -= store_.directory.get_bucket_count();
  if (index < store_.allocator.get_region_count()) {
    Allocator::Region& region = store_.allocator.get_region(index);
    return {get_table_pages(region.pointer), &region.is_dirty};
  }
  index -= store_.allocator.get_region_count();
  ShareCounts::Page& page = store_.share_counts.get_page(index);
  return {get_table_pages(page.pointer), &page.is_dirty};
}

// A structure without pages counts as one, because it takes one call of verify_next_page.
std::uint64_t CheckpointVerifier::count_pages() const {
  const std::size_t chain_end = kFixedStructureCount + store_.directory.get_bucket_count();
  std::uint64_t page_count = count_structures() - chain_end;
  for (std::size_t index = 0; index < chain_end; ++index) {
    page_count += std::max<std::size_t>(get_structure(index).pages.size(), 1);
  }
  return page_count;
}

void CheckpointVerifier::verify_next_page() {
  if (!is_done()) return;
  if (next_page_index_ >= get_structure(structure_index_).pages.size()) {
    structure_index_ = (structure_index_ + 1) % count_structures();
    next_page_index_ = 0;
    // Truncating the log is cheaper than reading it.
    if (structure_index_ == 0 &&
        store_.log_writer.get_durable_position() > store_.superblock.checkpoint_position) {
      checkpointer_.request_checkpoint();
    }
  }
  const Structure structure = get_structure(structure_index_);
  if (structure.pages.empty()) return;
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
  const Structure structure = get_structure(structure_index_);
  // A checkpoint may have replaced the page during the read.
  if (is_valid || std::ranges::count(structure.pages, page_) == 0) return;
  ++corrupt_page_count_;
  if (structure.is_dirty != nullptr) *structure.is_dirty = true;
  checkpointer_.request_checkpoint();
}

}  // namespace keel::store
