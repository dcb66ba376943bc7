#include "data_plane/store/layer_list.h"

#include <algorithm>

namespace keel::store {

Layer& LayerList::select_layer(Sequence sequence) const {
  if (sequence == kLiveLayer) return *live_;
  const std::size_t index = find_layer_index(sequence);
  return index == snapshots_.size() ? *live_ : *snapshots_[index];
}

std::size_t LayerList::find_layer_index(Sequence sequence) const {
  return std::ranges::lower_bound(snapshots_, sequence, {}, &Layer::sequence) - snapshots_.begin();
}

SnapshotSummary LayerList::describe_snapshot(std::size_t index) const {
  const Layer& layer = *snapshots_[index];
  return {.snapshot_id = layer.snapshot_id,
          .previous_snapshot_id = index == 0 ? SnapshotId{} : snapshots_[index - 1]->snapshot_id,
          .sequence = layer.sequence,
          .allocated_block_count = layer.count_allocated_blocks(),
          .added_block_count = layer.count_added_blocks()};
}

std::uint64_t LayerList::count_blocks() const {
  std::uint64_t block_count = live_->count_added_blocks();
  for (const auto& snapshot : snapshots_) block_count += snapshot->count_added_blocks();
  return block_count;
}

void LayerList::add_snapshot(SnapshotId snapshot_id, Sequence sequence) {
  const bool is_repeated = !snapshots_.empty() && snapshot_id <= snapshots_.back()->snapshot_id;
  // A sync has copied later writes only if its source had already deleted the snapshot.
  const bool is_deleted = !retention_.is_kept(snapshot_id) || live_->get_sequence_max() > sequence;
  if (is_repeated || is_deleted) return;
  Layer& snapshot = *snapshots_.emplace_back(std::move(live_));
  snapshot.snapshot_id = snapshot_id;
  snapshot.sequence = sequence;
  snapshot.set_open_paths(0, 0);
  live_ = std::make_unique<Layer>(context_, snapshot.member_id, &snapshot);
  live_->previous_sequence = sequence;
}

void LayerList::fork_from(Layer& base) {
  delete_layer(std::exchange(live_, std::make_unique<Layer>(context_, live_->member_id, &base)));
}

void LayerList::set_retention(SnapshotRetention retention) {
  retention_ = std::move(retention);
  for (std::size_t index = snapshots_.size(); index-- > 0;) {
    if (!retention_.is_kept(snapshots_[index]->snapshot_id)) delete_snapshot(index);
  }
}

void LayerList::delete_snapshots_through(Sequence sequence) {
  while (!snapshots_.empty() && snapshots_.front()->sequence <= sequence) delete_snapshot(0);
}

void LayerList::delete_all_layers() {
  delete_snapshots_through(kLiveLayer);
  delete_layer(std::move(live_));
}

void LayerList::delete_snapshot(std::size_t index) {
  Layer& next = index + 1 < snapshots_.size() ? *snapshots_[index + 1] : *live_;
  next.inherit_blocks(*snapshots_[index]);
  delete_layer(std::move(snapshots_[index]));
  snapshots_.erase(snapshots_.begin() + index);
}

void LayerList::delete_layer(std::unique_ptr<Layer> layer) {
  layer->set_open_paths(0, 0);
  deleted_layers_.push_back(std::move(layer));
  context_.changes.note_garbage();
}

void LayerList::restore_layer(const StoredLayer& stored) {
  auto layer = std::make_unique<Layer>(context_, live_->member_id, stored);
  if (!snapshots_.empty()) layer->previous_sequence = snapshots_.back()->sequence;
  (stored.sequence == kLiveLayer ? live_ : snapshots_.emplace_back()) = std::move(layer);
}

void LayerList::join_checkpoint(std::vector<FrozenLayer>& layers,
                                std::vector<std::unique_ptr<Layer>>& deleted_layers) {
  layers.clear();
  for (const auto& layer : snapshots_) {
    layers.push_back({layer.get(), layer->snapshot_id, layer->sequence});
  }
  if (live_) layers.push_back({live_.get(), SnapshotId{}, kLiveLayer});
  deleted_layers = std::exchange(deleted_layers_, {});
  for (const FrozenLayer& frozen : layers) frozen.layer->join_checkpoint();
  for (const auto& layer : deleted_layers) layer->join_checkpoint();
}

}  // namespace keel::store
