#include "aged_store.h"

#include <algorithm>
#include <boost/integer/mod_inverse.hpp>
#include <cstring>
#include <numbers>
#include <numeric>

#include "common/base/checksum.h"
#include "data_plane/store/codec.h"
#include "data_plane/store/directory.h"

namespace keel::bench {

using namespace store;

class AgedStore::Writer {
 public:
  Writer(const AgedStore& layout, const BlockWriter& write_block)
      : layout_(layout), write_block_(write_block), next_address_(layout.page_address_) {}

  void write_store(StoreId store_id) {
    std::vector<std::vector<std::byte>> buckets;
    for (std::size_t index = 0; index < layout_.members_.size(); ++index) {
      if (index % Bucket::kMemberCountMax == 0) buckets.emplace_back();
      const Subtree root = write_tree(index);
      MemberHeader header{.record = encode_member_record(layout_.members_[index].record)};
      header.state.settled_through = root.entry.sequence;
      append_bytes(buckets.back(), get_object_bytes(header));
      append_retention(buckets.back(), {});
      append_bytes(buckets.back(),
                   get_object_bytes(StoredLayer{.root = root, .sequence = kLiveLayer}));
    }
    const std::uint64_t map_page_count = next_address_ - layout_.leaf_address_;
    const std::vector<BlockPointer> bitmap_pages = write_bitmap();

    std::vector<std::byte> root;
    append_bytes(root, get_object_bytes(RootHeader{.map_page_count = map_page_count,
                                                   .plane_page_count = bitmap_pages.size(),
                                                   .bucket_count = buckets.size()}));
    append_bytes(root, std::as_bytes(std::span{bitmap_pages}));
    for (const auto& bucket : buckets) append_bytes(root, get_object_bytes(write_chain(bucket)));
    write_superblocks(store_id, write_chain(root));
  }

 private:
  using Block = std::array<std::byte, kBlockBytes>;

  BlockPointer write_page(Bytes page) {
    write_block_(next_address_, page);
    return {next_address_++, compute_checksum(page)};
  }

  Subtree write_tree(std::size_t member_index) {
    std::vector<Subtree> subtrees;
    for (std::uint64_t index = 0; index < layout_.members_[member_index].leaf_count; ++index) {
      const Address address =
          layout_.leaf_address_ + layout_.first_leaf_indexes_[member_index] + index;
      LeafPage leaf;
      layout_.generate_leaf(address, leaf);
      const BlockPointer pointer{address, compute_checksum(get_object_bytes(leaf))};
      subtrees.push_back({{pointer, leaf.entries.back().sequence}, kLeafEntryCount});
    }
    while (subtrees.size() > 1) subtrees = write_parents(subtrees);
    return subtrees.front();
  }

  std::vector<Subtree> write_parents(std::span<const Subtree> children) {
    std::vector<Subtree> parents;
    while (!children.empty()) {
      InteriorPage page{};
      Subtree& parent = parents.emplace_back(Subtree{.level = children.front().level + 1});
      for (unsigned index = 0; index < kInteriorEntryCount && !children.empty(); ++index) {
        page.entries[index] = parent.entry = children.front().entry;
        parent.block_count += page.block_counts[index] = children.front().block_count;
        children = children.subspan(1);
      }
      parent.entry.pointer = write_page(get_object_bytes(page));
    }
    return parents;
  }

  // The data area's block at `offset` is the (offset / stride_ % modulus_)-th to be written.
  std::vector<BlockPointer> write_bitmap() {
    const std::uint64_t end_address = next_address_;
    const std::uint64_t inverse_stride =
        boost::integer::mod_inverse<std::int64_t>(layout_.stride_, layout_.modulus_);
    std::vector<BlockPointer> pages;
    for (std::uint64_t address = 0, ordinal = 0; address < end_address;) {
      Bitmap words{};
      for (std::uint64_t& word : words) {
        for (unsigned bit_index = 0; bit_index < 64; ++bit_index, ++address) {
          if (address < layout_.data_address_ || address >= end_address) continue;
          const bool is_mapped =
              address >= layout_.leaf_address_ || ordinal < layout_.data_block_count_;
          word |= std::uint64_t{is_mapped} << bit_index;
          ordinal += inverse_stride;
          ordinal -= ordinal >= layout_.modulus_ ? layout_.modulus_ : 0;
        }
      }
      pages.push_back(write_page(get_object_bytes(words)));
    }
    return pages;
  }

