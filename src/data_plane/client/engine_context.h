#pragma once

#include "common/base/object_pool.h"
#include "data_plane/client/engine.h"
#include "data_plane/client/piece.h"
#include "data_plane/client/stall_allowance.h"
#include "data_plane/qos/comparison/selectable_scheduler.h"
#include "data_plane/transport/connection_pool.h"

namespace keel::client {

class RequestPipeline;

// What the volumes of one core share.
struct EngineContext {
  EngineContext(io::Network& network, const EngineOptions& options)
      : buffer_pool(options.preallocated_bytes),
        connection_pool(network, core, buffer_pool,
                        {.random_seed = options.random_seed,
                         .ping_timeout = options.ping_timeout,
                         .skips_backoff = options.skips_backoff,
                         .on_version_mismatch = options.on_version_mismatch,
                         .edit_request = options.edit_request}),
        holders{.connection_pool = connection_pool, .buffer_pool = buffer_pool} {}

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
};

}  // namespace keel::client
