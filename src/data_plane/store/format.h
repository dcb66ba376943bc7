#pragma once

// The disk format, which docs/design/store.md specifies.

#include <array>
#include <cstdint>

#include "common/base/bytes.h"
#include "data_plane/store/member_store.h"

namespace keel::store {

inline constexpr std::uint32_t kFormatVersion = 3;  // That of kFirstFeatureLevel.
// The versions differ only in the root chain, so a store's next checkpoint raises its version.
inline constexpr std::uint32_t kFormatVersionMin = 1;
inline constexpr std::uint64_t kSuperblockMagic = 0x524f'5453'4c45'454b;  // "KEELSTOR"
inline constexpr std::uint64_t kLogMagic = 0x474f'4c57'4c45'454b;         // "KEELWLOG"

// The index of a device block. Zero, which holds a superblock, means "none".
using Address = std::uint32_t;
inline constexpr std::uint64_t kDeviceBlockCountMax = 0xffff'0000;

inline constexpr Address kSuperblockCount = 2;
inline constexpr Address kLogAddress = kSuperblockCount;
inline constexpr std::uint32_t kLogBlockCountMin = 4;
inline constexpr std::uint32_t kLogSegmentCountMax = 1000;
inline constexpr std::uint32_t kLogSegmentBlockCountMax = 64;
inline constexpr std::uint32_t kLogBlockCountMax = kLogSegmentCountMax * kLogSegmentBlockCountMax;

// Counts the log blocks since the format.
using LogPosition = std::uint64_t;

struct BlockPointer {
  Address address = 0;
  std::uint32_t checksum = 0;

  bool operator==(const BlockPointer&) const = default;
};

// The first three fields keep their meaning in every format version.
struct Superblock {
  std::uint64_t magic = kSuperblockMagic;
  std::uint32_t checksum = 0;  // Of the rest of the block.
  std::uint32_t version = kFormatVersion;
  std::uint64_t update_count = 0;  // The copy with the higher count is current.
  StoreId store_id{};
  std::uint32_t initial_log_block_count = 0;  // At kLogAddress.
  std::uint32_t open_count = 0;
  LogPosition checkpoint_position = 0;  // The checkpoint includes all log blocks below it.
  LogPosition open_position = 0;        // The end of the log when the store was last opened.
  BlockPointer root;                    // A chain that starts with a RootHeader.
  // No client knows it, so none can write data that passes for a log block in a later segment.
  std::uint64_t log_id = 0;
  std::uint32_t log_segment_block_count = 0;
  std::uint32_t log_segment_count = 0;
  // In the order of their positions. The first holds checkpoint_position.
  std::array<Address, kLogSegmentCountMax> log_segments{};

  std::uint64_t get_log_block_count() const {
    return std::uint64_t{log_segment_count} * log_segment_block_count;
  }
  // The first position that has no address.
  LogPosition get_log_end() const {
    return checkpoint_position - checkpoint_position % log_segment_block_count +
           get_log_block_count();
  }
  std::uint64_t get_log_segment_index(LogPosition position) const {
    return position / log_segment_block_count - checkpoint_position / log_segment_block_count;
  }
  Address get_log_address(LogPosition position) const {
    return log_segments[get_log_segment_index(position)] + position % log_segment_block_count;
  }
};
static_assert(Packed<Superblock> && sizeof(Superblock) == 4080);

// ---- Log ----

struct LogHeader {
  std::uint64_t magic = kLogMagic;
  std::uint32_t checksum = 0;    // Of the rest of the header and the records.
  std::uint32_t size_bytes = 0;  // Of the header and the records.
  std::uint64_t log_id = 0;
  LogPosition position = 0;
  LogPosition durable_position = 0;  // All blocks below it, and their data, were durable before.
  std::uint32_t open_count = 0;
  std::uint32_t data_checksum = 0;  // Of the checksums of all records' data blocks, in order.
};
static_assert(Packed<LogHeader> && sizeof(LogHeader) == 48);

// Where the checksummed bytes of a Superblock or a LogHeader start.
inline constexpr std::size_t kChecksumEndOffset = 12;

enum class RecordType : std::uint32_t {
  // Followed by a StoredWrite.
  kAppend = 1,
  kStage,
  kMerge,
  kRepair,
  kAdvanceToSnapshot,
  // Followed by a StoredMemberRecord.
  kCreateMember,
  // Followed by a retention.
  kSetRetention,
  // Followed by nothing.
  kFork,
  kDeleteMember,
  kRaisePromise,
  kAdvance,
  kRaiseDeltaBase,
  kAcceptView,
  kSetGeneration,
  kSetReconciledRevision,
  // Followed by a ScrubPosition.
  kSetScrubPosition,
};

constexpr bool has_write(RecordType type) {
  return type >= RecordType::kAppend && type <= RecordType::kAdvanceToSnapshot;
}

struct RecordHeader {
  RecordType type{};
  // For kAcceptView: how many preceding kStage records it takes, and how many writes at the start
  // of the tail it keeps before them.
  std::uint16_t staged_count = 0;
  std::uint16_t kept_count = 0;
  MemberId member_id{};
  std::uint64_t value = 0;  // The view, sequence, layer, parent member, generation or revision.
};
static_assert(Packed<RecordHeader> && sizeof(RecordHeader) == 24);

// A write whose data has addresses. Only the pointers in use are stored.
struct StoredWrite {
  Extent extent;
  std::array<BlockPointer, kChunkBlockCount> pointers;

