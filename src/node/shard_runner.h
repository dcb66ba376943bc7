#pragma once

#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>

#include "common/reactor/reactor.h"
#include "control_plane/api/heartbeat.h"
#include "data_plane/media/monitored_device.h"
#include "data_plane/shard/shard.h"
#include "node/chunk_thread.h"
#include "node/shard_network.h"
#include "node/shard_resources.h"

namespace keel::node {

struct ShardReport {
  api::StoreHeartbeat heartbeat;
  bool is_serving = false;
  std::optional<api::OfflineShard> offline;  // If it is set, `heartbeat` is unused.
  RecoveryBudget recovery_budget;
  std::uint64_t map_miss_count = 0;
  Duration busy_time{};
  shard::NetworkStatistics network;
  TimePoint time = BootClock::now();
  std::optional<api::StoreInventory> inventory;
  std::vector<api::MemberAllocation> allocations;  // A serving shard lists all its replicas.
};

// The life cycle of one shard, on the thread of its reactor: it opens the store, and serves once
// the controller has accepted it. A shard without an open store is offline:
//
// - A blank one writes nothing to its path until the controller confirms that it is new, and opens
//   a store that appears there.
// - A quarantined one keeps its store unchanged, because that may hold the last copy of some data.
// - A failed one opens its device again after a delay.
//
// Acceptance takes two heartbeats. The first carries the generation found on the device, and the
// second the one that the controller has issued to this process. Every other image of the device
// is refused from then on. See journal/store-acceptance.md.
class ShardRunner final : public io::Poller {
 public:
  // Accesses no device yet. Throws Error if the shard's port is in use. The arguments must outlive
  // the runner.
  ShardRunner(reactor::Reactor& reactor, const NodeConfig& node, std::uint32_t shard_index,
              const ShardNetwork& network, ResourcePlanner& planner);
  ~ShardRunner() override;

  // Starts to open the store, if the shard's path has one.
  void start_opening() { open_store(Formatting::kNever); }
  // Returns the report for as long as the first opening has not ended.
  ShardReport build_opening_report() const;
  // Fulfills `promise` once the shard is offline, or its store is open and has made the last issued
  // generation durable. Only one request may be outstanding.
  void request_report(std::promise<ShardReport> promise);
  // `directive` answers a heartbeat that carried `reported_generation`.
  void apply_directive(const api::StoreDirective& directive, std::uint64_t reported_generation);
  // `reply` answers a heartbeat that listed the shard as offline.
  void apply_offline_reply(const api::HeartbeatReply& reply);
  // Returns null unless the shard serves.
  shard::Shard* get_shard() { return shard_.get(); }

  bool poll(TimePoint now) override;
  TimePoint get_next_deadline() const override;

 private:
  // kIfQuarantined opens the store first, because an operator may have put another at the path.
  enum class Formatting : std::uint8_t { kNever, kIfBlank, kIfQuarantined, kIfPresent };

  void open_store(Formatting formatting);
  void close_store();
  void set_offline(api::OfflineCause cause, std::string reason);
  // Returns a text that distinguishes the store from other stores, and from its other images.
  std::string describe_store() const;
  void quarantine_store(std::string_view reason);
  void fail_shard(std::string_view reason);
  void start_serving(const api::StoreDirective& directive);
  bool advance_report();
  void send_report();
  std::uint64_t get_durable_generation() const;
  ShardReport build_report() const;

  reactor::Reactor& reactor_;
  const NodeConfig& node_;
  const std::uint32_t shard_index_;
  const std::string& path_;
  const ShardNetwork& network_;
  ResourcePlanner& planner_;
  reactor::FileDescriptor port_reservation_;
  Endpoint endpoint_;
  BufferPool buffer_pool_;

  std::optional<api::OfflineShard> offline_;
  std::string quarantined_store_;  // The result of describe_store() at the last quarantine.
  TimePoint retry_time_;  // When an offline shard next tries to open its store, or else last did.
  Duration retry_delay_{};
  bool has_logged_missing_store_ = false;

  ShardResources resources_;
  std::unique_ptr<media::MonitoredDevice> device_;
  std::optional<ChunkThread> chunk_thread_;
  std::unique_ptr<store::Store> store_;         // Null while the shard is offline.
  std::unique_ptr<shard::Shard> shard_;         // Null until the store is accepted.
  Formatting formatting_ = Formatting::kNever;  // That of the opening in progress.
  bool has_logged_slow_device_ = false;
  std::optional<api::InventoryCursor> inventory_cursor_;  // Set while the controller needs a page.
  RecoveryBudget recovery_budget_;
  std::uint64_t next_generation_ = 0;

  std::optional<std::promise<ShardReport>> report_promise_;
  shard::MemberSurvey survey_;  // For that report.
  // The commit of the store's last generation, and the generation that is durable until then.
  std::optional<store::CommitIndex> report_commit_index_;
  std::uint64_t durable_generation_ = 0;
};

}  // namespace keel::node
