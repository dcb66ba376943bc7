#include "data_plane/store/member.h"

#include <algorithm>

#include "common/base/assert.h"
#include "common/base/prefetch.h"
#include "data_plane/store/codec.h"
#include "data_plane/store/write_delay.h"

namespace keel::store {
namespace {

bool is_same_write(const StoredWrite& stored, const Write& write) {
  return stored.extent == write.extent &&
         std::ranges::equal(stored.get_pointers(),
                            std::span{write.checksums}.first(stored.get_pointers().size()), {},
                            &BlockPointer::checksum);
}

}  // namespace

Member::Member(MemberContext& context, BucketFlags& bucket_flags, const MemberRecord& record)
    : context_(context),
      bucket_flags_(bucket_flags),
      record_(record),
      tail_(context.memory),
      layers_(context, record.member_id),
      image_checkpoint_count_(context.checkpoint_count),
      creation_checkpoint_count_(context.checkpoint_count) {}

void Member::prefetch_state() const {
  prefetch_object(*this);
  prefetch_object(layers_.get_live());
}

std::uint64_t Member::get_allocated_block_count() const {
  return layers_.count_blocks() + tail_block_count_;
}

Duration Member::get_write_delay() const {
  return compute_write_delay(layers_.get_live().count_waiting_trims(), 2 * Delta::kTrimCountTarget,
                             4 * Delta::kTrimCountTarget);
}

MapView Member::select_map(Operation& operation) const {
  const Layer& layer = layers_.select_layer(operation.layer);
  operation.layer = layer.sequence;
  return {layer, get_dropped_through(), record_.volume_id};
}

Sequence Member::get_dropped_through() const {
  return record_.role == MemberRole::kWitness ? state_.delta_base : Sequence{};
}

bool Member::is_in_tail(Sequence sequence) const {
  if (tail_.empty() || sequence < tail_.front().extent.sequence) return false;
  const auto found = std::partition_point(
      tail_.begin(), tail_.end(),
      [sequence](const StoredWrite& write) { return write.extent.sequence < sequence; });
  return found != tail_.end() && found->extent.sequence == sequence;
}

bool Member::has_space_for(const Write& write) const {
  KEEL_ASSERT(is_valid(write.extent));
  KEEL_ASSERT(write.data.get_block_count() == write.extent.get_data_block_count());
  if (write.extent.kind == ExtentKind::kSnapshot) return true;
  if (write.extent.kind != ExtentKind::kData)
    return context_.allocator.get_usage().trim_block_count > 0;
  return write.data.get_block_count() <= context_.allocator.count_writable_blocks();
}

// A stale tail may occupy all writable space, and only the end of the sync frees it. That sync
// leaves half of the reserve to trims.
bool Member::can_use_trim_reserve(const Write& write) const {
  const StoreUsage usage = context_.allocator.get_usage();
  return tail_block_count_ > 0 && usage.trim_block_count >= write.data.get_block_count() +
                                                                usage.trim_reserve_block_count / 2;
}

void Member::read(ReadOperation& operation) {
  context_.reader.read(select_map(operation), operation);
}

void Member::list(ListOperation& operation) {
  context_.reader.list(select_map(operation), operation);
}

void Member::read_tail(std::size_t tail_index, ReadOperation& operation) {
  KEEL_ASSERT(tail_index < tail_.size());
  context_.reader.read_write(tail_[tail_index], operation);
}

// ---- Mutations ----

void Member::raise_promise(ViewId view_id) {
  KEEL_ASSERT(view_id > state_.promised_view_id);
  log_and_apply(RecordType::kRaisePromise, to_integer(view_id));
}

void Member::settle(Sequence sequence) {
  if (is_in_tail(sequence)) advance(sequence);
}

void Member::advance(Sequence sequence) {
  if (sequence > state_.settled_through) log_and_apply(RecordType::kAdvance, to_integer(sequence));
}

void Member::advance_to_snapshot(const Extent& marker) {
  KEEL_ASSERT(is_valid(marker) && marker.kind == ExtentKind::kSnapshot);
  if (marker.sequence <= state_.settled_through) return;
  Write write{.extent = marker};
  apply_write(RecordType::kAdvanceToSnapshot, log_write(RecordType::kAdvanceToSnapshot, write));
}

void Member::raise_delta_base(Sequence sequence) {
  if (sequence <= state_.delta_base) return;
  log_and_apply(RecordType::kRaiseDeltaBase, to_integer(sequence));
}

// A view change mostly stages what the tail already holds. That needs no space, so a full store can
// still accept a view, and it is not written again.
bool Member::stage(Write write) {
  const auto stored =
      std::ranges::lower_bound(tail_, write.extent.sequence, {},
                               [](const StoredWrite& entry) { return entry.extent.sequence; });
  const bool needs_space = stored == tail_.end() || !is_same_write(*stored, write);
  if (needs_space) {
    if (!has_space_for(write)) return false;
    context_.allocator.adjust_reservation(write.data.get_block_count());
    add_open_write(write.extent);
    update_page_demand();
  }
  staged_writes_.push_back({std::move(write), needs_space});
  return true;
}

void Member::discard_staged() {
  for (const auto& [write, has_reservation] : std::exchange(staged_writes_, {})) {
    if (!has_reservation) continue;
    open_path_count_ -= count_paths(write.extent);
    context_.allocator.adjust_reservation(-std::int64_t{write.extent.get_data_block_count()});
  }
  update_page_demand();
}

void Member::accept_view(ViewId view_id) {
  auto staged = std::ranges::find_if(staged_writes_, [&](const StagedWrite& entry) {
    return entry.write.extent.sequence > state_.settled_through;
  });
  std::uint16_t kept_count = 0;
  for (; staged != staged_writes_.end() && kept_count < tail_.size() &&
         is_same_write(tail_[kept_count], staged->write);
       ++staged) {
    ++kept_count;
  }
  apply_accepted_view(view_id, kept_count);
  for (; staged != staged_writes_.end(); ++staged) {
    apply_write(RecordType::kAppend, log_write(RecordType::kStage, staged->write));
  }
  discard_staged();
  context_.log_writer.add_record(
      {.type = RecordType::kAcceptView,
       .staged_count = static_cast<std::uint16_t>(tail_.size() - kept_count),
       .kept_count = kept_count,
       .member_id = record_.member_id,
       .value = to_integer(view_id)});
}

bool Member::repair(Write write, Sequence layer) {
  layer = layers_.select_layer(layer).sequence;
  return write.extent.sequence > layer || store_write(RecordType::kRepair, std::move(write), layer);
}

void Member::set_retention(const SnapshotRetention& retention) {
  KEEL_ASSERT(retention.kept_snapshot_ids.size() <= kSnapshotCountMax);
  if (retention == layers_.get_retention()) return;
  std::vector<std::byte> body;
  append_retention(body, retention);
  context_.log_writer.add_record(
      {.type = RecordType::kSetRetention, .member_id = record_.member_id}, body);
  apply_retention(retention);
}

void Member::fork_from(MemberStore& parent) {
  if (!apply_fork(static_cast<Member&>(parent))) return;
  context_.log_writer.add_record({.type = RecordType::kFork,
                                  .member_id = record_.member_id,
                                  .value = to_integer(parent.get_record().member_id)});
}

void Member::log_and_apply(RecordType type, std::uint64_t value) {
  context_.log_writer.add_record({.type = type, .member_id = record_.member_id, .value = value});
  apply_record(type, value);
}

bool Member::store_write(RecordType type, Write write, Sequence layer) {
  if (!has_space_for(write) && !(type == RecordType::kMerge && can_use_trim_reserve(write)))
    return false;
  apply_write(type, log_write(type, write, layer), layer);
  return true;
}

StoredWrite Member::log_write(RecordType type, Write& write, Sequence layer) {
  StoredWrite stored{.extent = write.extent, .pointers = {}};
  const std::uint32_t block_count = write.extent.get_data_block_count();
  context_.allocator.allocate({stored.pointers.data(), block_count});
  for (std::uint32_t index = 0; index < block_count; ++index) {
    stored.pointers[index].checksum = write.checksums[index];
  }
  context_.log_writer.add_write(
      {.type = type, .member_id = record_.member_id, .value = to_integer(layer)}, stored,
      std::move(write.data), write.is_verified);
  return stored;
}

// ---- Records ----

void Member::apply_record(RecordType type, std::uint64_t value) {
  prepare_mutation();
  switch (type) {
    case RecordType::kCreateMember:
      break;
    case RecordType::kDeleteMember:
      discard_tail();
      discard_staged();
      layers_.delete_all_layers();
      break;
    case RecordType::kRaisePromise:
      state_.promised_view_id = ViewId{value};
      break;
    case RecordType::kAdvance:
      apply_advance(Sequence{value});
      break;
    case RecordType::kRaiseDeltaBase:
      apply_delta_base(Sequence{value});
      break;
    default:
      throw make_damage("a log record has the unknown type={}", to_integer(type));
  }
}

void Member::apply_accepted_view(ViewId view_id, std::size_t kept_count) {
  prepare_mutation();
  discard_tail(kept_count);
  state_.accepted_view_id = view_id;
}

void Member::apply_write(RecordType type, const StoredWrite& write, Sequence layer) {
  prepare_mutation();
  if (type == RecordType::kAppend) {
    tail_.push_back(write);
    tail_block_count_ += write.extent.get_data_block_count();
    add_open_write(write.extent);
    update_page_demand();
  } else if (type == RecordType::kAdvanceToSnapshot) {
    apply_advance(write.extent.sequence);
    add_snapshot(write.extent);
  } else {
    Layer& target = layers_.select_layer(layer);
    add_to_layer(target, write, type == RecordType::kRepair);
    target.merged_through = std::max(target.merged_through, write.extent.sequence);
    target.update_page_demand();
    if (write.extent.kind == ExtentKind::kLost) {
      context_.lost_ranges.push_back(
          {record_.member_id, write.extent.first_block, write.extent.get_end_block()});
    }
    if (type != RecordType::kRepair) return;
    has_new_repair_ = target.has_repairs = true;
    if (layer != kLiveLayer) layers_.select_layer(get_successor(layer)).has_repairs = true;
  }
}

void Member::add_to_layer(Layer& layer, const StoredWrite& write, bool is_repair) {
  const std::uint64_t page_count = layer.add_write(write, is_repair);
  dirtied_page_count_ += page_count;
  if (record_.role == MemberRole::kReplica && write.extent.kind == ExtentKind::kData && !is_repair)
    context_.changes.deferrable_leaf_count += page_count;
}

void Member::apply_advance(Sequence sequence) {
  if (sequence <= state_.settled_through) return;
  state_.settled_through = sequence;
  if (!is_in_tail(sequence)) {
    discard_tail();
    return;
  }
  while (!tail_.empty() && tail_.front().extent.sequence <= sequence) {
    const StoredWrite& write = tail_.front();
    if (write.extent.kind == ExtentKind::kSnapshot) {
      add_snapshot(write.extent);
    } else {
      add_to_layer(layers_.get_live(), write, /*is_repair=*/false);
    }
    pop_tail();
  }
  update_page_demand();
}

void Member::apply_delta_base(Sequence sequence) {
  state_.delta_base = std::max(state_.delta_base, sequence);
  if (record_.role != MemberRole::kWitness) return;
  apply_advance(sequence);
  layers_.delete_snapshots_through(sequence);
  if (!layers_.get_live().is_empty()) context_.changes.note_garbage();
}

void Member::add_snapshot(const Extent& marker) {
  layers_.add_snapshot(marker.snapshot_id, marker.sequence);
  update_page_demand();
}

void Member::apply_retention(SnapshotRetention retention) {
  prepare_mutation();
  layers_.set_retention(std::move(retention));
}

bool Member::apply_fork(Member& parent) {
  Layer& base = parent.layers_.select_layer(record_.origin.sequence);
  if (base.sequence != record_.origin.sequence || base.sequence == kLiveLayer ||
      record_.role != MemberRole::kReplica || parent.record_.role != MemberRole::kReplica ||
      std::max(state_.settled_through, layers_.get_live().get_sequence_max()) != Sequence{}) {
    return false;
  }
  // The checkpoint that merges the fork must also save its base.
  parent.prepare_mutation();
  prepare_mutation();
  discard_tail();
  layers_.fork_from(base);
  context_.lost_ranges.push_back(
      {.member_id = record_.member_id, .parent_id = parent.record_.member_id});
  apply_advance(base.sequence);
  return true;
}

void Member::pop_tail() {
  tail_block_count_ -= tail_.front().extent.get_data_block_count();
  open_path_count_ -= count_paths(tail_.front().extent);
  tail_.pop_front();
}

void Member::discard_tail(std::size_t kept_count) {
  for (; tail_.size() > kept_count; tail_.pop_back()) {
    const StoredWrite& write = tail_.back();
    for (const BlockPointer& pointer : write.get_pointers()) {
      context_.allocator.release(pointer.address);
    }
    context_.changes.update_count += write.extent.get_data_block_count();
    tail_block_count_ -= write.extent.get_data_block_count();
    open_path_count_ -= count_paths(write.extent);
  }
  update_page_demand();
}

// ---- Space for metadata ----

void Member::add_open_write(const Extent& extent) {
  open_path_count_ += count_paths(extent);
  if (extent.block_count == 0) return;
  open_key_max_ = std::max(open_key_max_, extent.get_end_block() - 1);
}

void Member::update_page_demand() {
  layers_.get_live().set_open_paths(open_path_count_, open_key_max_);
}

// ---- Checkpoints ----

void Member::restore_state(const MemberState& state) {
  state_ = state;
  image_.dropped_through = get_dropped_through();
}

void Member::restore_layer(const StoredLayer& stored) {
  layers_.get_live().set_open_paths(0, 0);
  layers_.restore_layer(stored);
  if (stored.may_have_lost_blocks == StoredLayer::kUnlistedLoss)
    context_.lost_ranges.push_back({record_.member_id, 0, kStripeBlockCountMax});
  update_page_demand();
}

void Member::prepare_mutation() {
  if (bucket_flags_.is_in_checkpoint) take_image();
  bucket_flags_.is_dirty = true;
  context_.changes.has_member_change = true;
}

Member::Image* Member::get_image() {
  take_image();
  return creation_checkpoint_count_ == context_.checkpoint_count ? nullptr : &image_;
}

Layer* Member::find_frozen_live_layer() const {
  Layer* const layer = image_.layers.empty() ? nullptr : image_.layers.back().layer;
  return layers_.is_live(layer) ? layer : nullptr;
}

void Member::take_image() {
  if (image_checkpoint_count_ == context_.checkpoint_count) return;
  image_checkpoint_count_ = context_.checkpoint_count;
  layers_.join_checkpoint(image_.layers, image_.deleted_layers);
  image_.has_new_drop = get_dropped_through() > image_.dropped_through;
  image_.has_new_repair = std::exchange(has_new_repair_, false);
  image_.dropped_through = get_dropped_through();
  image_.encoding.clear();
  const MemberHeader header{encode_member_record(record_), state_, tail_.size()};
  append_bytes(image_.encoding, get_object_bytes(header));
  append_retention(image_.encoding, layers_.get_retention());
  for (const StoredWrite& write : tail_) append_bytes(image_.encoding, write.encode());
}

}  // namespace keel::store
