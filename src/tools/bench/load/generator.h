#pragma once

#include <cstdint>
#include <deque>

#include "common/base/timer_queue.h"
#include "tools/bench/load/volume_load.h"

namespace keel::bench {

// Runs the loads of one worker for one phase, earliest deadline first. Reads no clock.
class Generator {
 public:
  // poll() starts no further slice once it has filled or checked this many blocks.
  static constexpr std::uint32_t kPollBlockCount = 64;
  // If all loads are closed loops, up to this many of them get that each. Otherwise a client could
  // issue more in one poll than they submit, and their queues would be here instead of in it.
  static constexpr std::size_t kClosedLoopCountMax = 4;

  explicit Generator(std::uint64_t random_seed) : random_(random_seed) {}

  // The result lives as long as the generator.
  const VolumeLoad& add_load(const Workload& workload, BlockVerifier& verifier,
                             Transport& transport, std::size_t volume_index);
  void start(const Schedule& schedule);

  // Call it after each Transport::poll: `now` becomes the completion time of what that completed.
  void poll(TimePoint now);

  TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }
  bool is_finished() const { return finished_load_count_ == loads_.size(); }
  // Returns a load whose requests have waited for longer than `timeout` without any completion.
  const VolumeLoad* find_stalled_load(TimePoint now, Duration timeout) const;

 private:
  struct ScheduledLoad final : VolumeLoad {
    ScheduledLoad(Generator& generator, const Workload& workload, BlockVerifier& verifier,
                  Transport& transport, std::size_t volume_index)
        : VolumeLoad(workload, verifier, transport, volume_index),
          timer([this, &generator] { generator.run_slice(*this); }) {}

    Timer timer;
  };

  void run_slice(ScheduledLoad& load);
  void schedule_load(ScheduledLoad& load);

  RandomEngine random_;
  TimerQueue timers_;
  VolumeLoadList completed_loads_;
  std::deque<ScheduledLoad> loads_;
  std::size_t finished_load_count_ = 0;
  std::uint32_t poll_block_count_ = 0;
  std::uint32_t poll_block_count_max_ = kPollBlockCount;
};

}  // namespace keel::bench
