#include "front_ends/agent/core_admission.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/base/geometry.h"
#include "common/logging/log.h"
#include "keel/status.h"
#include "node/cpu_calibration.h"

namespace keel::agent {
namespace {

// Smaller ones would all go to the core that has one large reservation fewer, whatever their caps.
constexpr std::uint64_t kLargeReservationIops = 2000;
constexpr std::uint64_t kSocketCostFactor = 2;  // For NBD and NVMe.
// Of a request through vhost-user-blk whose stripe runs on a helper, the home keeps this fraction.
constexpr std::uint64_t kHomeCostDivisor = 4;
// The booked time of a request, as a multiple of the client engine's time for a batched write. With
// 128 volumes, whose state does not fit the cache, a write took up to four times as long.
constexpr int kOverheadFactor = 5;
// A slower result comes from emulation or instrumentation.
constexpr std::uint64_t kMeasuredIopsMin = 20'000;
// A core must drain a backlog, whose requests have left the cache. On a loaded host, it then served
// as few as 31,000 a second. See journal/agent-admission.md.
constexpr std::uint64_t kMeasuredIopsMax = 30'000;

std::uint64_t get_booked_iops(std::uint64_t reservation_iops, Protocol protocol) {
  return reservation_iops * (protocol == Protocol::kVhost ? 1 : kSocketCostFactor);
}

// Returns the home's cost of kHomeCostDivisor requests of a volume with helpers.
std::uint64_t get_home_cost(Protocol protocol) {
  return 1 + kHomeCostDivisor * (get_booked_iops(1, protocol) - 1);
}

std::uint64_t measure_core_capacity() {
  const Duration write_cost = node::measure_client_write_cost();
  const std::uint64_t capacity_iops = std::clamp<std::uint64_t>(1s / (kOverheadFactor * write_cost),
                                                                kMeasuredIopsMin, kMeasuredIopsMax);
  logging::log_info("measured the capacity of a core",
                    {{"write_ns", write_cost / 1ns}, {"core_capacity_iops", capacity_iops}});
  return capacity_iops;
}

}  // namespace

CoreAdmission::Booking::Booking(CoreAdmission& admission, Protocol protocol, CoreShares shares)
    : admission_(admission), protocol_(protocol) {
  admission_.replace_shares(shares_, std::move(shares));
}

CoreAdmission::Booking::~Booking() {
  const std::lock_guard lock(admission_.mutex_);
  admission_.replace_shares(shares_, {});
}

std::vector<std::uint32_t> CoreAdmission::Booking::list_helpers() const {
  std::vector<std::uint32_t> core_indexes(shares_.size() - 1);
  std::transform(shares_.begin() + 1, shares_.end(), core_indexes.begin(),
                 [](const CoreShare& share) { return share.core_index; });
  return core_indexes;
}

std::uint64_t CoreAdmission::Booking::set_reservation(std::uint64_t reservation_iops,
                                                      std::uint32_t stripe_count) {
  const std::lock_guard lock(admission_.mutex_);
  Plan plan = admission_.plan_booking({reservation_iops, protocol_, stripe_count, shares_},
                                      shares_.front().core_index);
  admission_.replace_shares(shares_, std::move(plan.shares));
  return plan.granted_iops;
}

CoreAdmission::CoreAdmission(std::size_t core_count,
                             std::optional<std::uint64_t> core_capacity_iops)
    : is_capacity_configured_(core_capacity_iops.has_value()),
      capacity_iops_(core_capacity_iops.value_or(kMeasuredIopsMax)),
      loads_(core_count) {}

CoreBooking CoreAdmission::admit_volume(std::uint64_t reservation_iops, Protocol protocol,
                                        std::uint32_t stripe_count,
                                        const CoreShares& replaced_shares) {
  std::call_once(measurement_flag_, [this] {
    if (is_capacity_configured_) return;
    const std::uint64_t capacity_iops = measure_core_capacity();
    const std::lock_guard lock(mutex_);
    capacity_iops_ = capacity_iops;
  });
  const std::lock_guard lock(mutex_);
  const Demand demand{reservation_iops, protocol, stripe_count, replaced_shares};
  std::uint64_t granted_iops_max = 0;
  for (const std::uint32_t home_index : list_home_candidates(demand)) {
    Plan plan = plan_booking(demand, home_index);
    if (plan.granted_iops == reservation_iops)
      return CoreBooking{new Booking(*this, protocol, std::move(plan.shares))};
    granted_iops_max = std::max(granted_iops_max, plan.granted_iops);
  }
  const std::uint64_t required_iops = get_booked_iops(reservation_iops, protocol);
  const std::string reason =
      required_iops <= capacity_iops_
          ? fmt::format("at most {} are free on a core",
                        get_free_iops(find_least_loaded_core(&Load::booked_iops), {}))
          : fmt::format(
                "that takes several cores, on which a volume with stripe_count={} can "
                "reserve at most {}",
                stripe_count, granted_iops_max);
  throw Error(StatusCode::kInsufficientCapacity,
              fmt::format("this host has no room for reservation_iops={}, which needs {} IOPS of "
                          "an agent core through {}; with core_count={} and core_capacity_iops={}, "
                          "{}; attach the volume on another host, lower its reservation, or give "
                          "the agent more cores",
                          reservation_iops, required_iops, to_string(protocol), loads_.size(),
                          capacity_iops_, reason));
}

CoreBooking CoreAdmission::restore_volume(std::uint64_t reservation_iops, Protocol protocol,
                                          std::optional<std::size_t> core_index) {
  const std::lock_guard lock(mutex_);
  const std::uint32_t index = core_index.value_or(select_core(reservation_iops, protocol));
  return CoreBooking{
      new Booking(*this, protocol, {{index, get_booked_iops(reservation_iops, protocol)}})};
}

// A volume keeps its share of a core that is overbooked.
std::uint64_t CoreAdmission::get_free_iops(std::uint32_t core_index,
                                           const CoreShares& replaced_shares) const {
  const auto replaced = std::ranges::find(replaced_shares, core_index, &CoreShare::core_index);
  return capacity_iops_ - std::min(loads_[core_index].booked_iops, capacity_iops_) +
         (replaced == replaced_shares.end() ? 0 : replaced->booked_iops);
}

CoreAdmission::Plan CoreAdmission::plan_booking(const Demand& demand,
                                                std::uint32_t home_index) const {
  const auto& [reservation_iops, protocol, stripe_count, replaced_shares] = demand;
  const std::uint64_t home_free_iops = get_free_iops(home_index, replaced_shares);
  const std::uint64_t single_iops =
      std::min(reservation_iops, home_free_iops / get_booked_iops(1, protocol));
  Plan single_plan{single_iops, {{home_index, get_booked_iops(single_iops, protocol)}}};
  if (get_booked_iops(reservation_iops, protocol) <= capacity_iops_) return single_plan;

  // The present helpers come first, so that no stripe has to move.
  const std::uint64_t helper_iops = std::min(reservation_iops, capacity_iops_);
  CoreShares helpers;
  const auto add_helper = [&](std::uint32_t index) {
    if (index != home_index && get_free_iops(index, demand.replaced_shares) >= helper_iops &&
        std::ranges::count(helpers, index, &CoreShare::core_index) == 0)
      helpers.push_back({index, helper_iops});
  };
  for (const CoreShare& share : replaced_shares) add_helper(share.core_index);
  for (std::uint32_t index = 0; index < loads_.size(); ++index) add_helper(index);

  const std::uint64_t home_cost = get_home_cost(protocol);
  Plan plan;
  for (std::size_t count = 1; count <= helpers.size(); ++count) {
    // Under a uniform load, the helper with the most stripes fills first.
    const std::uint64_t granted_iops =
        std::min({reservation_iops, home_free_iops * kHomeCostDivisor / home_cost,
                  capacity_iops_ * stripe_count / divide_rounding_up(stripe_count, count)});
    if (granted_iops <= plan.granted_iops) continue;
    plan = {granted_iops,
            {{home_index, divide_rounding_up(granted_iops * home_cost, kHomeCostDivisor)}}};
    std::copy_n(helpers.begin(), count, std::back_inserter(plan.shares));
  }
  // Only a restart books more than a core's capacity on it, and helpers then relieve that core.
  const bool is_overbooked = single_plan.shares.front().booked_iops > capacity_iops_;
  return plan.granted_iops > single_iops || (is_overbooked && plan.granted_iops == single_iops)
             ? plan
             : single_plan;
}

// Helpers must be empty, so the home of a volume that needs them is a used core if possible.
std::vector<std::uint32_t> CoreAdmission::list_home_candidates(const Demand& demand) const {
  std::vector<std::uint32_t> indexes(loads_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, std::greater{},
                           [this](std::uint32_t index) { return loads_[index].booked_iops; });
  if (get_booked_iops(demand.reservation_iops, demand.protocol) <= capacity_iops_)
    indexes = {select_core(demand.reservation_iops, demand.protocol)};
  if (!demand.replaced_shares.empty())
    indexes.insert(indexes.begin(), demand.replaced_shares.front().core_index);
  return indexes;
}

std::uint32_t CoreAdmission::select_core(std::uint64_t reservation_iops, Protocol protocol) const {
  const std::uint32_t index = find_least_loaded_core(&Load::volume_count);
  const bool fits = get_booked_iops(reservation_iops, protocol) <= get_free_iops(index, {});
  return fits && reservation_iops < kLargeReservationIops
             ? index
             : find_least_loaded_core(&Load::booked_iops);
}

std::uint32_t CoreAdmission::find_least_loaded_core(std::uint64_t Load::*key) const {
  return std::ranges::min_element(loads_, {}, key) - loads_.begin();
}

void CoreAdmission::replace_shares(CoreShares& shares, CoreShares new_shares) {
  for (const auto& [core_index, booked_iops] : std::exchange(shares, std::move(new_shares))) {
    loads_[core_index].booked_iops -= booked_iops;
    --loads_[core_index].volume_count;
  }
  for (const auto& [core_index, booked_iops] : shares) {
    loads_[core_index].booked_iops += booked_iops;
    ++loads_[core_index].volume_count;
  }
}

}  // namespace keel::agent
