#include "store/page_cache.h"

#include <algorithm>
#include <bit>

#include "base/checksum.h"

namespace keel::store {
namespace {

constexpr std::size_t kHashBucketCountMax = 1 << 22;
constexpr unsigned kEvictionProbeCountMax = 64;
constexpr unsigned kSecondChanceCountMax = 32;

}  // namespace

PageCache::PageCache(IoQueue& io_queue, BufferPool& buffer_pool, FailureLatch& failure_latch,
                     std::uint64_t capacity_bytes)
    : io_queue_(io_queue),
      buffer_pool_(buffer_pool),
      failure_latch_(failure_latch),
      capacity_(std::max<std::size_t>(capacity_bytes / kBlockBytes, 1)),
      hash_buckets_(std::bit_ceil(std::min(capacity_, kHashBucketCountMax))),
      page_table_(PageTable::bucket_traits(hash_buckets_.data(), hash_buckets_.size())) {}

PageCache::Pin PageCache::load(BlockPointer pointer) {
  if (const auto found = page_table_.find(pointer.address); found != page_table_.end()) {
    found->is_referenced = true;
    return Pin{*found};
  }
  Page& page = insert(pointer, buffer_pool_.allocate(1));
  if (pointer.address < io_queue_.get_block_count()) {
    io_queue_.add(page, IoKind::kMetadataRead, pointer.address, page.data.get_bytes());
    io_queue_.flush();
  } else {
    failure_latch_.report(make_damage("page address={} is beyond the device's block_count={}",
                                      pointer.address, io_queue_.get_block_count()));
  }
  return Pin{page};
}

void PageCache::verify(Page& page) {
  const std::uint32_t checksum = compute_checksum(page.data.get_bytes());
  page.is_loaded = checksum == page.pointer.checksum;
  if (!page.is_loaded) {
    failure_latch_.report(make_damage("the page at address={} has checksum={:#x}, expected {:#x}",
                                      page.pointer.address, checksum, page.pointer.checksum));
  }
}

BlockPointer PageCache::write(Address address, Buffer data) {
  evict(address);
  const BlockPointer pointer{address, compute_checksum(data.get_bytes())};
  Page& page = insert(pointer, std::move(data));
  page.is_loaded = true;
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
  unwritten_count_ -= write.pins.size();
  --write_request_count_;
  write_pool_.destroy(write);
}

void PageCache::evict(Address address) {
  if (const auto found = page_table_.find(address); found != page_table_.end()) remove(*found);
}

PageCache::Page& PageCache::insert(BlockPointer pointer, Buffer data) {
  make_room();
  Page& page = page_pool_.create(*this, pointer, std::move(data));
  page_table_.insert(page);
  eviction_queue_.push_back(page);
  ++page_count_;
  return page;
}

// Pinned pages may exceed the capacity; later calls evict the excess.
void PageCache::make_room() {
  for (unsigned probe_count = 0; page_count_ >= capacity_ && probe_count < kEvictionProbeCountMax;
       ++probe_count) {
    Page& page = take_front(eviction_queue_);
    eviction_queue_.push_back(page);
    const bool has_second_chance =
        std::exchange(page.is_referenced, false) && probe_count < kSecondChanceCountMax;
    if (!has_second_chance && page.pin_count == 0 && page.is_done()) remove(page);
  }
}

// A page that is in use only leaves the table; make_room destroys it later.
void PageCache::remove(Page& page) {
  if (page.HashNode::is_linked()) page_table_.erase(page_table_.iterator_to(page));
  if (page.pin_count > 0 || !page.is_done()) return;
  page_pool_.destroy(page);
  --page_count_;
}

}  // namespace keel::store
