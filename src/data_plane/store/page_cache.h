#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/container/static_vector.hpp>
#include <deque>
#include <memory>
#include <optional>

#include "common/base/buffer_pool.h"
#include "data_plane/store/admitted_pages.h"
#include "data_plane/store/io_queue.h"

namespace keel::store {

// Caches metadata pages by address. A page never changes once it has an address, so the cache has
// no dirty state: it can evict any page that is not pinned or being transferred.
//
// A page is first *open*: it has a buffer, and can be pinned. After a few hundred further ones, it
// is either dropped, or *admitted* and kept as a CompactPage. A full cache admits only a sample of
// the pages of a volume near its quota, so the pages that it keeps are the frequently used ones.
class PageCache {
  struct Page;

  enum class PageState : std::uint8_t {
    kLoadingCheckpointPage,
    kLoadingMapPage,
    kCorrupt,
    // In the remaining states, the page's data is valid.
    kUnwritten,
    kStored,
    kVerifying,
    kRewriting,
  };

 public:
  // Keeps a page in memory.
  class Pin {
   public:
    Pin() = default;
    Pin(Pin&& other) noexcept : page_(std::exchange(other.page_, nullptr)) {}
    Pin& operator=(Pin&& other) noexcept {
      std::swap(page_, other.page_);
      return *this;
    }
    ~Pin() {
      if (page_ != nullptr) --page_->pin_count;
    }

    bool has_page() const { return page_ != nullptr; }
    // A map page that is neither loading nor loaded is corrupt or unreadable.
    bool is_loading() const { return page_->state < PageState::kCorrupt; }
    bool is_loaded() const { return page_->state > PageState::kCorrupt; }
    // The page is not loaded because of a read error that may be temporary.
    bool has_temporary_error() const {
      return page_->state == PageState::kCorrupt && page_->has_temporary_error();
    }
    bool is_verifying() const { return page_->state >= PageState::kVerifying; }
    bool is_admitted() const { return page_->is_admitted; }
    // Has the page admitted, because it will be used once more.
    void request_admission() const { page_->needs_admission = true; }
    // Both require is_loaded().
    Bytes get_bytes() const { return page_->data.get_bytes(); }
    template <typename T>
    const T& get() const {
      return *reinterpret_cast<const T*>(get_bytes().data());
    }

   private:
    friend class PageCache;

    explicit Pin(Page& page) : page_(&page) { ++page.pin_count; }

    Page* page_ = nullptr;
  };

  // The capacity can rise up to `capacity_bytes_max`.
  PageCache(IoQueue& io_queue, BufferPool& buffer_pool, Arena& arena, FailureLatch& failure_latch,
            std::uint64_t capacity_bytes, std::uint64_t capacity_bytes_max);

  // In pages that are not compact.
  std::size_t get_capacity() const {
    return std::max<std::size_t>(capacity_bytes_ / kFullPageBytes, 1);
  }
  // Keeps the capacity within the constructor's bounds.
  void resize(std::uint64_t capacity_bytes) {
    capacity_bytes_ = std::clamp(capacity_bytes, capacity_bytes_min_, capacity_bytes_max_);
  }

  std::uint64_t get_admitted_bytes() const { return admitted_pages_.get_used_bytes(); }
  std::uint64_t get_corrupt_page_count() const { return corrupt_page_count_; }

  // Both return the page, and start to read it unless it is cached. A checkpoint page that is
  // corrupt or unreadable fails the store.
  Pin load_map_page(BlockPointer pointer, VolumeId volume_id) {
    return load(pointer, volume_id, PageState::kLoadingMapPage);
  }
  Pin load_checkpoint_page(BlockPointer pointer) {
    return load(pointer, VolumeId{}, PageState::kLoadingCheckpointPage);
  }
  // Returns entry `index` of a map page, if that is loaded.
  std::optional<MapEntry> find_entry(Address address, unsigned index);
  // Starts to load what find_entry needs first into the CPU's cache.
  void prefetch_page(Address address) const { admitted_pages_.prefetch_slot(address); }
  bool is_admitted(Address address) const { return admitted_pages_.contains(address); }
  bool contains(Address address) const {
    return open_pages_.contains(address) || admitted_pages_.contains(address);
  }
  // Reads a cached page from the device, and writes it again if that copy is corrupt. The caller
  // keeps the address from being reused while pin.is_verifying().
  void start_verification(const Pin& pin);
  // Caches `data`, one block, and queues it for writing to `address`.
  BlockPointer write(Address address, Buffer data, VolumeId volume_id = {},
                     bool is_admitted = false);
  void evict(Address address);

