#pragma once

#include <cstdint>

#include "data_plane/qos/cost_model.h"

// What a shard's store costs once it is full. Admission books that from the start, because a
// reservation cannot be taken back. See journal/full-store-admission.md.

namespace keel::shard {

// A scrub pass is planned for this part of scrub_interval, which leaves time for outages.
inline constexpr int kScrubPlannedPercent = 80;

// Returns the blocks a second that the scrubber of `block_count` blocks reserves: its whole rate,
// up to 1/16 of the shard's reads.
std::uint64_t get_scrub_reservation_iops(std::uint64_t block_count, Duration scrub_interval,
                                         const qos::CostModel& model);

// The bounds of a shard's capacity while its store is empty.
struct ShardRates {
  std::uint64_t core_iops = 0;
  std::uint64_t write_iops = 0;  // See media::get_bookable_write_iops.
  qos::CostModel model;
};

struct FullStore {
  std::uint64_t capacity_block_count = 0;
  std::uint64_t map_cache_bytes_min = 0;
  std::uint64_t map_cache_bytes_max = 0;
  Duration scrub_interval{};
};

// Returns the capacity in IOPS that is left by the map misses and merges of uniformly scattered
// requests, and by the scrubber.
std::uint64_t estimate_full_store_iops(const ShardRates& rates, const FullStore& store);

}  // namespace keel::shard
