#include "front_ends/exports/server.h"

namespace keel::exports {
namespace {

// Above the work of a 4 KiB write and a flush with system calls of their own. Metering work instead
// of requests also covers flushes, handshakes and invalid commands, which never reach the volume.
constexpr std::size_t kBlockCostBytes = 32 << 10;

}  // namespace

void Task::set_qos(const qos::Settings& settings, Duration p99_budget) {
  arrival_curve_.set_settings(settings);
  tier_priority_ = qos::get_tier_priority(p99_budget);
}

qos::Priority Task::get_priority(TimePoint now) const {
  const bool is_conforming = arrival_curve_.get_conforming_time(/*is_small=*/true) <= now;
  return is_conforming ? tier_priority_ : qos::Priority::kBulk;
}

Duration Task::run_step() {
  const TimePoint now = scheduler_->get_time();
  scheduler_->end_poll();
  if (transfers_data() && get_priority(now) != qos::Priority::kBulk)
    scheduler_->request_short_steps();
  const std::size_t work_bytes =
      run_slice(scheduler_->has_short_steps() ? kShortSliceBytes : kLongSliceBytes);
  unmetered_bytes_ += work_bytes;
  arrival_curve_.record_request(unmetered_bytes_ / kBlockCostBytes, /*is_small=*/true, now);
  unmetered_bytes_ %= kBlockCostBytes;
  return qos::CoreScheduler::kStepCost * work_bytes / kShortSliceBytes;
}

}  // namespace keel::exports
