#pragma once

#include <cstdint>

#include "data_plane/client/pending_request.h"

namespace keel::client {

// The requests of one volume that have not been split into pieces completely. They leave in the
// order of submission, but one may overtake others that it does not overlap.
class RequestQueue {
 public:
  bool is_empty() const { return requests_.empty(); }
  std::uint32_t get_request_count() const { return request_count_; }
  std::uint32_t get_budgeted_count() const { return budgeted_count_; }
  std::uint64_t get_unissued_bytes() const { return unissued_bytes_; }  // Of reads and writes.
  PendingRequest& get_first() { return requests_.front(); }
  const PendingRequest& get_first() const { return requests_.front(); }
  // Requires a first request. Returns null if that is alone.
  const PendingRequest* find_second() const {
    const auto second = std::next(requests_.begin());
    return second == requests_.end() ? nullptr : &*second;
  }
  // Only the owner's failure may remove requests from it.
  RequestList& get_requests() { return requests_; }

  void add_request(PendingRequest& pending) {
    requests_.push_back(pending);
    ++request_count_;
    unissued_bytes_ += get_transfer_bytes(pending.request);
  }
  // Calls `record_arrival`, which sets is_conforming, for each request that has no arrival time.
  void record_arrivals(auto&& record_arrival) {
    auto next = requests_.end();
    while (next != requests_.begin() && !std::prev(next)->timeline.has_arrived()) --next;
    for (; next != requests_.end(); ++next) {
      record_arrival(*next);
      budgeted_count_ += next->is_budgeted() ? 1 : 0;
    }
  }
  // The first request has issued `length_bytes` more. Returns whether that has removed it.
  bool record_slice(std::uint64_t length_bytes);

  // Makes a budgeted request the first, if a large one is.
  void overtake_large_request();
  // Makes the first request that is not a write the first of all. Returns whether it did.
  bool overtake_writes();

 private:
  // Makes a request the first, unless it overlaps one that it would pass. Returns whether it did.
  bool move_to_front(PendingRequest& pending);

  RequestList requests_;
  std::uint32_t request_count_ = 0;
  std::uint32_t budgeted_count_ = 0;
  std::uint32_t overtake_count_ = 0;  // Since a large request last issued a slice.
  std::uint64_t unissued_bytes_ = 0;
};

}  // namespace keel::client
