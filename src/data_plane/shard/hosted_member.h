#pragma once

#include <cstdint>
#include <memory>

#include "common/model/quorum.h"
#include "data_plane/qos/arrival_curve.h"
#include "data_plane/replication/member.h"
#include "data_plane/shard/corruption_ids.h"
#include "data_plane/shard/dispatcher.h"
#include "data_plane/shard/forward_limit.h"
#include "data_plane/shard/pull_admission.h"
#include "data_plane/shard/unwritten_ranges.h"

namespace keel::shard {

struct QueuedRequest : ListNode<QueuedRequest> {};

// One volume's scheduler flow, which all its members on this shard share.
struct HostedVolume : ListNode<HostedVolume> {
  qos::Flow flow;
  qos::ArrivalCurve arrival_curve;
  // From the newest capability.
  VolumeId volume_id{};
  Revision issued_revision{};
  LeaseEpoch lease_epoch{};
  qos::Settings settings;
  std::uint32_t stripe_count = 1;
  QuorumLayout layout = kTwoCopies;
  // The replicas, and the witnesses that are in a quorum. Each has a base share.
  std::uint32_t serving_member_count = 0;
  qos::ServiceCounters counters;  // The holder's latest.
  std::optional<TimePoint> holder_request_time;
  BatchingPolicy::VolumeState batching_state;
};

// The volatile state of a member. Sessions and tasks keep it alive after the member is deleted.
class HostedMember {
 public:
  HostedMember(store::MemberStore& store, TimePoint now)
      : corruption_ids(static_cast<wire::CorruptionId>(now.time_since_epoch().count())),
        protocol_(store) {}

  bool is_deleted() const { return is_deleted_; }
  void mark_deleted() { is_deleted_ = true; }

  // Both require !is_deleted().
  replication::Member& get_protocol() { return protocol_; }
  store::MemberStore& get_store() { return protocol_.get_store(); }

  std::shared_ptr<HostedVolume> volume;  // Null until a channel is opened.
  bool is_serving = false;
  bool is_rebuild_source = false;  // According to the capability that last opened it.
  std::uint32_t unanswered_credit = 0;
  store::CommitIndex promise_commit_index{};
  IntrusiveList<QueuedRequest, QueuedRequest> queued_requests;
  std::uint32_t queued_bulk_change_count = 0;  // Of those, the bulk ones that change the member.
  PullAdmission::Slot waiting_sync;
  ForwardLimit::Slot preemptible_sync;
  std::uint64_t sync_count = 0;     // A sync ends when a newer one starts.
  std::uint64_t syncing_bytes = 0;  // Pulled since the last sync that completed.
  bool is_importing = false;        // See store::ImportOperation.
  Ancestors ancestors{};            // According to the capability that last opened it.
  bool is_writable = false;         // Likewise.
  bool is_read_only = false;        // Likewise. Neither is set before the first open.
  CorruptionIds corruption_ids;
  UnwrittenRanges unwritten_ranges;  // From the last repair, for the next.
  std::uint64_t stripe_block_count = 0;
  std::uint64_t excess_block_count = 0;  // What a witness held above its quota when last counted.
  std::uint64_t full_trim_count = 0;     // Appended since the last reply without kFlagFull.
  // The holder's requests since the last MemberSurvey, and its `delta` then.
  std::uint64_t dispatched_block_count = 0;
  Duration queue_time{};
  std::uint32_t measured_delta = 0;

 private:
  replication::Member protocol_;
  bool is_deleted_ = false;
};

}  // namespace keel::shard
