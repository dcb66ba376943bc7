#pragma once

#include <algorithm>

namespace keel::replication {

// Limits the extra requests that one core sends because of late replicas, to 2% of its conforming
// requests plus a burst. They help against one slow shard, and only add load if all are slow.
class HedgeBudget {
 public:
  static constexpr unsigned kBurstRequestCount = 2048;
  static constexpr unsigned kRequestsPerHedge = 50;

  void record_conforming_request() { balance_ = std::min(balance_ + 1, kBalanceMax); }

  // Returns whether `request_count` extra requests may be sent.
  [[nodiscard]] bool take_requests(unsigned request_count) {
    if (balance_ < request_count * kRequestsPerHedge) return false;
    balance_ -= request_count * kRequestsPerHedge;
    return true;
  }

 private:
  static constexpr unsigned kBalanceMax = kBurstRequestCount * kRequestsPerHedge;

  unsigned balance_ = kBalanceMax;
};

}  // namespace keel::replication
