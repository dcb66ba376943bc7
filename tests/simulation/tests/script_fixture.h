#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <optional>

#include "simulation/cluster/disk_checker.h"

namespace keel::simulation {

struct ScriptOptions {
  Duration heartbeat_interval = 200ms;
  Duration scrub_interval{};
  std::uint64_t reservation_iops = 0;         // Without one, no bypass changes a schedule.
  QuorumLayout layout = kTwoCopies;           // With three copies, W is the first witness.
  std::optional<std::uint32_t> node_count{};  // The default is one more than the members.
};

// One stripe with the replicas A and B and the witness W, a spare node C, and the hosts of three
// holders. The checks of a random run apply too: a test fails if one of them does. The helpers
// throw if they time out.
class ScriptFixture : public testing::Test {
 protected:
  using PendingOutcome = std::shared_ptr<std::optional<RequestOutcome>>;

  // Blocks of the volume.
  static constexpr std::uint32_t kX = 0;
  static constexpr std::uint32_t kY = 1;
  static constexpr std::uint32_t kAdded = 16;  // It exists once the volume has grown.

  explicit ScriptFixture(const ScriptOptions& options = {});
  void TearDown() override;

  LeaseSession& start_attach(SimulatedClient& client);
  LeaseSession& attach(SimulatedClient& client);
  PendingOutcome start_request(LeaseSession& holder, Operation operation, std::uint32_t block);
  RequestOutcome wait_for_outcome(const PendingOutcome& outcome);
  ContentId execute_request(LeaseSession& holder, Operation operation, std::uint32_t block);
  ContentId write(LeaseSession& holder, std::uint32_t block) {
    return execute_request(holder, Operation::kWrite, block);
  }
  ContentId read(LeaseSession& holder, std::uint32_t block) {
    return execute_request(holder, Operation::kRead, block);
  }

  void wait_until(const std::function<bool()>& condition);
  // Returns directly after the step in which `host` next reaches `probe`.
  void wait_for_probe(Probe probe, HostId host);
  void wait_until_clean(const LeaseSession& holder);

  // These block and unblock both directions.
  void partition(HostId first, HostId second);
  void heal(HostId first, HostId second);
  // These do the same between `node` and all other nodes and clients. Its connections are reset, so
  // what is sent meanwhile never arrives.
  void isolate(const SimulatedNode& node);
  void reconnect(const SimulatedNode& node);

  // Returns when every node has reported its members.
  void start_restore(const ControlPlane::Backup& backup, bool replays_effects = false);
  void finish_restore();

  static void corrupt_data_blocks(SimulatedNode& node);
  // The restart empties the cache, which would hide the corruption.
  void corrupt_map_and_restart(SimulatedNode& node);

  // The node must serve, and have the stripe's only member on it.
  static store::MemberStore& get_member(const SimulatedNode& node);
  const controller::StripeRecord& get_stripe() const {
    return cluster_.get_record(volume_).stripes.front();
  }

  SimulatedNode& get_slot_node(std::uint32_t slot) {
    return cluster_.get_store_node(get_stripe().members[slot].store_id);
  }

  Context context_;
  Cluster cluster_;
  TrackedVolume& volume_;
  DiskChecker disk_checker_{cluster_};
  SimulatedNode& a_;
  SimulatedNode& b_;
  SimulatedNode& w_;
  SimulatedNode& c_;
  SimulatedClient& h1_;
  SimulatedClient& h2_;
  SimulatedClient& h3_;
};

}  // namespace keel::simulation
