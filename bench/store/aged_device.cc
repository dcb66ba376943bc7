#include "aged_device.h"

#include <absl/container/flat_hash_map.h>

#include <cstring>
#include <memory_resource>

#include "common/base/checksum.h"
#include "data_plane/media/request_queue.h"
#include "data_plane/store/arena.h"
#include "tools/bench/load/block_verifier.h"

namespace keel::bench {
namespace {

using store::Address;

constexpr std::uint64_t kAgedMagic = 0x4445'4741'4445'4741;  // "AGEDAGED"
constexpr std::uint64_t kNoVolumeBlock = UINT64_MAX;
constexpr std::uint64_t kDeviceBlockCountMin = 1 << 20;
// As on `ram` media.
constexpr std::uint64_t kPollBlockCountMax = 64;
// The written blocks of a few minutes. Beyond that, a rehash stalls the shard.
constexpr std::uint64_t kReservedBlockCountMax = 14'000'000;

// The rest of an aged block is zero. A CRC of bytes that end with their own CRC is a constant, so
// all aged blocks have the same checksum, and a leaf is generated without its blocks.
struct AgedHeader {
  explicit AgedHeader(std::uint64_t index) : volume_block(index) {
    checksum = compute_checksum(get_object_bytes(*this).first(offsetof(AgedHeader, checksum)));
  }

  std::uint64_t magic = kAgedMagic;
  std::uint64_t volume_block;
  std::uint64_t checksum = 0;
};

void generate_aged_block(std::uint64_t volume_block, MutableBytes block) {
  std::memset(block.data(), 0, kBlockBytes);
  std::ranges::copy(get_object_bytes(AgedHeader{volume_block}), block.begin());
}

std::uint32_t compute_aged_checksum() {
  std::array<std::byte, kBlockBytes> block{};
  generate_aged_block(0, block);
  return compute_checksum(block);
}

std::uint64_t count_device_blocks(const std::vector<AgedMember>& members) {
  std::uint64_t leaf_count = 0;
  for (const AgedMember& member : members) leaf_count += member.leaf_count;
  return std::clamp(leaf_count * store::kLeafEntryCount * 5 / 3, kDeviceBlockCountMin,
                    store::kDeviceBlockCountMax);
}

class AgedDevice final : public io::Device {
 public:
  AgedDevice(StoreId store_id, const store::StoreState& state, std::vector<AgedMember> members,
             std::vector<StripeLayout> layouts)
      : block_count_(count_device_blocks(members)),
        members_(std::move(members)),
        layouts_(std::move(layouts)),
        aged_store_(members_, block_count_, compute_aged_checksum()),
        // It holds the table, the log and the metadata that a few minutes write.
        prefaulted_bytes_((64 << 20) + block_count_ * 3 / 2, &arena_) {
    blocks_.reserve(std::min(block_count_ / 64, kReservedBlockCountMax));
    aged_store_.write_metadata(
        store_id, state, [this](Address address, Bytes block) { write_block(address, block); });
  }

  std::uint64_t get_size_bytes() const override { return block_count_ * kBlockBytes; }
  std::uint64_t get_size_limit_bytes() const override { return get_size_bytes(); }
  void request_size(std::uint64_t /*size_bytes*/) override {}
  void submit(io::DeviceRequest& request) override {
    blocks_.prefetch(static_cast<Address>(request.offset_bytes / kBlockBytes));
    requests_.push(request);
  }
  TimePoint get_next_deadline() const override {
    return requests_.is_empty() ? kNever : kImmediately;
  }

  bool poll(TimePoint /*now*/) override {
    std::uint64_t block_count = 0;
    while (block_count < kPollBlockCountMax && !requests_.is_empty()) {
      io::DeviceRequest& request = requests_.pop();
      Address address = request.offset_bytes / kBlockBytes;
      for (const MutableBytes segment : request.segments) {
        for (std::size_t offset = 0; offset < segment.size();
             offset += kBlockBytes, ++block_count) {
          const MutableBytes block = segment.subspan(offset, kBlockBytes);
          request.is_write ? write_block(address++, block) : read_block(address++, block);
        }
      }
      request.on_completion(true);
    }
    return block_count > 0;
  }

 private:
  struct WrittenBlock {
    BlockSeed seed{};
    std::byte* copy = nullptr;  // If it has no seed.
  };
  using BlockMap =
      absl::flat_hash_map<Address, WrittenBlock, absl::Hash<Address>, std::equal_to<>,
                          std::pmr::polymorphic_allocator<std::pair<const Address, WrittenBlock>>>;

  void read_block(Address address, MutableBytes block) const {
    if (const auto found = blocks_.find(address); found != blocks_.end()) {
      if (found->second.copy == nullptr) return expand_block(found->second.seed, block);
      std::memcpy(block.data(), found->second.copy, kBlockBytes);
    } else if (aged_store_.is_leaf_address(address)) {
      aged_store_.generate_leaf(address, *reinterpret_cast<store::LeafPage*>(block.data()));
    } else if (const auto aged = aged_store_.find_block(address); aged && !aged->is_replaced) {
      const std::uint32_t stripe_index = members_[aged->member_index].record.stripe_index;
      generate_aged_block(layouts_[aged->member_index].get_volume_block(stripe_index, aged->key),
                          block);
    } else {
      generate_aged_block(kNoVolumeBlock, block);
    }
  }

  void write_block(Address address, Bytes block) {
    WrittenBlock& written = blocks_[address];
    if (const std::optional<BlockSeed> seed = compress_block(block)) {
      if (written.copy != nullptr) free_copies_.push_back(written.copy);
      written = {.seed = *seed};
      return;
    }
    if (written.copy == nullptr && free_copies_.empty()) {
      written.copy = static_cast<std::byte*>(memory_.allocate(kBlockBytes));
    } else if (written.copy == nullptr) {
      written.copy = free_copies_.back();
      free_copies_.pop_back();
    }
    std::memcpy(written.copy, block.data(), kBlockBytes);
  }

  const std::uint64_t block_count_;
  const std::vector<AgedMember> members_;
  const std::vector<StripeLayout> layouts_;
  const AgedStore aged_store_;
  store::Arena arena_;
  std::pmr::vector<std::byte> prefaulted_bytes_;
  std::pmr::monotonic_buffer_resource memory_{prefaulted_bytes_.data(), prefaulted_bytes_.size()};
  BlockMap blocks_{&memory_};
  std::vector<std::byte*> free_copies_;
  media::RequestQueue requests_;
};

}  // namespace

bool is_aged_block(Bytes block, std::uint64_t volume_block) {
  return std::memcmp(block.data(), &kAgedMagic, sizeof(kAgedMagic)) == 0 &&
         std::ranges::equal(block.first(sizeof(AgedHeader)),
                            get_object_bytes(AgedHeader{volume_block}));
}

std::unique_ptr<io::Device> create_aged_device(StoreId store_id, const store::StoreState& state,
                                               std::vector<AgedMember> members,
                                               std::vector<StripeLayout> layouts) {
  return std::make_unique<AgedDevice>(store_id, state, std::move(members), std::move(layouts));
}

}  // namespace keel::bench
