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
constexpr std::uint64_t kNbdCostFactor = 2;
// The booked time of a request, as a multiple of the client engine's time for a batched write. With
// 128 volumes, whose state does not fit the cache, a write took up to four times as long.
constexpr int kOverheadFactor = 5;
// A slower result comes from emulation or instrumentation.
constexpr std::uint64_t kMeasuredIopsMin = 20'000;
// A core must drain a backlog, whose requests have left the cache. On a loaded host, it then served
// as few as 31,000 a second. See journal/agent-admission.md.
constexpr std::uint64_t kMeasuredIopsMax = 30'000;

std::uint64_t get_booked_iops(std::uint64_t reservation_iops, Protocol protocol) {
  return reservation_iops * (protocol == Protocol::kNbd ? kNbdCostFactor : 1);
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

CoreAdmission::Booking::Booking(Load& load, std::size_t core_index, Protocol protocol,
                                std::uint64_t reservation_iops)
    : load_(load), core_index_(core_index), protocol_(protocol) {
  ++load_.volume_count;
  set_reservation(reservation_iops);
}

CoreAdmission::Booking::~Booking() {
  set_reservation(0);
  --load_.volume_count;
}

void CoreAdmission::Booking::set_reservation(std::uint64_t reservation_iops) {
  const std::uint64_t booked_iops = get_booked_iops(reservation_iops, protocol_);
  load_.booked_iops += booked_iops - std::exchange(booked_iops_, booked_iops);
}

CoreBooking CoreAdmission::admit_volume(std::uint64_t reservation_iops, Protocol protocol) {
  const std::lock_guard lock(mutex_);
  if (!core_capacity_iops_) core_capacity_iops_ = measure_core_capacity();
  return book_core(reservation_iops, protocol, *core_capacity_iops_);
}

CoreBooking CoreAdmission::restore_volume(std::uint64_t reservation_iops, Protocol protocol) {
  const std::lock_guard lock(mutex_);
  return book_core(reservation_iops, protocol, UINT64_MAX);
}

CoreBooking CoreAdmission::book_core(std::uint64_t reservation_iops, Protocol protocol,
                                     std::uint64_t capacity_iops) {
  const auto get_free_iops = [&](std::size_t core_index) {
    return capacity_iops - std::min(loads_[core_index].booked_iops.load(), capacity_iops);
  };
  const std::uint64_t required_iops = get_booked_iops(reservation_iops, protocol);
  std::size_t index = find_least_loaded_core(&Load::volume_count);
  if (reservation_iops >= kLargeReservationIops || required_iops > get_free_iops(index))
    index = find_least_loaded_core(&Load::booked_iops);
  if (required_iops > get_free_iops(index)) {
    throw Error(
        StatusCode::kInsufficientCapacity,
        fmt::format("this host has no room for reservation_iops={}, which needs {} IOPS of one "
                    "agent core through {}; with core_count={} and core_capacity_iops={}, at most "
                    "{} are free on a core; attach the volume on another host, lower its "
                    "reservation, or give the agent more cores",
                    reservation_iops, required_iops, protocol == Protocol::kNbd ? "NBD" : "vhost",
                    loads_.size(), capacity_iops, get_free_iops(index)));
  }
  return std::make_unique<Booking>(loads_[index], index, protocol, reservation_iops);
}

std::size_t CoreAdmission::find_least_loaded_core(std::atomic<std::uint64_t> Load::*key) const {
  return std::ranges::min_element(loads_, {},
                                  [key](const Load& load) { return (load.*key).load(); }) -
         loads_.begin();
}

}  // namespace keel::agent
