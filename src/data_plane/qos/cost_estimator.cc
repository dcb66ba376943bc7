#include "data_plane/qos/cost_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/geometry.h"
#include "data_plane/qos/time_scales.h"

namespace keel::qos {
namespace {

// The device's share of a p99 budget. It falls as clients report more overhead, and the lower bound
// limits what such a report can take from the optional requests of others.
constexpr int kBudgetPercent = 90;
constexpr int kBudgetPercentMin = 50;
constexpr double kOverheadFactor = 1.25;  // Of the mean, because the overhead has a tail too.
constexpr int kAveragedOverheadCount = 256;

// Optional requests that take less than this fraction of the device's time do not affect its p99.
constexpr int kNegligibleShareDivisor = 64;
// More of them can affect it for this long afterwards, while a write buffer drains and
// garbage collection subsides.
constexpr Duration kSettlingTime = 300ms;

// Optional writes keep this fraction of the calibrated rate, whatever the other writes take.
constexpr int kWriteShareMinDivisor = 128;
// Pacing absorbs this much of late polls, and of bursts of the other writes.
constexpr Duration kWriteCredit = 1ms;
constexpr Duration kWriteDebtMax = 20ms;

constexpr double kQueueScaleMin = 0.25;

constexpr Duration kInterval = 1s;
// A probe holds the lowest load, to measure the baseline.
constexpr Duration kProbeDuration = 600ms;
constexpr Duration kProbePeriod = 30s;

// The sustained load follows the load within some intervals, and is forgotten within hours.
constexpr double kSustainedLoadStep = 0.2;
constexpr double kSustainedLoadDecayStep = kInterval / 4.0h;
constexpr double kSustainedLoadMin = 1.0 / 8;
// A device that is late with less than this load of writes is not late because of writes.
constexpr double kLightWriteLoad = 1.0 / 16;

}  // namespace

// Only a disk that shares its syncs gains from a longer queue than the calibrated one. At any load,
// the queue lets a request wait for a group commit and a chunk, so no target can be below that.
CostEstimator::CostEstimator(const CostModel& model)
    : model_(model),
      load_max_(model.batching_cost > model.saturation_cost
                    ? 1.0 * model.batching_cost / model.saturation_cost
                    : 1),
      target_min_(3 * model.saturation_cost + 2 * model.get_write_cost(kChunkBlockCount)),
      regulators_{LoadRegulator{load_max_}, LoadRegulator{load_max_}},
      priority_(kPromiseWindow) {}

void CostEstimator::advance_time(TimePoint now) {
  clock_.advance_time(now);
  now_ = now;
  if (now >= interval_end_) start_interval();
  if (probe_start_ && now >= *probe_start_ + kProbeDuration) {
    probe_start_.reset();
    update_load();
  }
}

// Shards that share a disk also share a clock, so their intervals and probes coincide.
void CostEstimator::start_interval() {
  const TimePoint start_time = now_ - now_.time_since_epoch() % kInterval;
  interval_end_ = start_time + kInterval;
  for (LoadRegulator& regulator : regulators_) regulator.age_baselines(kInterval);
  update_load();
  update_sustained_load();
  if (start_time.time_since_epoch() % kProbePeriod == 0s && needs_probe()) {
    probe_start_ = start_time;
    update_load();
  }
}

void CostEstimator::finish_sample(Duration start_time, Priority priority, bool is_write) {
  const Duration latency = clock_.finish_timing(start_time);
  priority_.record(priority, now_);
  LoadRegulator& regulator = regulators_[is_write];
  if (now_ >= loaded_end_ || (probe_start_ && now_ >= *probe_start_ + kSettlingTime)) {
    regulator.record_baseline_sample(latency, get_target(), now_);
    baseline_sample_time_ = now_;
  } else if (!probe_start_) {
    regulator.record_loaded_sample(latency, get_target(), get_margin(), now_);
  }
  update_load();
}

void CostEstimator::record_overhead(Duration time, Priority priority) {
  if (priority != priority_.get()) return;
  mean_overhead_ += (std::min(time, get_budget()) - mean_overhead_) / kAveragedOverheadCount;
}

// The tightest tier sets the target for all samples, because the device serves them alike.
Duration CostEstimator::get_target() const {
  return std::max(get_budget() * kBudgetPercent / 100, target_min_);
}

// Returns the part of the target that the clients' overhead takes.
Duration CostEstimator::get_margin() const {
  const Duration device_share =
      get_budget() - std::chrono::round<Duration>(kOverheadFactor * mean_overhead_);
  return std::max(
      get_target() - std::max({device_share, get_budget() * kBudgetPercentMin / 100, target_min_}),
      Duration{});
}

// Pacing already shortens the queue of writes, so the bound falls more slowly than their rate.
void CostEstimator::update_load() {
  load_ = has_samples() ? load_max_ : 1;
  for (const LoadRegulator& regulator : regulators_)
    if (regulator.is_active(now_)) load_ = std::min(load_, regulator.get_load());
  if (probe_start_) load_ = LoadRegulator::kLoadMin;
  queue_scale_ = load_ >= 1 ? load_ : std::max(std::sqrt(load_), kQueueScaleMin);
}

bool CostEstimator::has_samples() const {
  return std::ranges::any_of(
      regulators_, [&](const LoadRegulator& regulator) { return regulator.is_active(now_); });
}

bool CostEstimator::can_meet_target() const {
  return std::ranges::all_of(regulators_, [&](const LoadRegulator& regulator) {
    return !regulator.is_active(now_) || regulator.can_meet_target(get_target());
  });
}

bool CostEstimator::needs_probe() const {
  const bool uses_baseline = load_max_ > 1 || !can_meet_target();
  return uses_baseline && has_samples() && now_ - baseline_sample_time_ > kProbePeriod / 2;
}

void CostEstimator::record_optional_request(Duration cost) {
  loaded_end_ =
      std::min(std::max(loaded_end_, now_) + kNegligibleShareDivisor * cost, now_ + kSettlingTime);
}

Duration CostEstimator::get_media_write_cost(std::uint32_t block_count) const {
  return std::max(model_.media_write, block_count * model_.media_write_per_block);
}

// All writes use up the learned rate, and only the optional ones wait for it.
Duration CostEstimator::charge_write(std::uint32_t block_count, bool is_optional) {
  const Duration media_cost = get_media_write_cost(block_count);
  interval_totals_.write_cost += media_cost;
  if (!is_optional) interval_totals_.required_write_cost += media_cost;
  if (load_ >= 1) return {};

  const auto learned_cost = std::chrono::ceil<Duration>(media_cost / load_);
  write_tag_ =
      std::min(std::max(write_tag_, now_ - kWriteCredit) + learned_cost, now_ + kWriteDebtMax);
  if (is_optional && write_tag_ > now_) {
    const Duration delay = std::min(write_tag_ - now_, kWriteShareMinDivisor * media_cost);
    release_time_ = std::max(release_time_, now_ + delay);
    interval_totals_.paced_time += delay;
  }
  return learned_cost;
}

// The load says something about the capacity only if it held writes back, or if they exceeded the
// present estimate.
void CostEstimator::update_sustained_load() {
  const auto [write_cost, required_write_cost, paced_time] = std::exchange(interval_totals_, {});
  const auto approach_load = [this](double load, double step) {
    sustained_load_ += step * (load - sustained_load_);
  };
  approach_load(1, kSustainedLoadDecayStep);
  if (!has_samples() || probe_start_) return;
  if (!can_meet_target()) {
    if (required_write_cost < kLightWriteLoad * kInterval) approach_load(1, kSustainedLoadStep);
  } else if (paced_time > kInterval / 4 || write_cost > sustained_load_ * kInterval) {
    approach_load(std::clamp(load_, kSustainedLoadMin, 1.0), kSustainedLoadStep);
  }
}

std::optional<std::uint64_t> CostEstimator::get_sustained_iops() const {
  if (sustained_load_ >= 1) return std::nullopt;
  return std::ceil(sustained_load_ * 1s / get_media_write_cost(1));
}

}  // namespace keel::qos
