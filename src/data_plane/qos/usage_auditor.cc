#include "data_plane/qos/usage_auditor.h"

#include <algorithm>

#include "data_plane/qos/usage_meter.h"

namespace keel::qos {
namespace {

// Older reports are dropped, so no delay can make the usage of a long time arrive at once.
constexpr Duration kReportAgeMax = 2 * kUsageReportInterval;

// In any interval, the reports of a compliant holder add up to at most the interval's length plus
// this. The last term covers the submission gate's burst and the size of a request.
constexpr Duration kCompliantExcessMax =
    kInFlightTimeMax + UsageMeter::kUnreportedTimeMax + kReportAgeMax + 50ms;

// The holder's clock may run faster than the auditor's.
constexpr double kCapTolerance = 1.03;
// Shards learn of each other's shifted service late, so a compliant total is not exact.
constexpr double kReservationTolerance = 1.5;

// An idle account is kept for as long.
constexpr Duration kDemotionTime = 1min;

// Returns whether the usage now exceeds what a compliant holder can cause.
bool charge_tag(TimePoint& tag, std::uint32_t usage_us, double tolerance, TimePoint now) {
  tag = std::max(tag, now) + std::chrono::floor<Duration>(usage_us / tolerance * 1us);
  tag = std::min(tag, now + kCompliantExcessMax);
  return tag == now + kCompliantExcessMax;
}

}  // namespace

UsageReply UsageAuditor::audit_report(const UsageReport& report, TimePoint now) {
  erase_idle_accounts(now);
  UsageReply reply{.time_us = static_cast<std::uint64_t>(now.time_since_epoch() / 1us)};
  // A start time from another auditor's clock may be in the future, and then the age wraps.
  if (reply.time_us - report.start_time_us > std::uint64_t{kReportAgeMax / 1us}) return reply;
  for (const LeaseUsage& lease : report.leases) {
    const Restriction restriction = audit_lease(lease, now);
    if (restriction != Restriction{}) {
      reply.leases.push_back({lease.volume_id, lease.lease_epoch, restriction});
    }
  }
  return reply;
}

Restriction UsageAuditor::audit_lease(const LeaseUsage& lease, TimePoint now) {
  Account& account = accounts_[{lease.volume_id, lease.lease_epoch}];
  account.report_time = now;
  if (!account.is_confined &&
      (charge_tag(account.request_tag, lease.usage.request_us, kCapTolerance, now) ||
       charge_tag(account.byte_tag, lease.usage.byte_us, kCapTolerance, now))) {
    account.is_confined = true;
    on_confinement_(lease.volume_id, lease.lease_epoch);
  }
  if (charge_tag(account.shifted_tag, lease.usage.shifted_us, kReservationTolerance, now)) {
    account.demotion_end = now + kDemotionTime;
  }
  return {.is_confined = account.is_confined, .is_demoted = now < account.demotion_end};
}

void UsageAuditor::erase_idle_accounts(TimePoint now) {
  if (now < erase_time_) return;
  erase_time_ = now + kDemotionTime;
  absl::erase_if(accounts_,
                 [&](const auto& entry) { return entry.second.report_time + kDemotionTime < now; });
}

}  // namespace keel::qos
