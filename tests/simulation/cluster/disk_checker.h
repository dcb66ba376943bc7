#pragma once

#include <map>
#include <vector>

#include "data_plane/client/block_cipher.h"
#include "simulation/cluster/cluster.h"
#include "simulation/cluster/recovered_store.h"

namespace keel::simulation {

// Checks what the disks would hold if all nodes lost power now, by recovering copies of their
// images with the real store. It does not affect the run.
class DiskChecker {
 public:
  enum class Comparison : std::uint8_t { kIdentical, kCorruptBlock, kDamagedStore };

  explicit DiskChecker(Cluster& cluster)
      : cluster_(cluster), random_(cluster.get_context().random.draw()) {}

  // Reports a violation unless as many nodes as the volume has copies have
  // each block of `write`, or a later settled version.
  // What is unreadable on a node with bit rot counts as a copy.
  void check_copies(const TrackedVolume& volume, const HistoryChecker::Operation& write);
  // Requires an idle, clean volume. Reports a violation if its replicas differ in anything but the
  // effects of bit rot.
  Comparison compare_replicas(const TrackedVolume& volume);
  // Returns each register's content on those of its replicas that can read it.
  std::vector<std::vector<ContentId>> read_snapshot(const TrackedVolume& volume,
                                                    const controller::SnapshotRecord& snapshot);

 private:
  struct BlockAddress {
    std::uint32_t stripe_index = 0;
    std::uint64_t stripe_block = 0;
  };
  // One block of an acknowledged write.
  struct WrittenBlock {
    const TrackedVolume& volume;
    const HistoryChecker::Operation& write;
    RegisterRange registers;
  };
  // Selects the entries of Context::settled_writes that precede a trim.
  struct TrimBound {
    std::size_t settled_write_count = SIZE_MAX;
    Sequence sequence{UINT64_MAX};
  };
  struct Replica {
    const SimulatedNode* node = nullptr;
    std::unique_ptr<RecoveredStore> store;
    store::MemberStore* member = nullptr;
  };

  Comparison compare_stripe(const TrackedVolume& volume, std::uint32_t stripe_index,
                            const std::array<const Replica*, 2>& replicas);
  // Reports a violation unless bit rot explains `damage`, and returns it.
  Comparison report_damage(const Replica& replica, Comparison damage);
  std::unique_ptr<RecoveredStore> recover_store(const DiskImage& image);
  BlockAddress locate_block(const TrackedVolume& volume, std::uint32_t register_index) const;
  bool has_copy(const SimulatedNode& node, RecoveredStore& store, const WrittenBlock& block);
  std::array<std::byte, kBlockBytes> decrypt_block(const TrackedVolume& volume,
                                                   std::uint64_t volume_block,
                                                   const BlockCopy& version);
  // Returns whether `version` may stand for a later trim, which a replica omits where its blocks
  // are zero. No write of data may lie between them, because a sync would not replace that data.
  bool may_omit_trim(const TrackedVolume& volume, std::uint32_t register_index,
                     const BlockCopy& version, const TrimBound& bound) const;
  bool is_copy(const BlockCopy& version, const WrittenBlock& block);

  Cluster& cluster_;
  Random random_;
  BufferPool buffer_pool_;
  std::map<VolumeId, client::BlockCipher> ciphers_;
};

}  // namespace keel::simulation
