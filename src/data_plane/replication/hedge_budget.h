#pragma once

#include <algorithm>

namespace keel::replication {

// Limits the extra messages that one core sends for hedges and bypasses. They help against one slow
// shard, and only add load if all are slow. The burst follows the number of stripes, so that the
// clients of a shard together have the same burst however many they are.
class HedgeBudget {
 public:
  static constexpr int kStripeBurstMessageCount = 32;
  static constexpr int kRequestsPerMessage = 8;

  void add_stripe() {
    balance_max_ += kStripeBalance;
    balance_ += kStripeBalance;
  }
  void remove_stripe() { balance_ = std::min(balance_, balance_max_ -= kStripeBalance); }
  void record_conforming_request() { balance_ = std::min(balance_ + 1, balance_max_); }

  // Records extra messages that could not be refused.
  void record_messages(int message_count) {
    balance_ = std::max(balance_ - message_count * kRequestsPerMessage, 0);
  }
  // Returns whether `message_count` extra messages may be sent.
  [[nodiscard]] bool take_messages(int message_count) {
    if (balance_ < message_count * kRequestsPerMessage) return false;
    balance_ -= message_count * kRequestsPerMessage;
    return true;
  }

 private:
  static constexpr int kStripeBalance = kStripeBurstMessageCount * kRequestsPerMessage;

  // The initial part lets a core with one stripe hedge a burst of 64 reads.
  int balance_max_ = kStripeBalance;
  int balance_ = balance_max_;
};

}  // namespace keel::replication
