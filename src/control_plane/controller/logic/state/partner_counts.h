#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "common/base/ids.h"

namespace keel::controller {

// The hash of a node's name.
enum class NodeHash : std::uint32_t {};

// How many of one store's replicas have another replica on each other store, and on each other
// node. A fleet has seven million entries, so the keys are 32-bit hashes. A collision only affects
// a preference of the placement.
class PartnerCounts {
 public:
  void adjust_counts(StoreId store_id, NodeHash node_hash, bool is_added) {
    for (const std::uint32_t key : {get_key(store_id), get_key(node_hash)}) {
      if (is_added) {
        ++counts_[key];
      } else if (--counts_[key] == 0) {
        counts_.erase(key);
      }
    }
  }

  // `partner` is a StoreId or a NodeHash.
  std::uint64_t get_count(auto partner) const {
    const auto entry = counts_.find(get_key(partner));
    return entry == counts_.end() ? 0 : entry->second;
  }

 private:
  static std::uint32_t get_key(StoreId store_id) {
    return static_cast<std::uint32_t>(to_integer(store_id));
  }
  static std::uint32_t get_key(NodeHash node_hash) { return to_integer(node_hash); }

  absl::flat_hash_map<std::uint32_t, std::uint32_t> counts_;
};

}  // namespace keel::controller
