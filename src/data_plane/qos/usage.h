#pragma once

#include <cstdint>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"

// What shards and the UsageAuditor tell each other. docs/design/qos.md describes the exchange.

namespace keel::qos {

inline constexpr Duration kUsageReportInterval = 100ms;

// A compliant lease holder has at most this much of its caps between its two gates. That is the
// largest backlog that it can deliver to its shards at once, after a stall.
inline constexpr Duration kInFlightTimeMax = 200ms;

// What one shard has counted for one volume. Each field is the time that the count takes at the
// volume's rate, so the auditor needs no settings, and a change of them cannot mislead it.
struct Usage {
  std::uint32_t request_us = 0;  // At limit_iops
  std::uint32_t byte_us = 0;     // At limit_bytes_per_second
  std::uint32_t shifted_us = 0;  // Service in Phase::kShifted, at reservation_iops
};

struct Restriction {
  // The holder has exceeded a cap. Each shard serves only its fixed share of the caps.
  bool is_confined = false;
  // The holder has shifted more than its reservation. It goes last in Phase::kShifted.
  bool is_demoted = false;

  bool operator==(const Restriction&) const = default;
};

struct LeaseUsage {
  VolumeId volume_id{};
  LeaseEpoch lease_epoch{};
  Usage usage;
};

struct LeaseRestriction {
  VolumeId volume_id{};
  LeaseEpoch lease_epoch{};
  Restriction restriction;
};

struct UsageReport {
  // On the auditor's clock: a time no later than the previous collection from these shards.
  std::uint64_t start_time_us = 0;
  std::vector<LeaseUsage> leases;
};

struct UsageReply {
  std::uint64_t time_us = 0;             // The auditor's clock.
  std::vector<LeaseRestriction> leases;  // Those of the report that are restricted.
};

}  // namespace keel::qos
