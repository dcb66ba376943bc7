#include "store/member.h"

#include <algorithm>
#include <limits>

#include "base/assert.h"
#include "store/codec.h"
#include "store/write_delay.h"

namespace keel::store {
namespace {

constexpr Sequence kSequenceMax{std::numeric_limits<std::uint64_t>::max()};
// A trim takes time in proportion to the trims of the delta that it overlaps.
constexpr std::size_t kDeltaTrimCountTarget = 1024;

// An update changes pages only on the paths to its first and last block.
unsigned count_paths(const Extent& extent) {
  return extent.first_block % kLeafEntryCount + extent.block_count > kLeafEntryCount ? 2 : 1;
}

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
      deltas_{Delta{context.memory}, Delta{context.memory}},
      snapshot_checkpoint_count_(context.checkpoint_count),
      creation_checkpoint_count_(context.checkpoint_count) {}

std::uint64_t Member::get_allocated_block_count() const {
  return root_.block_count + deltas_[0].get_block_count() + deltas_[1].get_block_count() +
         tail_block_count_;
}

Duration Member::get_write_delay() const {
  return compute_write_delay(deltas_[active_index_].get_trims().size(), 2 * kDeltaTrimCountTarget,
                             4 * kDeltaTrimCountTarget);
}

MapView Member::get_map() const {
  return {deltas_[active_index_], deltas_[active_index_ ^ 1], root_, get_dropped_through(),
          record_.volume_id};
}

Sequence Member::get_dropped_through() const {
  if (is_deleted_) return kSequenceMax;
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
  if (write.extent.kind == ExtentKind::kTrim) return context_.allocator.has_space_for_trim();
  return write.data.get_block_count() <= context_.allocator.get_usage().writable_block_count;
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

void Member::log_and_apply(RecordType type, std::uint64_t value) {
  context_.log_writer.add_record({.type = type, .member_id = record_.member_id, .value = value});
  apply_record(type, value);
}

bool Member::store_write(RecordType type, Write write) {
  if (!has_space_for(write)) return false;
  apply_write(type, log_write(type, write));
  return true;
}

StoredWrite Member::log_write(RecordType type, Write& write) {
  StoredWrite stored{.extent = write.extent, .pointers = {}};
  const std::uint32_t block_count = write.extent.get_data_block_count();
  context_.allocator.allocate({stored.pointers.data(), block_count});
  for (std::uint32_t index = 0; index < block_count; ++index) {
    stored.pointers[index].checksum = write.checksums[index];
  }
  context_.log_writer.add_write(type, record_.member_id, stored, std::move(write.data),
                                write.is_verified);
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
      is_deleted_ = true;
      note_garbage();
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

void Member::apply_write(RecordType type, const StoredWrite& write) {
  prepare_mutation();
  if (type == RecordType::kAppend) {
    tail_.push_back(write);
    tail_block_count_ += write.extent.get_data_block_count();
    add_open_write(write.extent);
  } else {
    add_to_delta(write, type == RecordType::kRepair);
  }
  update_page_demand();
}

void Member::apply_advance(Sequence sequence) {
  if (sequence <= state_.settled_through) return;
  state_.settled_through = sequence;
  if (!is_in_tail(sequence)) {
    discard_tail();
    return;
  }
  while (!tail_.empty() && tail_.front().extent.sequence <= sequence) {
    add_to_delta(tail_.front(), false);
    pop_tail();
  }
}

void Member::apply_delta_base(Sequence sequence) {
  state_.delta_base = std::max(state_.delta_base, sequence);
  if (record_.role != MemberRole::kWitness) return;
  apply_advance(sequence);
  if (root_.entry.has_address() || !deltas_[0].is_empty() || !deltas_[1].is_empty()) note_garbage();
}

void Member::add_to_delta(const StoredWrite& write, bool is_repair) {
  const Extent& extent = write.extent;
  if (extent.block_count == 0) return;
  Delta& delta = deltas_[active_index_];
  Key key = make_key(extent.layer, extent.first_block);
  key_max_ = std::max(key_max_, key + extent.block_count - 1);
  delta_path_counts_[active_index_] += count_paths(extent);

  if (extent.kind == ExtentKind::kTrim) {
    delta.add_trim(key, key + extent.block_count, extent.sequence);
    dirtied_page_count_ +=
        count_paths(extent) + std::min(extent.block_count, root_.block_count) / kLeafEntryCount;
    note_garbage();
    context_.changes.has_long_trim_list |= delta.get_trims().size() >= kDeltaTrimCountTarget;
    return;
  }
  for (const BlockPointer& pointer : write.get_pointers()) {
    const Delta::Insertion insertion =
        delta.add_block(key++, {{pointer, extent.sequence}, is_repair});
    if (insertion.superseded_address != 0) context_.allocator.release(insertion.superseded_address);
    dirtied_page_count_ += insertion.is_first_in_leaf ? 1 : 0;
    context_.changes.dirty_leaf_count += insertion.is_first_in_leaf ? 1 : 0;
  }
  context_.changes.update_count += extent.block_count;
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

void Member::note_garbage() {
  context_.changes.has_garbage = true;
  ++context_.changes.update_count;
}

// ---- Space for metadata ----

void Member::add_open_write(const Extent& extent) {
  open_path_count_ += count_paths(extent);
  if (extent.block_count == 0) return;
  key_max_ = std::max(key_max_, make_key(extent.layer, extent.get_end_block() - 1));
}

// Settling cannot fail, so the pages that a write may add are reserved when it is accepted.
void Member::update_page_demand() {
  const std::uint64_t path_count = open_path_count_ + delta_path_counts_[0] + delta_path_counts_[1];
  std::uint64_t page_count = 0;
  if (path_count > 0) {
    const unsigned root_level = std::max<unsigned>(root_.level, get_root_level(key_max_));
    for (unsigned level = kLeafLevel; level <= root_level; ++level) {
      page_count += std::min(path_count, (key_max_ >> get_span_bits(level)) + 1);
    }
  }
  context_.allocator.adjust_page_demand(page_count - page_demand_);
  page_demand_ = page_count;
}

// ---- Checkpoints ----

void Member::restore(const MemberState& state, const Subtree& root) {
  state_ = state;
  root_ = root;
  snapshot_.dropped_through = get_dropped_through();
}

void Member::prepare_mutation() {
  if (bucket_flags_.is_in_checkpoint) take_snapshot();
  bucket_flags_.is_dirty = true;
  context_.changes.has_member_change = true;
}

const Member::Snapshot* Member::get_snapshot() {
  take_snapshot();
  return creation_checkpoint_count_ == context_.checkpoint_count ? nullptr : &snapshot_;
}

void Member::take_snapshot() {
  if (snapshot_checkpoint_count_ == context_.checkpoint_count) return;
  snapshot_checkpoint_count_ = context_.checkpoint_count;
  KEEL_ASSERT(get_frozen_delta().is_empty());
  active_index_ ^= 1;

  snapshot_.is_deleted = is_deleted_;
  snapshot_.has_new_drop = get_dropped_through() > snapshot_.dropped_through;
  snapshot_.dropped_through = get_dropped_through();
  snapshot_.encoding.clear();
  const MemberHeader header{encode_member_record(record_), state_, tail_.size()};
  append_bytes(snapshot_.encoding, get_object_bytes(header));
  for (const StoredWrite& write : tail_) append_bytes(snapshot_.encoding, write.encode());
}

void Member::set_root(const Subtree& root) {
  root_ = root;
  delta_path_counts_[active_index_ ^ 1] = 0;
  update_page_demand();
}

}  // namespace keel::store
