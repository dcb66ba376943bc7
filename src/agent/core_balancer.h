#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace keel::agent {

// Assigns volumes to an agent's cores, so that reservations and volume counts are both even.
class CoreBalancer {
 public:
  explicit CoreBalancer(std::size_t core_count) : loads_(core_count) {}

  // Returns the index of the best core for a new volume.
  std::size_t select_core(std::uint64_t reservation_iops) const {
    const auto key =
        reservation_iops >= kLargeReservationIops ? &Load::reserved_iops : &Load::volume_count;
    return std::ranges::min_element(loads_, {}, key) - loads_.begin();
  }

  void add_volume(std::size_t core_index, std::uint64_t reservation_iops) {
    loads_[core_index].reserved_iops += reservation_iops;
    ++loads_[core_index].volume_count;
  }
  void remove_volume(std::size_t core_index, std::uint64_t reservation_iops) {
    loads_[core_index].reserved_iops -= reservation_iops;
    --loads_[core_index].volume_count;
  }

  std::uint64_t get_reserved_iops(std::size_t core_index) const {
    return loads_[core_index].reserved_iops;
  }

 private:
  // Smaller ones would all go to the core that has one large reservation fewer, whatever their
  // caps.
  static constexpr std::uint64_t kLargeReservationIops = 2000;

  struct Load {
    std::uint64_t reserved_iops = 0;
    std::uint64_t volume_count = 0;
  };

  std::vector<Load> loads_;
};

}  // namespace keel::agent
