#include "unit/store/reference_store.h"

#include <algorithm>

#include "data_plane/store/format.h"
#include "unit/store/store_driver.h"

namespace keel::store {

bool ReferenceMember::is_in_tail(Sequence sequence) const {
  return std::any_of(tail.begin(), tail.end(), [sequence](const ReferenceWrite& write) {
    return write.extent.sequence == sequence;
  });
}

bool ReferenceMember::is_visible(const ReferenceWrite& write) const {
  return write.extent.sequence > (role_ == MemberRole::kWitness ? state.delta_base : Sequence{});
}

void ReferenceMember::settle(Sequence sequence) {
  if (!is_in_tail(sequence)) return;
  for (; !tail.empty() && tail.front().extent.sequence <= sequence; tail.erase(tail.begin())) {
    const ReferenceWrite& write = tail.front();
    if (write.extent.kind == ExtentKind::kSnapshot) {
      add_snapshot(write.extent);
    } else {
      const bool may_omit = role_ == MemberRole::kReplica && write.extent.kind == ExtentKind::kTrim;
      apply_write(write, /*is_repair=*/false, kLiveLayer, may_omit);
    }
  }
  state.settled_through = sequence;
}

void ReferenceMember::advance(Sequence sequence) {
  if (sequence <= state.settled_through) return;
  if (!is_in_tail(sequence)) tail.clear();
  settle(sequence);
  state.settled_through = sequence;
}

void ReferenceMember::raise_delta_base(Sequence sequence) {
  if (sequence <= state.delta_base) return;
  state.delta_base = sequence;
  if (role_ != MemberRole::kWitness) return;
  advance(sequence);
  snapshot_ids.erase(snapshot_ids.begin(), snapshot_ids.upper_bound(sequence));
  layers_.erase(layers_.begin(), layers_.upper_bound(sequence));
}

Sequence ReferenceMember::select_layer(Sequence layer) const {
  return layers_.lower_bound(layer)->first;
}

void ReferenceMember::add_snapshot(const Extent& marker) {
  const bool is_repeated =
      !snapshot_ids.empty() && marker.snapshot_id <= snapshot_ids.rbegin()->second;
  if (is_repeated || !retention_.is_kept(marker.snapshot_id) ||
      !list_extents(kLiveLayer, marker.sequence).empty()) {
    return;
  }
  snapshot_ids[marker.sequence] = marker.snapshot_id;
  layers_[marker.sequence] = layers_.at(kLiveLayer);
}

void ReferenceMember::advance_to_snapshot(const Extent& marker) {
  if (marker.sequence <= state.settled_through) return;
  advance(marker.sequence);
  add_snapshot(marker);
}

void ReferenceMember::set_retention(const SnapshotRetention& retention) {
  retention_ = retention;
  std::erase_if(snapshot_ids, [&](const auto& entry) {
    return !retention.is_kept(entry.second) && layers_.erase(entry.first) > 0;
  });
}

void ReferenceMember::fork_from(const ReferenceMember& parent, Sequence origin) {
  layers_.at(kLiveLayer) = parent.layers_.at(origin);
  state.settled_through = origin;
}

void ReferenceMember::accept_view(ViewId view_id,
                                  const std::vector<ReferenceWrite>& staged_writes) {
  state.accepted_view_id = view_id;
  tail = staged_writes;
  std::erase_if(tail, [this](const ReferenceWrite& write) {
    return write.extent.sequence <= state.settled_through;
  });
}

void ReferenceMember::merge(const ReferenceWrite& write, bool is_repair, Sequence layer) {
  apply_write(write, is_repair, layer, /*may_omit=*/false);
}

void ReferenceMember::apply_write(const ReferenceWrite& write, bool is_repair, Sequence layer,
                                  bool may_omit) {
  const Extent& extent = write.extent;
  BlockMap& blocks = layers_.at(select_layer(layer));
  for (const std::uint64_t boundary : {extent.first_block, extent.get_end_block()}) {
    blocks.emplace(boundary, std::prev(blocks.upper_bound(boundary))->second);
  }
  for (auto piece = blocks.find(extent.first_block); piece->first < extent.get_end_block();
       ++piece) {
    const Sequence present = piece->second.extent.sequence;
    if (present < extent.sequence || (is_repair && present == extent.sequence)) {
      piece->second = {write, piece->second.sequence_min};
    }
    if (!may_omit)
      piece->second.sequence_min = std::max(piece->second.sequence_min, extent.sequence);
  }
}

Sequence ReferenceMember::get_sequence_min(Sequence layer, std::uint64_t block_index) const {
  const Piece& piece = std::prev(layers_.at(select_layer(layer)).upper_bound(block_index))->second;
  return is_visible(piece) ? piece.sequence_min : Sequence{};
}

unsigned ReferenceMember::adopt_omitted_trims(Sequence layer,
                                              const std::vector<Extent>& stored_extents,
                                              Sequence after_sequence) {
  BlockMap& blocks = layers_.at(select_layer(layer));
  for (const Extent& extent : stored_extents) {
    for (const std::uint64_t boundary : {extent.first_block, extent.get_end_block()}) {
      blocks.emplace(boundary, std::prev(blocks.upper_bound(boundary))->second);
    }
  }
  unsigned count = 0;
  for (auto& [block_index, piece] : blocks) {
    const auto next =
        std::ranges::upper_bound(stored_extents, block_index, {}, &Extent::get_end_block);
    const bool is_stored = next != stored_extents.end() && next->first_block <= block_index;
    if (is_stored && next->kind != ExtentKind::kTrim) continue;
    const Extent stored = is_stored ? *next : Extent{.sequence = after_sequence};
    if (piece.sequence_min <= stored.sequence && stored.sequence < piece.extent.sequence) {
      piece.extent = stored;
      ++count;
    }
  }
  return count;
}

BlockInfo ReferenceMember::read_block(Sequence layer, std::uint64_t block_index) const {
  const ReferenceWrite& write =
      std::prev(layers_.at(select_layer(layer)).upper_bound(block_index))->second;
  if (!is_visible(write)) return {};
  if (write.extent.kind == ExtentKind::kTrim) return {.sequence = write.extent.sequence};
  return {write.extent.sequence, get_content_checksum(write.content_seed, block_index),
          BlockState::kData};
}

std::vector<Extent> ReferenceMember::list_extents(Sequence layer, Sequence after_sequence,
                                                  std::uint64_t first_block,
                                                  std::uint64_t end_block) const {
  std::vector<Extent> extents;
  for (auto piece = layers_.at(select_layer(layer)).begin(); piece->first < end_block; ++piece) {
    const std::uint64_t first = std::max(piece->first, first_block);
    const std::uint64_t end = std::min(std::next(piece)->first, end_block);
    const Extent& extent = piece->second.extent;
    if (first < end && is_visible(piece->second) && extent.sequence > after_sequence) {
      extents.push_back({extent.sequence, first, end - first, extent.kind});
    }
  }
  return join_extents(extents);
}

std::vector<Extent> join_extents(const std::vector<Extent>& extents) {
  std::vector<Extent> joined;
  for (const Extent& extent : extents) {
    if (!joined.empty() && joined.back().sequence == extent.sequence &&
        joined.back().kind == extent.kind && joined.back().get_end_block() == extent.first_block) {
      joined.back().block_count += extent.block_count;
    } else {
      joined.push_back(extent);
    }
  }
  return joined;
}

}  // namespace keel::store
