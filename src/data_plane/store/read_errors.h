#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "data_plane/store/device_health.h"
#include "data_plane/store/format.h"

namespace keel::store {

// Tells a bad sector from a read error that may be temporary, by how long a block has failed.
class ReadErrors {
 public:
  explicit ReadErrors(Duration timeout) : timeout_(timeout), health_(timeout) {}

  bool has_failing_device() const { return health_.is_failing(); }

  // Records a failed read of `address`. Returns false once its reads have failed for the timeout.
  bool record_failure(Address address, TimePoint start_time, TimePoint now) {
    const bool is_new = !entries_.contains(address);
    if (is_new) health_.record_unreadable_block(now);
    const bool is_full = is_new && entries_.size() >= kEntryCountMax;
    Entry& entry =
        entries_.try_emplace(is_full ? kOverflowAddress : address, Entry{now}).first->second;
    // Two failures that are far apart do not show that the block failed in between.
    entry.failed_time += std::min(now - std::exchange(entry.last_time, now), timeout_ / 4);
    entry.is_slow = now - start_time >= kSlowFailureLatency;
    const bool is_temporary = entry.failed_time < timeout_;
    entry.next_read_time = now + (is_temporary ? timeout_ / 4 : 4 * timeout_);
    return is_temporary;
  }

  // A read that is slow to fail can stop the whole device, and any number of layers may share its
  // block. So such a block is read only once in a quarter of the timeout. Once its error is final,
  // the interval must also exceed the time in which a repair reads a whole batch of such blocks.
  bool has_slow_block(Address address, std::uint32_t block_count) const {
    for (std::uint32_t index = 0; index < block_count && !entries_.empty(); ++index) {
      const auto entry = entries_.find(address + index);
      if (entry != entries_.end() && entry->second.is_slow) return true;
    }
    return false;
  }
  // Returns false if the read of `address` must instead fail like the previous one.
  bool admit_read(Address address, TimePoint now) {
    if (!has_slow_block(address, 1)) return true;
    Entry& entry = entries_.at(address);
    if (now < entry.next_read_time) return false;
    entry.next_read_time = now + timeout_;  // Until this read fails.
    return true;
  }
  bool is_temporary(Address address) const {
    const auto entry = entries_.find(address);
    return entry == entries_.end() || entry->second.failed_time < timeout_;
  }

  // Records a failed read whose probes failed too, although other reads succeed.
  void record_failed_probe(TimePoint now) { health_.record_unreadable_block(now); }

  // Records a successful read or write of `block_count` blocks from `address`.
  void record_success(Address address, std::uint32_t block_count) {
    for (std::uint32_t index = 0; index < block_count && !entries_.empty(); ++index) {
      if (entries_.erase(address + index) > 0) entries_.erase(kOverflowAddress);
    }
  }

 private:
  // Any further blocks share the entry of kOverflowAddress.
  static constexpr std::size_t kEntryCountMax = 65536;
  static constexpr Address kOverflowAddress = UINT32_MAX;
  static constexpr Duration kSlowFailureLatency = 100ms;

  struct Entry {
    TimePoint last_time;
    Duration failed_time{};
    bool is_slow = false;
    TimePoint next_read_time{};  // If is_slow.
  };

  Duration timeout_;
  DeviceHealth health_;
  absl::flat_hash_map<Address, Entry> entries_;
};

}  // namespace keel::store
