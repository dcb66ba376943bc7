#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <utility>

#include "data_plane/qos/usage.h"

namespace keel::qos {

// Adds up the usage that the shards of each lease report, and restricts a holder whose total is
// more than a compliant one can cause. Performs no I/O and reads no clock. Its state may be lost,
// and reports may be lost or late: each only delays a restriction. A report must not be repeated.
class UsageAuditor {
 public:
  using ConfinementObserver = std::function<void(VolumeId, LeaseEpoch)>;

  explicit UsageAuditor(ConfinementObserver on_confinement)
      : on_confinement_(std::move(on_confinement)) {}

  UsageReply audit_report(const UsageReport& report, TimePoint now);

 private:
  struct Account {
    // The times until which the usage so far would last at the permitted rates.
    TimePoint request_tag;
    TimePoint byte_tag;
    TimePoint shifted_tag;
    TimePoint report_time;
    TimePoint demotion_end;
    bool is_confined = false;
  };

  Restriction audit_lease(const LeaseUsage& lease, TimePoint now);
  void erase_idle_accounts(TimePoint now);

  ConfinementObserver on_confinement_;
  absl::flat_hash_map<std::pair<VolumeId, LeaseEpoch>, Account> accounts_;
  TimePoint erase_time_;
};

}  // namespace keel::qos
