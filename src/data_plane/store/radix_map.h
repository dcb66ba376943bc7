#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <memory>
#include <memory_resource>
#include <utility>

#include "data_plane/store/bit_count.h"

namespace keel::store {

// An ordered map from indexes below 2^60 to values. Each node has a bitmap of its 64 children, and
// an array of those that exist. So a lookup reads one word on each level, where a B-tree searches
// several cache lines, and the memory still follows the number of values.
//
// An insertion or a removal invalidates the pointers to all values.
template <typename Value>
class RadixMap {
 public:
  struct Item {
    std::uint64_t index = 0;
    Value* value = nullptr;  // Null if there is no such item.
  };

  explicit RadixMap(std::pmr::memory_resource* memory) : memory_(memory) {}
  RadixMap(const RadixMap&) = delete;
  RadixMap& operator=(const RadixMap&) = delete;
  ~RadixMap() { destroy_node(root_, root_shift_); }

  bool is_empty() const { return root_.mask == 0; }
  std::pmr::memory_resource* get_memory() const { return memory_; }

  // Does not read the value.
  Value* find_value(std::uint64_t index) const {
    if (index >> root_shift_ >= kChildCount) return nullptr;
    const Node* node = &root_;
    for (unsigned shift = root_shift_;; shift -= kDigitBits) {
      const unsigned digit = (index >> shift) % kChildCount;
      if (!node->has_child(digit)) return nullptr;
      if (shift == 0) return &node->template get_child<Value>(digit);
      node = &node->template get_child<Node>(digit);
    }
  }

  // Returns the item with the lowest index that is at least `index`.
  Item find_next_item(std::uint64_t index) const {
    return index >> root_shift_ >= kChildCount ? Item{} : find_next_item(root_, root_shift_, index);
  }

  // Returns zero if the map is empty.
  std::uint64_t get_last_index() const {
    std::uint64_t index = 0;
    const Node* node = &root_;
    for (unsigned shift = root_shift_; node->mask != 0; shift -= kDigitBits) {
      const unsigned digit = std::bit_width(node->mask) - 1;
      index |= std::uint64_t{digit} << shift;
      if (shift == 0) break;
      node = &node->template get_child<Node>(digit);
    }
    return index;
  }

  // Inserts Value{} if `index` has no value.
  Value& ensure_value(std::uint64_t index) {
    for (; index >> root_shift_ >= kChildCount; root_shift_ += kDigitBits) {
      if (is_empty()) continue;
      const Node old_root = std::exchange(root_, {});
      ensure_child<Node>(root_, 0) = old_root;
    }
    Node* node = &root_;
    for (unsigned shift = root_shift_; shift > 0; shift -= kDigitBits)
      node = &ensure_child<Node>(*node, (index >> shift) % kChildCount);
    return ensure_child<Value>(*node, index % kChildCount);
  }

  // `index` must have a value.
  void remove_value(std::uint64_t index) { remove_value(root_, root_shift_, index); }

 private:
  static constexpr unsigned kDigitBits = 6;
  static constexpr unsigned kChildCount = 1 << kDigitBits;

  // Only the root can be without children.
  struct Node {
    bool has_child(unsigned digit) const { return (mask >> digit & 1) != 0; }
    unsigned count_lower_children(unsigned digit) const {
      return count_bits(mask & ((std::uint64_t{1} << digit) - 1));
    }
    template <typename Child>
    Child& get_child(unsigned digit) const {
      return static_cast<Child*>(children)[count_lower_children(digit)];
    }

    std::uint64_t mask = 0;
    void* children = nullptr;  // Nodes, or values on the lowest level. See get_capacity.
  };

  static unsigned get_capacity(unsigned count) { return count == 0 ? 0 : std::bit_ceil(count); }

  static Item find_next_item(const Node& node, unsigned shift, std::uint64_t index) {
    const unsigned first_digit = (index >> shift) % kChildCount;
    for (std::uint64_t mask = node.mask >> first_digit; mask != 0; mask &= mask - 1) {
      const unsigned distance = std::countr_zero(mask);
      const unsigned digit = first_digit + distance;
      const std::uint64_t start = std::max(index, ((index >> shift) + distance) << shift);
      if (shift == 0) return {start, &node.template get_child<Value>(digit)};
      const Item item =
          find_next_item(node.template get_child<Node>(digit), shift - kDigitBits, start);
      if (item.value != nullptr) return item;
    }
    return {};
  }

  // Keeps the first children. An additional one is Child{}.
  template <typename Child>
  Child* resize_children(Node& node, unsigned old_count, unsigned count) {
    auto* const old_children = static_cast<Child*>(node.children);
    Child* children = old_children;
    if (count < old_count) std::destroy(old_children + count, old_children + old_count);
    if (get_capacity(count) != get_capacity(old_count)) {
      std::pmr::polymorphic_allocator<Child> allocator(memory_);
      node.children = children = count == 0 ? nullptr : allocator.allocate(get_capacity(count));
      if (count > 0) std::uninitialized_move_n(old_children, std::min(count, old_count), children);
      std::destroy_n(old_children, std::min(count, old_count));
      if (old_count > 0) allocator.deallocate(old_children, get_capacity(old_count));
    }
    if (count > old_count) std::construct_at(children + old_count);
    return children;
  }

  template <typename Child>
  Child& ensure_child(Node& node, unsigned digit) {
    if (node.has_child(digit)) return node.template get_child<Child>(digit);
    const unsigned count = count_bits(node.mask);
    const unsigned position = node.count_lower_children(digit);
    Child* const children = resize_children<Child>(node, count, count + 1);
    std::move_backward(children + position, children + count, children + count + 1);
    node.mask |= std::uint64_t{1} << digit;
    return children[position] = Child{};
  }

  template <typename Child>
  void remove_child(Node& node, unsigned digit) {
    const unsigned count = count_bits(node.mask);
    Child* const child = &node.template get_child<Child>(digit);
    std::move(child + 1, static_cast<Child*>(node.children) + count, child);
    resize_children<Child>(node, count, count - 1);
    node.mask &= ~(std::uint64_t{1} << digit);
  }

  void remove_value(Node& node, unsigned shift, std::uint64_t index) {
    const unsigned digit = (index >> shift) % kChildCount;
    if (shift == 0) return remove_child<Value>(node, digit);
    Node& child = node.template get_child<Node>(digit);
    remove_value(child, shift - kDigitBits, index);
    if (child.mask == 0) remove_child<Node>(node, digit);
  }

  void destroy_node(Node& node, unsigned shift) {
    const unsigned count = count_bits(node.mask);
    if (shift == 0) return static_cast<void>(resize_children<Value>(node, count, 0));
    for (unsigned index = 0; index < count; ++index)
      destroy_node(static_cast<Node*>(node.children)[index], shift - kDigitBits);
    resize_children<Node>(node, count, 0);
  }

  Node root_;
  unsigned root_shift_ = 0;  // Of the root's digit in an index.
  std::pmr::memory_resource* memory_;
};

}  // namespace keel::store
