// A client engine against shards whose replies are falsified. The input is a program of requests,
// mutations of replies, faults and takeovers. A lying shard can corrupt or stall the volume, but
// the engine must not crash, and a detach must complete every request exactly once.

#include "fuzz/support/mutating_proxy.h"
#include "fuzz/support/volume_user.h"

namespace keel::fuzz {
namespace {

using data_plane_test::TestCluster;

constexpr std::uint32_t kStripeCount = 2;
constexpr std::uint32_t kUsedBytes = 4 * kChunkBytes;
constexpr Duration kProgramDurationMax = 3s;

enum class Step : std::uint8_t {
  kSubmit,
  kAddMutation,
  kFalsifyRead,
  kWait,
  kPauseNode,
  kCloseConnections,
  kTakeOver,
  kAddCandidate,
  kMaxValue = kAddCandidate,  // For ConsumeEnum.
};

class Program {
 public:
  explicit Program(Input& input) : input_(input) { attach_volume(); }

  void run_input() {
    while (!input_.is_exhausted() && cluster_.loop.get_elapsed_time() < kProgramDurationMax) {
      run_step();
    }
    cluster_.loop.run_for(20ms);
    client::AttachedVolume& volume = user_->get_volume();
    volume.start_detach(50ms);
    KEEL_ASSERT(cluster_.loop.run_until(
        [&] { return volume.get_state() >= client::VolumeState::kDetached; }, 10s));
    KEEL_ASSERT(user_->is_idle());
  }

 private:
  void run_step() {
    switch (input_.ConsumeEnum<Step>()) {
      case Step::kSubmit:
        return submit_request();
      case Step::kAddMutation:
        return proxy_.add_mutation(
            input_, static_cast<wire::MessageType>(
                        1 + input_.take_below(to_integer(wire::MessageType::kPullBlocks))));
      case Step::kFalsifyRead:
        return falsify_read();
      case Step::kWait:
        cluster_.loop.run_for(input_.PickValueInArray<Duration>({200us, 1ms, 5ms, 70ms, 300ms}));
        user_->get_volume().get_report();
        return;
      case Step::kPauseNode: {
        simulation::Process& process = cluster_.get_node(input_.take_below(3)).process;
        return process.set_paused(!process.is_paused());
      }
      case Step::kCloseConnections:
        return proxy_.close_connections();
      case Step::kTakeOver:
        return attach_volume();
      case Step::kAddCandidate:
        return add_candidate();
    }
  }

  void attach_volume() {
    lease_ = TestCluster::make_lease(kStripeCount, {}, get_successor(lease_.lease_epoch));
    for (std::uint32_t stripe_index = 0; stripe_index < kStripeCount; ++stripe_index) {
      for (const std::uint32_t slot : kTwoCopies.get_members()) {
        lease_.stripes[stripe_index].endpoints[slot] =
            MutatingProxy::get_endpoint((stripe_index + slot) % 3);
      }
    }
    user_.emplace(cluster_, lease_);
  }

  // Orders the replacement of a member of stripe 0 by a new one on the same node.
  void add_candidate() {
    wire::StripeGrant& grant = lease_.stripes[0];
    wire::Capability& capability = grant.capability;
    const std::uint32_t slot = capability.replaced_slot =
        input_.take_below(kTwoCopies.get_member_count());
    capability.issued_revision = get_successor(capability.issued_revision);
    capability.members[kCandidateSlot] = {MemberId{++last_candidate_id_},
                                          capability.members[slot].store_id};
    grant.endpoints[kCandidateSlot] = grant.endpoints[slot];
    grant.member_signatures.fill(wire::sign_capability(data_plane_test::kNodeKey, capability));
    ++grant.membership_version;
    user_->get_volume().update_grants({&grant, 1});
  }

  // Reads have the most complex replies, and separate steps seldom line up to reach them.
  void falsify_read() {
    const bool is_list = input_.take_below(4) == 3;
    const std::uint32_t length_bytes = (1 + input_.take_below(4)) * kBlockBytes;
    user_->submit(Operation::kWrite, 0, kBlockBytes, std::byte{1});
    proxy_.add_mutation(input_, is_list ? wire::MessageType::kList : wire::MessageType::kRead);
    user_->submit(is_list ? Operation::kBlockStatus : Operation::kRead, 0, length_bytes, {});
    cluster_.loop.run_for(2ms);
  }

  void submit_request() {
    const Operation operation = input_.PickValueInArray(
        {Operation::kWrite, Operation::kRead, Operation::kTrim, Operation::kBlockStatus});
    const std::uint32_t unit_bytes = input_.PickValueInArray({kBlockBytes, 1000U});
    const std::uint64_t offset_bytes = input_.take_below(kUsedBytes / unit_bytes) * unit_bytes;
    user_->submit(operation, offset_bytes, (1 + input_.take_below(20)) * unit_bytes, std::byte{1});
  }

  Input& input_;
  TestCluster cluster_{kDiskBytes, kLogBytes};
  MutatingProxy proxy_{cluster_};
  wire::Lease lease_;
  std::uint64_t last_candidate_id_ = 1000;
  std::optional<VolumeUser> user_;
};

}  // namespace
}  // namespace keel::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return keel::fuzz::run_program<keel::fuzz::Program>(data, size);
}
