// Store recovery on a damaged image. The input mutates the metadata of a small, valid store,
// usually with all checksums repaired. A store that opens is then read, listed, written,
// checkpointed, emptied and reopened. It may report damage at any time, but not crash or hang.

#include <set>

#include "common/base/assert.h"
#include "common/base/checksum.h"
#include "fuzz/support/input.h"
#include "simulation/world/stored_root.h"
#include "unit/store/image_editor.h"
#include "unit/store/store_driver.h"

namespace keel::store {
namespace {

using fuzz::Input;
using simulation::DiskImage;

constexpr std::uint64_t kDeviceBytes = 4 * kMebibyte;
constexpr unsigned kMutationCountMax = 8;
// Blocks in one leaf, in its sibling, and below another interior page.
constexpr std::array<std::uint64_t, 4> kFirstBlocks{0, 5, 300, 40'000};

// A store with each kind of page, and either with both journals, or with each type of record in the
// log after its checkpoint.
class Sample {
 public:
  explicit Sample(bool has_journals)
      : driver_(DiskImage{kDeviceBytes, kDeviceBytes},
                has_journals ? kJournalOptions : kTinyOptions) {
    driver_.wait_until_open();
    mutate_members(1);
    driver_.run_until_idle();
    if (has_journals) {
      fill_journals();
    } else {
      mutate_members(4);
      driver_.get_store().delete_member(MemberId{3});
      driver_.commit();
    }
    for (const std::uint64_t address : get_image().list_written_blocks()) {
      Block block;
      get_image().read_block(address, block);
      if (!data_checksums_.contains(compute_checksum(block))) metadata_addresses.push_back(address);
    }
  }

  DiskImage& get_image() { return driver_.get_image(); }

  std::vector<Address> metadata_addresses;

 private:
  Write make_write(std::uint64_t first_block, std::uint64_t block_count = 1) {
    Write write = driver_.make_write(make_data_extent(++sequence_, first_block, block_count));
    data_checksums_.insert(write.checksums.begin(), write.checksums.end());
    return write;
  }

  void mutate_members(std::uint64_t first_new_id) {
    Store& store = driver_.get_store();
    driver_.create_member(first_new_id);
    if (first_new_id == 1) {
      driver_.create_member(2, MemberRole::kWitness);
      driver_.create_member(3);
    }
    store.set_generation(store.get_generation() + 1);
    store.set_reconciled_revision(Revision{first_new_id});
    for (const std::uint64_t member_id : {1, 2}) mutate_member(driver_.get_member(member_id));
    KEEL_ASSERT(driver_.get_member(3).merge(make_write(0)));
    MemberStore& parent = driver_.get_member(1);
    driver_.create_clone(first_new_id + 10, parent, parent.describe_snapshot(0).sequence);
  }

  // Leaves a checkpoint with runs in both journals, and with a fork that has a trim and waits for a
  // deleted snapshot.
  void fill_journals() {
    MemberStore& member = driver_.create_member(20);
    for (std::uint64_t leaf = 0; leaf < 6; ++leaf)
      KEEL_ASSERT(member.merge(make_write(leaf * kLeafEntryCount, 7)));
    driver_.run_checkpoint();
    member.advance_to_snapshot(make_snapshot_marker(SnapshotId{1}, Sequence{++sequence_}));
    member.set_retention({SnapshotId{1}, {}});
    KEEL_ASSERT(member.merge({.extent = make_trim_extent(++sequence_, 3, 600)}));
    driver_.run_checkpoint();
    const simulation::StoredRoot root = simulation::read_stored_root(get_image());
    KEEL_ASSERT(!root.plane_runs.empty() && !root.backlog_runs.empty());
    KEEL_ASSERT(std::ranges::count(root.backlogs, 1U, &StoredBacklog::is_deleted) == 1);
  }

  void mutate_member(MemberStore& member) {
    const ViewId view_id{sequence_ + 1};
    member.raise_promise(view_id);
    KEEL_ASSERT(member.stage(make_write(7)));
    member.accept_view(view_id);
    member.raise_delta_base(Sequence{sequence_});
    for (const std::uint64_t block : kFirstBlocks) KEEL_ASSERT(member.append(make_write(block)));
    KEEL_ASSERT(member.append({.extent = make_trim_extent(++sequence_, 400, 1000)}));
    member.settle(Sequence{sequence_});
    KEEL_ASSERT(member.repair(make_write(9), kLiveLayer));
    for (int count = 0; count < 2; ++count) {
      last_snapshot_id_ = get_successor(last_snapshot_id_);
      const Extent marker = make_snapshot_marker(last_snapshot_id_, Sequence{++sequence_});
      if (count == 0) KEEL_ASSERT(member.append({.extent = marker}));
      member.advance_to_snapshot(marker);
      KEEL_ASSERT(member.merge(make_write(5)));
    }
    member.set_retention({last_snapshot_id_, {last_snapshot_id_}});
    KEEL_ASSERT(member.append(make_write(20, 2)));
    driver_.commit();
  }

  StoreDriver driver_;
  std::uint64_t sequence_ = 0;
  SnapshotId last_snapshot_id_{};
  std::set<std::uint32_t> data_checksums_;
};

void mutate_image(Input& input, DiskImage& image, std::span<const Address> addresses) {
  const Address address = addresses[input.take_below(addresses.size())];
  Block block;
  image.read_block(address, block);
  const std::uint32_t mode = input.take_below(16);
  if (mode < 3) {
    // A valid pointer to another page makes cycles, shared subtrees and pages of the wrong kind.
    const Address target = addresses[input.take_below(addresses.size())];
    Block target_block;
    image.read_block(target, target_block);
    store_value(block, input.take_below(input.ConsumeBool() ? 512 : 32) * sizeof(BlockPointer),
                BlockPointer{target, compute_checksum(target_block)});
  } else {
    // Most pages end with zeros.
    const auto last = std::find_if(block.rbegin(), block.rend(),
                                   [](std::byte value) { return value != std::byte{}; });
    const std::size_t length_bytes = std::min<std::size_t>(block.rend() - last + 64, kBlockBytes);
    fuzz::FieldMutation{input}.apply(MutableBytes{block}.first(length_bytes));
  }
  if (mode == 15) return image.write_block(address, block);
  rewrite_block(image, address, block);
  // The store would otherwise use the intact copy of the superblock.
  if (address < kSuperblockCount && mode % 2 == 0) rewrite_block(image, address ^ 1, block);
}

void read_member(StoreDriver& driver, MemberStore& member) {
  for (std::size_t index = 0; index < member.get_tail_size(); ++index) {
    Tracked<ReadOperation> operation;
    member.read_tail(index, operation);
    driver.run_until([&] { return operation.is_complete; });
  }
  for (const Sequence layer : {Sequence{}, kLiveLayer}) {
    for (const Extent& extent : driver.list_extents(member, {}, layer)) {
      driver.read_block(member, extent.first_block, layer);
    }
  }
  for (const std::uint64_t block : kFirstBlocks) driver.read_block(member, block);
}

void write_member(Input& input, StoreDriver& driver, MemberStore& member) {
  if (member.get_tail_size() > 0) {
    member.settle(member.get_tail_extent(member.get_tail_size() - 1).sequence);
  }
  std::uint64_t sequence = 1000;
  for (const std::uint64_t block : kFirstBlocks) {
    if (input.ConsumeBool()) continue;
    std::ignore = member.merge(driver.make_write(make_data_extent(++sequence, block)));
  }
  if (input.ConsumeBool()) {
    const std::uint64_t first_block = input.PickValueInArray<std::uint64_t>({0, 1, 256, 301});
    std::ignore = member.merge({.extent = make_trim_extent(++sequence, first_block, 100'000)});
  }
  if (input.ConsumeBool()) member.raise_delta_base(Sequence{input.take_below(40)});
  if (input.ConsumeBool())
    member.advance_to_snapshot(make_snapshot_marker(SnapshotId{100}, Sequence{++sequence}));
  if (input.ConsumeBool()) member.set_retention({SnapshotId{input.take_below(200)}, {}});
}

void exercise_store(Input& input, StoreDriver& driver) {
  if (driver.wait_until_open() != StoreStatus::kReady) return;
  for (MemberStore* const member : driver.get_store().list_members()) {
    read_member(driver, *member);
    write_member(input, driver, *member);
  }
  driver.commit();
  driver.run_until_idle();
  if (driver.reopen() != StoreStatus::kReady) return;
  for (MemberStore* const member : driver.get_store().list_members()) {
    read_member(driver, *member);
    driver.get_store().delete_member(member->get_record().member_id);
  }
  driver.commit();
  driver.run_until_idle();
}

void run_input(Input& input) {
  static std::array samples{Sample{/*has_journals=*/false}, Sample{/*has_journals=*/true}};
  Sample& sample = samples[input.take_below(samples.size())];
  DiskImage image = sample.get_image();
  for (unsigned count = 1 + input.take_below(kMutationCountMax); count > 0; --count) {
    if (!input.is_exhausted()) mutate_image(input, image, sample.metadata_addresses);
  }
  StoreDriver driver(image, input.ConsumeBool() ? kJournalOptions : kTinyOptions);
  try {
    exercise_store(input, driver);
  } catch (const std::runtime_error&) {
    // The driver throws when the store stops. With any other status, that is a hang.
    const StoreStatus status = driver.get_store().get_status();
    if (status != StoreStatus::kDamaged && status != StoreStatus::kFailed) throw;
  }
}

}  // namespace
}  // namespace keel::store

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  keel::fuzz::Input input(data, size);
  keel::store::run_input(input);
  return 0;
}
