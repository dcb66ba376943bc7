#pragma once

#include <cstdint>

namespace keel {

// Identifiers are distinct types, so that swapped arguments do not compile. Zero means "none".

enum class VolumeId : std::uint64_t {};

// Random, chosen when a store is formatted: an emptied disk never has its previous StoreId.
enum class StoreId : std::uint64_t {};

// Random. Names one replica or witness of one stripe on one store, and is never reused.
enum class MemberId : std::uint64_t {};

// Rises with each attach of a volume.
enum class LeaseEpoch : std::uint32_t {};

// Rises with each snapshot of a volume.
enum class SnapshotId : std::uint32_t {};

// A revision of the control plane's database. It orders all changes to the cluster's metadata.
enum class Revision : std::uint64_t {};

// A write's position in its stripe's history, and the identifier of an acknowledgement pair. Both
// hold the LeaseEpoch above a counter, so a later holder always has higher values than its
// predecessors.
enum class Sequence : std::uint64_t {};
enum class ViewId : std::uint64_t {};

inline constexpr unsigned kEpochCounterBits = 42;
inline constexpr std::uint64_t kEpochCounterMax = (std::uint64_t{1} << kEpochCounterBits) - 1;
inline constexpr LeaseEpoch kLeaseEpochMax{(1U << (64 - kEpochCounterBits)) - 1};

template <typename Id>
constexpr std::uint64_t to_integer(Id id) {
  return static_cast<std::uint64_t>(id);
}

// Returns the Sequence or ViewId of `epoch` whose counter is zero.
template <typename Id>
constexpr Id get_first_of_epoch(LeaseEpoch epoch) {
  return Id{to_integer(epoch) << kEpochCounterBits};
}

template <typename Id>
constexpr LeaseEpoch get_epoch(Id id) {
  return static_cast<LeaseEpoch>(to_integer(id) >> kEpochCounterBits);
}

template <typename Id>
constexpr Id get_successor(Id id) {
  return static_cast<Id>(to_integer(id) + 1);
}

}  // namespace keel
