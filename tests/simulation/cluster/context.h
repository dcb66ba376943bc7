#pragma once

#include <fmt/core.h>

#include <functional>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "common/base/ids.h"
#include "common/model/extent.h"
#include "simulation/cluster/probe.h"
#include "simulation/world/simulated_network.h"

namespace keel::simulation {

using TraceSink = std::function<void(std::string_view line)>;

// A Sequence or ViewId, which traces print as "epoch.counter".
struct EpochCounter {
  std::uint64_t value = 0;
};

template <typename Id>
EpochCounter show_id(Id id) {
  return {to_integer(id)};
}

inline std::string describe_stripe(VolumeId volume_id, std::uint32_t stripe_index) {
  return fmt::format("v{}s{}", to_integer(volume_id) % 1000, stripe_index);
}

// What all parts of one run share.
class Context {
 public:
  // An empty `trace_sink` disables tracing, which never changes a run.
  Context(std::uint64_t seed, TraceSink trace_sink)
      : random(seed),
        loop(random.draw()),
        network(loop, random.draw()),
        trace_sink_(std::move(trace_sink)) {}

  bool is_tracing() const { return trace_sink_ != nullptr; }

  template <typename... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_tracing()) return;
    trace_sink_(fmt::format("{:12.6f} {}",
                            std::chrono::duration<double>{loop.get_elapsed_time()}.count(),
                            fmt::format(format, std::forward<Arguments>(arguments)...)));
  }

  void record_probe(Probe probe, HostId host) {
    ++probe_counts_[to_integer(probe)];
    if (on_probe) on_probe(probe, host);
  }
  std::uint64_t get_probe_count(Probe probe) const { return probe_counts_[to_integer(probe)]; }
  const ProbeCounts& get_probe_counts() const { return probe_counts_; }

  // Keeps the first violation. It does not throw, because checks run inside the product's
  // callbacks.
  void report_violation(const std::string& description) {
    trace("VIOLATION {}", description);
    if (!violation_) violation_ = description;
  }
  const std::optional<std::string>& get_violation() const { return violation_; }

  ProcessClock draw_clock() {
    return {.offset = random.draw_duration({}, 100h),
            .drift_ppm = random.draw_from({-1, 0, 1}) * clock_drift_ppm};
  }

  Random random;
  EventLoop loop;
  SimulatedNetwork network;
  std::int64_t clock_drift_ppm = 0;
  // That of the HistoryChecker of every volume.
  std::shared_ptr<std::uint64_t> history_clock = std::make_shared<std::uint64_t>();
  std::vector<Extent> repaired_extents;  // Of all members.
  // Each data write that a member has settled, in the order of those events.
  std::vector<std::tuple<VolumeId, std::uint32_t /*stripe_index*/, Extent>> settled_writes;
  std::optional<HostId> full_host;  // Its store refuses every write.
  // Called from inside an iteration, so it may only schedule what destroys a process.
  std::function<void(Probe probe, HostId host)> on_probe;

 private:
  TraceSink trace_sink_;
  ProbeCounts probe_counts_{};
  std::optional<std::string> violation_;
};

}  // namespace keel::simulation

template <>
struct fmt::formatter<keel::simulation::EpochCounter> {
  static constexpr auto parse(format_parse_context& context) { return context.begin(); }
  static auto format(keel::simulation::EpochCounter id, format_context& context) {
    return fmt::format_to(context.out(), "{}.{}", id.value >> keel::kEpochCounterBits,
                          id.value & keel::kEpochCounterMax);
  }
};
