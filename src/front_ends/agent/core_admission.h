#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "front_ends/agent/protocol.h"

namespace keel::agent {

// What one volume has booked, in the unit of CoreAdmission.
struct CoreShare {
  std::size_t core_index = 0;
  std::uint64_t booked_iops = 0;
};

// Books the reservations of an agent's volumes on its cores, so that both they and the volume
// counts are even. The unit is one IOPS through vhost-user-blk. Thread-safe. See
// journal/agent-admission.md.
class CoreAdmission {
 private:
  struct Load {
    std::uint64_t get_free_iops() const;

    std::atomic<std::uint64_t> capacity_iops;
    std::atomic<std::uint64_t> booked_iops;
    std::atomic<std::uint64_t> volume_count;
  };

 public:
  // One volume's part of a core, until it is destroyed. No method blocks.
  class Booking {
   public:
    Booking(Load& load, std::size_t core_index, Protocol protocol, std::uint64_t reservation_iops);
    Booking(const Booking&) = delete;
    ~Booking();

    std::size_t get_core_index() const { return core_index_; }
    Protocol get_protocol() const { return protocol_; }
    CoreShare get_share() const { return {core_index_, booked_iops_}; }
    // Follows an update of the volume as far as the core has room. Returns the booked part.
    std::uint64_t set_reservation(std::uint64_t reservation_iops);

   private:
    Load& load_;
    std::size_t core_index_;
    Protocol protocol_;
    std::uint64_t booked_iops_ = 0;
  };

  // Without a `core_capacity_iops`, the first admission measures it. It must outlive its bookings.
  CoreAdmission(std::size_t core_count, std::optional<std::uint64_t> core_capacity_iops);

  // Throws Error with kInsufficientCapacity if the reservation fits on no core. `replaced_share`
  // counts as free, so the caller must destroy either its booking or the new one.
  std::unique_ptr<Booking> admit_volume(std::uint64_t reservation_iops, Protocol protocol,
                                        std::optional<CoreShare> replaced_share = std::nullopt);
  // For a volume that was attached before a restart, which is never refused. Without a
  // `core_index`, it selects the core.
  std::unique_ptr<Booking> restore_volume(std::uint64_t reservation_iops, Protocol protocol,
                                          std::optional<std::size_t> core_index = std::nullopt);

 private:
  void set_core_capacity(std::uint64_t capacity_iops);
  // Returns the index of a core with room for the reservation, or else of the least booked one.
  std::size_t select_core(std::uint64_t reservation_iops, Protocol protocol) const;
  std::size_t find_least_loaded_core(std::atomic<std::uint64_t> Load::*key) const;

  std::mutex mutex_;        // Serializes new bookings.
  bool is_capacity_known_;  // Until then, the cores have the largest that a measurement can give.
  std::vector<Load> loads_;
};

using CoreBooking = std::unique_ptr<CoreAdmission::Booking>;

}  // namespace keel::agent
