#include "front_ends/vhost/descriptor_chain.h"

#include <algorithm>

#include "front_ends/vhost/input_check.h"

namespace keel::vhost {

void ScatterList::append(const GuestMemory& memory, std::uint64_t guest_address,
                         std::uint64_t size_bytes) {
  while (size_bytes > 0) {
    const MutableBytes region = memory.translate(guest_address);
    check_input(!region.empty(), "a buffer includes address {:#x}, which is not in memory",
                guest_address);
    const MutableBytes bytes = region.first(std::min(region.size(), size_bytes));
    segments_.push_back({size_bytes_, guest_address, bytes});
    size_bytes_ += bytes.size();
    guest_address += bytes.size();
    size_bytes -= bytes.size();
  }
}

MutableBytes ScatterList::get_bytes(std::uint64_t offset_bytes) const {
  const Segment& segment =
      *std::prev(std::ranges::upper_bound(segments_, offset_bytes, {}, &Segment::offset_bytes));
  return segment.bytes.subspan(offset_bytes - segment.offset_bytes);
}

void ScatterList::read(std::uint64_t offset_bytes, MutableBytes destination) const {
  for (std::size_t copied_bytes = 0; copied_bytes < destination.size();) {
    const Bytes part = get_bytes(offset_bytes + copied_bytes);
    const std::size_t byte_count = std::min(part.size(), destination.size() - copied_bytes);
    copy_from_guest(&destination[copied_bytes], part.data(), byte_count);
    copied_bytes += byte_count;
  }
}

void ScatterList::write(std::uint64_t offset_bytes, Bytes source) const {
  for (const std::byte byte : source) get_bytes(offset_bytes++).front() = byte;
}

void ScatterList::mark_dirty(const GuestMemory& memory, std::uint64_t offset_bytes,
                             std::uint64_t size_bytes) const {
  if (!memory.is_logging()) return;
  for (const Segment& segment : segments_) {
    const std::uint64_t start = std::max(offset_bytes, segment.offset_bytes);
    const std::uint64_t end =
        std::min(offset_bytes + size_bytes, segment.offset_bytes + segment.bytes.size());
    if (start < end)
      memory.mark_dirty(segment.guest_address + (start - segment.offset_bytes), end - start);
  }
}

DescriptorChain::DescriptorChain(const GuestMemory& memory, Bytes table, std::uint16_t head) {
  bool is_indirect = false;
  for (std::size_t index = head;;) {
    check_input(++descriptor_count <= kDescriptorCountMax, "a chain has more than {} descriptors",
                kDescriptorCountMax);
    check_input(index < table.size() / sizeof(vring_desc),
                "descriptor index {} exceeds a table of {} bytes", index, table.size());
    vring_desc descriptor;
    copy_from_guest(&descriptor, &table[index * sizeof(descriptor)], sizeof(descriptor));

    if ((descriptor.flags & VRING_DESC_F_INDIRECT) != 0) {
      check_input(!std::exchange(is_indirect, true), "an indirect table refers to another");
      table = memory.translate(descriptor.addr);
      check_input(descriptor.len <= table.size(),
                  "an indirect table of {} bytes at address {:#x} is not in one memory region",
                  descriptor.len, descriptor.addr);
      table = table.first(descriptor.len);
      index = 0;
      continue;
    }
    ScatterList& list = (descriptor.flags & VRING_DESC_F_WRITE) != 0 ? writable : readable;
    list.append(memory, descriptor.addr, descriptor.len);
    if ((descriptor.flags & VRING_DESC_F_NEXT) == 0) return;
    index = descriptor.next;
  }
}

}  // namespace keel::vhost
