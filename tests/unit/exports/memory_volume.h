#pragma once

#include <algorithm>
#include <deque>
#include <limits>
#include <vector>

#include "common/base/assert.h"
#include "common/base/geometry.h"
#include "common/io/poller.h"
#include "data_plane/client/request_data.h"
#include "front_ends/exports/volume.h"

namespace keel::exports {

// A volume in memory that completes its requests when it is polled, and checks the server's side of
// the Volume contract.
class MemoryVolume : public Volume, public io::Poller {
 public:
  explicit MemoryVolume(std::size_t size_bytes)
      : bytes(size_bytes), allocated_blocks_(divide_rounding_up(size_bytes, kBlockBytes)) {}

  std::uint64_t get_size_bytes() const override { return bytes.size(); }
  bool is_size_current() const override { return has_lease; }
  bool is_size_recorded() const override { return has_recorded_size; }
  bool has_handed_over() const override { return is_handed_over; }
  bool allows_stale_memory() const override { return is_stale_memory_allowed; }
  bool is_read_only() const override { return !base_snapshots.empty(); }
  std::span<const Snapshot> get_base_snapshots() const override { return base_snapshots; }
  bool is_fenced() const override { return completion_code == StatusCode::kFenced; }

  Status submit(Request& request) override {
    if (!has_lease) return {StatusCode::kBusy, 1ms};
    KEEL_ASSERT(request.length_bytes > 0 && request.offset_bytes < bytes.size());
    KEEL_ASSERT(request.length_bytes <= bytes.size() - request.offset_bytes);
    KEEL_ASSERT(request.data == nullptr || request.length_bytes <= kTransferBytesMax ||
                request.operation == Operation::kBlockStatus);
    if (is_fenced()) return {StatusCode::kFenced};
    if (requests.size() >= request_count_max) return {StatusCode::kBusy, 1ms};
    requests.push_back(&request);
    ++submission_count;
    return {};
  }

  void resize(std::size_t size_bytes) {
    bytes.resize(size_bytes);
    allocated_blocks_.resize(divide_rounding_up(size_bytes, kBlockBytes));
  }

  bool poll(TimePoint /*now*/) override {
    const std::size_t request_count = is_paused ? 0 : requests.size();
    for (std::size_t index = 0; index < request_count; ++index) {
      Request& request = *requests.front();
      requests.pop_front();
      if (completion_code == StatusCode::kOk) execute_request(request);
      request.on_completion({completion_code});
    }
    return request_count > 0;
  }

  TimePoint get_next_deadline() const override {
    return is_paused || requests.empty() ? kNever : kImmediately;
  }

  std::vector<std::byte> bytes;
  std::deque<Request*> requests;  // Incomplete.
  std::size_t submission_count = 0;

  std::size_t request_count_max = std::numeric_limits<std::size_t>::max();
  // Makes it a snapshot. A block has changed since a base if the base's id divides its index.
  std::vector<Snapshot> base_snapshots;
  bool is_paused = false;
  bool has_lease = true;
  bool is_handed_over = false;
  bool is_stale_memory_allowed = false;
  bool has_recorded_size = true;
  StatusCode completion_code = StatusCode::kOk;

 private:
  void execute_request(Request& request) {
    std::byte* const range = &bytes[request.offset_bytes];
    const std::uint64_t end = request.offset_bytes + request.length_bytes;
    switch (request.operation) {
      case Operation::kRead:
        client::scatter_request_data(request, request.offset_bytes, {range, request.length_bytes});
        break;
      case Operation::kWrite:
        client::gather_request_data(request, request.offset_bytes, {range, request.length_bytes});
        mark_blocks(request.offset_bytes / kBlockBytes, divide_rounding_up(end, kBlockBytes), true);
        break;
      case Operation::kTrim:
        std::fill_n(range, request.length_bytes, std::byte{});
        mark_blocks(divide_rounding_up(request.offset_bytes, kBlockBytes), end / kBlockBytes,
                    false);
        break;
      case Operation::kBlockStatus:
        request.extents = list_extents(request.offset_bytes, end, request.base_snapshot_id);
        break;
    }
  }

  void mark_blocks(std::uint64_t first_block, std::uint64_t end_block, bool is_allocated) {
    for (auto block = first_block; block < end_block; ++block) {
      allocated_blocks_[block] = is_allocated;
    }
  }

  std::vector<VolumeExtent> list_extents(std::uint64_t offset, std::uint64_t end,
                                         std::uint32_t base_snapshot_id) const {
    std::vector<VolumeExtent> extents;
    while (offset < end) {
      const bool is_allocated = allocated_blocks_[offset / kBlockBytes];
      const std::uint64_t length = std::min(kBlockBytes - offset % kBlockBytes, end - offset);
      const bool is_changed = base_snapshot_id != 0 && offset / kBlockBytes % base_snapshot_id == 0;
      if (extents.empty() || extents.back().is_allocated != is_allocated ||
          extents.back().is_changed != is_changed) {
        extents.push_back({0, is_allocated, is_changed});
      }
      extents.back().length_bytes += length;
      offset += length;
    }
    return extents;
  }

  std::vector<bool> allocated_blocks_;
};

}  // namespace keel::exports
