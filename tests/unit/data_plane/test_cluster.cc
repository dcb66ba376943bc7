#include "unit/data_plane/test_cluster.h"

#include "common/base/assert.h"
#include "data_plane/media/calibration.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint16_t kPort = 7000;
constexpr std::uint64_t kVolumeBytes = std::uint64_t{1} << 30;

StoreId get_store_id(std::uint32_t node_index) { return StoreId{node_index + 1}; }

qos::CostModel build_cost_model(const std::optional<media::DeviceProfile>& profile) {
  if (profile) return media::build_cost_model({}, std::array{media::measure_profile(*profile)}, {});
  return {.media_read = 5us,
          .media_write = 5us,
          .media_read_per_block = 2us,
          .media_write_per_block = 2us,
          .saturation_cost = 80us};
}

}  // namespace

TestNode::TestNode(simulation::EventLoop& loop, simulation::SimulatedNetwork& network,
                   simulation::DiskImage& image, std::uint32_t index, std::uint64_t log_bytes,
                   const std::optional<media::DeviceProfile>& profile)
    : process(loop),
      interface(network, simulation::HostId{index}),
      outer_device(std::make_unique<simulation::SimulatedDevice>(image, index)),
      device(static_cast<simulation::SimulatedDevice&>(*outer_device)) {
  if (profile) {
    device.set_options({.latency = {0us, 0us, 0}});
    outer_device = media::apply_profile(std::move(outer_device), *profile);
  }
  store = store::open_store(
      *outer_device, buffer_pool,
      {.new_store_id = get_store_id(index), .log_bytes = log_bytes, .map_cache_bytes = 1 << 20});
  process.add_poller(interface);
  process.add_poller(*outer_device);
  process.add_poller(*store);
  KEEL_ASSERT(
      loop.run_until([&] { return store->get_status() == store::StoreStatus::kReady; }, 10s));
  process.remove_poller(*store);
  shard = shard::create_shard(interface.listen(kPort), interface, *store, buffer_pool,
                              {.node_key = kNodeKey,
                               .cost_model = build_cost_model(profile),
                               .recovery_budget = {1000, 50'000},
                               .scrub_interval = 100s});
  process.add_poller(*shard);
  interface.handle_reset = [this] { shard->reset_connections(); };
}

TestCluster::TestCluster(std::uint64_t disk_bytes, std::uint64_t log_bytes,
                         const std::optional<media::DeviceProfile>& profile)
    : images{{{disk_bytes, disk_bytes}, {disk_bytes, disk_bytes}, {disk_bytes, disk_bytes}}},
      log_bytes_(log_bytes),
      profile_(profile) {
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) start_node(index);
}

void TestCluster::start_node(std::uint32_t index) {
  nodes_[index] =
      std::make_unique<TestNode>(loop, network, images[index], index, log_bytes_, profile_);
}

Endpoint TestCluster::get_endpoint(std::uint32_t node_index) {
  return simulation::SimulatedNetwork::get_endpoint(simulation::HostId{node_index}, kPort);
}

wire::Lease TestCluster::make_lease(std::uint32_t stripe_count, const qos::Settings& settings,
                                    LeaseEpoch lease_epoch, VolumeId volume_id) {
  wire::Lease lease{.volume_id = volume_id,
                    .lease_epoch = lease_epoch,
                    .size_bytes = kVolumeBytes,
                    .volume_key = {7},
                    .is_takeover = lease_epoch > LeaseEpoch{1}};
  for (std::uint32_t stripe_index = 0; stripe_index < stripe_count; ++stripe_index) {
    wire::StripeGrant& grant = lease.stripes.emplace_back();
    grant.capability = {.volume_id = lease.volume_id,
                        .issued_revision = Revision{10 * to_integer(lease_epoch)},
                        .lease_epoch = lease_epoch,
                        .stripe_index = stripe_index,
                        .stripe_count = stripe_count,
                        .volume_block_count = kVolumeBytes / kBlockBytes,
                        .qos = settings};
    for (const std::uint32_t slot : kTwoCopies.get_members()) {
      const std::uint32_t node_index = (stripe_index + slot) % 3;
      grant.capability.members[slot] = {
          MemberId{1000 * (to_integer(volume_id) - 1) + 10 * stripe_index + slot + 1},
          get_store_id(node_index)};
      grant.endpoints[slot] = get_endpoint(node_index);
    }
    grant.member_signatures.fill(wire::sign_capability(kNodeKey, grant.capability));
  }
  return lease;
}

}  // namespace keel::data_plane_test
