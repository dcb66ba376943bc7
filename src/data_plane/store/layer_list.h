#pragma once

#include <memory>
#include <vector>

#include "data_plane/store/layer.h"

namespace keel::store {

// The layers of one member: its snapshots from the oldest to the newest, and its live blocks.
class LayerList {
 public:
  LayerList(MemberContext& context, MemberId member_id)
      : context_(context), live_(std::make_unique<Layer>(context, member_id)) {}

  Layer& get_live() const { return *live_; }
  bool is_live(const Layer* layer) const { return layer == live_.get(); }
  // Returns the oldest layer whose sequence is at least `sequence`.
  Layer& select_layer(Sequence sequence) const;
  std::size_t find_layer_index(Sequence sequence) const;
  std::size_t get_snapshot_count() const { return snapshots_.size(); }
  SnapshotSummary describe_snapshot(std::size_t index) const;
  // An upper bound that counts no block twice because it is shared.
  std::uint64_t count_blocks() const;
  const SnapshotRetention& get_retention() const { return retention_; }

  // See MemberStore::settle.
  void add_snapshot(SnapshotId snapshot_id, Sequence sequence);
  // Replaces the live layer.
  void fork_from(Layer& base);
  void set_retention(SnapshotRetention retention);
  void delete_snapshots_through(Sequence sequence);
  // Afterwards only join_checkpoint may be called.
  void delete_all_layers();

  // Adds the layers of a checkpoint, in their order.
  void restore_layer(const StoredLayer& stored);

  // A layer as of the start of the running checkpoint.
  struct FrozenLayer {
    Layer* layer;
    SnapshotId snapshot_id;
    Sequence sequence;
  };
  // Has all layers join the running checkpoint, and passes it those deleted since the last one.
  void join_checkpoint(std::vector<FrozenLayer>& layers,
                       std::vector<std::unique_ptr<Layer>>& deleted_layers);

 private:
  void delete_snapshot(std::size_t index);
  void delete_layer(std::unique_ptr<Layer> layer);

  MemberContext& context_;
  std::unique_ptr<Layer> live_;
  std::vector<std::unique_ptr<Layer>> snapshots_;
  std::vector<std::unique_ptr<Layer>> deleted_layers_;
  SnapshotRetention retention_;
};

}  // namespace keel::store
