#include "front_ends/agent/core_admission.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "common/logging/log.h"
#include "keel/status.h"
#include "node/cpu_calibration.h"

namespace keel::agent {
namespace {

// Smaller ones would all go to the core that has one large reservation fewer, whatever their caps.
constexpr std::uint64_t kLargeReservationIops = 2000;
constexpr std::uint64_t kSocketCostFactor = 2;  // For NBD and NVMe.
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

std::uint64_t measure_core_capacity() {
  const Duration write_cost = node::measure_client_write_cost();
  const std::uint64_t capacity_iops = std::clamp<std::uint64_t>(1s / (kOverheadFactor * write_cost),
                                                                kMeasuredIopsMin, kMeasuredIopsMax);
  logging::log_info("measured the capacity of a core",
                    {{"write_ns", write_cost / 1ns}, {"core_capacity_iops", capacity_iops}});
  return capacity_iops;
}

}  // namespace

std::uint64_t CoreAdmission::Load::get_free_iops() const {
  const std::uint64_t iops_max = capacity_iops;
  return iops_max - std::min(booked_iops.load(), iops_max);
}

CoreAdmission::Booking::Booking(Load& load, std::size_t core_index, Protocol protocol,
                                std::uint64_t reservation_iops)
    : load_(load),
      core_index_(core_index),
      protocol_(protocol),
      booked_iops_(get_booked_iops(reservation_iops, protocol)) {
  ++load_.volume_count;
  load_.booked_iops += booked_iops_;
}

CoreAdmission::Booking::~Booking() {
  set_reservation(0);
  --load_.volume_count;
}

std::uint64_t CoreAdmission::Booking::set_reservation(std::uint64_t reservation_iops) {
  const std::uint64_t granted_iops = std::min(
      reservation_iops, (booked_iops_ + load_.get_free_iops()) / get_booked_iops(1, protocol_));
  const std::uint64_t booked_iops = get_booked_iops(granted_iops, protocol_);
  load_.booked_iops += booked_iops - std::exchange(booked_iops_, booked_iops);
  return granted_iops;
}

CoreAdmission::CoreAdmission(std::size_t core_count,
                             std::optional<std::uint64_t> core_capacity_iops)
    : is_capacity_known_(core_capacity_iops.has_value()), loads_(core_count) {
  set_core_capacity(core_capacity_iops.value_or(kMeasuredIopsMax));
}

CoreBooking CoreAdmission::admit_volume(std::uint64_t reservation_iops, Protocol protocol,
                                        std::optional<CoreShare> replaced_share) {
  const std::lock_guard lock(mutex_);
  if (!is_capacity_known_) set_core_capacity(measure_core_capacity());
  is_capacity_known_ = true;
  const std::uint64_t required_iops = get_booked_iops(reservation_iops, protocol);
  if (replaced_share) {
    const auto [core_index, booked_iops] = *replaced_share;
    if (required_iops <= booked_iops + loads_[core_index].get_free_iops())
      return std::make_unique<Booking>(loads_[core_index], core_index, protocol, reservation_iops);
  }
  const std::size_t index = select_core(reservation_iops, protocol);
  Load& load = loads_[index];
  if (required_iops > load.get_free_iops()) {
    throw Error(
        StatusCode::kInsufficientCapacity,
        fmt::format("this host has no room for reservation_iops={}, which needs {} IOPS of one "
                    "agent core through {}; with core_count={} and core_capacity_iops={}, at most "
                    "{} are free on a core; attach the volume on another host, lower its "
                    "reservation, or give the agent more cores",
                    reservation_iops, required_iops, to_string(protocol), loads_.size(),
                    load.capacity_iops.load(), load.get_free_iops()));
  }
  return std::make_unique<Booking>(load, index, protocol, reservation_iops);
}

CoreBooking CoreAdmission::restore_volume(std::uint64_t reservation_iops, Protocol protocol,
                                          std::optional<std::size_t> core_index) {
  const std::lock_guard lock(mutex_);
  const std::size_t index = core_index.value_or(select_core(reservation_iops, protocol));
  return std::make_unique<Booking>(loads_[index], index, protocol, reservation_iops);
}

void CoreAdmission::set_core_capacity(std::uint64_t capacity_iops) {
  for (Load& load : loads_) load.capacity_iops = capacity_iops;
}

std::size_t CoreAdmission::select_core(std::uint64_t reservation_iops, Protocol protocol) const {
  const std::size_t index = find_least_loaded_core(&Load::volume_count);
  const bool fits = get_booked_iops(reservation_iops, protocol) <= loads_[index].get_free_iops();
  return fits && reservation_iops < kLargeReservationIops
             ? index
             : find_least_loaded_core(&Load::booked_iops);
}

std::size_t CoreAdmission::find_least_loaded_core(std::atomic<std::uint64_t> Load::*key) const {
  return std::ranges::min_element(loads_, {},
                                  [key](const Load& load) { return (load.*key).load(); }) -
         loads_.begin();
}

}  // namespace keel::agent
