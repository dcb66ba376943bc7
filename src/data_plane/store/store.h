#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "common/base/buffer_pool.h"
#include "common/io/device.h"
#include "common/model/release.h"
#include "data_plane/store/member_store.h"

namespace keel::store {

class ChunkSource;

// Counts the mutations of a store since it was opened.
enum class CommitIndex : std::uint64_t {};

struct StoreOptions {
  // Used only when the store is formatted. It must be random and not zero.
  StoreId new_store_id{};
  // Used only when the store is formatted. It must be random and secret.
  std::uint64_t new_log_salt = 0;
  // Formats the device even if it holds a store. Otherwise only a blank device is formatted.
  bool is_format_forced = false;
  // An existing store writes nothing to the device before its first commit.
  bool is_unchanged_until_commit = false;

  std::uint64_t log_bytes = std::uint64_t{16} << 20;  // Of a new store. It grows with the device.
  std::uint64_t map_cache_bytes = std::uint64_t{256} << 20;  // A bound, not preallocated.
  // If this is more, the cache grows with the data up to this size. See kCacheBytesPerLeaf.
  std::uint64_t map_cache_bytes_max = 0;
  // A checkpoint that dirties fewer leaves, or pages of reference counts, writes them all instead
  // of journaling their changes. At least 1. The backlogs' minimum size and merge rates follow it.
  std::uint64_t journal_threshold = 1024;
  // A block is unreadable for good once its reads have failed for this long, while the device has
  // served others. This is the default timeout of Linux for a SCSI or NVMe request.
  Duration read_error_timeout = 30s;
  // A replica adds no map page for a trim from its tail, where that trim changes no
  // block. Such blocks keep their lower sequence.
  bool omits_empty_trims = true;
  // Without it, a large store faults in huge pages while it serves. It must outlive the store.
  ChunkSource* chunk_source = nullptr;
};

enum class StoreStatus : std::uint8_t {
  kOpening,
  kReady,
  // The device failed. Nothing completes any more; the store may open again after a restart.
  kFailed,
  // The checkpoint or the log is corrupt. Nothing completes any more; the members must be rebuilt.
  kDamaged,
  // The device holds a format version that this program does not know. It is left untouched.
  kUnsupported,
};

struct StoreUsage {
  std::uint64_t capacity_block_count = 0;  // For data, at the device's size limit.
  // Replaced and trimmed blocks return with the next checkpoint, which starts early enough that
  // overwrites are refused only in a nearly full store. Retry a refused write.
  std::uint64_t free_block_count = 0;
  // The free blocks at the device's present size: a write is refused exactly if it has more. Growth
  // can fail, so no accepted write depends on it.
  std::uint64_t writable_block_count = 0;
  // Trims need map pages, for which they have a reserve beyond the space for data. A trim is
  // refused exactly if trim_block_count is zero.
  std::uint64_t trim_block_count = 0;
  std::uint64_t trim_reserve_block_count = 0;
};

// The device requests that are outstanding, for any purpose.
struct DeviceLoad {
  struct Direction {
    std::uint32_t request_count = 0;
    std::uint32_t block_count = 0;
  };

  Direction reads;
  Direction writes;
};

// The next block that the scrubber verifies.
struct ScrubPosition {
  MemberId member_id{};
  Sequence layer{};
  std::uint64_t block = 0;

  bool operator==(const ScrubPosition&) const = default;
};

// Blocks that a member may have lost without a read: those below a corrupt map page that a
// checkpoint has discarded, those of a merged kLost extent, or whatever the parent of a fork had.
struct LostRange {
  MemberId member_id{};
  std::uint64_t first_block = 0;
  std::uint64_t end_block = 0;
  Sequence page_sequence{};  // The highest sequence below a discarded page, or zero.
  MemberId parent_id{};      // Of a fork, whose range is empty.
};

enum class DamageKind : std::uint64_t {
  kLost,     // A listing shows it.
  kCorrupt,  // Only a read of the data shows it.
};

// Blocks that may be damaged in any layer of a member, and await a repair's check.
struct CorruptRange {
  MemberId member_id{};
  std::uint64_t first_block = 0;
  std::uint64_t block_count = 0;
  DamageKind kind{};
  std::uint64_t padding = 0;

  bool operator==(const CorruptRange&) const = default;
};

struct ImportSource {
  MemberId member_id{};
  Sequence shared_through{};  // Its writes up to this one are also writes of the importing member.
  Sequence complete_through{};  // It has settled those up to this one.
};

// Like MemberStore::merge for the shared versions that other replicas in the store have, but shares
// their blocks and map pages instead of copying them. It may omit any version, and does so if the
// store is full or the version is lost: the member's own source may still have it.
//
// Listings may show the result before it is durable, and no commit covers it. So the caller must
// not advance the member on the strength of a listing until on_completion, which Store::poll calls.
class ImportOperation {
 public:
  static constexpr std::size_t kSourceCountMax = 5;

  virtual ~ImportOperation() = default;
  virtual void on_completion() = 0;

