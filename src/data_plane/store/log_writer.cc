#include "data_plane/store/log_writer.h"

#include <algorithm>
#include <cstring>

#include "common/base/checksum.h"

namespace keel::store {

void LogWriter::open(const Superblock& superblock) {
  truncate(superblock);
  durable_position_ = next_position_ = superblock.open_position;
}

void LogWriter::add_record(const RecordHeader& header, Bytes body) {
  const std::size_t size_bytes = sizeof(header) + body.size();
  if (open_group_ != nullptr && open_group_->header.size_bytes + size_bytes > kBlockBytes) seal();
  if (open_group_ == nullptr) open_group_ = &group_pool_.create(buffer_pool_.allocate(1));

  std::byte* record = open_group_->block.get_bytes().data() + open_group_->header.size_bytes;
  std::memcpy(record, &header, sizeof(header));
  std::copy(body.begin(), body.end(), record + sizeof(header));
  open_group_->header.size_bytes += size_bytes;
  // kStage records are part of the mutation whose kAcceptView record follows them.
  if (header.type != RecordType::kStage) ++mutation_count_;
}

void LogWriter::add_write(const RecordHeader& header, const StoredWrite& write, Buffer data,
                          bool is_verified) {
  add_record(header, write.encode());
  if (write.extent.kind != ExtentKind::kData) return;

  Group& group = *open_group_;
  group.data_block_count += data.get_block_count();

  DataWrite& data_write = group.writes.emplace_back();
  Checksums checksums;
  for (std::uint32_t index = 0; index < data.get_block_count(); ++index) {
    const Address address = write.pointers[index].address;
    data_write.addresses[index] = address;
    group.address_max = std::max(group.address_max, address);
    unwritten_blocks_.emplace(address, data.get_block(index).data());
    // To recovery, a client's wrong checksum would look like a torn write, and would discard the
    // acknowledged writes of other volumes.
    checksums[index] =
        is_verified ? write.pointers[index].checksum : compute_checksum(data.get_block(index));
  }
  group.header.data_checksum =
      compute_checksum(std::as_bytes(std::span{checksums}.first(data.get_block_count())),
                       group.header.data_checksum);
  data_write.data = std::move(data);
  if (group.data_block_count >= kGroupDataBlockCount) seal();
}

Bytes LogWriter::find_unwritten_block(Address address) const {
  const auto found = unwritten_blocks_.find(address);
  return found == unwritten_blocks_.end() ? Bytes{} : Bytes{found->second, kBlockBytes};
}

LogPosition LogWriter::seal() {
  if (open_group_ != nullptr) {
    Group& group = *std::exchange(open_group_, nullptr);
    group.header.position = next_position_++;
    group.commit_index = sealed_index_ = mutation_count_;
    sealed_groups_.push_back(group);
  }
  return next_position_;
}

bool LogWriter::can_seal() const {
  return requested_index_ > sealed_index_ &&
         next_position_ - durable_position_ < kPendingGroupCountMax;
}

bool LogWriter::can_submit_data() const {
  return !sealed_groups_.empty() &&
         sealed_groups_.front().address_max < io_queue_.get_block_count();
}

bool LogWriter::can_submit_log_block() const {
  return !unlogged_groups_.empty() && unlogged_groups_.front().header.position < end_position_;
}

bool LogWriter::can_retire() const {
  return !logged_groups_.empty() && logged_groups_.front().is_done();
}

bool LogWriter::has_work() const {
  return can_retire() || can_seal() || can_submit_data() || can_submit_log_block();
}

void LogWriter::poll() {
  for (unsigned count = 0; count < 2 * kPollGroupCountMax && can_retire(); ++count) {
    retire(take_front(logged_groups_));
  }
  if (can_seal()) seal();
  for (unsigned count = 0; count < kPollGroupCountMax; ++count) {
    if (can_submit_data()) submit_data(take_front(sealed_groups_));
    if (can_submit_log_block()) submit_log_block(take_front(unlogged_groups_));
  }
  io_queue_.flush();
}

void LogWriter::submit_data(Group& group) {
  for (const DataWrite& write : group.writes) {
    for (std::uint32_t index = 0; index < write.data.get_block_count(); ++index) {
      io_queue_.add(group, IoKind::kWrite, write.addresses[index], write.data.get_block(index));
    }
  }
  unlogged_groups_.push_back(group);
}

void LogWriter::submit_log_block(Group& group) {
  logged_groups_.push_back(group);
  LogHeader& header = group.header;
  // A checkpoint has made the group durable while it waited for log space.
  if (header.position < superblock_.checkpoint_position) return;

  header.log_id = superblock_.log_id;
  header.open_count = superblock_.open_count;
  header.durable_position = durable_position_;
  const MutableBytes block = group.block.get_bytes();
  std::memcpy(block.data(), &header, sizeof(header));
  header.checksum = compute_checksum(block.first(header.size_bytes).subspan(kChecksumEndOffset));
  std::memcpy(block.data(), &header, kChecksumEndOffset);
  std::memset(block.data() + header.size_bytes, 0, kBlockBytes - header.size_bytes);
  io_queue_.add(group, IoKind::kWrite, superblock_.get_log_address(header.position), block);
}

void LogWriter::retire(Group& group) {
  for (const DataWrite& write : group.writes) {
    for (std::uint32_t index = 0; index < write.data.get_block_count(); ++index) {
      unwritten_blocks_.erase(write.addresses[index]);
    }
  }
  durable_position_ = group.header.position + 1;
  durable_index_ = group.commit_index;
  group_pool_.destroy(group);
}

bool LogWriter::is_flushed(LogPosition position) const {
  const auto starts_below = [position](const IntrusiveList<Group>& groups) {
    return !groups.empty() && groups.front().header.position < position;
  };
  if (starts_below(logged_groups_) || starts_below(sealed_groups_)) return false;
  if (starts_below(unlogged_groups_) && can_submit_log_block()) return false;
  return std::all_of(unlogged_groups_.begin(), unlogged_groups_.end(), [&](const Group& group) {
    return group.header.position >= position || group.is_done();
  });
}

}  // namespace keel::store
