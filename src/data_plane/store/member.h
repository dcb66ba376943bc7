#pragma once

#include <deque>
#include <memory_resource>
#include <vector>

#include "data_plane/store/allocator.h"
#include "data_plane/store/layer_list.h"
#include "data_plane/store/reader.h"

namespace keel::store {

// The checkpoint state of the members that are stored together.
struct BucketFlags {
  bool is_dirty = false;
  bool is_in_checkpoint = false;  // The running checkpoint has yet to write the bucket.
};

// Each mutation logs a record and applies it. Recovery applies the same records.
class Member final : public MemberStore {
 public:
  // The member as of the start of the running checkpoint, together with its layers' frozen deltas.
  struct Image {
    std::vector<std::byte> encoding;             // The MemberHeader, the retention and the tail.
    std::vector<LayerList::FrozenLayer> layers;  // None if the member is deleted.
    std::vector<std::unique_ptr<Layer>> deleted_layers;
    Sequence dropped_through{};
    bool has_new_drop = false;    // The trees may hold versions up to dropped_through.
    bool has_new_repair = false;  // The frozen deltas may hold a repair.
  };

  Member(MemberContext& context, BucketFlags& bucket_flags, const MemberRecord& record);

  void prefetch_state() const override;
  const MemberRecord& get_record() const override { return record_; }
  const MemberState& get_state() const override { return state_; }
  std::uint64_t get_allocated_block_count() const override;
  std::uint64_t take_dirtied_page_count() override { return std::exchange(dirtied_page_count_, 0); }
  Duration get_write_delay() const override;
  std::size_t get_tail_size() const override { return tail_.size(); }
  const Extent& get_tail_extent(std::size_t index) const override { return tail_[index].extent; }
  std::uint32_t get_tail_block_count() const override { return tail_block_count_; }

  void raise_promise(ViewId view_id) override;
  bool append(Write write) override { return store_write(RecordType::kAppend, std::move(write)); }
  void settle(Sequence sequence) override;
  void advance(Sequence sequence) override;
  void advance_to_snapshot(const Extent& marker) override;
  void raise_delta_base(Sequence sequence) override;
  bool stage(Write write) override;
  void discard_staged() override;
  void accept_view(ViewId view_id) override;
  bool merge(Write write) override { return store_write(RecordType::kMerge, std::move(write)); }
  bool repair(Write write, Sequence layer) override;
  bool has_many_waiting_repairs(Sequence layer) const override {
    return layers_.select_layer(layer).has_many_waiting_repairs();
  }

  std::size_t get_snapshot_count() const override { return layers_.get_snapshot_count(); }
  SnapshotSummary describe_snapshot(std::size_t index) const override {
    return layers_.describe_snapshot(index);
  }
  std::size_t find_layer_index(Sequence layer) const override {
    return layers_.find_layer_index(layer);
  }
  bool has_pending_fork() const override {
    return layers_.select_layer(Sequence{}).get_base() != nullptr;
  }
  bool has_repairs(Sequence layer) const override {
    return layers_.select_layer(layer).has_repairs;
  }
  const SnapshotRetention& get_retention() const override { return layers_.get_retention(); }
  void set_retention(const SnapshotRetention& retention) override;
  void fork_from(MemberStore& parent) override;

  void read(ReadOperation& operation) override;
  void read_tail(std::size_t tail_index, ReadOperation& operation) override;
  void list(ListOperation& operation) override;

  // These apply a record without logging it.
  void apply_record(RecordType type, std::uint64_t value);
  void apply_accepted_view(ViewId view_id, std::size_t kept_count);
  void apply_write(RecordType type, const StoredWrite& write, Sequence layer = kLiveLayer);
  void apply_retention(SnapshotRetention retention);
  // Returns false if fork_from does nothing.
  bool apply_fork(Member& parent);
  // These set what a checkpoint holds, except for the retention and the tail.
  void restore_state(const MemberState& state);
  void restore_layer(const StoredLayer& stored);

  Layer& select_layer(Sequence layer) const { return layers_.select_layer(layer); }
  // Returns null if the member is younger than the running checkpoint. The image is taken on the
  // first call or the first mutation after the checkpoint starts, so that starting costs nothing.
  Image* get_image();
  // Returns the image's live layer, or null if that is no longer the member's live layer.
  Layer* find_frozen_live_layer() const;
  // Keeps the running checkpoint's image as it is, and puts the member in the next checkpoint.
  void prepare_mutation();

 private:
  struct StagedWrite {
    Write write;
    bool has_reservation = false;
  };

  // Sets operation.layer to the name of the layer that it selects.
  MapView select_map(Operation& operation) const;
  Sequence get_dropped_through() const;
  bool is_in_tail(Sequence sequence) const;
  bool has_space_for(const Write& write) const;
  bool can_use_trim_reserve(const Write& write) const;

  void log_and_apply(RecordType type, std::uint64_t value);
  bool store_write(RecordType type, Write write, Sequence layer = kLiveLayer);
  // Takes write.data.
  StoredWrite log_write(RecordType type, Write& write, Sequence layer = kLiveLayer);

  void add_to_layer(Layer& layer, const StoredWrite& write, bool is_repair);
  void take_image();
  void apply_advance(Sequence sequence);
  void apply_delta_base(Sequence sequence);
  void add_snapshot(const Extent& marker);
  void pop_tail();
  void discard_tail(std::size_t kept_count = 0);
  void add_open_write(const Extent& extent);
  void update_page_demand();

  MemberContext& context_;
  BucketFlags& bucket_flags_;
  MemberRecord record_;
  MemberState state_;

  std::pmr::deque<StoredWrite> tail_;
  std::uint32_t tail_block_count_ = 0;
  std::vector<StagedWrite> staged_writes_;

  LayerList layers_;
  std::uint64_t dirtied_page_count_ = 0;
  bool has_new_repair_ = false;  // Since the last image.
  // Of the tail and the staged writes: see Layer::set_open_paths.
  std::uint64_t open_path_count_ = 0;
  Key open_key_max_ = 0;

  Image image_;
  std::uint64_t image_checkpoint_count_;
  std::uint64_t creation_checkpoint_count_;
};

}  // namespace keel::store
