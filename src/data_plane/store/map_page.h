#pragma once

#include "data_plane/store/format.h"

// Typed access to a map page that a checkpoint is building.

namespace keel::store {

template <typename Page>
Page& get_page(const Buffer& buffer) {
  return *reinterpret_cast<Page*>(buffer.get_bytes().data());
}

inline std::span<MapEntry> get_entries(const Buffer& page, unsigned level) {
  if (level == kLeafLevel) return get_page<LeafPage>(page).entries;
  return get_page<InteriorPage>(page).entries;
}

}  // namespace keel::store
