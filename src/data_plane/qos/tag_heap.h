#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "common/base/time.h"

namespace keel::qos {

// The position of an element in one TagHeap.
struct HeapPosition {
  static constexpr std::uint32_t kAbsent = std::numeric_limits<std::uint32_t>::max();

  std::uint32_t index = kAbsent;
};

// Whether tag `left` precedes `right`. Tags wrap, so they must lie within 2^63 of each other.
constexpr bool is_before(std::uint64_t left, std::uint64_t right) {
  return static_cast<std::int64_t>(left - right) < 0;
}

// An intrusive 4-ary min-heap whose elements can be moved and removed. The tags are stored in the
// array, so a comparison touches no element. The mutable heaps of Boost allocate for each element.
template <typename Element, HeapPosition Element::*kPosition>
class TagHeap {
 public:
  bool is_empty() const { return entries_.empty(); }
  std::size_t get_size() const { return entries_.size(); }
  Element& get_first() const { return *entries_.front().element; }
  std::uint64_t get_first_tag() const { return entries_.front().tag; }

  // Returns nothing if `element` is absent.
  std::optional<std::uint64_t> find_tag(const Element& element) const {
    const std::uint32_t index = (element.*kPosition).index;
    return index == HeapPosition::kAbsent ? std::nullopt : std::optional{entries_[index].tag};
  }

  // Inserts `element`, or moves it if it is present.
  void set_tag(Element& element, std::uint64_t tag) {
    const std::uint32_t index = (element.*kPosition).index;
    if (index == HeapPosition::kAbsent) {
      entries_.emplace_back();
      sift_up(entries_.size() - 1, {tag, &element});
    } else {
      replace_entry(index, {tag, &element});
    }
  }

  // Does nothing if `element` is absent.
  void remove(Element& element) {
    const std::uint32_t index = (element.*kPosition).index;
    if (index == HeapPosition::kAbsent) return;
    element.*kPosition = {};
    const Entry last = entries_.back();
    entries_.pop_back();
    if (index < entries_.size()) replace_entry(index, last);
  }

 private:
  static constexpr std::size_t kArity = 4;

  struct Entry {
    std::uint64_t tag;
    Element* element;
  };

  void store_entry(std::size_t index, Entry entry) {
    entries_[index] = entry;
    (entry.element->*kPosition).index = index;
  }

  void replace_entry(std::size_t index, Entry entry) {
    if (is_before(entry.tag, entries_[index].tag)) {
      sift_up(index, entry);
    } else {
      sift_down(index, entry);
    }
  }

  void sift_up(std::size_t index, Entry entry) {
    while (index > 0) {
      const std::size_t parent = (index - 1) / kArity;
      if (!is_before(entry.tag, entries_[parent].tag)) break;
      store_entry(index, entries_[parent]);
      index = parent;
    }
    store_entry(index, entry);
  }

  // Passes equal tags too, so that the first element yields to others with its tag.
  void sift_down(std::size_t index, Entry entry) {
    while (index * kArity + 1 < entries_.size()) {
      const std::size_t child = find_first_of_siblings(index * kArity + 1);
      if (is_before(entry.tag, entries_[child].tag)) break;
      store_entry(index, entries_[child]);
      index = child;
    }
    store_entry(index, entry);
  }

  // Selects by arithmetic, because a branch on these comparisons is mispredicted half of the time.
  std::size_t find_first_of_siblings(std::size_t begin) const {
    const auto select_first = [this](std::size_t left, std::size_t right) {
      return left + (right - left) * is_before(entries_[right].tag, entries_[left].tag);
    };
    const std::size_t last = entries_.size() - 1;
    return select_first(select_first(begin, std::min(begin + 1, last)),
                        select_first(std::min(begin + 2, last), std::min(begin + 3, last)));
  }

  std::vector<Entry> entries_;
};

// These are for a heap whose tags are times.
inline std::uint64_t to_tag(TimePoint time) { return time.time_since_epoch().count(); }

template <typename Heap>
TimePoint get_first_time(const Heap& heap) {
  return heap.is_empty() ? kNever : TimePoint{Duration{heap.get_first_tag()}};
}

}  // namespace keel::qos
