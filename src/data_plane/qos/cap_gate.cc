#include "data_plane/qos/cap_gate.h"

#include <algorithm>

namespace keel::qos {
namespace {

// Charges above the burst are spaced 1% further apart than the cap requires. Otherwise, at ten a
// second, the least jitter on the way to the application would put eleven into one second.
constexpr int kSpacingMarginDivisor = 100;

}  // namespace

CapGate::CapGate(const Settings& settings, double burst)
    : burst_(std::chrono::round<Duration>(burst * 1s)) {
  set_settings(settings);
}

void CapGate::set_settings(const Settings& settings) {
  const bool is_pacing = settings.algorithm == Algorithm::kKeel;
  request_tag_.set_rate(is_pacing ? settings.limit_iops : 0);
  byte_tag_.set_rate(is_pacing ? settings.limit_bytes_per_second : 0);
}

void CapGate::discard_burst(TimePoint now) {
  request_tag_.charge(0, now + burst_);
  byte_tag_.charge(0, now + burst_);
}

void CapGate::exclude_time(Duration duration, TimePoint now) {
  request_tag_.postpone(duration, now + burst_);
  byte_tag_.postpone(duration, now + burst_);
}

TimePoint CapGate::get_release_time(std::uint32_t request_count, std::uint32_t byte_count) const {
  return std::max({kImmediately, get_release_time(request_tag_, request_count),
                   get_release_time(byte_tag_, byte_count)});
}

TimePoint CapGate::get_release_time(const RateTag& tag, std::uint32_t unit_count) const {
  Duration duration = tag.get_duration(unit_count);
  if (duration == Duration::zero()) return kImmediately;
  if (duration > burst_) duration += duration / kSpacingMarginDivisor;
  return tag.get_time() + duration - burst_;
}

void CapGate::charge(std::uint32_t request_count, std::uint32_t byte_count, TimePoint now) {
  charge_tag(request_tag_, request_count, now);
  charge_tag(byte_tag_, byte_count, now);
}

void CapGate::charge_tag(RateTag& tag, std::uint32_t unit_count, TimePoint now) const {
  tag.charge(unit_count, now);
  tag.cancel_debt_after(now + burst_);  // The charge has waited for the rest.
}

Duration CapGate::get_drain_time(std::uint64_t request_count, std::uint64_t byte_count) const {
  return std::max(request_tag_.get_duration(request_count), byte_tag_.get_duration(byte_count));
}

}  // namespace keel::qos
