#pragma once

#include <array>
#include <deque>
#include <memory_resource>
#include <vector>

#include "store/allocator.h"
#include "store/reader.h"

namespace keel::store {

// What has happened since the last checkpoint started. It decides when the next one does.
struct Changes {
  bool has_member_change = false;   // And since the last commit request.
  bool has_garbage = false;         // After a trim, a deletion, or a drop by a witness.
  bool has_long_trim_list = false;  // A further trim may take too long to add to a delta.
  std::uint64_t update_count = 0;   // Blocks and trims added to a delta, and blocks discarded.
  std::uint64_t dirty_leaf_count = 0;
};

// What the members of one store share.
struct MemberContext {
  Allocator& allocator;
  LogWriter& log_writer;
  Reader& reader;
  std::pmr::memory_resource* memory;
  std::uint64_t checkpoint_count = 0;  // Of those started since the store was opened.
  Changes changes{};
};

// The checkpoint state of the members that are stored together.
struct BucketFlags {
  bool is_dirty = false;
  bool is_in_checkpoint = false;  // The running checkpoint has yet to write the bucket.
};

// Each mutation logs a record and applies it. Recovery applies the same records.
class Member final : public MemberStore {
 public:
  // The member as of the start of the running checkpoint, together with its frozen delta.
  struct Snapshot {
    std::vector<std::byte> encoding;  // The MemberHeader and the tail.
    Sequence dropped_through{};
    bool has_new_drop = false;  // The tree may hold versions up to dropped_through.
    bool is_deleted = false;
  };

  Member(MemberContext& context, BucketFlags& bucket_flags, const MemberRecord& record);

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
  void raise_delta_base(Sequence sequence) override;
  bool stage(Write write) override;
  void discard_staged() override;
  void accept_view(ViewId view_id) override;
  bool merge(Write write) override { return store_write(RecordType::kMerge, std::move(write)); }
  bool repair(Write write) override { return store_write(RecordType::kRepair, std::move(write)); }

  void read(ReadOperation& operation) override { context_.reader.read(get_map(), operation); }
  void read_tail(std::size_t tail_index, ReadOperation& operation) override;
  void list(ListOperation& operation) override { context_.reader.list(get_map(), operation); }

  // These apply a record without logging it. kAcceptView leaves the tail empty.
  void apply_record(RecordType type, std::uint64_t value);
  void apply_accepted_view(ViewId view_id, std::size_t kept_count);
  void apply_write(RecordType type, const StoredWrite& write);
  // Sets the state that a checkpoint holds, except for the tail.
  void restore(const MemberState& state, const Subtree& root);

  // Returns null if the member is younger than the running checkpoint. The snapshot is taken on the
  // first call or the first mutation after the checkpoint starts, so that starting costs nothing.
  const Snapshot* get_snapshot();
  Delta& get_frozen_delta() { return deltas_[active_index_ ^ 1]; }
  const Subtree& get_root() const { return root_; }
  // `root` includes the frozen delta, which the caller then empties.
  void set_root(const Subtree& root);

 private:
  struct StagedWrite {
    Write write;
    bool has_reservation = false;
  };

  MapView get_map() const;
  Sequence get_dropped_through() const;
  bool is_in_tail(Sequence sequence) const;
  bool has_space_for(const Write& write) const;

  void log_and_apply(RecordType type, std::uint64_t value);
  bool store_write(RecordType type, Write write);
  // Takes write.data.
  StoredWrite log_write(RecordType type, Write& write);

  void prepare_mutation();
  void take_snapshot();
  void apply_advance(Sequence sequence);
  void apply_delta_base(Sequence sequence);
  void add_to_delta(const StoredWrite& write, bool is_repair);
  void pop_tail();
  void discard_tail(std::size_t kept_count = 0);
  void note_garbage();
  void add_open_write(const Extent& extent);
  void update_page_demand();

  MemberContext& context_;
  BucketFlags& bucket_flags_;
  MemberRecord record_;
  MemberState state_;
  bool is_deleted_ = false;

  std::pmr::deque<StoredWrite> tail_;
  std::uint32_t tail_block_count_ = 0;
  std::vector<StagedWrite> staged_writes_;

  Subtree root_;
  std::array<Delta, 2> deltas_;
  unsigned active_index_ = 0;
  std::uint64_t dirtied_page_count_ = 0;

  // The paths from the root to a leaf that checkpoints may have to create.
  std::uint64_t open_path_count_ = 0;  // For the tail and the staged writes.
  std::array<std::uint64_t, 2> delta_path_counts_{};
  Key key_max_ = 0;
  std::uint64_t page_demand_ = 0;

  Snapshot snapshot_;
  std::uint64_t snapshot_checkpoint_count_;
  std::uint64_t creation_checkpoint_count_;
};

}  // namespace keel::store
