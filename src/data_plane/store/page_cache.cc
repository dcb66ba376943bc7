#include "data_plane/store/page_cache.h"

#include <algorithm>
#include <bit>

#include "common/base/checksum.h"
#include "data_plane/store/map_page.h"

namespace keel::store {
namespace {

constexpr std::size_t kHashBucketCountMax = 1 << 22;
// A scan keeps about one page in this many, or its quota if that is more.
constexpr unsigned kEvictionProbeCount = 8;
// In insertions: a few seconds of the fastest scan.
constexpr std::uint64_t kProtectedAgeMax = 1 << 18;
// A checkpoint discards a map page that it cannot load, so wrong bytes must be confirmed.
constexpr unsigned kReadAttemptCount = 3;
// Their buffers stay in the CPU's cache.
constexpr std::size_t kNewPageCountMax = 256;
constexpr std::uint32_t kAdmissionPeriod = 8;

}  // namespace

PageCache::PageCache(IoQueue& io_queue, BufferPool& buffer_pool, FailureLatch& failure_latch,
                     std::uint64_t capacity_bytes, std::uint64_t capacity_bytes_max)
    : io_queue_(io_queue),
      buffer_pool_(buffer_pool),
      failure_latch_(failure_latch),
      capacity_bytes_min_(capacity_bytes),
      capacity_bytes_max_(std::max(capacity_bytes, capacity_bytes_max)),
      capacity_bytes_(capacity_bytes),
      hash_buckets_(
          std::bit_ceil(std::min(capacity_bytes_max_ / sizeof(CompactPage), kHashBucketCountMax))),
      page_table_(PageTable::bucket_traits(hash_buckets_.data(), hash_buckets_.size())) {}

PageCache::Pin PageCache::load(BlockPointer pointer, VolumeId volume_id, PageState loading_state) {
  if (const auto found = page_table_.find(pointer.address); found != page_table_.end()) {
    found->use_time = insertion_count_;
    Pin pin{*found};
    if (!found->has_data()) decode_page(*found);
    return pin;
  }
  Page& page = insert(pointer, buffer_pool_.allocate(1), volume_id);
  if (pointer.address < io_queue_.get_block_count()) {
    start_transfer(page, loading_state);
  } else {
    page.state = loading_state;
    failure_latch_.report(make_damage("page address={} is beyond the device's block_count={}",
                                      pointer.address, io_queue_.get_block_count()));
  }
  return Pin{page};
}

std::optional<MapEntry> PageCache::find_entry(Address address, unsigned index) {
  const auto found = page_table_.find(address);
  if (found == page_table_.end() || found->state <= PageState::kCorrupt) return std::nullopt;
  found->use_time = insertion_count_;
  if (found->compact) return found->compact->get_entry(index);
  return get_page<LeafPage>(found->data).entries[index];
}

void PageCache::start_verification(const Pin& pin) {
  Page& page = *pin.page_;
  if (page.state != PageState::kStored) return;
  page.device_copy = std::make_unique<Buffer>(buffer_pool_.allocate(1));
  start_transfer(page, PageState::kVerifying);
}

void PageCache::start_transfer(Page& page, PageState state) {
  page.state = state;
  IoKind kind = IoKind::kDataRead;
  if (state == PageState::kLoadingCheckpointPage) kind = IoKind::kMetadataRead;
  if (state == PageState::kRewriting) kind = IoKind::kWrite;
  const Buffer& buffer = state == PageState::kVerifying ? *page.device_copy : page.data;
  io_queue_.add(page, kind, page.pointer.address, buffer.get_bytes());
  io_queue_.flush();
}

void PageCache::finish_transfer(Page& page) {
  if (page.state < PageState::kCorrupt) return finish_load(page);
  if (page.state == PageState::kVerifying &&
      compute_checksum(std::exchange(page.device_copy, {})->get_bytes()) != page.pointer.checksum) {
    ++corrupt_page_count_;
    return start_transfer(page, PageState::kRewriting);
  }
  page.state = PageState::kStored;
}

void PageCache::finish_load(Page& page) {
  const std::uint32_t checksum = compute_checksum(page.data.get_bytes());
  if (checksum == page.pointer.checksum) {
    page.state = PageState::kStored;
  } else if (page.state == PageState::kLoadingCheckpointPage) {
    failure_latch_.report(make_damage("the page at address={} has checksum={:#x}, expected {:#x}",
                                      page.pointer.address, checksum, page.pointer.checksum));
  } else if (page.pin_count == 0 && !page.HashNode::is_linked()) {
    page.state = PageState::kCorrupt;  // It was read ahead, and its address may have been reused.
  } else if (++page.failed_read_count < kReadAttemptCount) {
    start_transfer(page, page.state);
  } else {
    ++corrupt_page_count_;
    page.state = PageState::kCorrupt;
    remove(page);
  }
}

bool PageCache::is_unwritten(Address address) const {
  const auto found = page_table_.find(address);
  return found != page_table_.end() && found->state == PageState::kUnwritten;
}

BlockPointer PageCache::write(Address address, Buffer data, VolumeId volume_id, bool is_admitted) {
  evict(address);
  const BlockPointer pointer{address, compute_checksum(data.get_bytes())};
  Page& page = insert(pointer, std::move(data), volume_id);
  page.is_admitted = is_admitted;
  write_queue_.push_back(Pin{page});
  ++unwritten_count_;
  return pointer;
}

void PageCache::submit_writes(unsigned pace) {
  const auto get_next_address = [this] { return write_queue_.front().page_->pointer.address; };
  const auto is_next_writable = [&] {
    return !write_queue_.empty() && get_next_address() < io_queue_.get_block_count();
  };

  while (write_request_count_ < pace * kWriteRequestCountPerPace && is_next_writable()) {
    PageWrite& write = write_pool_.create(*this);
    Address address = get_next_address();
    do {
      io_queue_.add(write, IoKind::kWrite, address++, write_queue_.front().page_->data.get_bytes());
      write.pins.push_back(std::move(write_queue_.front()));
      write_queue_.pop_front();
    } while (write.pins.size() < kWritePageCountMax && is_next_writable() &&
             get_next_address() == address);
    io_queue_.flush();
    ++write_request_count_;
  }
}

void PageCache::finish_write(PageWrite& write) {
  for (const Pin& pin : write.pins) pin.page_->state = PageState::kStored;
  unwritten_count_ -= write.pins.size();
  --write_request_count_;
  write_pool_.destroy(write);
}

void PageCache::evict(Address address) {
  if (const auto found = page_table_.find(address); found != page_table_.end()) remove(*found);
}

PageCache::Page& PageCache::insert(BlockPointer pointer, Buffer data, VolumeId volume_id) {
  make_space();
  Page& page =
      page_pool_.create(*this, pointer, std::move(data),
                        volume_page_counts_[to_integer(volume_id) % volume_page_counts_.size()]);
  page_table_.insert(page);
  new_pages_.push_back(page);
  ++new_page_count_;
  used_bytes_ += page.count_bytes();
  if (page.volume_page_count++ == 0) ++volume_count_;
  ++page_count_;
  ++insertion_count_;
  return page;
}

// Pinned pages may exceed either bound. The second step of each loop removes that excess over time.
void PageCache::make_space() {
  const std::size_t new_page_count_max = std::min(get_capacity() / 8, kNewPageCountMax);
  for (unsigned count = 0; count < 2 && new_page_count_ > new_page_count_max; ++count)
    age_page(new_pages_.front());
  for (unsigned count = 0; count < 2 && used_bytes_ + kFullPageBytes > capacity_bytes_; ++count)
    evict_one_page();
}

void PageCache::age_page(Page& page) {
  if (!page.is_in_use() && !should_admit(page)) return remove(page);
  new_pages_.pop_front();
  if (page.is_in_use()) return new_pages_.push_back(page);

  used_bytes_ -= page.count_bytes();
  if (!page.compact) {
    page.compact = std::make_unique_for_overwrite<CompactPage>();
    if (!page.compact->encode(get_page<LeafPage>(page.data))) page.compact.reset();
  }
  if (page.compact) page.data = {};
  used_bytes_ += page.count_bytes();
  page.is_new = false;
  page.is_admitted = true;
  --new_page_count_;
  eviction_queue_.push_back(page);
}

bool PageCache::should_admit(const Page& page) {
  if (!page.HashNode::is_linked()) return false;
  if (page.is_admitted || page.needs_admission ||
      used_bytes_ + sizeof(CompactPage) + kPageOverheadBytes <= capacity_bytes_ ||
      8 * page.volume_page_count * volume_count_ < 7 * page_count_) {
    return true;
  }
  // A linear congruential generator, because a fixed period could match that of a workload.
  sample_state_ = sample_state_ * 1664525 + 1013904223;
  return sample_state_ < UINT32_MAX / kAdmissionPeriod;
}

// `page` must be pinned.
void PageCache::decode_page(Page& page) {
  make_space();
  page.data = buffer_pool_.allocate(1);
  page.compact->decode(get_page<LeafPage>(page.data));
  used_bytes_ += kBlockBytes;
  page.is_new = true;
  ++new_page_count_;
  new_pages_.splice(new_pages_.end(), eviction_queue_, eviction_queue_.iterator_to(page));
}

void PageCache::evict_one_page() {
  if (eviction_queue_.empty()) return;
  Page* victim = nullptr;
  std::pair<bool, std::uint64_t> score_max;
  for (unsigned count = 0; count < kEvictionProbeCount; ++count) {
    Page& page = take_front(eviction_queue_);
    eviction_queue_.push_back(page);
    const std::uint64_t age = insertion_count_ - page.use_time;
    const bool is_over_quota = page.volume_page_count * volume_count_ > page_count_;
    const std::pair score{is_over_quota || age > kProtectedAgeMax, age * page.volume_page_count};
    if (!page.is_in_use() && score >= score_max) {
      victim = &page;
      score_max = score;
    }
  }
  if (victim != nullptr) remove(*victim);
}

// A page that is in use only leaves the table; make_space destroys it later.
void PageCache::remove(Page& page) {
  if (page.HashNode::is_linked()) page_table_.erase(page_table_.iterator_to(page));
  if (page.is_in_use()) return;
  used_bytes_ -= page.count_bytes();
  if (page.is_new) --new_page_count_;
  if (--page.volume_page_count == 0) --volume_count_;
  page_pool_.destroy(page);
  --page_count_;
}

}  // namespace keel::store
