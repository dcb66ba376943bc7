#pragma once

#include <cstdint>
#include <optional>

#include "data_plane/qos/rate_tag.h"
#include "data_plane/qos/settings.h"
#include "data_plane/qos/usage.h"

namespace keel::qos {

// Counts one volume's usage of one shard, and paces a confined volume to the shard's share of its
// caps. Two shards serve a write, so each counts half of it.
class UsageMeter {
 public:
  // The most usage that all shards of a volume together hold back from their reports.
  static constexpr Duration kUnreportedTimeMax = 200ms;

  // The part of an application request that one request to a shard stands for.
  struct Charge {
    bool is_first_part = false;
    std::uint32_t whole_block_count = 0;
    bool is_replicated = false;
  };

  // `stripe_share` is the fraction of the volume's stripes that this shard serves.
  void set_settings(const Settings& settings, double stripe_share, TimePoint now);

  void record_arrival(const Charge& charge);
  void record_shifted_service(std::uint32_t block_count, bool is_replicated);
  // Returns and clears the usage, if there is enough to report.
  std::optional<Usage> take_usage();

  // For a confined volume only.
  void charge_share(const Charge& charge, TimePoint now);
  TimePoint get_share_release_time() const;

 private:
  // Counts in halves of a unit.
  struct Counter {
    void set_rate(double rate);
    void convert_count();

    double units_per_second = 0;
    // After the rate is lowered, this many reports still measure against former_units_per_second.
    std::uint32_t grace_report_count = 0;
    double former_units_per_second = 0;
    std::uint64_t half_count = 0;  // Since the last conversion to `time`.
    Duration time{};
  };

  Counter requests_;
  Counter blocks_;
  Counter shifted_blocks_;
  bool has_settings_ = false;
  Duration report_threshold_{};
  RateTag request_share_tag_;
  RateTag block_share_tag_;
};

}  // namespace keel::qos
