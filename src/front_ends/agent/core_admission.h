#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "front_ends/agent/protocol.h"

namespace keel::agent {

// What one volume has booked on one core, in the unit of CoreAdmission.
struct CoreShare {
  std::uint32_t core_index = 0;
  std::uint64_t booked_iops = 0;
};

// The share of a volume's home core, and then those of its helpers.
using CoreShares = std::vector<CoreShare>;

// Books the reservations of an agent's volumes on its cores, so that both they and the volume
// counts are even. The unit is one IOPS through vhost-user-blk. A reservation that exceeds a core
// books its export on the home core, and its stripes on helpers. Each of those has room for one
// stripe to get the reservation up to a core's capacity. Thread-safe. See
// journal/agent-admission.md.
class CoreAdmission {
 public:
  // One volume's part of the cores, until it is destroyed. No method waits for a measurement.
  class Booking {
   public:
    Booking(const Booking&) = delete;
    ~Booking();

    std::size_t get_core_index() const { return shares_.front().core_index; }
    Protocol get_protocol() const { return protocol_; }
    std::vector<std::uint32_t> list_helpers() const;
    const CoreShares& get_shares() const { return shares_; }
    // Follows an update of the volume as far as the cores have room. Returns the booked part.
    std::uint64_t set_reservation(std::uint64_t reservation_iops, std::uint32_t stripe_count = 1);

   private:
    friend class CoreAdmission;

    // The admission's mutex must be locked.
    Booking(CoreAdmission& admission, Protocol protocol, CoreShares shares);

    CoreAdmission& admission_;
    const Protocol protocol_;
    CoreShares shares_;
  };

  // Without a `core_capacity_iops`, the first admission measures it. It must outlive its bookings.
  CoreAdmission(std::size_t core_count, std::optional<std::uint64_t> core_capacity_iops);

  // Throws Error with kInsufficientCapacity if the reservation does not fit. `replaced_shares`
  // count as free, so the caller must destroy either their booking or the new one.
  std::unique_ptr<Booking> admit_volume(std::uint64_t reservation_iops, Protocol protocol,
                                        std::uint32_t stripe_count = 1,
                                        const CoreShares& replaced_shares = {});
  // For a volume that was attached before a restart, which is never refused. It books one core,
  // until set_reservation finds helpers. Without a `core_index`, it selects the core.
  std::unique_ptr<Booking> restore_volume(std::uint64_t reservation_iops, Protocol protocol,
                                          std::optional<std::size_t> core_index = std::nullopt);

 private:
  struct Load {
    std::uint64_t booked_iops = 0;
    std::uint64_t volume_count = 0;
  };
  struct Demand {
    std::uint64_t reservation_iops = 0;
    Protocol protocol{};
    std::uint32_t stripe_count = 1;
    const CoreShares& replaced_shares;
  };
  struct Plan {
    std::uint64_t granted_iops = 0;
    CoreShares shares;
  };

  // The rest requires that mutex_ is locked.
  std::uint64_t get_free_iops(std::uint32_t core_index, const CoreShares& replaced_shares) const;
  // Returns the plan that grants most of the reservation, with the fewest helpers.
  Plan plan_booking(const Demand& demand, std::uint32_t home_index) const;
  // Returns the cores to try as the home of a new volume, the best one first.
  std::vector<std::uint32_t> list_home_candidates(const Demand& demand) const;
  // Returns the index of a core with room for the reservation, or else of the least booked one.
  std::uint32_t select_core(std::uint64_t reservation_iops, Protocol protocol) const;
  std::uint32_t find_least_loaded_core(std::uint64_t Load::*key) const;
  void replace_shares(CoreShares& shares, CoreShares new_shares);

  std::once_flag measurement_flag_;
  const bool is_capacity_configured_;
  std::mutex mutex_;
  std::uint64_t capacity_iops_;  // Until it is measured, the largest that a measurement can give.
  std::vector<Load> loads_;
};

using CoreBooking = std::unique_ptr<CoreAdmission::Booking>;

}  // namespace keel::agent