  std::span<const BlockPointer> get_pointers() const {
    return {pointers.data(), extent.get_data_block_count()};
  }
  Bytes encode() const {
    return std::as_bytes(std::span{this, 1}).first(sizeof(Extent) + get_pointers().size_bytes());
  }
};
static_assert(Packed<StoredWrite> && sizeof(Extent) == 32);

struct StoredMemberRecord {
  MemberId member_id{};
  VolumeId volume_id{};
  std::uint32_t stripe_index = 0;
  std::uint32_t role = 0;
  Revision known_revision{};
  Origin origin;
};
static_assert(Packed<StoredMemberRecord> && sizeof(StoredMemberRecord) == 48);

// A retention is this header and the kept identifiers.
struct RetentionHeader {
  SnapshotId last_snapshot_id{};
  std::uint32_t kept_count = 0;
};

// ---- Block map ----

// A block index of a stripe.
using Key = std::uint64_t;

inline bool is_valid(const Extent& extent) {
  const bool is_valid_data = extent.kind == ExtentKind::kData && extent.block_count > 0 &&
                             extent.block_count <= kChunkBlockCount;
  const bool is_valid_marker =
      extent == make_snapshot_marker(extent.snapshot_id, extent.sequence) &&
      extent.sequence != kLiveLayer;
  const bool is_range = extent.kind == ExtentKind::kTrim || extent.kind == ExtentKind::kLost;
  return (is_valid_data || is_valid_marker || is_range) &&
         extent.first_block <= kStripeBlockCountMax &&
         extent.block_count <= kStripeBlockCountMax - extent.first_block;
}

// An entry of level 0 points to a data block, one of level 1 to a leaf page, and a higher one to an
// interior page. `sequence` is the highest in the entry's range. Without an address, the whole
// range was trimmed by `sequence`, or never written if that is zero, or else it is lost.
struct MapEntry {
  static constexpr BlockPointer kLostPointer{.address = 0, .checksum = 1};

  BlockPointer pointer;
  Sequence sequence{};

