#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "data_plane/store/store.h"
#include "simulation/world/simulated_device.h"

namespace keel::store {

inline constexpr std::uint64_t kMebibyte = 1 << 20;
inline constexpr StoreOptions kTinyOptions{
    .new_store_id = StoreId{77}, .log_bytes = 64 << 10, .map_cache_bytes = 32 << 10};
// Checkpoints use the journals however few pages they dirty.
inline constexpr StoreOptions kJournalOptions{.new_store_id = StoreId{77},
                                              .log_bytes = 64 << 10,
                                              .map_cache_bytes = 32 << 10,
                                              .journal_threshold = 1};

template <typename Base>
struct Tracked : Base {
  void on_completion() override { is_complete = true; }
  bool is_complete = false;
};

Extent make_data_extent(std::uint64_t sequence, std::uint64_t first_block,
                        std::uint64_t block_count = 1);
Extent make_trim_extent(std::uint64_t sequence, std::uint64_t first_block,
                        std::uint64_t block_count);

// The checksum of the block that StoreDriver::make_write generates from these arguments.
std::uint32_t get_content_checksum(std::uint64_t content_seed, std::uint64_t block_index);

// Runs a store on a simulated device in virtual time. It polls the store only when its deadline is
// due, so a missed wake-up is a hang, which it reports by throwing.
class StoreDriver {
 public:
  explicit StoreDriver(simulation::DiskImage disk_image, const StoreOptions& options = kTinyOptions,
                       std::uint64_t seed = 1);

  Store& get_store() { return *store_; }
  simulation::SimulatedDevice& get_device() { return *device_; }
  simulation::DiskImage& get_image() { return image_; }
  StoreOptions& get_options() { return options_; }
  TimePoint get_time() const { return now_; }

  // Cuts the power, and starts to open a new store on what is left.
  void crash();
  // Crashes, and waits until the store has opened or failed.
  StoreStatus reopen();
  StoreStatus wait_until_open();

  // Polls whatever is due next. Returns false if nothing will ever be due.
  bool run_step();
  void run_until(const std::function<bool()>& condition);
  void run_until_idle();
  void commit();
  // Commits until a checkpoint includes all earlier mutations. The store is not idle meanwhile.
  void run_checkpoint();

  MemberStore& create_member(std::uint64_t member_id, MemberRole role = MemberRole::kReplica);
  MemberStore& create_clone(std::uint64_t member_id, MemberStore& parent, Sequence origin);
  MemberStore& get_member(std::uint64_t member_id);
  // The content of a block depends only on `content_seed` and its index.
  Write make_write(const Extent& extent, std::uint64_t content_seed);
  Write make_write(const Extent& extent) { return make_write(extent, to_integer(extent.sequence)); }

  BlockInfo read_block(MemberStore& member, std::uint64_t block_index, Sequence layer = kLiveLayer);
  std::vector<Extent> list_extents(MemberStore& member, Sequence after_sequence = {},
                                   Sequence layer = kLiveLayer);

 private:
  void start_store();

  BufferPool buffer_pool_;
  simulation::DiskImage image_;
  StoreOptions options_;
  simulation::Random random_;
  TimePoint now_{1s};
  std::unique_ptr<Store> store_;
  std::unique_ptr<simulation::SimulatedDevice> device_;
};

}  // namespace keel::store
