#pragma once

#include <chrono>
#include <functional>
#include <random>

#include "data_plane/media/device_profile.h"
#include "data_plane/store/store.h"
#include "metadata_device.h"

namespace keel::bench {

enum class Pattern : std::uint8_t { kUniform, kZipf, kSequential };

// A closed loop over all members.
struct Load {
  bool is_write = false;
  Pattern pattern = Pattern::kUniform;
  std::uint32_t block_count = 1;
  std::uint32_t batch_size = 1;  // The writes of one commit.
  std::uint32_t depth = 1;       // In requests.
  std::uint64_t request_count = 0;
  // Continues until a checkpoint ends. Two such loads in a row measure whole checkpoint cycles.
  bool ends_with_checkpoint = false;
};

// An open loop of uniform, lone requests, as on a booked shard.
struct MixedLoad {
  double read_rate = 0;  // In requests a second.
  double write_rate = 0;
  double witness_share = 0;  // Of the writes. They go to a new witness for every third member.
  Duration duration{};
};

struct Measurement {
  DeviceCounters counters;
  std::uint64_t request_count = 0;
  Duration elapsed_time{};  // Without the time in which an idle store waits for a timer.
  Duration cpu_time{};
  Duration timer_time{};  // What elapsed_time omits.
};

// Runs a store on a MetadataImage with a device profile. Its clock advances by the measured CPU
// time of everything but the image, and skips idle time. Methods throw if the store fails or hangs,
// or if a read returns a wrong block.
class StoreRunner {
 public:
  StoreRunner(std::uint64_t member_count, std::uint64_t member_leaf_count,
              std::uint64_t device_block_count, const store::StoreOptions& options,
              const media::DeviceProfile& profile);

  store::Store& get_store() { return *store_; }
  store::MemberStore& get_member(std::uint64_t index) {
    return *store_->find_member(MemberId{index + 1});
  }
  Sequence get_last_sequence(std::uint64_t index) const { return Sequence{sequences_[index]}; }
  Sequence take_sequence(std::uint64_t index) { return Sequence{++sequences_[index]}; }

  // `action` returns its request count.
  Measurement measure(const std::function<std::uint64_t()>& action);
  Measurement run_load(const Load& load);
  // Returns the latencies of the reads.
  std::vector<Duration> run_mixed_load(const MixedLoad& load);
  // Destroys the store without a checkpoint. Returns the heap bytes that this frees.
  std::uint64_t crash();
  void open();
  void run_step(TimePoint wake_time = kNever);
  void run_until_idle();

 private:
  struct Read;

  std::uint64_t draw_block(const Load& load);
  void submit_read(Read& read, const Load& load);
  void submit_write(std::uint64_t member_index, std::uint64_t block, std::uint32_t block_count);

  std::uint64_t member_count_;  // Without the witnesses.
  std::uint64_t member_block_count_;
  std::vector<std::uint64_t> sequences_;  // The last of each member.
  store::StoreOptions options_;
  media::DeviceProfile profile_;
  MetadataImage image_;
  std::unique_ptr<BufferPool> buffer_pool_;
  std::unique_ptr<store::Store> store_;
  std::unique_ptr<io::Device> device_;
  std::uint32_t data_checksum_ = get_data_checksum();
  std::mt19937_64 generator_{std::random_device{}()};
  std::uint64_t next_block_ = 0;
  TimePoint now_{10s};
  std::chrono::steady_clock::time_point step_time_;
  Duration step_time_max_ = Duration::max();  // By which one step advances the clock.
  Duration cpu_time_{};
  Duration timer_time_{};
};

}  // namespace keel::bench
