#pragma once

#include <array>
#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "common/base/prefetch.h"
#include "front_ends/vhost/shared_memory.h"
#include "keel/request.h"

namespace keel::vhost {

// The memory of a FrontEnd's guest. An address is an offset in its file. Thread-safe.
class DriverMemory {
 public:
  static constexpr std::uint64_t kSizeBytes = std::uint64_t{1} << 30;

  const reactor::FileDescriptor& get_file() const { return file_; }

  // The result is aligned to its size. Throws Error if the memory is exhausted.
  std::uint64_t allocate(std::size_t size_bytes);
  void release(std::uint64_t address, std::size_t size_bytes);

  // Returns nothing unless `pointer` is in this memory.
  std::optional<std::uint64_t> find_address(const std::byte* pointer) const;
  template <typename T = std::byte>
  T* get_pointer(std::uint64_t address) const {
    return reinterpret_cast<T*>(&mapping_.get_bytes()[address]);
  }

 private:
  reactor::FileDescriptor file_ = create_memory_file("keel-guest", kSizeBytes);
  Mapping mapping_{file_, {kSizeBytes}};
  std::mutex mutex_;
  std::uint64_t used_bytes_ = 1;  // Address 0 means that a ring is not set up.
  std::array<std::vector<std::uint64_t>, 64> free_lists_;  // By the logarithm of the size.
};

// The guest's side of a split virtqueue. Like Linux's virtio-blk driver, it gives each request an
// indirect table, and kicks once for a batch unless the device has disabled kicks. It copies
// the data of a request to or from the shared memory, unless it is there already.
class alignas(kCacheLineBytes) DriverQueue {
 public:
  DriverQueue(DriverMemory& memory, std::uint16_t size);

  vhost_vring_addr get_addresses(std::uint32_t queue_index) const;
  const reactor::FileDescriptor& get_kick_event() const { return kick_event_; }
  const reactor::FileDescriptor& get_call_event() const { return call_event_; }
  std::uint16_t load_used_index() const { return std::atomic_ref{used_.idx}.load(); }

  // A trim is a write of zeros that may unmap. While the ring is full, requests wait here.
  void submit(Request& request);
  // Tells the device of the requests since the last call.
  void kick();
  // Returns whether there were any. A device's error becomes kUnavailable.
  bool run_completions();
  bool is_idle() const { return free_heads_.size() == size_; }
  // They are enabled initially. A completion may precede the change, so poll after enabling them.
  void set_interrupts_enabled(bool is_enabled);

  std::size_t segment_bytes = 256 << 10;  // The data of a request is split at this size.

 private:
  // The start of an allocation that the indirect table follows.
  struct alignas(vring_desc) Command {
    virtio_blk_outhdr header;
    virtio_blk_discard_write_zeroes range;
    std::uint8_t status;
  };
  // It keeps its command's allocation for the next request.
  struct Slot {
    Request* request = nullptr;
    std::uint64_t command_address = 0;
    std::size_t command_bytes = 0;
    std::uint64_t data_address = 0;
  };

  void start_request(Request& request);
  void finish_request(std::uint16_t head);

  DriverMemory& memory_;
  const std::uint16_t size_;
  const std::uint64_t table_address_;
  const std::uint64_t available_address_;
  const std::uint64_t used_address_;
  vring_avail& available_ = *memory_.get_pointer<vring_avail>(available_address_);
  vring_used& used_ = *memory_.get_pointer<vring_used>(used_address_);
  reactor::FileDescriptor kick_event_;
  reactor::FileDescriptor call_event_;

  std::vector<Slot> slots_;  // By head.
  std::vector<std::uint16_t> free_heads_;
  std::deque<Request*> waiting_requests_;
  std::uint16_t available_index_ = 0;
  std::uint16_t kicked_index_ = 0;
  std::uint16_t used_index_ = 0;
};

}  // namespace keel::vhost
