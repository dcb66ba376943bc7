#include "data_plane/store/allocator.h"

#include <algorithm>
#include <bit>

#include "common/base/assert.h"
#include "data_plane/store/bit_count.h"
#include "data_plane/store/write_delay.h"

namespace keel::store {
namespace {

constexpr unsigned kWordBits = 64;
constexpr unsigned kRunProbeCountMax = 64;
constexpr std::size_t kRegionProbeCountMax = 1024;
constexpr std::uint64_t kRunExtensionBlockCount = 1024;
constexpr std::uint64_t kSweepBlockCountMin = 1 << 18;
constexpr std::uint64_t kLogProbeCountMax = 4096;
// Half of such a log holds about ten writes for each leaf, which share the cost of rewriting it.
constexpr std::uint64_t kDeviceBlocksPerLogBlock = 128;
constexpr std::uint64_t kMebibyteBlockCount = (1 << 20) / kBlockBytes;
constexpr std::uint64_t kGrowthStepBlockCount = 4 * kMebibyteBlockCount;
// What a chunk's worth of separate writes can withhold: each its block, and two paths with copies.
constexpr std::uint64_t kTaskBlockCountMax = std::uint64_t{kChunkBlockCount} * (1 + 4 * kLevelMax);

std::uint64_t get_bit(std::uint64_t address) { return std::uint64_t{1} << address % kWordBits; }

std::uint64_t get_low_bits(std::uint64_t count) {
  return count == kWordBits ? ~std::uint64_t{0} : (std::uint64_t{1} << count) - 1;
}

std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

// For the metadata that a full store must still accept.
std::uint64_t get_fixed_reserve(std::uint64_t device_block_count) {
  return device_block_count / 64 + 32;
}

}  // namespace

void Allocator::open(const Superblock& superblock) {
  first_address_ = end_address_ = kLogAddress + superblock.initial_log_block_count;
  log_block_count_ = superblock.get_log_block_count();
  log_segment_block_count_ = superblock.log_segment_block_count;
  for (const Address start :
       std::span{superblock.log_segments}.first(superblock.log_segment_count)) {
    if (start >= kLogAddress && start + log_segment_block_count_ <= first_address_) continue;
    for (std::uint32_t index = 0; index < log_segment_block_count_; ++index) claim(start + index);
  }
  update_usable_counts();
}

// Single blocks stay at the low addresses, which leaves the free space above them to runs.
Address Allocator::allocate() {
  if (free_count_ == 0) extend(end_address_ + 1);
  if (++swept_block_count_ > std::max(get_used_count() / 8, kSweepBlockCountMin))
    swept_block_count_ = block_word_index_ = 0;
  while (true) {
    const std::uint64_t region_index = block_word_index_ / kRegionWordCount;
    const std::uint64_t end_word_index = (region_index + 1) * kRegionWordCount;
    if (region_free_counts_[region_index] > 0) {
      for (; block_word_index_ < end_word_index; ++block_word_index_) {
        const unsigned bit_index = std::countr_one(get_used_word(block_word_index_));
        if (bit_index == kWordBits) continue;
        mark_used(block_word_index_, get_bit(bit_index));
        return block_word_index_ * kWordBits + bit_index;
      }
    }
    block_word_index_ = region_index + 1 == regions_.size() ? 0 : end_word_index;
    if (block_word_index_ == 0) swept_block_count_ = 0;
  }
}

void Allocator::allocate(std::span<BlockPointer> pointers) {
  Address run_address = pointers.size() > 1 ? allocate_run(pointers.size()) : 0;
  for (BlockPointer& pointer : pointers) {
    pointer.address = run_address != 0 ? run_address++ : allocate();
  }
}

// Returns zero if a bounded search finds no run, and the allocator manages the whole device.
Address Allocator::allocate_run(std::uint32_t block_count) {
  Address address = probe_for_run(block_count);
  if (address == 0 && select_sparse_region()) address = probe_for_run(block_count);
  if (address != 0 || end_address_ + kRunExtensionBlockCount > io_queue_.get_block_count())
    return address;
  run_word_index_ = end_address_ / kWordBits;
  extend(end_address_ + kRunExtensionBlockCount);
  return probe_for_run(block_count);
}

// Returns whether run_word_index_ is, or a bounded search has moved it, in a half free region.
bool Allocator::select_sparse_region() {
  if (region_free_counts_[run_word_index_ / kRegionWordCount] >= kRegionBlockCount / 2) return true;
  for (std::size_t count = std::min(regions_.size(), kRegionProbeCountMax); count > 0; --count) {
    if (++sparse_region_index_ >= regions_.size()) sparse_region_index_ = 0;
    if (region_free_counts_[sparse_region_index_] < kRegionBlockCount / 2) continue;
    run_word_index_ = sparse_region_index_ * kRegionWordCount;
    return true;
  }
  return false;
}

Address Allocator::probe_for_run(std::uint32_t block_count) {
  if (free_count_ < block_count) return 0;
  for (unsigned probe_count = 0; probe_count < kRunProbeCountMax; ++probe_count) {
    // A bit of run_starts is set if `length` free blocks start there.
    std::uint64_t run_starts = ~get_used_word(run_word_index_);
    for (std::uint32_t length = 1; length < block_count && run_starts != 0;) {
      const std::uint32_t shift = std::min(length, block_count - length);
      run_starts &= run_starts >> shift;
      length += shift;
    }
    if (run_starts != 0) {
      const unsigned bit_index = std::countr_zero(run_starts);
      mark_used(run_word_index_, get_low_bits(block_count) << bit_index);
      return run_word_index_ * kWordBits + bit_index;
    }
    if (++run_word_index_ * kWordBits >= end_address_) run_word_index_ = first_address_ / kWordBits;
  }
  return 0;
}

// The log grows after the device has, so the search starts in the newest space.
Address Allocator::allocate_log_segment() {
  const std::uint64_t block_count = io_queue_.get_block_count();
  if (count_missing_log_blocks(block_count) < log_segment_block_count_ ||
      count_writable_blocks() == 0 || free_count_ == 0) {
    return 0;
  }
  const std::uint64_t mask = get_low_bits(log_segment_block_count_);
  const std::uint64_t end_index = end_address_ / kWordBits;
  for (std::uint64_t count = 1; count <= std::min(end_index, kLogProbeCountMax); ++count) {
    const std::uint64_t word_index = end_index - count;
    if ((get_used_word(word_index) & mask) != 0) continue;
    mark_used(word_index, mask);
    log_block_count_ += log_segment_block_count_;
    update_usable_counts();
    return word_index * kWordBits;
  }
  return 0;
}

void Allocator::mark_used(std::uint64_t word_index, std::uint64_t mask) {
  get_used_word(word_index) |= mask;
  const unsigned block_count = count_bits(mask);
  region_free_counts_[word_index / kRegionWordCount] -= block_count;
  free_count_ -= block_count;
}

void Allocator::mark_free(std::uint64_t word_index, std::uint64_t mask) {
  std::uint64_t& word = get_used_word(word_index);
  KEEL_ASSERT((word & mask) == mask);
  word &= ~mask;
  const unsigned block_count = count_bits(mask);
  region_free_counts_[word_index / kRegionWordCount] += block_count;
  free_count_ += block_count;
}

void Allocator::extend(std::uint64_t end_address) {
  while (regions_.size() * kRegionBlockCount < end_address) {
    regions_.emplace_back(arena_.create_object<Bitmap>())->fill(~std::uint64_t{0});
    region_free_counts_.push_back(0);
  }
  while (end_address_ < end_address) {
    if (end_address_ % kRegionBlockCount == 0 && end_address - end_address_ >= kRegionBlockCount) {
      *regions_[end_address_ / kRegionBlockCount] = {};
      free_count_ += region_free_counts_[end_address_ / kRegionBlockCount] = kRegionBlockCount;
      end_address_ += kRegionBlockCount;
      continue;
    }
    const std::uint64_t bit_index = end_address_ % kWordBits;
    const std::uint64_t block_count = std::min(kWordBits - bit_index, end_address - end_address_);
    mark_free(end_address_ / kWordBits, get_low_bits(block_count) << bit_index);
    end_address_ += block_count;
  }
}

bool Allocator::free_retired(std::size_t count_max) {
  std::for_each_n(retired_.rbegin(), std::min(count_max, retired_.size()), [this](Address address) {
    __builtin_prefetch(&get_used_word(address / kWordBits));
  });
  for (; count_max > 0 && !retired_.empty(); --count_max) {
    mark_free(retired_.back() / kWordBits, get_bit(retired_.back()));
    retired_.pop_back();
  }
  return !retired_.empty();
}

void Allocator::claim(Address address) {
  if (address < first_address_ || address >= io_queue_.get_block_count()) {
    throw make_damage("address={} is outside the data area [{}, {})", address, first_address_,
                      io_queue_.get_block_count());
  }
  if (address >= end_address_) extend(std::uint64_t{address} + 1);
  if ((get_used_word(address / kWordBits) & get_bit(address)) != 0) {
    throw make_damage("address={} is allocated twice", address);
  }
  mark_used(address / kWordBits, get_bit(address));
}

void Allocator::load_region(std::size_t index, const Bitmap& mapped) {
  extend(std::min<std::uint64_t>((index + 1) * kRegionBlockCount, io_queue_.get_block_count()));
  if (index >= regions_.size()) {
    throw make_damage("bitmap page {} is beyond the device's block_count={}", index, end_address_);
  }
  Bitmap& used = *regions_[index];
  std::uint64_t conflicts = 0;
  std::uint32_t block_count = 0;
  for (std::size_t word_index = 0; word_index < kRegionWordCount; ++word_index) {
    conflicts |= used[word_index] & mapped[word_index];
    used[word_index] |= mapped[word_index];
    block_count += count_bits(mapped[word_index]);
  }
  if (conflicts != 0)
    throw make_damage("bitmap page {} names a block that is in use or outside the device", index);
  region_free_counts_[index] -= block_count;
  free_count_ -= block_count;
}

// The step comes out of the writable space at once, so it must leave most of the headroom.
void Allocator::request_larger_log() {
  if (io_queue_.get_block_count() < requested_block_count_) return;  // Growth is behind already.
  requested_log_block_count_ = log_block_count_ + std::min(log_block_count_, get_headroom() / 8);
  update_usable_counts();
}

std::uint64_t Allocator::get_nominal_log_block_count() const {
  return std::min(log_block_count_,
                  std::max<std::uint64_t>(first_address_ - kLogAddress,
                                          io_queue_.get_block_count() / kDeviceBlocksPerLogBlock));
}

std::uint64_t Allocator::count_missing_log_blocks(std::uint64_t device_block_count) const {
  const std::uint64_t requested_count = std::min(
      requested_log_block_count_, io_queue_.get_block_count_limit() / kDeviceBlocksPerLogBlock);
  const std::uint64_t target_count =
      std::max(device_block_count / kDeviceBlocksPerLogBlock, requested_count);
  return subtract_saturating(std::min(target_count, kLogSegmentCountMax * log_segment_block_count_),
                             log_block_count_);
}

std::uint64_t Allocator::count_usable_blocks(std::uint64_t device_block_count) const {
  return subtract_saturating(device_block_count, get_fixed_reserve(device_block_count) +
                                                     count_missing_log_blocks(device_block_count));
}

void Allocator::update_usable_counts() {
  usable_count_ = count_usable_blocks(io_queue_.get_block_count());
  usable_count_limit_ = count_usable_blocks(io_queue_.get_block_count_limit());
}

StoreUsage Allocator::get_usage() const {
  // Checkpoints need the other half of the fixed reserve.
  const std::uint64_t trim_reserve = get_fixed_reserve(io_queue_.get_block_count()) / 2;
  return {
      .capacity_block_count = subtract_saturating(usable_count_limit_, get_overhead_count() + 1),
      .free_block_count = count_free_blocks(usable_count_limit_),
      .writable_block_count = count_writable_blocks(),
      .trim_block_count = subtract_saturating(usable_count_ + trim_reserve, get_committed_count()),
      .trim_reserve_block_count = trim_reserve};
}

// The space to keep writable: 8 MiB in an empty store, 256 MiB to 1 GiB in a large one.
std::uint64_t Allocator::get_headroom() const {
  const std::uint64_t data_block_count =
      subtract_saturating(get_used_count(), get_overhead_count());
  return std::max(std::clamp(data_block_count, 8 * kMebibyteBlockCount, 256 * kMebibyteBlockCount),
                  std::min(data_block_count / 16, 1024 * kMebibyteBlockCount));
}

std::uint64_t Allocator::get_target_block_count() const {
  std::uint64_t target = get_demand() + get_headroom();
  target += count_missing_log_blocks(target);
  target += target / 63;  // The fixed reserve.
  return std::min(divide_rounding_up(target, kGrowthStepBlockCount) * kGrowthStepBlockCount,
                  io_queue_.get_block_count_limit());
}

bool Allocator::has_new_demand() const { return get_demand() != planned_demand_; }

bool Allocator::is_waiting_for_growth() const {
  const std::uint64_t block_count = io_queue_.get_block_count();
  return count_writable_blocks() < kTaskBlockCountMax &&
         block_count < io_queue_.get_block_count_limit();
}

// The last quarter of the headroom is for reserved writes.
Duration Allocator::get_write_delay() const {
  const std::uint64_t block_count = io_queue_.get_block_count();
  if (block_count >= requested_block_count_ || block_count == io_queue_.get_block_count_limit()) {
    return {};
  }
  const std::uint64_t headroom = get_headroom();
  return compute_write_delay(subtract_saturating(headroom, count_writable_blocks()), headroom / 4,
                             headroom * 3 / 4);
}

void Allocator::grow_device() {
  planned_demand_ = get_demand();
  if (const std::uint64_t target = get_target_block_count(); target > requested_block_count_) {
    requested_block_count_ = target;
    if (requested_block_count_ > io_queue_.get_block_count()) {
      io_queue_.request_block_count(requested_block_count_);
    }
  }

  const std::uint64_t device_block_count = io_queue_.get_block_count();
  extend(std::min(device_block_count, requested_block_count_));
  if (end_address_ > device_block_count && end_address_ > io_queue_.get_block_count_limit()) {
    throw Failure(StoreStatus::kFailed,
                  fmt::format("store needs block_count={}, but its device is limited to {}; free "
                              "space on the file system or raise the limit, and restart the node",
                              end_address_, io_queue_.get_block_count_limit()));
  }
}

}  // namespace keel::store
