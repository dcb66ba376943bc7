#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "common/base/prefetch.h"
#include "common/base/time.h"

namespace keel::client {

struct EngineContext;

// The engines of one process, which run stripes for each other's volumes. Thread-safe. Each engine
// must be polled for as long as any of them has a volume. See docs/design/client.md.
class CoreGroup {
 public:
  enum class Threading : std::uint8_t {
    kThreadPerCore,
    kSingleThread,  // One thread polls all engines, as in the simulator.
  };

  // The shares of a core's time in its last kLoadInterval.
  struct Load {
    float utilization = 0;  // In polls that had work.
    float own_share = 0;    // For the slices of its own volumes, by their estimated cost.
  };

  static constexpr Duration kLoadInterval = 20ms;

  explicit CoreGroup(std::size_t core_count, Threading threading = Threading::kThreadPerCore)
      : threading_(threading), cores_(core_count) {}

  std::uint32_t get_core_count() const { return cores_.size(); }
  // Each engine calls it once, before any has a volume. `wake` causes a poll of that engine.
  void add_core(std::uint32_t core_index, EngineContext& context, std::function<void()> wake);
  // Only the thread of that core may use the result.
  EngineContext& get_context(std::uint32_t core_index) const { return *cores_[core_index].context; }
  void wake_core(std::uint32_t core_index) const { cores_[core_index].wake(); }

  // Has each core of `core_indexes` run `function` with its position in that list, all at once, and
  // returns when they have. Meanwhile the caller runs the calls of other cores, so two cores may
  // call each other. Not from inside a callback of a channel.
  void call_cores(std::uint32_t caller_index, std::span<const std::uint32_t> core_indexes,
                  absl::FunctionRef<void(std::size_t)> function);
  bool has_calls(std::uint32_t core_index) const {
    return cores_[core_index].has_calls.load(std::memory_order_relaxed);
  }
  // Only the thread of that core may call it. Returns whether it had calls.
  bool run_calls(std::uint32_t core_index);

  void publish_load(std::uint32_t core_index, Load load, Duration work_time, TimePoint now);
  // Returns the sum of the published `work_time`.
  Duration get_work_time(std::uint32_t core_index) const { return cores_[core_index].work_time; }
  // A core that has not published recently is blocked, and has no load.
  Load get_load(std::uint32_t core_index, TimePoint now) const;

  // A volume claims each other core that runs its stripes.
  void add_claim(std::uint32_t core_index) { ++cores_[core_index].claim_count; }
  // Succeeds only if the core has no claim.
  bool try_add_sole_claim(std::uint32_t core_index);
  void remove_claim(std::uint32_t core_index) { --cores_[core_index].claim_count; }
  std::uint32_t get_claim_count(std::uint32_t core_index) const {
    return cores_[core_index].claim_count;
  }

  // The volumes with enough load for several cores divide the cores equally.
  void add_large_volumes(int count) { large_volume_count_ += count; }
  int get_large_volume_count() const { return large_volume_count_; }

 private:
  struct Call {
    absl::FunctionRef<void(std::size_t)> function;
    std::size_t position;
    std::atomic<std::size_t>* pending_count;
  };

  struct alignas(kCacheLineBytes) Core {
    std::atomic<bool> has_calls{false};
    EngineContext* context = nullptr;
    std::function<void()> wake;
    std::mutex mutex;
    std::vector<Call> calls;
    std::atomic<Load> load;
    std::atomic<TimePoint> load_time;
    std::atomic<Duration> work_time;
    std::atomic<std::uint32_t> claim_count{0};
  };

  const Threading threading_;
  std::vector<Core> cores_;
  std::atomic<int> large_volume_count_{0};
};

}  // namespace keel::client
