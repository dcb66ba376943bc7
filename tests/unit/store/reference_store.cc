#include "unit/store/reference_store.h"

#include <algorithm>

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
    merge(tail.front(), false);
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
  if (role_ == MemberRole::kWitness) advance(sequence);
}

void ReferenceMember::accept_view(ViewId view_id,
                                  const std::vector<ReferenceWrite>& staged_writes) {
  state.accepted_view_id = view_id;
  tail = staged_writes;
  std::erase_if(tail, [this](const ReferenceWrite& write) {
    return write.extent.sequence <= state.settled_through;
  });
}

void ReferenceMember::merge(const ReferenceWrite& write, bool is_repair) {
  const Extent& extent = write.extent;
  BlockMap& blocks = layers_[extent.layer];
  for (const std::uint64_t boundary : {extent.first_block, extent.get_end_block()}) {
    blocks.emplace(boundary, std::prev(blocks.upper_bound(boundary))->second);
  }
  for (auto piece = blocks.find(extent.first_block); piece->first < extent.get_end_block();
       ++piece) {
    const Sequence present = piece->second.extent.sequence;
    if (present < extent.sequence || (is_repair && present == extent.sequence)) {
      piece->second = write;
    }
  }
}

BlockInfo ReferenceMember::read_block(std::uint32_t layer, std::uint64_t block_index) const {
  const ReferenceWrite& write = std::prev(layers_[layer].upper_bound(block_index))->second;
  if (!is_visible(write)) return {};
  if (write.extent.kind == ExtentKind::kTrim) return {.sequence = write.extent.sequence};
  return {write.extent.sequence, get_content_checksum(write.content_seed, block_index),
          BlockState::kData};
}

std::vector<Extent> ReferenceMember::list_extents(std::uint32_t layer, Sequence after_sequence,
                                                  std::uint64_t first_block,
                                                  std::uint64_t end_block) const {
  std::vector<Extent> extents;
  for (auto piece = layers_[layer].begin(); piece->first < end_block; ++piece) {
    const std::uint64_t first = std::max(piece->first, first_block);
    const std::uint64_t end = std::min(std::next(piece)->first, end_block);
    const Extent& extent = piece->second.extent;
    if (first < end && is_visible(piece->second) && extent.sequence > after_sequence) {
      extents.push_back({extent.sequence, first, end - first, extent.kind, layer});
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
