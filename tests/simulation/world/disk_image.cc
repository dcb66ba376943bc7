#include "simulation/world/disk_image.h"

#include <algorithm>
#include <cstring>

#include "common/base/assert.h"
#include "simulation/world/random.h"

namespace keel::simulation {

DiskImage::DiskImage(std::uint64_t size_bytes, std::uint64_t size_limit_bytes,
                     std::uint64_t garbage_seed)
    : size_bytes_(size_bytes), size_limit_bytes_(size_limit_bytes), garbage_seed_(garbage_seed) {
  KEEL_ASSERT(size_bytes <= size_limit_bytes);
}

void DiskImage::grow(std::uint64_t size_bytes) {
  size_bytes_ = std::clamp(size_bytes, size_bytes_, size_limit_bytes_);
}

void DiskImage::set_size_limit(std::uint64_t size_limit_bytes) {
  size_limit_bytes_ = std::max(size_limit_bytes, size_bytes_);
}

bool DiskImage::read_block(std::uint64_t block_index, MutableBytes destination) const {
  KEEL_ASSERT(destination.size() == kBlockBytes && block_index < size_bytes_ / kBlockBytes);
  const auto page = pages_.find(block_index / kPageBlockCount);
  const Block* block =
      page == pages_.end() ? nullptr : (*page->second)[block_index % kPageBlockCount].get();
  if (block != nullptr) {
    std::memcpy(destination.data(), block->data(), destination.size());
  } else if (garbage_seed_ != 0) {
    Random{Random{garbage_seed_ + block_index}.draw()}.fill_bytes(destination);
  } else {
    std::memset(destination.data(), 0, destination.size());
  }
  return !unreadable_blocks_.contains(block_index);
}

void DiskImage::write_block(std::uint64_t block_index, Bytes source) {
  KEEL_ASSERT(source.size() == kBlockBytes && block_index < size_bytes_ / kBlockBytes);
  std::shared_ptr<Page>& page = pages_[block_index / kPageBlockCount];
  if (page.use_count() != 1) page = std::make_shared<Page>(page ? *page : Page{});
  std::shared_ptr<Block>& block = (*page)[block_index % kPageBlockCount];
  if (block.use_count() != 1) block = std::make_shared_for_overwrite<Block>();
  std::memcpy(block->data(), source.data(), source.size());
  unreadable_blocks_.erase(block_index);
}

std::vector<std::uint64_t> DiskImage::list_written_blocks() const {
  std::vector<std::uint64_t> block_indexes;
  for (const auto& [page_index, page] : pages_) {
    for (std::uint64_t offset = 0; offset < kPageBlockCount; ++offset) {
      if ((*page)[offset]) block_indexes.push_back(page_index * kPageBlockCount + offset);
    }
  }
  return block_indexes;
}

bool DiskImage::has_dense_data(std::uint64_t block_index) const {
  Block block;
  read_block(block_index, block);
  return std::ranges::count(block, std::byte{}) < kBlockBytes / 64;
}

void DiskImage::flip_bit(std::uint64_t block_index, std::uint32_t bit_index) {
  Block block;
  if (!read_block(block_index, block)) return;
  block.at(bit_index / 8) ^= std::byte{1} << (bit_index % 8);
  write_block(block_index, block);
}

void DiskImage::wipe() {
  pages_.clear();
  unreadable_blocks_.clear();
}

}  // namespace keel::simulation
