#include "data_plane/store/log_replay.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "common/base/checksum.h"
#include "data_plane/store/codec.h"

namespace keel::store {
namespace {

constexpr std::uint64_t kReadBlockCount = 512;

struct alignas(kBlockBytes) Block {
  std::array<std::byte, kBlockBytes> bytes;
};

struct Record {
  RecordHeader header;
  StoredWrite write;
  MemberRecord member_record;
  SnapshotRetention retention{};
  ScrubPosition scrub_position{};
};

Record read_record(Decoder& decoder) {
  Record record{.header = decoder.read<RecordHeader>(), .write = {}, .member_record = {}};
  if (has_write(record.header.type)) {
    record.write = decoder.read_write();
  } else if (record.header.type == RecordType::kCreateMember) {
    record.member_record = decode_member_record(decoder.read<StoredMemberRecord>());
  } else if (record.header.type == RecordType::kSetRetention) {
    record.retention = decoder.read_retention();
  } else if (record.header.type == RecordType::kSetScrubPosition) {
    record.scrub_position = decoder.read<ScrubPosition>();
  }
  return record;
}

class LogReplay {
 public:
  explicit LogReplay(Components& store)
      : store_(store),
        superblock_(store.superblock),
        durable_position_(superblock_.open_position) {}

  Task replay(LogPosition& position) {
    co_await read_log();
    for (position = superblock_.checkpoint_position; !groups_.empty();
         ++position, groups_.pop_front()) {
      const Bytes records = groups_.front().records;
      if (position >= durable_position_) {
        std::uint32_t data_checksum = 0;
        co_await compute_data_checksum(records, data_checksum);
        if (data_checksum != groups_.front().data_checksum) break;
      }
      for (Decoder decoder(records); !decoder.is_at_end();) {
        apply(read_record(decoder));
        co_await store_.runner.charge(16 * kItemCost);
      }
    }
    if (position < durable_position_) {
      throw make_damage("the log is invalid at position={}, but was durable up to position={}",
                        position, durable_position_);
    }
  }

 private:
  struct Group {
    std::uint32_t data_checksum = 0;
    std::vector<std::byte> records;
  };

  // Also reads beyond the first invalid block, which may show that block to have been durable.
  Task read_log() {
    std::vector<Block> blocks;
    const LogPosition end = superblock_.get_log_end();
    for (LogPosition start = superblock_.checkpoint_position; start < end; start += blocks.size()) {
      blocks.resize(std::min(kReadBlockCount, end - start));
      Transfer transfer;
      for (std::size_t index = 0; index < blocks.size(); ++index) {
        store_.io_queue.add(transfer, IoKind::kDataRead, superblock_.get_log_address(start + index),
                            blocks[index].bytes);
      }
      store_.io_queue.flush();
      while (!transfer.is_done()) co_await store_.runner.wait();
      for (std::size_t index = 0; index < blocks.size(); ++index) {
        const LogPosition position = start + index;
        // A read error must not pass for the end of the log. Beyond that end it is tolerated.
        const bool is_beyond_end = position > superblock_.checkpoint_position + groups_.size();
        if (transfer.has_unreadable_block() && !is_beyond_end) {
          co_await store_.io_queue.transfer_blocks(store_.runner, IoKind::kMetadataRead,
                                                   superblock_.get_log_address(position),
                                                   blocks[index].bytes);
        }
        add_block(blocks[index].bytes, position);
      }
    }
  }

  void add_block(Bytes block, LogPosition position) {
    const std::optional<LogHeader> header = decode_header(block, position);
    if (!header) return;
    durable_position_ = std::max(durable_position_, header->durable_position);
    if (position != superblock_.checkpoint_position + groups_.size()) return;
    const Bytes records = block.first(header->size_bytes).subspan(sizeof(LogHeader));
    groups_.push_back({header->data_checksum, {records.begin(), records.end()}});
  }

  // Returns nothing for a block that is torn, or left from an earlier format, pass or crash.
  std::optional<LogHeader> decode_header(Bytes block, LogPosition position) const {
    const auto header = Decoder{block}.read<LogHeader>();
    const bool is_current =
        header.magic == kLogMagic && header.log_id == superblock_.log_id &&
        header.position == position &&
        (position < superblock_.open_position || header.open_count == superblock_.open_count);
    if (!is_current || header.size_bytes < sizeof(LogHeader) || header.size_bytes > kBlockBytes ||
        header.checksum !=
            compute_checksum(block.first(header.size_bytes).subspan(kChecksumEndOffset))) {
      return std::nullopt;
    }
    return header;
  }

