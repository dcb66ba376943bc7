#include "data_plane/store/page_cache.h"

#include <algorithm>
#include <bit>

#include "common/base/checksum.h"

namespace keel::store {
namespace {

constexpr std::size_t kHashBucketCountMax = 1 << 22;
// A scan keeps about one page in this many, or its quota if that is more.
constexpr unsigned kEvictionProbeCount = 8;
// In insertions: a few seconds of the fastest scan.
constexpr std::uint64_t kProtectedAgeMax = 1 << 18;
// A checkpoint discards a map page that it cannot load, so wrong bytes must be confirmed.
constexpr unsigned kReadAttemptCount = 3;

}  // namespace

PageCache::PageCache(IoQueue& io_queue, BufferPool& buffer_pool, FailureLatch& failure_latch,
                     std::uint64_t capacity_bytes)
    : io_queue_(io_queue),
      buffer_pool_(buffer_pool),
      failure_latch_(failure_latch),
      capacity_(std::max<std::size_t>(capacity_bytes / (kBlockBytes + sizeof(Page)), 1)),
      hash_buckets_(std::bit_ceil(std::min(capacity_, kHashBucketCountMax))),
      page_table_(PageTable::bucket_traits(hash_buckets_.data(), hash_buckets_.size())) {}

PageCache::Pin PageCache::load(BlockPointer pointer, VolumeId volume_id, PageState loading_state) {
  if (const auto found = page_table_.find(pointer.address); found != page_table_.end()) {
    found->use_time = insertion_count_;
    return Pin{*found};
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

void PageCache::start_verification(const Pin& pin) {
  Page& page = *pin.page_;
  if (page.state != PageState::kStored) return;
  page.device_copy = buffer_pool_.allocate(1);
  start_transfer(page, PageState::kVerifying);
}

void PageCache::start_transfer(Page& page, PageState state) {
  page.state = state;
  IoKind kind = IoKind::kDataRead;
  if (state == PageState::kLoadingCheckpointPage) kind = IoKind::kMetadataRead;
  if (state == PageState::kRewriting) kind = IoKind::kWrite;
  const Buffer& buffer = state == PageState::kVerifying ? page.device_copy : page.data;
  io_queue_.add(page, kind, page.pointer.address, buffer.get_bytes());
  io_queue_.flush();
}

void PageCache::finish_transfer(Page& page) {
  if (page.state < PageState::kCorrupt) return finish_load(page);
  if (page.state == PageState::kVerifying &&
      compute_checksum(std::exchange(page.device_copy, {}).get_bytes()) != page.pointer.checksum) {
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

BlockPointer PageCache::write(Address address, Buffer data, VolumeId volume_id) {
  evict(address);
  const BlockPointer pointer{address, compute_checksum(data.get_bytes())};
  Page& page = insert(pointer, std::move(data), volume_id);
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
  // Pinned pages may exceed the capacity. The second eviction removes that excess over time.
  for (unsigned count = 0; count < 2 && page_count_ >= capacity_; ++count) evict_one_page();
  Page& page =
      page_pool_.create(*this, pointer, std::move(data),
                        volume_page_counts_[to_integer(volume_id) % volume_page_counts_.size()]);
  page_table_.insert(page);
  eviction_queue_.push_back(page);
  if (page.volume_page_count++ == 0) ++volume_count_;
  ++page_count_;
  ++insertion_count_;
  return page;
}

void PageCache::evict_one_page() {
  Page* victim = nullptr;
  std::pair<bool, std::uint64_t> score_max;
  for (unsigned count = 0; count < kEvictionProbeCount; ++count) {
    Page& page = take_front(eviction_queue_);
    eviction_queue_.push_back(page);
    const std::uint64_t age = insertion_count_ - page.use_time;
    const bool is_over_quota = page.volume_page_count * volume_count_ > capacity_;
    const std::pair score{is_over_quota || age > kProtectedAgeMax, age * page.volume_page_count};
    if (page.pin_count == 0 && page.is_done() && score >= score_max) {
      victim = &page;
      score_max = score;
    }
  }
  if (victim != nullptr) remove(*victim);
}

// A page that is in use only leaves the table; evict_one_page destroys it later.
void PageCache::remove(Page& page) {
  if (page.HashNode::is_linked()) page_table_.erase(page_table_.iterator_to(page));
  if (page.pin_count > 0 || !page.is_done()) return;
  if (--page.volume_page_count == 0) --volume_count_;
  page_pool_.destroy(page);
  --page_count_;
}

}  // namespace keel::store
