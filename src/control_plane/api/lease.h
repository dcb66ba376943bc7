#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "common/model/release.h"
#include "common/model/volume_activity.h"
#include "data_plane/wire/lease.h"
#include "data_plane/wire/messages.h"

namespace keel::api {

inline constexpr std::size_t kBatchReportCountMax = 10'000;

// How long a controller holds a long poll without events. Its idle timeout is longer.
inline constexpr Duration kWatchDuration = 20s;

// Why an attach with is_standby is refused on the source of an unfinished live migration.
inline constexpr char kSourceAsDestinationReason[] =
    "this host is the source of its last migration; detach it here first";

struct AttachRequest {
  std::string volume_name;  // Or VOLUME@SNAPSHOT, for a read-only lease of that snapshot.
  std::string holder;       // Shown to operators, such as "agent@host-7". It grants no privilege.
  // Takes the lease from its current holder. A controller's repair is preempted without it.
  bool is_forced = false;
  // A holder that restarts sets this field. The attach succeeds, with a new epoch and without
  // is_forced, if and only if the attachment whose attach returned this epoch has not ended.
  std::optional<LeaseEpoch> expected_lease_epoch;
  // Selects the volume whatever its name is now. The attach fails if that volume is deleted.
  std::optional<VolumeId> expected_volume_id;
  // A repeated request with the same value returns the same lease, so a value must never outlive
  // the process that uses the lease. ControlClient chooses one if absent.
  std::optional<std::string> request_id;
  // A request that omits it has the controller's.
  std::optional<std::uint64_t> protocol_version = wire::kProtocolVersion;
  // The destination of a live migration sets this flag, which leaves the lease with its holder.
  bool is_standby = false;
  // The process that got expected_lease_epoch has provably exited, so it reads no more.
  bool has_predecessor_exited = false;
  // The attach fails if a later one than this epoch's has happened, so a request that outlives its
  // call fences no successor. ControlClient sets it for is_forced.
  std::optional<LeaseEpoch> attach_epoch_max;
  std::optional<Release> release = get_release();  // A request that omits it has the controller's.
};

struct HolderReport {
  wire::LeaseReport report;
  // The result of get_grants_revision over all grants received under this lease. Zero requests
  // every grant.
  Revision grants_revision{};
  // The activity since the previous report that had any. It is absent while the volume is idle.
  std::optional<VolumeActivity> activity;
  // The lease with its current grants, after an update with needs_claim. Its is_takeover says
  // whether the volume is still attaching.
  std::optional<wire::Lease> claim;
};

struct NextLease {
  LeaseEpoch lease_epoch{};
  bool is_takeover = false;
};

// The answer to one HolderReport.
struct LeaseUpdate {
  VolumeId volume_id{};
  LeaseEpoch lease_epoch{};               // The report's lease_epoch.
  bool is_fenced = false;                 // Final: the attachment or repair has ended.
  std::vector<wire::StripeGrant> grants;  // The grants that changed after grants_revision.
  bool needs_claim = false;   // The database was restored, so the holder may know more than it.
  bool is_suspended = false;  // The lease has ended, but not the attachment.
  // The attachment's next lease. `grants` then has all its stripes.
  std::optional<NextLease> next_lease{};
  bool is_io_recorded = false;  // The database has the report's io_totals.
  std::string claim_error{};    // Why the report's claim is refused, if it is.
};

// Changes whenever a lease of one holder needs a report, or would get another answer to one.
struct LeaseDigest {
  std::string digest;
};

// The answer to a long poll.
struct LeaseEvents {
  Revision revision{};  // The after_revision of the next poll.
  // The grants of these volumes have a pending snapshot or a handover.
  std::vector<VolumeId> volume_ids;
};

// Returns the highest issued_revision in `grants`, or `previous` if that is higher. A stripe's
// issued_revision rises exactly when its grant is reissued.
inline Revision get_grants_revision(std::span<const wire::StripeGrant> grants,
                                    Revision previous = {}) {
  for (const wire::StripeGrant& grant : grants)
    previous = std::max(previous, grant.capability.issued_revision);
  return previous;
}

// Keeps the latest grant of each stripe, for HolderReport::claim.
inline void merge_grants(wire::Lease& lease, std::span<const wire::StripeGrant> grants) {
  for (const wire::StripeGrant& grant : grants) {
    if (grant.capability.stripe_index >= lease.stripes.size()) continue;
    wire::StripeGrant& current = lease.stripes[grant.capability.stripe_index];
    if (grant.capability.issued_revision > current.capability.issued_revision) current = grant;
  }
}

}  // namespace keel::api
