#pragma once

#include "common/base/geometry.h"
#include "keel/request.h"
#include "tools/bench/load/sliding_window.h"

namespace keel::bench {

// The completions of a volume, in the units of its IOPS cap, its bandwidth cap and its reservation.
struct CompletionWindows {
  explicit CompletionWindows(TimePoint start = {}) : requests(start), bytes(start), blocks(start) {}

  void record_completion(TimePoint time, const Request& request) {
    requests.record_completion(time);
    bytes.record_completion(time, get_transfer_bytes(request));
    blocks.record_completion(time, divide_rounding_up(request.length_bytes, kBlockBytes));
  }
  void advance(TimePoint time) {
    for (SlidingWindow* window : {&requests, &bytes, &blocks}) window->advance(time);
  }
  void record_idle_until(TimePoint time) {
    for (SlidingWindow* window : {&requests, &bytes, &blocks}) window->record_idle_until(time);
  }

  static std::uint64_t get_transfer_bytes(const Request& request) {
    const bool has_data =
        request.operation == Operation::kRead || request.operation == Operation::kWrite;
    return has_data ? request.length_bytes : 0;
  }

  SlidingWindow requests;
  SlidingWindow bytes;
  SlidingWindow blocks;
};

}  // namespace keel::bench
