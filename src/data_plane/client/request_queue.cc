#include "data_plane/client/request_queue.h"

#include <algorithm>

namespace keel::client {
namespace {

// A small conforming request passes at most this many queued requests,
constexpr std::size_t kOvertakenRequestCountMax = 128;
// and a large request issues a slice after this many have passed it.
constexpr std::uint32_t kOvertakeCountMax = 64;

}  // namespace

bool RequestQueue::record_slice(std::uint64_t length_bytes) {
  PendingRequest& pending = requests_.front();
  if (!is_small(pending.request)) overtake_count_ = 0;
  if (has_data(pending.request.operation)) unissued_bytes_ -= length_bytes;
  pending.issued_bytes += length_bytes;
  if (!pending.is_issued()) return false;
  requests_.pop_front();
  --request_count_;
  budgeted_count_ -= pending.is_budgeted() ? 1 : 0;
  return true;
}

// The p99 budget also covers the small requests of a volume that sends large ones.
void RequestQueue::overtake_large_request() {
  if (budgeted_count_ == 0 || is_small(requests_.front().request) ||
      overtake_count_ >= kOvertakeCountMax) {
    return;
  }
  std::size_t index = 0;
  for (PendingRequest& pending : requests_) {
    if (index++ > kOvertakenRequestCountMax) return;
    if (!pending.is_budgeted()) continue;
    if (move_to_front(pending)) ++overtake_count_;
    return;
  }
}

bool RequestQueue::overtake_writes() {
  const auto next = std::find_if(
      requests_.begin(), requests_.end(),
      [](const PendingRequest& pending) { return pending.request.operation != Operation::kWrite; });
  return next != requests_.end() && move_to_front(*next);
}

bool RequestQueue::move_to_front(PendingRequest& pending) {
  const Request& request = pending.request;
  const auto overlaps_request = [&](const PendingRequest& earlier) {
    return earlier.request.offset_bytes < request.offset_bytes + request.length_bytes &&
           request.offset_bytes < earlier.request.offset_bytes + earlier.request.length_bytes;
  };
  const auto position = requests_.iterator_to(pending);
  if (std::any_of(requests_.begin(), position, overlaps_request)) return false;
  requests_.splice(requests_.begin(), requests_, position);
  return true;
}

}  // namespace keel::client
