#pragma once

#include <algorithm>

#include "base/time.h"

namespace keel::transport {

// How long a client waits for any reply before it assumes that a datagram is lost. A late reply
// looks the same, so the timeout doubles when it expires and shrinks with each reply. About one
// reply in a hundred is then late, on any network and at any load.
class LossTimeout {
 public:
  Duration get_duration() const { return timeout_; }
  // Whether datagrams seem not to arrive at all.
  bool is_path_broken() const { return expiry_count_ >= kExpiryCountMax; }

  void record_datagram() {
    timeout_ = std::max(timeout_ - timeout_ / kDecayDivisor, kMinimum);
    expiry_count_ = 0;
  }
  void record_expiry() {
    timeout_ = std::min(2 * timeout_, kMaximum);
    ++expiry_count_;
  }

 private:
  static constexpr Duration kMinimum = 500us;
  static constexpr Duration kMaximum = 32ms;
  static constexpr int kDecayDivisor = 128;
  static constexpr unsigned kExpiryCountMax = 6;

  Duration timeout_ = kMinimum;
  unsigned expiry_count_ = 0;  // Since the last datagram.
};

}  // namespace keel::transport
