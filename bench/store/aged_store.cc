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

  void write_store(StoreId store_id, const StoreState& state) {
    std::vector<std::vector<std::byte>> buckets;
    for (std::size_t index = 0; index < layout_.members_.size(); ++index) {
      if (index % Bucket::kMemberCountMax == 0) buckets.emplace_back();
      const Subtree root = write_tree(index);
      const AgedMember& member = layout_.members_[index];
      MemberHeader header{.record = encode_member_record(member.record), .state = member.state};
      if (member.leaf_count > 0)
        header.state.settled_through =
            std::max(member.state.settled_through, get_successor(root.entry.sequence));
      append_bytes(buckets.back(), get_object_bytes(header));
      append_retention(buckets.back(), {});
      append_bytes(buckets.back(),
                   get_object_bytes(StoredLayer{.root = root, .sequence = kLiveLayer}));
    }
    const std::uint64_t map_page_count = next_address_ - layout_.leaf_address_;
    const std::vector<StoredPlanePage> bitmap_pages = write_bitmap();
    std::vector<StoredBacklog> backlogs;
    const std::vector<BlockPointer> journal_pages = write_journal(backlogs);

    std::vector<std::byte> root;
    append_bytes(root, get_object_bytes(RootHeader{.state = state,
                                                   .map_page_count = map_page_count,
                                                   .plane_page_count = bitmap_pages.size(),
                                                   .bucket_count = buckets.size()}));
    append_bytes(root, std::as_bytes(std::span{bitmap_pages}));
    for (const auto& bucket : buckets) append_bytes(root, get_object_bytes(write_chain(bucket)));
    append_bytes(root,
                 get_object_bytes(JournalHeader{.backlog_run_count = backlogs.empty() ? 0U : 1U,
                                                .backlog_count = backlogs.size()}));
    if (!backlogs.empty())
      append_bytes(root, get_object_bytes(write_chain(std::as_bytes(std::span{journal_pages}))));
    append_bytes(root, std::as_bytes(std::span{backlogs}));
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
    return subtrees.empty() ? Subtree{} : subtrees.front();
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
  std::vector<StoredPlanePage> write_bitmap() {
    const std::uint64_t end_address = next_address_;
    std::vector<StoredPlanePage> pages;
    for (std::uint64_t address = 0, ordinal = 0; address < end_address;) {
      Bitmap words{};
      for (std::uint64_t& word : words) {
        for (unsigned bit_index = 0; bit_index < 64; ++bit_index, ++address) {
          if (address < layout_.data_address_ || address >= end_address) continue;
          const bool is_mapped = address >= layout_.backlog_address_
                                     ? address >= layout_.leaf_address_
                                     : ordinal < layout_.data_block_count_;
          word |= std::uint64_t{is_mapped} << bit_index;
          ordinal += layout_.inverse_stride_;
          ordinal -= ordinal >= layout_.modulus_ ? layout_.modulus_ : 0;
        }
      }
      pages.push_back({write_page(get_object_bytes(words)),
                       static_cast<std::uint32_t>(pages.size() * kPlaneCount)});
    }
    return pages;
  }

  std::vector<BlockPointer> write_journal(std::vector<StoredBacklog>& backlogs) {
    std::vector<BlockPointer> pages;
    JournalPage page{};
    std::size_t slot_count = 0;
    const auto flush_page = [&] {
      pages.push_back(write_page(get_object_bytes(std::exchange(page, {}))));
      slot_count = 0;
    };
    for (std::size_t index = 0; index < layout_.members_.size(); ++index) {
      const AgedMember& member = layout_.members_[index];
      if (member.leaf_count == 0) continue;
      const auto id = static_cast<std::uint32_t>(backlogs.size() + 1);
      backlogs.push_back({.id = id, .member_id = member.record.member_id, .layer = kLiveLayer});
      for (std::uint64_t leaf = 0; leaf < member.leaf_count; ++leaf) {
        const Address address = layout_.backlog_address_ +
                                (layout_.first_leaf_indexes_[index] + leaf) * kLeafUpdateCountMax;
        for (unsigned update = layout_.count_updates(index, leaf * kLeafEntryCount);
             update-- > 0;) {
          const Key key = get_updated_key(leaf * kLeafEntryCount, update);
          page.slots[slot_count++] = {
              std::uint64_t{id} << kKeyBits | key,
              {{address + update, layout_.data_checksum_}, Sequence{key / kChunkBlockCount + 2}}};
          if (slot_count == kJournalSlotCount) flush_page();
        }
      }
    }
    if (slot_count > 0) flush_page();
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
    Superblock superblock{.store_id = store_id,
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
  if (leaf_count == 0)
    throw std::invalid_argument("leaf_count=0 in all members, expected some data");
  data_block_count_ = leaf_count * kLeafEntryCount;
  modulus_ = data_block_count_ + data_block_count_ / 40;
  stride_ = static_cast<std::uint64_t>(static_cast<double>(modulus_) / std::numbers::phi);
  while (std::gcd(stride_, modulus_) != 1) ++stride_;
  inverse_stride_ = boost::integer::mod_inverse<std::int64_t>(stride_, modulus_);
  log_segment_count_ = std::clamp<std::uint64_t>(
      device_block_count / 128 / kLogSegmentBlockCountMax, 64, kLogSegmentCountMax);
  data_address_ = kLogAddress + log_segment_count_ * kLogSegmentBlockCountMax;
  backlog_address_ = data_address_ + modulus_;
  leaf_address_ = backlog_address_ + leaf_count * kLeafUpdateCountMax;
  page_address_ = leaf_address_ + leaf_count;
  const std::uint64_t block_count_min = page_address_ + leaf_count + 5 * members_.size();
  if (block_count_min > device_block_count || device_block_count > kDeviceBlockCountMax) {
    throw std::invalid_argument(fmt::format("device_block_count={}, expected {} to {}",
                                            device_block_count, block_count_min,
                                            kDeviceBlockCountMax));
  }
}

void AgedStore::write_metadata(StoreId store_id, const StoreState& state,
                               const BlockWriter& write_block) const {
  Writer{*this, write_block}.write_store(store_id, state);
}

std::size_t AgedStore::find_member_index(std::uint64_t leaf_index) const {
  return std::ranges::upper_bound(first_leaf_indexes_, leaf_index) - first_leaf_indexes_.begin() -
         1;
}

// Of the leaf of `key`. The count falls linearly with the time until that leaf's merge.
unsigned AgedStore::count_updates(std::size_t member_index, Key key) const {
  return kLeafUpdateCountMax -
         (kLeafUpdateCountMax + 1) * (key / kLeafEntryCount) / members_[member_index].leaf_count;
}

Key AgedStore::get_updated_key(Key key, unsigned update_index) {
  const std::uint64_t leaf = key / kLeafEntryCount;
  return leaf * kLeafEntryCount + (leaf * 97 + std::uint64_t{update_index} * 41) % kLeafEntryCount;
}

std::optional<AgedBlock> AgedStore::find_block(Address address) const {
  if (address < data_address_ || address >= leaf_address_) return std::nullopt;
  const bool is_update = address >= backlog_address_;
  const std::uint64_t ordinal =
      is_update ? (address - backlog_address_) / kLeafUpdateCountMax * kLeafEntryCount
                : (address - data_address_) * inverse_stride_ % modulus_;
  if (ordinal >= data_block_count_) return std::nullopt;
  AgedBlock block{.member_index = find_member_index(ordinal / kLeafEntryCount)};
  block.key = ordinal - first_leaf_indexes_[block.member_index] * kLeafEntryCount;
  const unsigned update_count = count_updates(block.member_index, block.key);
  if (is_update) {
    const unsigned update_index = (address - backlog_address_) % kLeafUpdateCountMax;
    block.key = get_updated_key(block.key, update_index);
    return update_index < update_count ? std::optional{block} : std::nullopt;
  }
  for (unsigned index = 0; index < update_count; ++index)
    block.is_replaced |= get_updated_key(block.key, index) == block.key;
  return block;
}

void AgedStore::generate_leaf(Address address, LeafPage& leaf) const {
  const std::uint64_t leaf_index = address - leaf_address_;
  const Key first_key =
      (leaf_index - first_leaf_indexes_[find_member_index(leaf_index)]) * kLeafEntryCount;
  const Address first_address = data_address_ + leaf_index * kLeafEntryCount * stride_ % modulus_;
  MapEntry entry{{first_address, data_checksum_}, Sequence{first_key / kChunkBlockCount + 1}};
  for (unsigned index = 0; index < kLeafEntryCount; entry = predict_entry(entry, ++index))
    leaf.entries[index] = entry;
}

}  // namespace keel::bench
