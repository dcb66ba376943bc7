#include "data_plane/store/page_cache.h"

#include <algorithm>

#include "common/base/checksum.h"
#include "data_plane/store/map_page.h"

namespace keel::store {
namespace {

// A checkpoint discards a map page that it cannot load, so wrong bytes must be confirmed.
constexpr unsigned kReadAttemptCount = 3;
// Their buffers stay in the CPU's cache.
constexpr std::size_t kOpenPageCountMax = 256;
constexpr std::uint32_t kAdmissionPeriod = 8;

}  // namespace

PageCache::PageCache(IoQueue& io_queue, BufferPool& buffer_pool, Arena& arena,
                     FailureLatch& failure_latch, std::uint64_t capacity_bytes,
                     std::uint64_t capacity_bytes_max)
    : io_queue_(io_queue),
      buffer_pool_(buffer_pool),
      failure_latch_(failure_latch),
      capacity_bytes_min_(capacity_bytes),
      capacity_bytes_max_(std::max(capacity_bytes, capacity_bytes_max)),
      capacity_bytes_(capacity_bytes),
      admitted_pages_(arena, capacity_bytes_max_) {}

PageCache::Pin PageCache::load(BlockPointer pointer, VolumeId volume_id, PageState loading_state) {
  if (const auto found = open_pages_.find(pointer.address); found != open_pages_.end())
    return Pin{*found->second};
  Buffer data = buffer_pool_.allocate(1);
  const bool is_admitted = admitted_pages_.copy_page(pointer.address, get_page<LeafPage>(data));
  Page& page = insert(pointer, std::move(data), volume_id);
  if (is_admitted) {
    page.state = PageState::kStored;
    page.is_admitted = true;
  } else if (pointer.address < io_queue_.get_block_count()) {
    start_transfer(page, loading_state);
  } else {
    page.state = loading_state;
    failure_latch_.report(make_damage("page address={} is beyond the device's block_count={}",
                                      pointer.address, io_queue_.get_block_count()));
  }
  return Pin{page};
}

std::optional<MapEntry> PageCache::find_entry(Address address, unsigned index) {
  if (const std::optional<MapEntry> entry = admitted_pages_.find_entry(address, index))
    return entry;
  const auto found = open_pages_.find(address);
  if (found == open_pages_.end() || found->second->state <= PageState::kCorrupt)
    return std::nullopt;
  return get_page<LeafPage>(found->second->data).entries[index];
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
  } else if (page.pin_count == 0 && page.is_removed) {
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
  const auto found = open_pages_.find(address);
  return found != open_pages_.end() && found->second->state == PageState::kUnwritten;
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
    submitted_page_count_ += write.pins.size();
  }
}

void PageCache::finish_write(PageWrite& write) {
  for (const Pin& pin : write.pins) pin.page_->state = PageState::kStored;
  unwritten_count_ -= write.pins.size();
  --write_request_count_;
  write_pool_.destroy(write);
}

void PageCache::evict(Address address) {
  if (const auto found = open_pages_.find(address); found != open_pages_.end())
    remove(*found->second);
  admitted_pages_.remove_page(address);
}

PageCache::Page& PageCache::insert(BlockPointer pointer, Buffer data, VolumeId volume_id) {
  make_space();
  Page& page = page_pool_.create(*this, pointer, std::move(data), volume_id);
  open_pages_.emplace(pointer.address, &page);
  aging_queue_.push_back(page);
  ++open_page_count_;
  admitted_pages_.advance_time();
  return page;
}

// Pinned pages may exceed either bound. The second step of each loop removes that excess over time.
void PageCache::make_space() {
  const std::size_t open_page_count_max = std::min(get_capacity() / 8, kOpenPageCountMax);
  for (unsigned count = 0; count < 2 && open_page_count_ > open_page_count_max; ++count)
    age_page(aging_queue_.front());
  for (unsigned count = 0; count < 2 && count_used_bytes() + kFullPageBytes > capacity_bytes_;
       ++count)
    admitted_pages_.evict_one_page();
}

void PageCache::age_page(Page& page) {
  if (page.is_in_use()) return aging_queue_.push_back(take_front(aging_queue_));
  if (should_admit(page))
    admitted_pages_.add_page(page.pointer.address, get_page<LeafPage>(page.data), page.volume_id);
  remove(page);
}

bool PageCache::should_admit(const Page& page) {
  if (page.is_removed || page.state != PageState::kStored) return false;
  if (page.is_admitted || page.needs_admission ||
      count_used_bytes() + AdmittedPages::kCompactPageBytes <= capacity_bytes_ ||
      admitted_pages_.is_below_quota(page.volume_id)) {
    return true;
  }
  // A linear congruential generator, because a fixed period could match that of a workload.
  sample_state_ = sample_state_ * 1664525 + 1013904223;
  return sample_state_ < UINT32_MAX / kAdmissionPeriod;
}

// A page that is in use only leaves the table; make_space destroys it later.
void PageCache::remove(Page& page) {
  if (!page.is_removed) open_pages_.erase(page.pointer.address);
  page.is_removed = true;
  if (page.is_in_use()) return;
  page_pool_.destroy(page);
  --open_page_count_;
}

}  // namespace keel::store
