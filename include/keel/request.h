#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "keel/status.h"

namespace keel {

enum class Operation : std::uint8_t {
  kRead,
  // Durable on two nodes at completion, so there is no flush operation.
  kWrite,
  // Frees the range, which then reads as zeros. Any alignment is allowed.
  kTrim,
  // Describes which parts of the range are allocated.
  kBlockStatus,
};

// The longest read or write. Trim and block status may cover the whole volume.
inline constexpr std::uint64_t kTransferBytesMax = std::uint64_t{32} << 20;

struct Snapshot {
  std::string name;
  std::uint32_t id = 0;  // For Request::base_snapshot_id.
};

struct VolumeExtent {
  std::uint64_t length_bytes = 0;
  bool is_allocated = false;  // An unallocated extent reads as zeros.
  // Written since Request::base_snapshot_id, or trimmed where that snapshot may have data. With
  // that field set, is_allocated describes only the changed extents, and is false for the others.
  bool is_changed = false;

  bool operator==(const VolumeExtent&) const = default;
};

// One asynchronous request. The application derives from it, and keeps it and its data alive and
// unchanged from a successful submission until on_completion. Requests that overlap take effect in
// submission order. A write is atomic for each 4 KiB block, not as a whole.
class Request {
 public:
  virtual ~Request() = default;

  // Called from the polling thread, never from inside a submission. It may submit requests and
  // destroy this one.
  virtual void on_completion(Status status) = 0;

  // Returns the contiguous, non-empty part of the data that starts `data_offset_bytes` into the
  // request. Override it for data in several buffers, and set `data` to the first.
  virtual std::span<std::byte> get_data(std::uint64_t data_offset_bytes) const {
    return {data + data_offset_bytes, length_bytes - data_offset_bytes};
  }

  Operation operation = Operation::kRead;
  std::uint64_t offset_bytes = 0;
  std::uint64_t length_bytes = 0;
  // The destination of kRead or the source of kWrite, which does not modify it.
  std::byte* data = nullptr;
  // kBlockStatus: if not zero, the snapshot since which changes are reported.
  std::uint32_t base_snapshot_id = 0;
  // The result of kBlockStatus: consecutive extents that cover a non-empty prefix of the range.
  std::vector<VolumeExtent> extents;
};

}  // namespace keel
