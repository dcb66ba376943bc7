#include "qos/cap_gate.h"

#include <algorithm>

namespace keel::qos {

CapGate::CapGate(const Settings& settings, double burst)
    : burst_(std::chrono::round<Duration>(burst * 1s)) {
  set_settings(settings);
}

void CapGate::set_settings(const Settings& settings) {
  if (settings == settings_) return;
  settings_ = settings;
  const bool is_pacing = settings.algorithm == Algorithm::kKeel;
  request_tag_.set_rate(is_pacing ? settings.limit_iops : 0);
  byte_tag_.set_rate(is_pacing ? settings.limit_bytes_per_second : 0);
  // One charge at a very low cap can last minutes, which must not delay a raised cap.
  request_tag_.cancel_debt_after(last_charge_time_ + burst_);
  byte_tag_.cancel_debt_after(last_charge_time_ + burst_);
}

TimePoint CapGate::get_release_time(std::uint32_t request_count, std::uint32_t byte_count) const {
  return std::max({kImmediately, get_release_time(request_tag_, request_count),
                   get_release_time(byte_tag_, byte_count)});
}

// A charge passes when it fits into the burst, or, if it is larger, when nothing else is owed.
TimePoint CapGate::get_release_time(const RateTag& tag, std::uint32_t unit_count) const {
  if (unit_count == 0) return kImmediately;
  return tag.get_time() - std::max(burst_ - tag.get_duration(unit_count), Duration::zero());
}

void CapGate::charge(std::uint32_t request_count, std::uint32_t byte_count, TimePoint now) {
  request_tag_.charge(request_count, now);
  byte_tag_.charge(byte_count, now);
  last_charge_time_ = now;
}

Duration CapGate::get_drain_time(std::uint64_t request_count, std::uint64_t byte_count) const {
  return std::max(request_tag_.get_duration(request_count), byte_tag_.get_duration(byte_count));
}

}  // namespace keel::qos
