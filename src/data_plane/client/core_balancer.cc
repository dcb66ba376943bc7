#include "data_plane/client/core_balancer.h"

#include <algorithm>
#include <cmath>

namespace keel::client {
namespace {

// A volume gets helpers only with this demand, which is 50,000 reads a second, and keeps them down
// to a quarter of it.
constexpr double kLargeDemand = 0.1;
constexpr double kKeptDemandMin = kLargeDemand / 4;

// It gets more when a core with its stripes has this utilization.
constexpr double kSaturatedUtilization = 0.85;
// It gives some up when fewer cores would have had this utilization for kResizeDelay.
constexpr double kTargetUtilization = 0.6;
// It gives up the last one below this sum, which is more than the home alone would have.
constexpr double kSingleCoreUtilization = 0.8;
// Each move pauses the volume, so it also does not grow for this long after it has lost a helper.
constexpr Duration kResizeDelay = 200ms;

// A core is idle while its own volumes take less than the first share of it, which is 5,000 reads a
// second, and stops helping above the second.
constexpr double kIdleOwnShare = 0.01;
constexpr double kContendedOwnShare = 0.03;

// Only a volume without pieces moves stripes. It is paused for at most this long to get there.
constexpr Duration kPauseTimeout = 50ms;
constexpr Duration kPausePollInterval = 50us;
constexpr Duration kMoveRetryDelayMax = 2s;

// The home's stripes change after this many intervals, if the busiest core gains this much.
constexpr unsigned kBalanceSampleCount = 5;
constexpr double kBalanceGainMin = 0.07;

}  // namespace

void CoreBalancer::record_cost(Duration cost) {
  interval_cost_ += cost;
  if (!interval_timer_.is_linked()) start_interval();
}

void CoreBalancer::set_booked_helpers(std::span<const std::uint32_t> core_indexes) {
  if (is_stopped_ || std::ranges::equal(core_indexes, std::span{helpers_}.first(booked_count_)))
    return;
  booked_count_ = 0;
  set_helper_count(0);
  helpers_.assign(core_indexes.begin(), core_indexes.end());
  booked_count_ = helpers_.size();
  for (const std::uint32_t core_index : helpers_) context_.core_group->add_claim(core_index);
  home_stripe_count_ = sample_count_ = 0;
  move_time_ = {};
  move_retry_delay_ = {};
  if (place_stripes() && !interval_timer_.is_linked()) start_interval();
}

void CoreBalancer::stop() {
  is_stopped_ = true;
  interval_timer_.cancel();
  move_timer_.cancel();
  booked_count_ = 0;
  set_helper_count(0);
  set_large(false);
}

void CoreBalancer::start_interval() {
  if (context_.core_group == nullptr || is_stopped_) return;
  interval_cost_ = {};
  interval_start_ = context_.timers.get_time();
  context_.timers.schedule(interval_timer_, interval_start_ + CoreGroup::kLoadInterval);
}

void CoreBalancer::finish_interval() {
  const double demand = 1.0 * interval_cost_ / (context_.timers.get_time() - interval_start_);
  const std::size_t previous_count = helpers_.size();
  set_large(demand >= kLargeDemand || helpers_.size() > booked_count_);
  release_contended_helpers();
  set_helper_count(choose_helper_count(demand));
  if (helpers_.size() == previous_count && list_misplaced_stripes().empty()) {
    balance_home();
  } else {
    sample_count_ = 0;
    if (helpers_.size() != previous_count) home_stripe_count_ = 0;
  }
  if (place_stripes() || is_large_) start_interval();
}

void CoreBalancer::set_large(bool is_large) {
  if (std::exchange(is_large_, is_large) != is_large)
    context_.core_group->add_large_volumes(is_large ? 1 : -1);
}

void CoreBalancer::release_contended_helpers() {
  CoreGroup& group = *context_.core_group;
  const TimePoint now = context_.timers.get_time();
  for (auto next = helpers_.begin() + static_cast<std::ptrdiff_t>(booked_count_);
       next != helpers_.end();) {
    if (group.get_load(*next, now).own_share < kContendedOwnShare &&
        group.get_claim_count(*next) == 1) {
      ++next;
      continue;
    }
    group.remove_claim(*next);
    next = helpers_.erase(next);
    growth_time_ = now + kResizeDelay;
  }
}

std::size_t CoreBalancer::choose_helper_count(double demand) {
  if (!is_large_) return 0;
  const CoreGroup& group = *context_.core_group;
  const TimePoint now = context_.timers.get_time();
  const double home_utilization = group.get_load(context_.core_index, now).utilization;
  double helper_utilization = 0;
  double utilization_max = helpers_.empty() || home_stripe_count_ > 0 ? home_utilization : 0;
  for (const std::uint32_t core_index : helpers_) {
    const double utilization = group.get_load(core_index, now).utilization;
    helper_utilization += utilization;
    utilization_max = std::max(utilization_max, utilization);
  }

  std::size_t needed_count = std::ceil(helper_utilization / kTargetUtilization);
  if (demand < kKeptDemandMin || home_utilization + helper_utilization < kSingleCoreUtilization)
    needed_count = 0;
  shrink_time_ =
      needed_count < helpers_.size() ? std::min(shrink_time_, now + kResizeDelay) : kNever;
  std::size_t count = helpers_.size();
  if (utilization_max >= kSaturatedUtilization && demand >= kLargeDemand * (1.0 + count) / 2) {
    shrink_time_ = kNever;
    if (now >= growth_time_) count = std::max<std::size_t>(2, 2 * count);
  } else if (now >= shrink_time_) {
    shrink_time_ = kNever;
    count = needed_count;
  }

  const std::uint32_t large_count = std::max(group.get_large_volume_count(), 1);
  const std::uint32_t fair_count = (group.get_core_count() - 1) / large_count;
  return std::min<std::size_t>({count, fair_count, stripes_.get_layout().stripe_count});
}

// A home has no booking for the stripes of a volume with booked helpers.
void CoreBalancer::balance_home() {
  if (helpers_.empty() || booked_count_ > 0) return;
  const auto get_utilization = [this](std::uint32_t core_index) {
    return context_.core_group->get_load(core_index, context_.timers.get_time()).utilization;
  };
  if (sample_count_++ == 0) home_utilization_sum_ = helper_utilization_sum_ = 0;
  home_utilization_sum_ += get_utilization(context_.core_index);
  for (const std::uint32_t core_index : helpers_)
    helper_utilization_sum_ += get_utilization(core_index);
  if (sample_count_ < kBalanceSampleCount) return;
  sample_count_ = 0;

  const std::uint32_t stripe_count = stripes_.get_layout().stripe_count;
  const double stripe_load = helper_utilization_sum_ / (stripe_count - home_stripe_count_);
  const double export_load = home_utilization_sum_ - home_stripe_count_ * stripe_load;
  const auto predict_highest_load = [&](std::uint32_t count) {
    return std::max(export_load + count * stripe_load,
                    divide_rounding_up(stripe_count - count, helpers_.size()) * stripe_load);
  };
  std::uint32_t best_count = 0;
  for (std::uint32_t count = 1; count + helpers_.size() <= stripe_count; ++count)
    if (predict_highest_load(count) < predict_highest_load(best_count)) best_count = count;
  if (predict_highest_load(best_count) <
      (1 - kBalanceGainMin) * predict_highest_load(home_stripe_count_))
    home_stripe_count_ = best_count;
}

void CoreBalancer::set_helper_count(std::size_t helper_count) {
  CoreGroup* const group = context_.core_group;
  for (; helpers_.size() > std::max(helper_count, booked_count_); helpers_.pop_back())
    group->remove_claim(helpers_.back());
  // Admission fills the first cores first.
  for (std::uint32_t core_index = helpers_.size() < helper_count ? group->get_core_count() : 0;
       core_index-- > 0 && helpers_.size() < helper_count;) {
    if (core_index != context_.core_index &&
        group->get_load(core_index, context_.timers.get_time()).own_share < kIdleOwnShare &&
        group->try_add_sole_claim(core_index))
      helpers_.push_back(core_index);
  }
}

std::vector<std::uint32_t> CoreBalancer::assign_stripes() const {
  const std::uint32_t stripe_count = stripes_.get_layout().stripe_count;
  std::vector<std::uint32_t> core_indexes(stripe_count, context_.core_index);
  // The home's stripes are evenly spaced, so that a sequential load reaches all cores at once.
  for (std::uint32_t index = 0, count = 0; index < stripe_count && !helpers_.empty(); ++index)
    if (index * home_stripe_count_ % stripe_count >= home_stripe_count_)
      core_indexes[index] = helpers_[count++ % helpers_.size()];
  return core_indexes;
}

std::vector<std::uint32_t> CoreBalancer::list_misplaced_stripes() const {
  if (helpers_.empty() && stripes_.get_helper_count() == 0) return {};
  const std::vector<std::uint32_t> core_indexes = assign_stripes();
  std::vector<std::uint32_t> stripe_indexes;
  for (std::uint32_t index = 0; index < core_indexes.size(); ++index)
    if (stripes_.get_core_index(index) != core_indexes[index]) stripe_indexes.push_back(index);
  return stripe_indexes;
}

bool CoreBalancer::place_stripes() {
  if (list_misplaced_stripes().empty()) {
    move_retry_delay_ = {};
    return false;
  }
  if (!move_timer_.is_linked() && context_.timers.get_time() >= move_time_) start_move();
  return true;
}

void CoreBalancer::start_move() {
  const TimePoint now = context_.timers.get_time();
  move_time_ = now + move_retry_delay_;
  move_retry_delay_ =
      std::clamp<Duration>(2 * move_retry_delay_, CoreGroup::kLoadInterval, kMoveRetryDelayMax);
  stripes_.update_statuses();
  const std::vector<StripeStatus>& statuses = stripes_.get_statuses();
  // The pieces of an unavailable stripe would outlast the pause.
  if (std::ranges::none_of(list_misplaced_stripes(),
                           [&](std::uint32_t index) { return statuses[index].is_movable; }) ||
      !std::ranges::all_of(statuses, [](const auto& status) { return status.report.is_available; }))
    return;
  pause_deadline_ = now + kPauseTimeout;
  set_paused_(true);
  continue_move();
}

void CoreBalancer::continue_move() {
  const TimePoint now = context_.timers.get_time();
  if (!stripes_.has_pieces()) {
    stripes_.move_stripes(assign_stripes());
  } else if (now < pause_deadline_) {
    return context_.timers.schedule(move_timer_, now + kPausePollInterval);
  } else {
    move_time_ = now + kMoveRetryDelayMax;
  }
  // The next decision needs a whole interval of load on the new cores.
  growth_time_ = std::max(growth_time_, now + 2 * CoreGroup::kLoadInterval);
  set_paused_(false);
}

}  // namespace keel::client
