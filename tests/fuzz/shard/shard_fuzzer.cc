// Three shards against a hostile lease holder and hostile pull sources. The input is a program of
// requests, raw bytes, mutations of the replies to pulls, and faults. Afterwards, also across a
// restart, every store must work and a second volume must have its data on both replicas.

#include "fuzz/shard/hostile_client.h"
#include "fuzz/support/mutating_proxy.h"
#include "fuzz/support/volume_user.h"
#include "support/witness_slot.h"
#include "unit/store/store_driver.h"

namespace keel::fuzz {
namespace {

using data_plane_test::TestCluster;
using wire::MessageType;

constexpr std::uint32_t kNodeCount = 3;
constexpr std::uint64_t kFirstNeighborMemberId = 100;
constexpr std::uint32_t kNeighborBlockCount = 2;
constexpr Duration kProgramDurationMax = 12s;

enum class Fault : std::uint8_t {
  kSendRawBytes,
  kWait,
  kReconnect,
  kDeleteMembers,
  kMaxValue = kDeleteMembers,  // For ConsumeEnum.
};

wire::Lease make_neighbor_lease() {
  wire::Lease lease = TestCluster::make_lease(1);
  wire::StripeGrant& grant = lease.stripes[0];
  lease.volume_id = grant.capability.volume_id = VolumeId{2};
  for (const std::uint32_t slot : kTwoCopies.get_members()) {
    grant.capability.members[slot].member_id = MemberId{kFirstNeighborMemberId + slot};
  }
  grant.member_signatures.fill(wire::sign_capability(data_plane_test::kNodeKey, grant.capability));
  return lease;
}

class Program {
 public:
  explicit Program(Input& input) : input_(input) {}

  void run_input() {
    write_neighbor_block(0);
    while (!input_.is_exhausted() && cluster_.loop.get_elapsed_time() < kProgramDurationMax) {
      run_step(input_.take_below(kNodeCount));
    }
    cluster_.loop.run_for(10ms);
    write_neighbor_block(1);
    KEEL_ASSERT(neighbor_->get_volume().get_statistics().failover_count == 0);
    neighbor_.reset();
    for (std::uint32_t index = 0; index < kWitnessSlot; ++index) verify_neighbor(index);
    // Whatever the witness was made to log, it must recover.
    cluster_.kill_node(kWitnessSlot);
    cluster_.start_node(kWitnessSlot);
  }

 private:
  // Faults are rare, because most of them end a connection before its requests get far.
  void run_step(std::uint32_t node_index) {
    const std::uint32_t choice = input_.take_below(32);
    if (choice == 31) return inject_fault(node_index);
    if (choice >= 27) return falsify_pull(node_index);
    get_client(node_index).send_request(input_, take_type(MessageType::kOpen));
    if (choice % 2 == 0) cluster_.loop.run_for(300us);
  }

  MessageType take_type(MessageType first) {
    return MessageType{input_.ConsumeIntegralInRange<std::uint8_t>(
        to_integer(first), to_integer(MessageType::kPullBlocks))};
  }

  void inject_fault(std::uint32_t node_index) {
    switch (input_.ConsumeEnum<Fault>()) {
      case Fault::kSendRawBytes: {
        const std::string bytes = input_.ConsumeRandomLengthString();
        if (bytes.empty()) return;
        return get_client(node_index)
            .get_connection()
            .send_message({std::as_bytes(std::span{bytes})});
      }
      case Fault::kWait:
        return cluster_.loop.run_for(input_.PickValueInArray<Duration>({5ms, 100ms, 2500ms}));
      case Fault::kReconnect:
        return clients_[node_index].reset();
      case Fault::kDeleteMembers:
        return delete_hostile_members(node_index);
    }
  }

  void falsify_pull(std::uint32_t node_index) {
    for (std::uint32_t index = 0; index < kNodeCount; ++index) get_client(index);
    HostileClient& client = get_client(node_index);
    const bool is_repair = input_.take_below(4) == 3;
    if (is_repair) {
      corrupt_hostile_data(cluster_.images[node_index]);
      client.read_first_chunk();
      cluster_.loop.run_for(1ms);
    }
    proxy_.add_mutation(
        input_, take_type(input_.take_below(4) == 3 ? MessageType::kOpen : MessageType::kPullList));
    client.send_request(input_, is_repair ? MessageType::kRepair : MessageType::kSync);
    cluster_.loop.run_for(2ms);
  }

  HostileClient& get_client(std::uint32_t node_index) {
    std::optional<HostileClient>& client = clients_[node_index];
    if (!client || client->get_connection().has_ended())
      client.emplace(cluster_, host_, node_index);
    return *client;
  }

  // Only the hostile client writes blocks of zeros.
  static void corrupt_hostile_data(simulation::DiskImage& image) {
    const std::array<std::byte, kBlockBytes> zeros{};
    std::array<std::byte, kBlockBytes> block;
    for (const std::uint64_t index : image.list_written_blocks()) {
      image.read_block(index, block);
      if (block == zeros) return image.flip_bit(index, 0);
    }
  }

  void delete_hostile_members(std::uint32_t node_index) {
    const MemberRecord neighbor{.member_id = MemberId{kFirstNeighborMemberId + node_index}};
    cluster_.get_node(node_index).shard->reconcile_members({Revision{15}, {neighbor}});
  }

  void write_neighbor_block(std::uint64_t block_index) {
    const RecordedRequest& request =
        neighbor_->submit(Operation::kWrite, block_index * kBlockBytes, kBlockBytes, std::byte{7});
    KEEL_ASSERT(cluster_.loop.run_until([&] { return request.code.has_value(); }, 10s));
    KEEL_ASSERT(request.code == StatusCode::kOk);
  }

  void verify_neighbor(std::uint32_t node_index) {
    cluster_.kill_node(node_index);
    cluster_.start_node(node_index);
    store::MemberStore* const member =
        cluster_.get_node(node_index)
            .store->find_member(MemberId{kFirstNeighborMemberId + node_index});
    KEEL_ASSERT(member != nullptr);
    const Sequence last_sequence{to_integer(get_first_of_epoch<Sequence>(LeaseEpoch{1})) +
                                 kNeighborBlockCount};
    member->settle(last_sequence);
    store::Tracked<store::ReadOperation> read;
    read.block_count = kNeighborBlockCount;
    read.block_indexes = {0, 1};
    member->read(read);
    KEEL_ASSERT(cluster_.loop.run_until([&] { return read.is_complete; }, 10s));
    KEEL_ASSERT(read.blocks[0].state == BlockState::kData);
    KEEL_ASSERT(get_successor(read.blocks[0].sequence) == last_sequence);
    KEEL_ASSERT(read.blocks[1].state == BlockState::kData);
    KEEL_ASSERT(read.blocks[1].sequence == last_sequence);
  }

  Input& input_;
  TestCluster cluster_{kDiskBytes, kLogBytes};
  MutatingProxy proxy_{cluster_};
  data_plane_test::RpcHost host_{cluster_.loop, cluster_.network, simulation::HostId{60}};
  std::optional<VolumeUser> neighbor_{std::in_place, cluster_, make_neighbor_lease()};
  std::array<std::optional<HostileClient>, kNodeCount> clients_;
};

}  // namespace
}  // namespace keel::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return keel::fuzz::run_program<keel::fuzz::Program>(data, size);
}
