#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <vector>

#include "common/base/assert.h"
#include "common/io/device.h"

namespace keel::request_path {

// A device with the latencies of the `nvme` profile, whose copies stand for DMA: they take place in
// transfer_due_requests, which the benchmark does not measure.
class MemoryDevice final : public io::Device {
 public:
  static constexpr Duration kReadLatency = 80us;
  static constexpr Duration kWriteLatency = 20us;

  explicit MemoryDevice(const TimePoint& now)
      : now_(now),
        data_(static_cast<std::byte*>(mmap(nullptr, kSizeBytes, PROT_READ | PROT_WRITE,
                                           MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))) {
    KEEL_ASSERT(data_ != MAP_FAILED);
    madvise(data_, kSizeBytes, MADV_HUGEPAGE);
  }
  MemoryDevice(const MemoryDevice&) = delete;
  MemoryDevice& operator=(const MemoryDevice&) = delete;
  ~MemoryDevice() override { munmap(data_, kSizeBytes); }

  void transfer_due_requests() {
    std::erase_if(pending_, [this](const PendingRequest& pending) {
      if (pending.end_time > now_) return false;
      std::byte* position = data_ + pending.request->offset_bytes;
      for (const MutableBytes segment : pending.request->segments) {
        pending.request->is_write ? std::copy_n(segment.data(), segment.size(), position)
                                  : std::copy_n(position, segment.size(), segment.data());
        position += segment.size();
      }
      transferred_.push_back(pending.request);
      return true;
    });
  }

  void submit(io::DeviceRequest& request) override {
    pending_.push_back({&request, now_ + (request.is_write ? kWriteLatency : kReadLatency)});
  }
  bool poll(TimePoint /*now*/) override {
    for (io::DeviceRequest* request : transferred_) request->on_completion(true);
    const bool has_worked = !transferred_.empty();
    transferred_.clear();
    return has_worked;
  }
  TimePoint get_next_deadline() const override {
    TimePoint deadline = kNever;
    for (const PendingRequest& pending : pending_) deadline = std::min(deadline, pending.end_time);
    return deadline;
  }
  std::uint64_t get_size_bytes() const override { return kSizeBytes; }
  std::uint64_t get_size_limit_bytes() const override { return kSizeBytes; }
  void request_size(std::uint64_t /*size_bytes*/) override {}

 private:
  static constexpr std::uint64_t kSizeBytes = std::uint64_t{4} << 30;

  struct PendingRequest {
    io::DeviceRequest* request;
    TimePoint end_time;
  };

  const TimePoint& now_;
  std::byte* const data_;
  std::vector<PendingRequest> pending_;
  std::vector<io::DeviceRequest*> transferred_;
};

}  // namespace keel::request_path