  // Submits queued pages in small requests, of which `pace` times a few may be outstanding.
  void submit_writes(unsigned pace);
  bool is_write_queue_full() const { return unwritten_count_ >= kUnwrittenCountMax; }
  bool has_unwritten_pages() const { return unwritten_count_ > 0; }
  bool is_unwritten(Address address) const;
  std::uint64_t get_submitted_page_count() const { return submitted_page_count_; }

 private:
  static constexpr std::size_t kUnwrittenCountMax = 48;
  static constexpr std::size_t kWriteRequestCountPerPace = 4;
  static constexpr std::size_t kWritePageCountMax = 8;
  static constexpr std::size_t kFullPageBytes = kBlockBytes + 176;  // With its Page.

  struct Page : Transfer, ListNode<> {
    Page(PageCache& owner, BlockPointer page_pointer, Buffer page_data, VolumeId owner_volume_id)
        : pointer(page_pointer),
          volume_id(owner_volume_id),
          data(std::move(page_data)),
          cache(owner) {}
    void on_done() override { cache.finish_transfer(*this); }
    bool is_in_use() const { return pin_count > 0 || !is_done(); }

    BlockPointer pointer;
    VolumeId volume_id;
    std::uint32_t pin_count = 0;
    PageState state = PageState::kUnwritten;
    std::uint8_t failed_read_count = 0;
    bool is_removed : 1 = false;  // From open_pages_, while it was in use.
    bool is_admitted : 1 = false;
    bool needs_admission : 1 = false;
    Buffer data;
    std::unique_ptr<Buffer> device_copy;  // In state kVerifying.
    PageCache& cache;
  };

  struct PageWrite : Transfer {
    explicit PageWrite(PageCache& owner) : cache(owner) {}
    void on_done() override { cache.finish_write(*this); }

    PageCache& cache;
    boost::container::static_vector<Pin, kWritePageCountMax> pins;
  };

  Pin load(BlockPointer pointer, VolumeId volume_id, PageState loading_state);
  Page& insert(BlockPointer pointer, Buffer data, VolumeId volume_id);
  std::uint64_t count_used_bytes() const {
    return open_page_count_ * kFullPageBytes + admitted_pages_.get_used_bytes();
  }
  void make_space();
  void age_page(Page& page);
  bool should_admit(const Page& page);
  void remove(Page& page);
  void start_transfer(Page& page, PageState state);
  void finish_transfer(Page& page);
  void finish_load(Page& page);
  void finish_write(PageWrite& write);

  IoQueue& io_queue_;
  BufferPool& buffer_pool_;
  FailureLatch& failure_latch_;
  std::uint64_t capacity_bytes_min_;
  std::uint64_t capacity_bytes_max_;
  std::uint64_t capacity_bytes_;
  ObjectPool<Page> page_pool_;
  absl::flat_hash_map<Address, Page*> open_pages_;
  IntrusiveList<Page> aging_queue_;  // The open pages, also the removed ones. The oldest first.
  std::size_t open_page_count_ = 0;  // In aging_queue_.
  AdmittedPages admitted_pages_;     // An open page may be here too.
  std::uint32_t sample_state_ = 0;
  ObjectPool<PageWrite> write_pool_;
  std::deque<Pin> write_queue_;
  std::size_t write_request_count_ = 0;
  std::size_t unwritten_count_ = 0;
  std::uint64_t submitted_page_count_ = 0;
  std::uint64_t corrupt_page_count_ = 0;
};

}  // namespace keel::store
