#include "simulation/cluster/recovered_store.h"

#include <algorithm>
#include <utility>

#include "common/base/assert.h"

namespace keel::simulation {
namespace {

struct BlockingRead final : store::ReadOperation {
  void on_completion() override { is_complete = true; }

  BlockCopy copy_block(std::size_t index, bool is_in_tail) const {
    BlockCopy copy{blocks[index].sequence, blocks[index].state, is_in_tail};
    if (copy.state == BlockState::kLost) copy.state = BlockState::kCorrupt;
    if (copy.state == BlockState::kData) {
      std::ranges::copy(data.get_block(index), copy.ciphertext.begin());
    }
    return copy;
  }

  bool is_complete = false;
};

}  // namespace

template <typename Condition>
void RecoveredStore::poll_until(Condition is_done) {
  while (!is_done()) {
    const TimePoint deadline = std::min(device_.get_next_deadline(), store_->get_next_deadline());
    KEEL_ASSERT(deadline != kNever);
    now_ = std::max(now_, deadline);
    device_.poll(now_);
    store_->poll(now_);
  }
}

RecoveredStore::RecoveredStore(DiskImage image, const store::StoreOptions& options,
                               BufferPool& buffer_pool)
    : image_(std::move(image)), device_(image_, 1) {
  store::StoreOptions open_options = options;
  open_options.new_store_id = StoreId{2};  // The StoreId of a node is odd.
  store_ = store::open_store(device_, buffer_pool, open_options);
  poll_until([&] { return store_->get_status() != store::StoreStatus::kOpening; });
}

std::vector<BlockCopy> RecoveredStore::read_versions(store::MemberStore& member,
                                                     std::uint64_t stripe_block) {
  BlockingRead read;
  const auto wait_for_read = [&] {
    poll_until([&] { return std::exchange(read.is_complete, false) || !is_ready(); });
    return is_ready();
  };
  read.block_count = 1;
  read.block_indexes[0] = stripe_block;
  member.read(read);
  if (!wait_for_read()) return {};
  std::vector<BlockCopy> versions{read.copy_block(0, false)};
  for (std::size_t index = 0; index < member.get_tail_size(); ++index) {
    const Extent extent = member.get_tail_extent(index);
    if (stripe_block < extent.first_block || stripe_block >= extent.get_end_block()) continue;
    if (extent.kind == ExtentKind::kTrim) {
      versions.push_back({.sequence = extent.sequence, .is_in_tail = true});
    } else {
      member.read_tail(index, read);
      if (!wait_for_read()) return {};
      versions.push_back(read.copy_block(stripe_block - extent.first_block, true));
    }
  }
  return versions;
}

std::optional<BlockCopy> RecoveredStore::read_snapshot_block(MemberId member_id, Sequence layer,
                                                             std::uint64_t stripe_block) {
  store::MemberStore* const member = is_ready() ? store_->find_member(member_id) : nullptr;
  if (member == nullptr) return std::nullopt;
  member->settle(layer);
  BlockingRead read;
  read.layer = layer;
  read.block_count = 1;
  read.block_indexes[0] = stripe_block;
  member->read(read);
  poll_until([&] { return read.is_complete || !is_ready(); });
  if (!is_ready() || read.layer != layer) return std::nullopt;
  return read.copy_block(0, false);
}

}  // namespace keel::simulation
