#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "data_plane/wire/messages.h"

namespace keel::replication {

// Finds the latest range of settled writes that a member has stored without a gap because they were
// forwarded to it. Its next sync need not list them. It keeps the writes above that range.
class ForwardTracker {
 public:
  const wire::SequenceRange& get_stored_range() const { return stored_range_; }

  // Every write after `settled_through` will be recorded.
  void restart(Sequence settled_through) {
    unanswered_.clear();
    stored_range_ = {settled_through, settled_through};
  }
  void record_request(const Write& write) { unanswered_.push_back({share_write(write)}); }
  // Returns every recorded write above the stored range.
  std::vector<Write> get_unanswered_writes() const {
    std::vector<Write> writes;
    for (const Request& request : unanswered_) writes.push_back(share_write(request.write));
    return writes;
  }
  void record_reply(Sequence sequence, bool is_stored) {
    const auto request =
        std::ranges::lower_bound(unanswered_, sequence, {}, &Request::get_sequence);
    if (request == unanswered_.end() || request->get_sequence() != sequence) return;
    request->is_stored = is_stored;
    for (; !unanswered_.empty() && unanswered_.front().is_stored; unanswered_.pop_front()) {
      stored_range_.last_sequence = unanswered_.front().get_sequence();
      if (!*unanswered_.front().is_stored)
        stored_range_.after_sequence = stored_range_.last_sequence;
    }
  }

 private:
  struct Request {
    Sequence get_sequence() const { return write.extent.sequence; }

    Write write;
    std::optional<bool> is_stored{};
  };

  static Write share_write(const Write& write) {
    return {write.extent, write.data.share(), write.checksums};
  }

  std::deque<Request> unanswered_;
  wire::SequenceRange stored_range_;
};

}  // namespace keel::replication
