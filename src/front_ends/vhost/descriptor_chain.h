#pragma once

#include <absl/container/inlined_vector.h>

#include "front_ends/vhost/guest_memory.h"

namespace keel::vhost {

// A sequence of bytes that is scattered over a guest's memory.
class ScatterList {
 public:
  // Throws Error if the range is not in `memory`.
  void append(const GuestMemory& memory, std::uint64_t guest_address, std::uint64_t size_bytes);

  std::uint64_t get_size_bytes() const { return size_bytes_; }

  // Returns the contiguous bytes that start at `offset_bytes`, which must be below the size.
  MutableBytes get_bytes(std::uint64_t offset_bytes) const;
  // The range of both must be within the size.
  void read(std::uint64_t offset_bytes, MutableBytes destination) const;
  void write(std::uint64_t offset_bytes, Bytes source) const;

  // Calls GuestMemory::mark_dirty for the range.
  void mark_dirty(const GuestMemory& memory, std::uint64_t offset_bytes,
                  std::uint64_t size_bytes) const;

 private:
  struct Segment {
    std::uint64_t offset_bytes;  // In the list.
    std::uint64_t guest_address;
    MutableBytes bytes;
  };

  absl::InlinedVector<Segment, 2> segments_;
  std::uint64_t size_bytes_ = 0;
};

// The buffers of one request. It does not depend on the descriptors, which the guest may change.
struct DescriptorChain {
  // Twice what the device advertises. It also ends a chain that is a cycle.
  static constexpr std::size_t kDescriptorCountMax = 256;

  // Follows the chain that starts at index `head` of `table`. Throws Error if it is malformed.
  DescriptorChain(const GuestMemory& memory, Bytes table, std::uint16_t head);

  ScatterList readable;
  ScatterList writable;
  std::size_t descriptor_count = 0;
};

}  // namespace keel::vhost
