#include "unit/store/store_driver.h"

#include <stdexcept>

#include "common/base/checksum.h"
#include "data_plane/store/codec.h"

namespace keel::store {
namespace {

constexpr unsigned kStepCountMax = 10'000'000;

void fill_block(MutableBytes block, std::uint64_t content_seed, std::uint64_t block_index) {
  simulation::Random random(simulation::Random{content_seed}.draw() + block_index);
  // Every sector differs from other contents, so that any tear is visible.
  std::fill(block.begin(), block.end(), std::byte{0});
  for (std::size_t offset = 0; offset < kBlockBytes; offset += 512) {
    random.fill_bytes(block.subspan(offset, 8));
  }
}

}  // namespace

Extent make_data_extent(std::uint64_t sequence, std::uint64_t first_block,
                        std::uint64_t block_count) {
  return {Sequence{sequence}, first_block, block_count, ExtentKind::kData};
}

Extent make_trim_extent(std::uint64_t sequence, std::uint64_t first_block,
                        std::uint64_t block_count) {
  return {Sequence{sequence}, first_block, block_count, ExtentKind::kTrim};
}

std::uint32_t get_content_checksum(std::uint64_t content_seed, std::uint64_t block_index) {
  std::array<std::byte, kBlockBytes> block;
  fill_block(block, content_seed, block_index);
  return compute_checksum(block);
}

StoreDriver::StoreDriver(simulation::DiskImage disk_image, const StoreOptions& options,
                         std::uint64_t seed)
    : image_(std::move(disk_image)), options_(options), random_(seed) {
  start_store();
}

void StoreDriver::start_store() {
  device_ = std::make_unique<simulation::SimulatedDevice>(image_, random_.draw());
  store_ = open_store(*device_, buffer_pool_, options_);
}

void StoreDriver::crash() {
  device_->lose_power();
  start_store();
}

StoreStatus StoreDriver::reopen() {
  crash();
  return wait_until_open();
}

StoreStatus StoreDriver::wait_until_open() {
  run_until([this] { return store_->get_status() != StoreStatus::kOpening; });
  return store_->get_status();
}

bool StoreDriver::run_step() {
  const TimePoint deadline = std::min(device_->get_next_deadline(), store_->get_next_deadline());
  if (deadline == kNever) return false;
  now_ = std::max(now_ + 1us, deadline);
  device_->poll(now_);
  if (store_->get_next_deadline() <= now_) store_->poll(now_);
  return true;
}

void StoreDriver::run_until(const std::function<bool()>& condition) {
  for (unsigned step_count = 0; !condition(); ++step_count) {
    if (step_count == kStepCountMax) throw std::runtime_error("the store never finishes");
    if (!run_step()) throw std::runtime_error("the store has stopped: " + store_->get_error());
  }
}

void StoreDriver::run_until_idle() {
  run_until([this] {
    return std::min(device_->get_next_deadline(), store_->get_next_deadline()) == kNever;
  });
}

void StoreDriver::commit() {
  const CommitIndex index = store_->request_commit();
  run_until([&] { return store_->get_durable_index() >= index; });
}

void StoreDriver::run_checkpoint() {
  const auto get_position = [this] {
    std::array<std::byte, kBlockBytes> block{};
    image_.read_block(1, block);
    return Decoder{block}.read<Superblock>().checkpoint_position;
  };
  commit();
  const DeviceLoad load = store_->get_device_load();
  const bool is_running = store_->get_background_deadline() <= now_ ||
                          load.reads.request_count + load.writes.request_count > 0;
  for (int count = is_running ? 2 : 1; count > 0; --count) {
    for (const LogPosition position = get_position(); get_position() == position; commit())
      store_->set_generation(store_->get_generation());
  }
}

MemberStore& StoreDriver::create_member(std::uint64_t member_id, MemberRole role) {
  return store_->create_member(
      {.member_id = MemberId{member_id}, .volume_id = VolumeId{member_id}, .role = role});
}

MemberStore& StoreDriver::create_clone(std::uint64_t member_id, MemberStore& parent,
                                       Sequence origin) {
  MemberStore& clone = store_->create_member({.member_id = MemberId{member_id},
                                              .volume_id = VolumeId{member_id},
                                              .origin = {parent.get_record().volume_id, origin}});
  clone.fork_from(parent);
  return clone;
}

MemberStore& StoreDriver::get_member(std::uint64_t member_id) {
  MemberStore* member = store_->find_member(MemberId{member_id});
  if (member == nullptr) throw std::runtime_error("no member_id=" + std::to_string(member_id));
  return *member;
}

Write StoreDriver::make_write(const Extent& extent, std::uint64_t content_seed) {
  Write write{.extent = extent};
  if (extent.kind != ExtentKind::kData) return write;
  write.data = buffer_pool_.allocate(extent.block_count);
  for (std::uint32_t index = 0; index < extent.block_count; ++index) {
    fill_block(write.data.get_block(index), content_seed, extent.first_block + index);
    write.checksums[index] = compute_checksum(write.data.get_block(index));
  }
  return write;
}

BlockInfo StoreDriver::read_block(MemberStore& member, std::uint64_t block_index, Sequence layer) {
  Tracked<ReadOperation> operation;
  operation.layer = layer;
  operation.block_count = 1;
  operation.block_indexes[0] = block_index;
  member.read(operation);
  run_until([&] { return operation.is_complete; });
  return operation.blocks[0];
}

std::vector<Extent> StoreDriver::list_extents(MemberStore& member, Sequence after_sequence,
                                              Sequence layer) {
  std::vector<Extent> extents;
  for (std::uint64_t block = 0; block < kStripeBlockCountMax;) {
    Tracked<ListOperation> operation;
    operation.layer = layer;
    operation.after_sequence = after_sequence;
    operation.first_block = block;
    operation.end_block = kStripeBlockCountMax;
    member.list(operation);
    run_until([&] { return operation.is_complete; });
    if (operation.next_block <= block) throw std::runtime_error("a list made no progress");
    extents.insert(extents.end(), operation.extents.begin(), operation.extents.end());
    block = operation.next_block;
  }
  return extents;
}

}  // namespace keel::store
