#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <optional>

// The members of a stripe occupy *slots*: first the replicas, then the witnesses. See
// docs/design/replication.md.

namespace keel {

inline constexpr std::uint32_t kCopyCountMin = 2;
inline constexpr std::uint32_t kCopyCountMax = 3;
inline constexpr std::uint32_t kMemberCountMax = 2 * kCopyCountMax - 1;
// In every layout, the slot of the member that is to replace another one.
inline constexpr std::uint32_t kCandidateSlot = kMemberCountMax;
inline constexpr std::uint32_t kSlotCount = kCandidateSlot + 1;

// A set of slots in one byte. It iterates in ascending order.
class SlotSet {
 public:
  class Iterator {
   public:
    using value_type = std::uint32_t;
    using difference_type = std::ptrdiff_t;

    constexpr Iterator() = default;
    constexpr explicit Iterator(std::uint32_t mask) : mask_(mask) {}

    constexpr std::uint32_t operator*() const { return std::countr_zero(mask_); }
    constexpr Iterator& operator++() {
      mask_ &= mask_ - 1;
      return *this;
    }
    constexpr Iterator operator++(int) {
      const Iterator previous = *this;
      ++*this;
      return previous;
    }
    bool operator==(const Iterator&) const = default;

   private:
    std::uint32_t mask_ = 0;
  };

  constexpr SlotSet() = default;
  constexpr SlotSet(std::initializer_list<std::uint32_t> slots) {
    for (const std::uint32_t slot : slots) insert(slot);
  }
  static constexpr SlotSet from_mask(std::uint32_t mask) {
    SlotSet slots;
    slots.mask_ = static_cast<std::uint8_t>(mask);
    return slots;
  }

  constexpr std::uint32_t get_mask() const { return mask_; }
  constexpr Iterator begin() const { return Iterator{mask_}; }
  constexpr Iterator end() const { return {}; }
  constexpr bool empty() const { return mask_ == 0; }
  constexpr std::uint32_t size() const { return std::popcount(mask_); }
  constexpr bool contains(std::uint32_t slot) const { return (mask_ >> slot & 1) != 0; }
  // Requires !empty().
  constexpr std::uint32_t front() const { return *begin(); }
  constexpr std::optional<std::uint32_t> find_first() const {
    return empty() ? std::nullopt : std::optional{front()};
  }

  constexpr void insert(std::uint32_t slot) { *this = with(slot); }
  constexpr void erase(std::uint32_t slot) { *this = without(slot); }
  constexpr SlotSet with(std::uint32_t slot) const { return from_mask(mask_ | 1U << slot); }
  constexpr SlotSet without(std::uint32_t slot) const { return from_mask(mask_ & ~(1U << slot)); }
  // Returns the slots for which predicate(slot) holds.
  constexpr SlotSet filter(auto&& predicate) const {
    SlotSet slots;
    for (const std::uint32_t slot : *this)
      if (predicate(slot)) slots.insert(slot);
    return slots;
  }

  constexpr SlotSet operator|(SlotSet other) const { return from_mask(mask_ | other.mask_); }
  constexpr SlotSet operator&(SlotSet other) const { return from_mask(mask_ & other.mask_); }
  constexpr SlotSet operator-(SlotSet other) const { return from_mask(mask_ & ~other.get_mask()); }
  bool operator==(const SlotSet&) const = default;

 private:
  std::uint8_t mask_ = 0;
};

// A stripe with N copies has N replicas and N - 1 witnesses, so any N members are a majority. That
// many store each write, promise a takeover and confirm a read.
class QuorumLayout {
 public:
  // Requires kCopyCountMin <= copy_count <= kCopyCountMax.
  constexpr explicit QuorumLayout(std::uint32_t copy_count)
      : copy_count_(static_cast<std::uint8_t>(copy_count)) {}

  constexpr std::uint32_t get_copy_count() const { return copy_count_; }
  constexpr std::uint32_t get_member_count() const { return 2 * copy_count_ - 1; }
  constexpr SlotSet get_members() const { return get_slots_below(get_member_count()); }
  constexpr SlotSet get_replicas() const { return get_slots_below(copy_count_); }
  constexpr SlotSet get_witnesses() const { return get_members() - get_replicas(); }
  // Both are false for kCandidateSlot.
  constexpr bool is_replica(std::uint32_t slot) const { return slot < copy_count_; }
  constexpr bool is_witness(std::uint32_t slot) const { return get_witnesses().contains(slot); }
  constexpr bool is_majority(SlotSet slots) const {
    return (slots & get_members()).size() >= copy_count_;
  }

  bool operator==(const QuorumLayout&) const = default;

 private:
  static constexpr SlotSet get_slots_below(std::uint32_t end_slot) {
    return SlotSet::from_mask((1U << end_slot) - 1);
  }

  std::uint8_t copy_count_;
};

inline constexpr QuorumLayout kTwoCopies{2};
inline constexpr QuorumLayout kThreeCopies{3};

// The members that store each write of one view. They are a majority, and so include a replica.
class Quorum {
 public:
  constexpr Quorum(QuorumLayout layout, SlotSet slots) : layout_(layout), slots_(slots) {}

  constexpr QuorumLayout get_layout() const { return layout_; }
  constexpr SlotSet get_slots() const { return slots_; }
  constexpr bool contains(std::uint32_t slot) const { return slots_.contains(slot); }
  // These four never include kCandidateSlot.
  constexpr SlotSet get_members() const { return slots_ & layout_.get_members(); }
  constexpr SlotSet get_replicas() const { return slots_ & layout_.get_replicas(); }
  constexpr SlotSet get_witnesses() const { return slots_ & layout_.get_witnesses(); }
  constexpr SlotSet get_excluded_members() const { return layout_.get_members() - slots_; }
  constexpr SlotSet get_excluded_replicas() const { return layout_.get_replicas() - slots_; }

  // Whether it has every replica. It then has no witness.
  constexpr bool is_clean() const { return get_excluded_replicas().empty(); }
  // One of its slots may already belong to the candidate, so it has both the candidate and the
  // member that it replaces. It is then a majority of the old and of the new membership.
  constexpr bool is_joint() const { return contains(kCandidateSlot); }

  bool operator==(const Quorum&) const = default;

 private:
  QuorumLayout layout_;
  SlotSet slots_;
};

}  // namespace keel
