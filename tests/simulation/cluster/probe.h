#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace keel::simulation {

// States that a run may reach. They are counted, and faults can be triggered by them.
#define KEEL_PROBES(X)                                                             \
  /* Members */                                                                    \
  X(kMemberCreated, "member created")                                              \
  X(kMemberDeleted, "member deleted")                                              \
  X(kPromiseRaised, "promise raised")                                              \
  X(kTakeoverWithTail, "takeover promised by a member with a tail")                \
  X(kTailRead, "tail read for a takeover")                                         \
  X(kReplicaAppend, "append to a replica")                                         \
  X(kWitnessAppend, "append to a witness")                                         \
  X(kWriteStaged, "write staged")                                                  \
  X(kStagingDiscarded, "staged writes discarded")                                  \
  X(kViewAccepted, "view accepted")                                                \
  X(kTailDropped, "view accepted that drops a write of the tail")                  \
  X(kReplicaListed, "changes listed on a replica")                                 \
  X(kWitnessListed, "changes listed on a witness")                                 \
  X(kReplicaMerge, "write merged into a replica")                                  \
  X(kWitnessMerge, "write merged into a witness")                                  \
  X(kSyncCompleted, "sync advanced settled_through")                               \
  X(kDeltaDropped, "witness dropped blocks")                                       \
  X(kBlockRepaired, "corrupt block repaired")                                      \
  X(kStoreFull, "store refused data for lack of space")                            \
  X(kReplicaMarker, "snapshot marker appended to a replica")                       \
  X(kWitnessMarker, "snapshot marker appended to a witness")                       \
  X(kSnapshotCopied, "snapshot copied by a sync")                                  \
  X(kSnapshotRepaired, "corrupt block of a snapshot repaired")                     \
  X(kSnapshotDeleted, "snapshot deleted by a member")                              \
  X(kCloneForked, "replica of a clone forked from its parent")                     \
  X(kBlocksImported, "sync shared the blocks of a relative")                       \
  /* Nodes */                                                                      \
  X(kStoreOpening, "store opening")                                                \
  X(kShardStarted, "shard started")                                                \
  X(kTornWrites, "crash with incomplete device writes")                            \
  X(kStoreRefused, "store refused by the controller")                              \
  X(kStoreDamaged, "store damaged")                                                \
  X(kStoreFailed, "store failed after a write error")                              \
  /* Control plane */                                                              \
  X(kAttached, "lease granted")                                                    \
  X(kRepairLease, "lease taken for repair")                                        \
  X(kResumed, "lease given back after a repair or a restore")                      \
  X(kHandover, "lease passed to the attachment in standby")                        \
  X(kApplicationMoved, "application moved to the other host of a migration")       \
  X(kCandidateChosen, "candidate chosen")                                          \
  X(kSwapRequested, "swap requested")                                              \
  X(kSwapApplied, "swap applied")                                                  \
  X(kWitnessReplaced, "witness swapped in a provisional view")                     \
  X(kCopyAdded, "stripe converted to three copies")                                \
  X(kRemovalChosen, "leaving members chosen")                                      \
  X(kCopyRemoved, "stripe converted to two copies")                                \
  X(kMemberMoved, "member moved to its destination")                               \
  X(kMaintenance, "maintenance started")                                           \
  X(kShardDrained, "drain of a single shard started")                              \
  X(kHostUnassigned, "volume unassigned from a host")                              \
  X(kDatabaseRestored, "database restored from a backup")                          \
  X(kVolumeRolledBack, "volume rolled back to a snapshot")                         \
  X(kVolumeGrown, "volume grown")                                                  \
  X(kIncreaseAfterMoves, "increase granted after moves")                           \
  X(kTransactionConflict, "control transaction conflicted")                        \
  /* Holders */                                                                    \
  X(kMemberReportedLost, "holder reported a lost member")                          \
  X(kFailover, "failover")                                                         \
  X(kHedgedRead, "hedged read")                                                    \
  X(kBypass, "bypass of a stalled replica")                                        \
  X(kHelpersChanged, "volume changed its number of helper cores")                  \
  X(kFenced, "holder fenced")                                                      \
  X(kReleased, "lease released without a wait for the next holder")                \
  X(kWriteAcknowledged, "write or trim acknowledged")                              \
  X(kReadCompleted, "read or block status completed")                              \
  X(kFormerHolderRead, "read completed by a holder after its successor took over") \
  X(kBarrierPassed, "holder heard that all of a group have reached a stage")       \
  X(kBusy, "request refused as busy")                                              \
  X(kNoSpace, "write failed for lack of space")                                    \
  /* Checks */                                                                     \
  X(kDurabilityChecked, "acknowledgement checked against recovered disks")         \
  X(kReplicasCompared, "clean replicas compared")                                  \
  X(kSnapshotChecked, "snapshot checked against the history")                      \
  X(kGroupChecked, "snapshot group checked against the histories")                 \
  X(kGroupFailed, "snapshot group failed")                                         \
  X(kSnapshotAttached, "snapshot attached and read")                               \
  X(kDegradedProgress, "progress checked with a node down")                        \
  X(kDoublyDegradedProgress, "progress checked with two nodes down")               \
  X(kDiskLost, "disk wiped or rolled back")                                        \
  X(kSecondDiskLost, "disk lost on a second node")

#define KEEL_PROBE_ENUMERATOR(enumerator, description) enumerator,
#define KEEL_PROBE_DESCRIPTION(enumerator, description) std::string_view{description},
enum class Probe : std::uint8_t { KEEL_PROBES(KEEL_PROBE_ENUMERATOR) };
inline constexpr std::array kProbeDescriptions{KEEL_PROBES(KEEL_PROBE_DESCRIPTION)};
#undef KEEL_PROBE_DESCRIPTION
#undef KEEL_PROBE_ENUMERATOR
#undef KEEL_PROBES

// How often each Probe was reached.
using ProbeCounts = std::array<std::uint64_t, kProbeDescriptions.size()>;

}  // namespace keel::simulation
