#pragma once

#include "data_plane/shard/dispatcher.h"
#include "data_plane/shard/family_sync.h"
#include "data_plane/shard/member_table.h"
#include "data_plane/shard/pull_admission.h"
#include "data_plane/shard/pull_pacer.h"
#include "data_plane/shard/shard.h"
#include "data_plane/shard/throttle_monitor.h"
#include "data_plane/transport/connection_pool.h"

namespace keel::shard {

// What the parts of one shard share.
struct ShardContext {
  // Peers only copy data, so a false alarm is worse than a slow one. The holder has its own
  // timeout.
  static constexpr Duration kPeerPingTimeout = 1s;

  ShardContext(io::Network& network, store::Store& shard_store, BufferPool& shard_buffer_pool,
               const ShardOptions& shard_options)
      : options(shard_options),
        store(shard_store),
        buffer_pool(shard_buffer_pool),
        dispatcher(store, core, options.cost_model),
        members(store, dispatcher.get_scheduler(), timers, options.cost_model),
        peer_pool(network, core, buffer_pool,
                  {.random_seed = to_integer(store.get_store_id()),
                   .ping_timeout = kPeerPingTimeout,
                   .initial_window_bytes = rpc::CongestionWindow::kBytesMin}) {}

  // Returns the cost of reading the blocks of `read`: one device request for each contiguous run.
  Duration get_read_cost(const store::ReadOperation& read) const {
    Duration cost{};
    std::uint32_t run_start = 0;
    for (std::uint32_t index = 1; index <= read.block_count; ++index) {
      if (index < read.block_count &&
          read.block_indexes[index] == read.block_indexes[index - 1] + 1) {
        continue;
      }
      cost += options.cost_model.get_read_cost(index - std::exchange(run_start, index));
    }
    return cost;
  }
  // A listing may read a few map pages.
  Duration get_list_cost() const { return 4 * options.cost_model.get_read_cost(1); }

  // Charges what map misses and fragmentation have added to the cost of `task`.
  void charge_read(qos::Flow& flow, const store::Operation& operation, const Task& task) {
    const Duration cost = operation.device_read_count * options.cost_model.media_read;
    if (cost > task.cost) dispatcher.get_scheduler().add_cost(flow, cost - task.cost);
  }

  // Charges a read of no blocks, which bypasses the scheduler.
  void charge_epoch_check(qos::Flow& flow) {
    const qos::CostModel& model = options.cost_model;
    dispatcher.get_scheduler().add_cost(flow, model.cpu_read.per_request,
                                        model.get_write_cost(kChunkBlockCount));
  }

  // Charges the background work that `task`, which has just written to `member`, adds to the store.
  void charge_write(qos::Flow& flow, HostedMember& member, const Task& task) {
    if (const std::uint64_t page_count = member.get_store().take_dirtied_page_count()) {
      dispatcher.get_scheduler().add_cost(flow, page_count * options.cost_model.get_write_cost(1));
    }
    if (const Duration cost =
            dispatcher.get_cost_estimator().charge_write(task.block_count, task.is_optional());
        cost > task.cost)
      dispatcher.get_scheduler().add_cost(flow, cost - task.cost);
    if (task.phase != qos::Phase::kWeight) return;
    const TimePoint now = timers.get_time();
    const Duration shared_delay = dispatcher.get_scheduler().scale_pause(
        flow, task.block_count * store.get_write_delay(), now);
    const Duration own_delay = task.block_count * member.get_store().get_write_delay();
    qos::Scheduler::pause(flow, std::max(shared_delay, own_delay), now);
  }

  // Queues work on `member` that is not part of an application request.
  void enqueue_background(const HostedMember& member, qos::Flow& flow, Task& task) {
    task.is_first_part = false;
    if (member.volume && &flow == &member.volume->flow) task.counters = member.volume->counters;
    dispatcher.enqueue(flow, task);
  }

  const ShardOptions options;
  store::Store& store;
  BufferPool& buffer_pool;
  qos::CoreScheduler core;
  TimerQueue& timers = core.get_timers();

  Dispatcher dispatcher;
  MemberTable members;
  transport::ConnectionPool peer_pool;
  FeatureLevel feature_level = kFirstFeatureLevel;
  qos::Flow recovery_flow;
  PullAdmission pull_admission{timers};
  PullPacer pull_pacer{timers};
  ForwardLimit forward_limit;
  IntrusiveList<FamilySync, FamilySync> family_syncs;  // In the order of their arrival.
  qos::Flow handshake_flow;

  ThrottleMonitor throttle_monitor;
  ShardStatistics statistics;
};

}  // namespace keel::shard
