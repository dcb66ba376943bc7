#pragma once

#include <utility>
#include <vector>

#include "common/io/device.h"

namespace keel::media {

// Completes requests in the next poll, without transferring bytes.
struct InstantDevice : io::Device {
  void submit(io::DeviceRequest& request) override {
    write_count += request.is_write;
    requests.push_back(&request);
  }
  bool poll(TimePoint) override {
    if (is_stalled) return false;
    for (io::DeviceRequest* request : std::exchange(requests, {}))
      request->on_completion(is_healthy && request->offset_bytes >= bad_bytes);
    return false;
  }
  TimePoint get_next_deadline() const override { return kNever; }
  std::uint64_t get_size_bytes() const override { return 1 << 30; }
  std::uint64_t get_size_limit_bytes() const override { return get_size_bytes(); }
  void request_size(std::uint64_t) override {}

  std::vector<io::DeviceRequest*> requests;
  std::uint64_t write_count = 0;
  std::uint64_t bad_bytes = 0;  // Requests below this offset fail.
  bool is_stalled = false;
  bool is_healthy = true;
};

}  // namespace keel::media
