#pragma once

#include <cstdint>
#include <span>

#include "common/base/bytes.h"
#include "common/io/poller.h"

namespace keel::io {

inline constexpr std::size_t kDeviceSegmentCountMax = 64;

// The submitter keeps the request, its segments and their bytes alive until on_completion, or until
// the device is destroyed.
class DeviceRequest {
 public:
  virtual ~DeviceRequest() = default;

  // Called from Device::poll, never from Device::submit. It may submit requests.
  virtual void on_completion(bool is_success) = 0;

  bool is_write = false;
  std::uint64_t offset_bytes = 0;  // A multiple of kBlockBytes.
  // Whole, block-aligned blocks in memory, transferred from or to consecutive device offsets.
  std::span<const MutableBytes> segments;
};

// The storage of one shard. Requests complete in any order, and any number may be outstanding.
// A write is durable when it completes. After a power loss, each 512-byte sector of a write that
// had not completed holds its old bytes, its new bytes or garbage. Unwritten space holds any bytes.
class Device : public Poller {
 public:
  // The request starts no later than the next poll.
  virtual void submit(DeviceRequest& request) = 0;

  // Requests must lie below this size. It never decreases, also across restarts.
  virtual std::uint64_t get_size_bytes() const = 0;
  // The size that the device can grow to. It follows the space of the underlying file system.
  virtual std::uint64_t get_size_limit_bytes() const = 0;
  // Starts to grow toward `size_bytes` in the background. The core is woken as the size rises.
  virtual void request_size(std::uint64_t size_bytes) = 0;
  // A write within the size waits, because its copy-on-write file system is full.
  virtual bool is_waiting_for_space() const { return false; }
  // A latency-sensitive device may grow more slowly, so that growth delays requests less.
  virtual void set_latency_sensitive(bool /*is_sensitive*/) {}
};

}  // namespace keel::io
