#pragma once

#include "common/base/object_pool.h"
#include "data_plane/client/core_group.h"
#include "data_plane/client/engine.h"
#include "data_plane/client/pending_request.h"
#include "data_plane/client/piece.h"
#include "data_plane/client/stall_allowance.h"
#include "data_plane/qos/comparison/selectable_scheduler.h"
#include "data_plane/transport/connection_pool.h"

namespace keel::client {

class RequestPipeline;

// A request in the core's scheduler, which stands for the next slice or piece of one volume.
class SliceSource : public qos::ScheduledRequest {
 public:
  virtual ~SliceSource() = default;

  // Called when the scheduler dispatches it.
  virtual void issue_slice() = 0;
};

// One core's end of a pair of mailboxes. Each poll starts with receive_batch, which only schedules
// work and returns whether there was any, and ends with send_batch.
class MailboxOwner : public ListNode<MailboxOwner> {
 public:
  virtual ~MailboxOwner() = default;

  virtual bool receive_batch() = 0;
  virtual void send_batch() = 0;
  virtual bool has_mailbox_work() const = 0;
};

// What the volumes of one core share.
struct EngineContext {
  EngineContext(io::Network& network, const EngineOptions& options);
  ~EngineContext();

  Duration get_saturation_time() const {
    return timers.get_time() - std::min(saturation_start, timers.get_time());
  }

  BufferPool buffer_pool;
  qos::CoreScheduler core;
  TimerQueue& timers = core.get_timers();
  transport::ConnectionPool connection_pool;
  replication::HolderContext holders;
  // Tenants share the core's time for encrypting and sending, as they share a shard.
  qos::SelectableScheduler scheduler{qos::SchedulerRole::kClient};
  // Since then, the scheduler has had more slices than the core can issue.
  TimePoint saturation_start = kNever;
  StallAllowance stalls;  // For the deadlines that the core has missed.
  // Pipelines that may have a piece to schedule. A submission does not know the time.
  IntrusiveList<RequestPipeline, RequestPipeline> woken_pipelines;
  ObjectPool<PendingRequest> requests;
  ObjectPool<Piece> pieces;

  CoreGroup* const core_group;  // May be null.
  const std::uint32_t core_index;
  IntrusiveList<MailboxOwner, MailboxOwner> mailbox_owners;
  // The estimated cost of the slices of this core's volumes, since it last published its load.
  Duration own_cost{};
};

}  // namespace keel::client
