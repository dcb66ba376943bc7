#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "data_plane/store/store.h"
#include "simulation/world/simulated_device.h"

namespace keel::simulation {

// One version of a block on a member.
struct BlockCopy {
  Sequence sequence{};
  BlockState state = BlockState::kZero;
  bool is_in_tail = false;
  std::array<std::byte, kBlockBytes> ciphertext{};  // Zeros unless the state is kData.
};

// The real store, opened on a private copy of a disk image outside virtual time. It shows what a
// node would have after a restart.
class RecoveredStore {
 public:
  RecoveredStore(DiskImage image, const store::StoreOptions& options, BufferPool& buffer_pool);

  // False if the store is damaged.
  bool is_ready() const { return store_->get_status() == store::StoreStatus::kReady; }
  // Requires is_ready().
  store::Store& get_store() const { return *store_; }

  // Returns the settled version and then those in the tail, or nothing if the store is damaged.
  std::vector<BlockCopy> read_versions(store::MemberStore& member, std::uint64_t stripe_block);
  // Returns nothing if the store is damaged, or lacks the member or the snapshot.
  std::optional<BlockCopy> read_snapshot_block(MemberId member_id, Sequence layer,
                                               std::uint64_t stripe_block);

 private:
  template <typename Condition>
  void poll_until(Condition is_done);

  DiskImage image_;
  SimulatedDevice device_;
  std::unique_ptr<store::Store> store_;
  TimePoint now_{1h};
};

}  // namespace keel::simulation