  bool has_address() const { return pointer.address != 0; }
  // See BlockState::kLost.
  bool is_lost() const { return pointer == kLostPointer; }
  bool operator==(const MapEntry&) const = default;
};
static_assert(Packed<MapEntry> && sizeof(MapEntry) == 16);

inline constexpr unsigned kLeafLevel = 1;
inline constexpr unsigned kLevelMax = 5;
inline constexpr unsigned kLeafEntryCount = 256;
inline constexpr unsigned kInteriorEntryCount = 128;

// An entry of `level` covers 2^get_span_bits(level) keys.
constexpr unsigned get_span_bits(unsigned level) {
  return level == 0 ? 0 : 1 + 7 * (level < kLevelMax ? level : kLevelMax);
}
constexpr Key get_span(unsigned level) { return Key{1} << get_span_bits(level); }
inline constexpr unsigned kKeyBits = get_span_bits(kLevelMax);
inline constexpr Key kKeyEnd = get_span(kLevelMax);
static_assert(kKeyEnd > kStripeBlockCountMax);

// Returns the lowest level of a root that covers `key`.
constexpr unsigned get_root_level(Key key) {
  unsigned level = kLeafLevel;
  while (key >= get_span(level)) ++level;
  return level;
}

struct LeafPage {
  std::array<MapEntry, kLeafEntryCount> entries;
};

struct InteriorPage {
  std::array<MapEntry, kInteriorEntryCount> entries;
  std::array<std::uint64_t, kInteriorEntryCount> block_counts;  // Data blocks below each entry.
  std::array<std::uint64_t, kInteriorEntryCount> reserved;
};
static_assert(sizeof(LeafPage) == kBlockBytes && sizeof(InteriorPage) == kBlockBytes);

struct Subtree {
  MapEntry entry;
  std::uint64_t block_count = 0;
  std::uint64_t level = kLeafLevel;
};
static_assert(Packed<Subtree> && sizeof(Subtree) == 32);

// ---- Reference counts ----

inline constexpr unsigned kPlaneCount = 17;  // See ReferenceCounts.
inline constexpr std::uint32_t kRegionBlockCount = kBlockBytes * 8;

// One bit for each block of a region.
using Bitmap = std::array<std::uint64_t, kBlockBytes / sizeof(std::uint64_t)>;

inline const std::uint64_t& get_word(const Bitmap& bitmap, Address address) {
  return bitmap[address % kRegionBlockCount / 64];
}
inline bool test_bit(const Bitmap& bitmap, Address address) {
  return (get_word(bitmap, address) >> address % 64 & 1) != 0;
}
inline void invert_bit(Bitmap& bitmap, Address address) {
  bitmap[address % kRegionBlockCount / 64] ^= std::uint64_t{1} << address % 64;
}

struct StoredPlanePage {
  BlockPointer pointer;               // Without an address if all bits are zero.
  std::uint32_t index = 0;            // region * kPlaneCount + plane
  std::uint32_t saved_run_count = 0;  // It includes the inversions of this many runs.
};
static_assert(Packed<StoredPlanePage> && sizeof(StoredPlanePage) == 16);

// A page of the journal of the planes.
struct InversionPage {
  std::uint32_t plane = 0;
  std::uint32_t count = 0;
  std::array<Address, kBlockBytes / sizeof(Address) - 2> addresses{};
};
static_assert(sizeof(InversionPage) == kBlockBytes);

// The share counts of versions 1 and 2.
using LegacySharePage = std::array<std::uint16_t, kBlockBytes / sizeof(std::uint16_t)>;

// ---- Backlogs ----

inline constexpr std::uint32_t kBacklogIdMax = (1 << (64 - kKeyBits)) - 1;

// With an address, it adds `entry` to a backlog. Without one, it removes the keys from its own up
// to the value of entry.sequence. A slot with id 0 is unused.
struct JournalSlot {
  std::uint64_t id_and_key = 0;  // id << kKeyBits | key
  MapEntry entry;
};
inline constexpr std::size_t kJournalSlotCount = kBlockBytes / sizeof(JournalSlot);

// A page of the journal of the backlogs.
struct JournalPage {
  std::array<JournalSlot, kJournalSlotCount> slots;
  std::array<std::uint64_t, 2> reserved{};
};
static_assert(Packed<JournalPage> && sizeof(JournalPage) == kBlockBytes);

// Followed by a StoredLayer if the layer is deleted, and by its waiting updates.
struct StoredBacklog {
  std::uint32_t id = 0;
  std::uint32_t base_id = 0;  // Of the backlog of the layer's base, or zero.
  std::uint32_t update_count = 0;
  std::uint32_t is_deleted = 0;
  Key next_key = 0;
  MemberId member_id{};
  Sequence layer{};
};
static_assert(Packed<StoredBacklog> && sizeof(StoredBacklog) == 40);

// A trimmed or lost range or, with an address, the repair of one block.
struct StoredUpdate {
  Key first_key = 0;
  Key end_key = 0;
  MapEntry entry;
};

// ---- Checkpoint ----

// A chain is a byte string in linked pages, each of which starts with this header.
struct ChainHeader {
  BlockPointer next;
  std::uint64_t payload_bytes = 0;
};
inline constexpr std::size_t kChainPayloadBytesMax = kBlockBytes - sizeof(ChainHeader);

struct StoreState {
  std::uint64_t generation = 0;
  Revision reconciled_revision{};
};

// Followed by a StoredPlanePage per plane page, a BlockPointer per bucket chain, a Subtree per
// unreferenced subtree whose blocks are not yet freed, a JournalHeader with what follows it, a
// ScrubPosition, and any number of CorruptRange, up to the end of the chain.
//
// Versions 1 and 2 have no JournalHeader, and instead of the plane pages a BlockPointer per page of
// plane 0 and per LegacySharePage. Version 1 ends after the subtrees.
struct RootHeader {
  StoreState state;
  std::uint64_t map_page_count = 0;
  std::uint64_t plane_page_count = 0;
  std::uint64_t legacy_share_page_count = 0;
  std::uint64_t bucket_count = 0;
  std::uint64_t garbage_count = 0;
};
static_assert(Packed<RootHeader> && sizeof(RootHeader) == 56);

// Followed by the head of each run's index chain, the oldest first, and by the backlogs.
struct JournalHeader {
  std::uint64_t plane_run_count = 0;
  std::uint64_t backlog_run_count = 0;
  std::uint64_t backlog_count = 0;
  std::uint64_t may_have_leak = 0;  // See LeakCollector.
};

struct StoredLayer {
  Subtree root;
  Sequence sequence{};
  std::uint64_t added_block_count = 0;
  SnapshotId snapshot_id{};
  std::uint16_t has_repairs = 0;
  std::uint16_t may_have_lost_blocks = 0;  // Zero, or one of the following.

  static constexpr std::uint16_t kUnlistedLoss = 1;  // In format 2, the root chain may omit it.
  static constexpr std::uint16_t kListedLoss = 2;
};
static_assert(Packed<StoredLayer> && sizeof(StoredLayer) == 56);

// A bucket's chain holds, per member: this header, its retention, a StoredWrite per write in its
// tail, and a StoredLayer per layer in ascending order, which ends with kLiveLayer.
struct MemberHeader {
  StoredMemberRecord record;
  MemberState state;
  std::uint64_t tail_size = 0;
};
static_assert(Packed<MemberHeader> && sizeof(MemberHeader) == 88);

}  // namespace keel::store
