#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/io/network.h"
#include "common/io/poller.h"
#include "common/model/member_list.h"
#include "common/model/shard_report.h"
#include "data_plane/qos/cost_model.h"
#include "data_plane/qos/usage.h"
#include "data_plane/rpc/statistics.h"
#include "data_plane/shard/member_survey.h"
#include "data_plane/store/store.h"
#include "data_plane/wire/capability.h"

namespace keel::shard {

struct ShardOptions {
  wire::NodeKey node_key{};
  qos::CostModel cost_model;
  RecoveryBudget recovery_budget;
  // The time within which the scrubber verifies the whole store. Zero disables it.
  Duration scrub_interval = 168h;
  // A device request older than this makes the shard report slow media to its clients.
  Duration slow_media_threshold = 50ms;
};

struct NetworkStatistics {
  rpc::Statistics server;
  rpc::Statistics client;  // Of its pulls from other shards.
};

// The server side of the data plane on one core: connections, scheduler and members. Performs I/O
// only through its listener, network and store, and reads no clock. The driver polls the device and
// the shard; the shard polls the store.
class Shard : public io::Poller {
 public:
  // Makes the store's members those of `list`: creates the missing ones, and deletes those that it
  // lacks although they are older. Ignores a revision that is already applied.
  virtual void reconcile_members(const MemberList& list) = 0;

  // Returns the usage since the previous call, for a qos::UsageAuditor, of each volume that has
  // enough to report.
  virtual std::vector<qos::LeaseUsage> take_usage() = 0;
  // Ignores a lease that is not the newest of a volume here.
  virtual void restrict_lease(const qos::LeaseRestriction& lease) = 0;

  // Passes the cluster's level to the store and to the clients.
  virtual void set_feature_level(FeatureLevel level) = 0;
  virtual void set_recovery_budget(const RecoveryBudget& budget) = 0;
  // Bounds what all witnesses together hold above their quotas, so that they cannot take the space
  // that is booked for replicas. Beyond it, the witnesses that are above their quota are full.
  virtual void set_witness_space(std::uint64_t size_bytes) = 0;
  // The controller does not hear from the holders of these volumes, and asks whether the shard
  // does.
  virtual void set_queried_volumes(std::vector<VolumeId> volume_ids) = 0;
  // Ends its connections to clients and peers, which then reconnect. It is a fault for tests.
  virtual void reset_connections() = 0;
  // Whether a conforming request has arrived recently.
  virtual bool is_protecting() const = 0;
  // See wire::MemberStatus::is_confirmed.
  virtual bool is_member_confirmed(MemberId member_id) const = 0;
  // Leaves the fields empty that a MemberSurvey provides.
  virtual ShardStatistics get_statistics() const = 0;
  virtual NetworkStatistics get_network_statistics() const = 0;
  // See qos::CostEstimator.
  virtual std::optional<std::uint64_t> get_sustained_iops() const = 0;
  // Adds up to `member_count_max` further members to `survey`, and resets their activity.
  virtual void advance_survey(MemberSurvey& survey, std::size_t member_count_max) = 0;
};

// Starts to serve at once, so the store must be ready, and the control plane must have accepted its
// generation. The arguments must outlive the shard, and the device and the store must not be polled
// after the shard is destroyed.
std::unique_ptr<Shard> create_shard(std::unique_ptr<io::Listener> listener, io::Network& network,
                                    store::Store& store, BufferPool& buffer_pool,
                                    const ShardOptions& options);

}  // namespace keel::shard