  BlockPointer write_chain(Bytes bytes) {
    BlockPointer head;
    while (!bytes.empty()) {
      const Bytes payload = bytes.last((bytes.size() - 1) % kChainPayloadBytesMax + 1);
      const ChainHeader header{head, payload.size()};
      Block page{};
      std::memcpy(page.data(), &header, sizeof(header));
      std::memcpy(page.data() + sizeof(header), payload.data(), payload.size());
      head = write_page(page);
      bytes = bytes.first(bytes.size() - payload.size());
    }
    return head;
  }

  void write_superblocks(StoreId store_id, BlockPointer root) {
    Superblock superblock{.version = 2,
                          .store_id = store_id,
                          .root = root,
                          .log_id = to_integer(store_id),
                          .log_segment_block_count = kLogSegmentBlockCountMax,
                          .log_segment_count = layout_.log_segment_count_};
    superblock.initial_log_block_count = superblock.get_log_block_count();
    for (std::uint32_t index = 0; index < superblock.log_segment_count; ++index)
      superblock.log_segments[index] = kLogAddress + index * kLogSegmentBlockCountMax;
    Block block{};
    std::ranges::copy(get_object_bytes(superblock), block.begin());
    superblock.checksum = compute_checksum(Bytes{block}.subspan(kChecksumEndOffset));
    std::ranges::copy(get_object_bytes(superblock), block.begin());
    for (Address address = 0; address < kSuperblockCount; ++address) write_block_(address, block);
  }

  const AgedStore& layout_;
  const BlockWriter& write_block_;
  Address next_address_;
};

AgedStore::AgedStore(std::vector<AgedMember> members, std::uint64_t device_block_count,
                     std::uint32_t data_checksum)
    : members_(std::move(members)), data_checksum_(data_checksum) {
  std::uint64_t leaf_count = 0;
  for (const AgedMember& member : members_) {
    first_leaf_indexes_.push_back(leaf_count);
    leaf_count += member.leaf_count;
  }
  data_block_count_ = leaf_count * kLeafEntryCount;
  modulus_ = data_block_count_ + data_block_count_ / 40;
  stride_ = static_cast<std::uint64_t>(static_cast<double>(modulus_) / std::numbers::phi);
  while (std::gcd(stride_, modulus_) != 1) ++stride_;
  log_segment_count_ = std::clamp<std::uint64_t>(
      device_block_count / 128 / kLogSegmentBlockCountMax, 64, kLogSegmentCountMax);
  data_address_ = kLogAddress + log_segment_count_ * kLogSegmentBlockCountMax;
  leaf_address_ = data_address_ + modulus_;
  page_address_ = leaf_address_ + leaf_count;
  const std::uint64_t block_count_min = page_address_ + leaf_count + 5 * members_.size();
  if (block_count_min > device_block_count || device_block_count > kDeviceBlockCountMax) {
    throw std::invalid_argument(fmt::format("device_block_count={}, expected {} to {}",
                                            device_block_count, block_count_min,
                                            kDeviceBlockCountMax));
  }
}

void AgedStore::write_metadata(StoreId store_id, const BlockWriter& write_block) const {
  Writer{*this, write_block}.write_store(store_id);
}

void AgedStore::generate_leaf(Address address, LeafPage& leaf) const {
  const std::uint64_t leaf_index = address - leaf_address_;
  const Key first_key =
      (leaf_index - *std::prev(std::ranges::upper_bound(first_leaf_indexes_, leaf_index))) *
      kLeafEntryCount;
  const Address first_address = data_address_ + leaf_index * kLeafEntryCount * stride_ % modulus_;
  MapEntry entry{{first_address, data_checksum_}, Sequence{first_key / kChunkBlockCount + 1}};
  for (unsigned index = 0; index < kLeafEntryCount; entry = predict_entry(entry, ++index))
    leaf.entries[index] = entry;
}

}  // namespace keel::bench
