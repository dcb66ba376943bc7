#include "data_plane/rpc/congestion_window.h"

#include <bit>
#include <utility>

#include "data_plane/rpc/packet.h"

namespace keel::rpc {
namespace {

constexpr double kAdditiveIncreaseBytes = 1024;
// A lower fraction of lost packets is taken for noise, not for a full buffer.
constexpr double kLossFractionMin = 1.0 / 32;
// A queue delays this many rounds in a row, and jitter seldom does.
constexpr std::uint8_t kDelayedRoundCountMax = 3;
// After a decrease, the window grows only additively for this many rounds.
constexpr std::uint32_t kAdditiveRoundCount = 8;
constexpr std::uint32_t kBusyPacketCount = 8;  // In a round.
// Up to the largest p99 budget, the round trip of a short path may be mere jitter.
constexpr Duration kShortRoundTripMax = 5ms;
constexpr int kVariationFactor = 4;
constexpr int kTypicalSampleCount = 32;
// A sample counts as at most this many typical round trips.
constexpr int kOutlierFactor = 3;
constexpr std::uint8_t kDrainRoundCount = 3;
constexpr Duration kDrainIntervalMin = kSweepInterval / 8;

}  // namespace

void CongestionWindow::record_round_trip(Duration sample, TimePoint now, Duration absence_time) {
  const bool ends_round = now - sample >= round_start_;
  sample = std::max(sample - absence_time, std::min(sample, base_round_trip_));
  round_minimum_ = std::min(round_minimum_, sample);
  round_sum_ += sample;
  update_typical_round_trip(sample, now);
  ++sample_count_;
  if (ends_round) finish_round(sample, now);
}

// A sample replaces the mean if that stems from a delayed handshake, or is outdated, as that of a
// path which requests avoid.
void CongestionWindow::update_typical_round_trip(Duration sample, TimePoint now) {
  if (sample < base_round_trip_ / kOutlierFactor) {
    typical_round_trip_ = sample;
    return;
  }
  const Duration sample_max = kOutlierFactor * typical_round_trip_;
  const TimePoint send_time = now - sample;
  // A stall delays all packets of a round, and must not make the next requests wait for sharing.
  if (sample > sample_max && send_time < round_start_ && base_round_trip_ > kLocalRoundTripMax)
    return;
  const Duration change = std::min(sample, sample_max) - typical_round_trip_;
  typical_round_trip_ +=
      send_time > round_start_ + kSweepInterval ? change : change / kTypicalSampleCount;
}

void CongestionWindow::finish_round(Duration last_sample, TimePoint now) {
  const Duration minimum = std::exchange(round_minimum_, Duration::max());
  earlier_round_trip_ = round_trip_ == Duration::max() ? minimum : round_trip_;
  round_trip_ = minimum;
  base_round_trip_ = std::min(base_round_trip_, round_trip_);
  update_foreign_queue_delay();
  const bool is_congested =
      lost_packet_count_ > 1 || round_trip_ > base_round_trip_ + kTargetDelayMin;
  if (is_congested || was_full_) {
    adjust_window(std::max(last_sample, round_sum_ / sample_count_));
  } else {
    delayed_round_count_ = 0;
  }
  if (drain_round_count_ > 0) --drain_round_count_;
  if (was_full_ || delivered_packet_count_ >= kBusyPacketCount) schedule_drain(now);
  if (was_full_) {
    check_starvation(now);
    full_time_ = now;
  } else if (window_bytes_ != initial_bytes_ && now > full_time_ + kSweepInterval) {
    // Connections that have each filled the path at different times may all resume at once.
    window_bytes_ = std::min(window_bytes_ + (is_congested ? 0 : kBytesMin), initial_bytes_);
    is_in_slow_start_ = true;
  }
  round_start_ = now;
  round_sum_ = {};
  sample_count_ = delivered_packet_count_ = lost_packet_count_ = 0;
  was_full_ = false;
}

// On a short path, waiting costs more of a budget. So there the queue must last, unlike that of a
// burst, and vary, unlike the delay of a path that has become longer.
void CongestionWindow::update_foreign_queue_delay() {
  const Duration round_trip = get_round_trip();
  if (base_round_trip_ >= kLongRoundTrip) {
    foreign_queue_delay_ = std::max(round_trip - base_round_trip_ * 3 / 2, Duration{});
    return;
  }
  mean_round_trip_ += (round_trip - mean_round_trip_) / 16;
  round_trip_variation_ +=
      (std::chrono::abs(round_trip_ - earlier_round_trip_) - round_trip_variation_) / 4;
  foreign_queue_delay_ = std::clamp(std::min(round_trip, mean_round_trip_) - kShortRoundTripMax,
                                    Duration{}, kVariationFactor * round_trip_variation_);
}

// A base that was measured behind a queue is too high. A drain lowers it, and best if all the
// connections of a host drain together, so they do at multiples of a power of two.
void CongestionWindow::schedule_drain(TimePoint now) {
  if (now < drain_time_) return;
  const Duration interval{
      std::bit_ceil<std::uint64_t>(std::max(kDrainIntervalMin, 32 * base_round_trip_).count())};
  if (now < drain_time_ + interval) drain_round_count_ = kDrainRoundCount;
  drain_time_ = now - now.time_since_epoch() % interval + interval;
}

// The base rises only after the window has long been at its minimum, so that no connection takes
// its own queue for a longer path.
void CongestionWindow::check_starvation(TimePoint now) {
  if (window_bytes_ > kBytesMin + kBytesMin / 4) {
    starvation_start_ = kNever;
  } else if (starvation_start_ == kNever || now > full_time_ + kSweepInterval) {
    starvation_start_ = now;
    starved_minimum_ = round_trip_;
  } else {
    starved_minimum_ = std::min(starved_minimum_, round_trip_);
    if (now < starvation_start_ + kSweepInterval) return;
    base_round_trip_ = starved_minimum_;
    starvation_start_ = kNever;
  }
}

// As in Swift, a small window has a higher target, which makes the windows of a link converge.
Duration CongestionWindow::get_target_delay() const {
  const Duration delay = std::max(kTargetDelayMin, base_round_trip_ / 4);
  return delay + kTargetDelayMin * 2 * kBytesMin / window_bytes_;
}

// A round's minimum misses the queue of a burst, and its other samples may be jitter. So the window
// shrinks only by the former, and grows only if `high_round_trip` allows it.
void CongestionWindow::adjust_window(Duration high_round_trip) {
  const Duration target_delay = get_target_delay();
  const Duration target = base_round_trip_ + target_delay;
  standing_round_trip_ =
      delayed_round_count_ == 0 ? round_trip_ : std::min(standing_round_trip_, round_trip_);
  delayed_round_count_ = round_trip_ > target ? delayed_round_count_ + 1 : 0;
  double factor = 1;
  if (delayed_round_count_ == kDelayedRoundCountMax) {
    delayed_round_count_ = 0;
    factor = static_cast<double>(target.count()) / standing_round_trip_.count();
  }
  const double loss_fraction =
      lost_packet_count_ / (1.0 + lost_packet_count_ + delivered_packet_count_);
  // The losses of the round after a decrease are those of the previous window.
  if (lost_packet_count_ > 1 && loss_fraction > kLossFractionMin && rounds_since_decrease_ > 0)
    factor = std::min(factor, 1 - loss_fraction);

  double window_bytes = window_bytes_;
  ++rounds_since_decrease_;
  if (factor < 1) {
    window_bytes *= std::max(factor, 0.5);
    is_in_slow_start_ = false;
    rounds_since_decrease_ = 0;
  } else if (was_full_ && drain_round_count_ == 0 && loss_fraction <= kLossFractionMin &&
             high_round_trip <= target) {
    if (high_round_trip <= base_round_trip_ + target_delay / 2) {
      if (is_in_slow_start_ || rounds_since_decrease_ > kAdditiveRoundCount)
        window_bytes *= is_in_slow_start_ ? 2 : 1.125;
    }
    window_bytes += kAdditiveIncreaseBytes;
  }
  window_bytes_ = std::clamp<double>(window_bytes, kBytesMin, kBytesMax);
}

}  // namespace keel::rpc