  // Reads the data blocks that `records` point to.
  Task compute_data_checksum(Bytes records, std::uint32_t& checksum) {
    std::vector<Address> addresses;
    for (Decoder decoder(records); !decoder.is_at_end();) {
      const Record record = read_record(decoder);
      for (const BlockPointer& pointer : record.write.get_pointers()) {
        if (pointer.address >= store_.io_queue.get_block_count()) {
          throw make_damage("the log points to address={}, beyond the device", pointer.address);
        }
        addresses.push_back(pointer.address);
      }
    }

    std::vector<Block> data(addresses.size());
    Transfer transfer;
    for (std::size_t index = 0; index < addresses.size(); ++index) {
      // A read error must not pass for a torn write, which would discard the group.
      store_.io_queue.add(transfer, IoKind::kMetadataRead, addresses[index], data[index].bytes);
    }
    store_.io_queue.flush();
    while (!transfer.is_done()) co_await store_.runner.wait();
    for (const Block& block : data) {
      const std::uint32_t block_checksum = compute_checksum(block.bytes);
      checksum = compute_checksum(get_object_bytes(block_checksum), checksum);
    }
  }

  void apply(const Record& record) {
    const RecordHeader& header = record.header;
    switch (header.type) {
      case RecordType::kSetGeneration:
        store_.state.generation = header.value;
        break;
      case RecordType::kSetReconciledRevision:
        store_.state.reconciled_revision = Revision{header.value};
        break;
      case RecordType::kSetScrubPosition:
        store_.scrub_position = record.scrub_position;
        break;
      case RecordType::kCreateMember:
        create_member(record.member_record);
        break;
      case RecordType::kDeleteMember:
        store_.directory.delete_member(get_member(header).get_record().member_id);
        break;
      case RecordType::kStage:
        staged_writes_.push_back(record.write);
        break;
      case RecordType::kAcceptView:
        accept_view(header);
        break;
      case RecordType::kAppend:
      case RecordType::kMerge:
      case RecordType::kRepair:
      case RecordType::kAdvanceToSnapshot:
        apply_write(get_member(header), header.type, record.write, Sequence{header.value});
        break;
      case RecordType::kSetRetention:
        get_member(header).apply_retention(record.retention);
        break;
      case RecordType::kFork:
        fork_member(header);
        break;
      default:
        get_member(header).apply_record(header.type, header.value);
    }
  }

  Member& get_member(const RecordHeader& header) const {
    Member* member = store_.directory.find_member(header.member_id);
    if (member == nullptr) {
      throw make_damage("the log names the unknown member_id={}", to_integer(header.member_id));
    }
    return *member;
  }

  void create_member(const MemberRecord& record) {
    if (store_.directory.find_member(record.member_id) != nullptr) {
      throw make_damage("the log creates member_id={} twice", to_integer(record.member_id));
    }
    store_.directory.create_member(record);
  }

  void fork_member(const RecordHeader& header) {
    if (!get_member(header).apply_fork(get_member({.member_id = MemberId{header.value}}))) {
      throw make_damage("the log forks member_id={} from member_id={}, whose states exclude that",
                        to_integer(header.member_id), header.value);
    }
  }

  void apply_write(Member& member, RecordType type, const StoredWrite& write,
                   Sequence layer = kLiveLayer) {
    for (const BlockPointer& pointer : write.get_pointers()) {
      store_.allocator.claim(pointer.address);
    }
    member.apply_write(type, write, layer);
  }

  // Earlier kStage records belong to an accept_view that a crash interrupted.
  void accept_view(const RecordHeader& header) {
    if (header.staged_count > staged_writes_.size()) {
      throw make_damage("a view has staged_count={}, but the log holds {} staged writes",
                        header.staged_count, staged_writes_.size());
    }
    Member& member = get_member(header);
    if (header.kept_count > member.get_tail_size()) {
      throw make_damage("a view has kept_count={}, but the tail holds {} writes", header.kept_count,
                        member.get_tail_size());
    }
    member.apply_accepted_view(ViewId{header.value}, header.kept_count);
    for (const StoredWrite& write : std::span{staged_writes_}.last(header.staged_count)) {
      apply_write(member, RecordType::kAppend, write);
    }
    staged_writes_.clear();
  }

  Components& store_;
  const Superblock& superblock_;
  std::deque<Group> groups_;      // From the checkpoint up to the first invalid block.
  LogPosition durable_position_;  // The groups below it are known to be complete.
  std::vector<StoredWrite> staged_writes_;
};

}  // namespace

Task replay_log(Components& store, LogPosition& end_position) {
  LogReplay replay(store);
  co_await replay.replay(end_position);
}

}  // namespace keel::store