  MemberId member_id{};
  std::vector<ImportSource> sources;  // Of equal versions, the first source's is taken.
  Sequence after_sequence{};          // The member has settled the writes up to it.
  std::uint64_t first_block = 0;

  // A result. The work is bounded, so it covers only [first_block, next_block), which is not empty.
  std::uint64_t next_block = 0;
};

// The redirect-on-write store of one shard. Performs I/O only through its Device, which the driver
// polls, and reads no clock. Everything but get_status, get_error and Poller requires kReady.
class Store : public io::Poller {
 public:
  virtual StoreStatus get_status() const = 0;
  virtual std::string get_error() const = 0;

  // The next checkpoint takes the format of the cluster's level, unless the store has a later one.
  virtual void set_feature_level(FeatureLevel level) = 0;

  virtual StoreId get_store_id() const = 0;
  virtual StoreUsage get_usage() const = 0;
  // Has a checkpoint free the replaced, trimmed and deleted blocks now. Returns false once it has.
  virtual bool reclaim_space() = 0;
  // Whether the next writes might be refused only because the device has yet to grow.
  virtual bool is_waiting_for_growth() const = 0;
  // How long a writer beyond its reservation should pause for each block. It is zero unless growth
  // or checkpoints fall behind, and rises until they keep up, so that other writers never wait.
  virtual Duration get_write_delay() const = 0;
  // The same for growth alone.
  virtual Duration get_growth_delay() const = 0;
  virtual DeviceLoad get_device_load() const = 0;
  // The submission time of the oldest outstanding device request, or kNever. A device that fails
  // all reads counts as one request, and so does a checkpoint that retries a page while writers
  // wait.
  virtual TimePoint get_oldest_request_time() const = 0;
  // Reads one block and discards it, unless the previous probe is still outstanding.
  virtual void probe_device() = 0;

  // The checkpoint pages are those that only recovery reads: all metadata but the maps and the log.
  virtual std::uint64_t count_checkpoint_pages() const = 0;
  // Reads the next of them in a cycle, unless the previous read is still outstanding. A checkpoint
  // replaces a corrupt one from memory.
  virtual void verify_checkpoint_page() = 0;
  // How often a metadata page was found corrupt or unreadable since the store was opened.
  virtual std::uint64_t get_corrupt_page_count() const = 0;
  // How often a read has waited for a map page since the store was opened.
  virtual std::uint64_t get_map_miss_count() const = 0;
  // Whether many blocks have become unreadable since the store was opened. See DeviceHealth.
  virtual bool has_failing_device() const = 0;
  // Returns what checkpoints, merges and forks, also replayed ones, have lost since the last call.
  virtual std::vector<LostRange> take_lost_ranges() = 0;
  virtual ScrubPosition get_scrub_position() const = 0;
  virtual void set_scrub_position(const ScrubPosition& position) = 0;

  // The store keeps this list for its shard, across restarts. It is in the order of member_id, and
  // only checkpoints save it, so it may be outdated. Set it periodically, even if it is unchanged.
  virtual const std::vector<CorruptRange>& get_corrupt_ranges() const = 0;
  virtual void set_corrupt_ranges(std::vector<CorruptRange> ranges) = 0;
  // The list may exceed this only to have one range of each kind for each of its members.
  virtual std::size_t get_corrupt_range_count_max() const = 0;

  // The control plane records the generation, to detect a disk that was rolled back.
  virtual std::uint64_t get_generation() const = 0;
  virtual void set_generation(std::uint64_t generation) = 0;

  // The control-plane revision whose list of members this store has applied.
  virtual Revision get_reconciled_revision() const = 0;
  virtual void set_reconciled_revision(Revision revision) = 0;

  // In the order of their member_id. A MemberStore is valid until it is deleted.
  std::vector<MemberStore*> list_members() { return list_members_from(MemberId{}, SIZE_MAX); }
  virtual std::vector<MemberStore*> list_members_from(MemberId first_id, std::size_t count_max) = 0;
  virtual MemberStore* find_member(MemberId member_id) = 0;
  virtual MemberStore& create_member(const MemberRecord& record) = 0;
  // Frees the member's blocks in the background.
  virtual void delete_member(MemberId member_id) = 0;
  // All members in `operation` must exist, and be replicas. It takes one checkpoint, after
  // those that merge their backlogs.
  virtual void import_blocks(ImportOperation& operation) = 0;

  // Returns the index that covers all mutations so far, and has the next poll commit them as one
  // group. Mutations that nobody commits cause no device write until memory runs short.
  virtual CommitIndex request_commit() = 0;
  virtual CommitIndex get_durable_index() const = 0;

  // Like poll(), but advances only reads and commits, and no checkpoint.
  virtual bool poll_requests(TimePoint now) = 0;
  // Returns when poll() has work that poll_requests() leaves out.
  virtual TimePoint get_background_deadline() const = 0;
};

// Starts recovery or formatting, which poll() carries out. `device` must be destroyed before the
// store, or never be polled again; `buffer_pool` must outlive it.
std::unique_ptr<Store> open_store(io::Device& device, BufferPool& buffer_pool,
                                  const StoreOptions& options);

}  // namespace keel::store
