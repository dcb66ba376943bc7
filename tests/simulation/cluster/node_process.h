#pragma once

#include <memory>
#include <optional>

#include "data_plane/shard/shard.h"
#include "simulation/cluster/control_plane.h"
#include "simulation/world/simulated_device.h"

namespace keel::simulation {

struct NodeOptions {
  std::string name;
  std::string failure_domain;
  store::StoreOptions store;
  shard::ShardOptions shard;
  DeviceOptions device;
  Duration heartbeat_interval = 200ms;
};

// One run of a node with one shard, from its start to its crash. Its life cycle is that of
// node::ShardRunner: the shard serves once the controller has accepted the generation found
// on the device and then the issued one, and a damaged or refused store is formatted.
class NodeProcess final : private io::Poller {
 public:
  // It must not destroy the process from inside a call.
  class Observer {
   public:
    virtual ~Observer() = default;

    virtual void on_format() = 0;
    virtual void on_serving(StoreId store_id) = 0;
    // The daemon would open the store again after a delay.
    virtual void on_store_failure() = 0;
  };

  NodeProcess(Context& context, ControlPlane& control_plane, HostId host, std::uint16_t port,
              DiskImage& image, const NodeOptions& options, Observer& observer);
  ~NodeProcess() override;

  Process& get_process() { return process_; }
  // While it is set, the process reports a blank shard. Set it before the first heartbeat.
  void set_unmounted(bool is_unmounted) { is_unmounted_ = is_unmounted; }
  SimulatedDevice& get_device() const { return *device_; }
  // Returns null unless the shard serves.
  store::Store* find_serving_store() const;
  bool is_member_confirmed(MemberId member_id) const {
    return shard_ && shard_->is_member_confirmed(member_id);
  }

 private:
  bool poll(TimePoint now) override;
  TimePoint get_next_deadline() const override;

  void open_store(bool is_format_forced);
  void close_store();
  void format_store();
  void poll_heartbeat(TimePoint now);
  void send_heartbeat();
  void apply_directive(const api::StoreDirective& directive, std::uint64_t reported_generation);

  Context& context_;
  ControlPlane& control_plane_;
  const HostId host_;
  const std::uint16_t port_;
  DiskImage& image_;
  const NodeOptions& options_;
  Observer& observer_;
  Process process_;
  NetworkInterface interface_;
  BufferPool buffer_pool_;
  std::unique_ptr<SimulatedDevice> device_;
  std::unique_ptr<store::Store> store_;
  std::unique_ptr<shard::Shard> shard_;

  api::Heartbeat heartbeat_;
  TimePoint heartbeat_time_ = kImmediately;
  std::optional<store::CommitIndex> generation_commit_index_;
  std::uint64_t next_generation_ = 0;
  std::optional<api::InventoryCursor> inventory_cursor_;
  bool is_unmounted_ = false;
  bool has_failed_ = false;
};

}  // namespace keel::simulation
