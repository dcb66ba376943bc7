#include "front_ends/vhost/guest_memory.h"

namespace keel::vhost {

void GuestMemory::mark_dirty(std::uint64_t guest_address, std::uint64_t size_bytes) const {
  constexpr std::uint64_t kPageBytes = 4096;
  if (!is_logging_ || size_bytes == 0) return;
  const MutableBytes log = dirty_log_.get_bytes();
  const std::uint64_t last_page = (guest_address + size_bytes - 1) / kPageBytes;
  for (auto page = guest_address / kPageBytes; page <= last_page && page / 8 < log.size(); ++page) {
    std::atomic_ref{reinterpret_cast<std::uint8_t&>(log[page / 8])}.fetch_or(1U << (page % 8));
  }
}

}  // namespace keel::vhost
