#include "data_plane/qos/usage_meter.h"

#include <algorithm>
#include <utility>

#include "common/base/geometry.h"

namespace keel::qos {
namespace {

// Two replicas, a witness and a candidate may each have served a stripe.
constexpr int kStripeShareSumMax = 4;

// Usage is measured against at least these rates, so that no single request counts for more than
// 10 ms, however low the caps are.
constexpr double kRequestRateMin = 100;
constexpr double kBlockRateMin = kRequestRateMin * kChunkBlockCount;

// The shards of a confined volume do not release in step: one replica may be a credit window ahead
// of the other, and each may pass one request more than its share in a second. The shares therefore
// add up to less than the caps.
constexpr double kConfinedCapFraction = 0.8;
constexpr Duration kConfinedCredit = 10ms;

// A shard can learn of a lowered cap on one connection, before it reads what the holder has sent at
// the former cap on another. The grace period counts reports, so that a stall does not use it up.
constexpr std::uint32_t kGraceReportCount = 10;

std::uint64_t count_halves(std::uint32_t unit_count, bool is_replicated) {
  return is_replicated ? unit_count : 2 * unit_count;
}

double raise_rate(double rate, double rate_min) { return rate > 0 ? std::max(rate, rate_min) : 0; }

std::uint32_t take_microseconds(Duration& time) {
  return std::min<Duration>(std::exchange(time, {}), 1h) / 1us;
}

}  // namespace

// A rate of zero is unlimited.
void UsageMeter::Counter::set_rate(double rate) {
  const auto is_below = [](double left, double right) {
    return left > 0 && (right == 0 || left < right);
  };
  if (is_below(rate, units_per_second)) {
    if (grace_report_count == 0 || is_below(former_units_per_second, units_per_second))
      former_units_per_second = units_per_second;
    grace_report_count = kGraceReportCount;
  } else if (!is_below(rate, former_units_per_second)) {
    grace_report_count = 0;
  }
  units_per_second = rate;
}

void UsageMeter::Counter::convert_count() {
  const auto unit_count = static_cast<double>(std::exchange(half_count, 0)) / 2;
  const double rate = grace_report_count > 0 ? former_units_per_second : units_per_second;
  if (rate > 0) time += std::chrono::floor<Duration>(unit_count / rate * 1s);
}

void UsageMeter::set_settings(const Settings& settings, double stripe_share, TimePoint now) {
  for (Counter* counter : {&requests_, &blocks_, &shifted_blocks_}) counter->convert_count();
  const auto request_rate = static_cast<double>(settings.limit_iops);
  const double block_rate = static_cast<double>(settings.limit_bytes_per_second) / kBlockBytes;
  requests_.set_rate(raise_rate(request_rate, kRequestRateMin));
  blocks_.set_rate(raise_rate(block_rate, kBlockRateMin));
  if (!std::exchange(has_settings_, true))
    requests_.grace_report_count = blocks_.grace_report_count = 0;
  shifted_blocks_.units_per_second = raise_rate(settings.reservation_iops, kBlockRateMin);
  report_threshold_ =
      std::chrono::ceil<Duration>(kUnreportedTimeMax * stripe_share / kStripeShareSumMax);

  // A stripe's share of a cap is split between two members, and the tags count halves.
  request_share_tag_.set_rate(kConfinedCapFraction * stripe_share * request_rate);
  block_share_tag_.set_rate(kConfinedCapFraction * stripe_share * block_rate);
  request_share_tag_.cancel_debt_after(now + request_share_tag_.get_duration(2));
  block_share_tag_.cancel_debt_after(now + block_share_tag_.get_duration(2UL * kChunkBlockCount));
}

void UsageMeter::record_arrival(const Charge& charge) {
  requests_.half_count += count_halves(charge.is_first_part, charge.is_replicated);
  blocks_.half_count += count_halves(charge.whole_block_count, charge.is_replicated);
}

void UsageMeter::record_shifted_service(std::uint32_t block_count, bool is_replicated) {
  shifted_blocks_.half_count += count_halves(block_count, is_replicated);
}

std::optional<Usage> UsageMeter::take_usage() {
  for (Counter* counter : {&requests_, &blocks_, &shifted_blocks_}) {
    counter->convert_count();
    if (counter->grace_report_count > 0) --counter->grace_report_count;
  }
  if (std::max({requests_.time, blocks_.time, shifted_blocks_.time}) <= report_threshold_) {
    return std::nullopt;
  }
  return Usage{take_microseconds(requests_.time), take_microseconds(blocks_.time),
               take_microseconds(shifted_blocks_.time)};
}

void UsageMeter::charge_share(const Charge& charge, TimePoint now) {
  const TimePoint earliest_start = now - kConfinedCredit;
  request_share_tag_.charge(count_halves(charge.is_first_part, charge.is_replicated),
                            earliest_start);
  block_share_tag_.charge(count_halves(charge.whole_block_count, charge.is_replicated),
                          earliest_start);
}

TimePoint UsageMeter::get_share_release_time() const {
  return std::max(request_share_tag_.get_time(), block_share_tag_.get_time());
}

}  // namespace keel::qos
