#pragma once

#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>

#include "control/heartbeat.h"
#include "node/shard.h"
#include "node_daemon/shard_resources.h"
#include "reactor/reactor.h"

namespace keel::node_daemon {

struct ShardReport {
  control::StoreHeartbeat heartbeat;
  bool is_serving = false;
  bool is_quarantined = false;  // Then only the endpoint of `heartbeat` is meaningful.
  node::RecoveryBudget recovery_budget;
  TimePoint time = BootClock::now();
  std::optional<control::StoreInventory> inventory;
};

// The life cycle of one shard, on the thread of its reactor: it opens the store, serves once the
// controller has accepted it, and quarantines a store that is damaged or refused. A quarantined
// store is closed and unchanged, because it may hold the last copy of some data.
//
// Acceptance takes two heartbeats. The first carries the generation found on the device, however
// often the node restarts, so a rolled-back store never overtakes the controller's record. The
// second records a higher one before the first write, so every earlier image of the device is
// refused from then on. See journal/store-acceptance.md.
//
// The constructor, poll() and apply_directive() throw Error if the shard cannot continue.
class ShardRunner final : public io::Poller {
 public:
  // Registers its pollers with `reactor`. `node` and `reactor` must outlive the runner.
  ShardRunner(reactor::Reactor& reactor, const NodeConfig& node, const ShardConfig& shard,
              ShardResources resources);
  ~ShardRunner() override;

  // Raises the generation of an accepted store, and fulfills `promise` once the store is open and
  // the generation is durable. Only one request may be outstanding.
  void request_report(std::promise<ShardReport> promise);
  // `directive` answers a heartbeat that carried `reported_generation`.
  void apply_directive(const control::StoreDirective& directive, std::uint64_t reported_generation);
  // Replaces a quarantined store with an empty one. Does nothing to any other.
  void format_quarantined_store();
  // Returns null unless the shard serves.
  node::Shard* get_shard() { return shard_.get(); }

  bool poll(TimePoint now) override;
  TimePoint get_next_deadline() const override;

 private:
  void open_store(bool is_format_forced);
  void close_store();
  void quarantine_store(std::string_view reason);
  void start_serving(const node::RecoveryBudget& recovery_budget);
  bool advance_report();
  void send_report();
  ShardReport build_report() const;

  reactor::Reactor& reactor_;
  const NodeConfig& node_;
  const ShardResources resources_;
  reactor::FileDescriptor port_reservation_;
  Endpoint endpoint_;
  BufferPool buffer_pool_;

  std::unique_ptr<io::Device> device_;
  std::unique_ptr<store::Store> store_;  // Null in quarantine.
  std::unique_ptr<node::Shard> shard_;   // Null until the store is accepted.
  bool is_formatting_ = false;
  bool needs_inventory_ = false;
  node::RecoveryBudget recovery_budget_;
  std::optional<std::uint64_t> first_accepted_generation_;

  std::optional<std::promise<ShardReport>> report_promise_;
  std::optional<store::CommitIndex> report_commit_index_;
};

}  // namespace keel::node_daemon
