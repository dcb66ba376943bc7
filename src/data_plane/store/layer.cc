#include "data_plane/store/layer.h"

#include <algorithm>

#include "common/base/assert.h"
#include "data_plane/store/allocator.h"

namespace keel::store {
namespace {

// A chain of this many bases is merged at once: if that is quick, and however long it takes.
constexpr unsigned kQuickBaseCountMax = 2 * Layer::kBaseCountTarget;
constexpr unsigned kBaseCountMax = 128;

}  // namespace

Layer::Layer(MemberContext& context, MemberId owner_id, Layer* base)
    : member_id(owner_id),
      context_(context),
      base_(base),
      deltas_{Delta{context.memory}, Delta{context.memory}},
      joined_checkpoint_count_(context.checkpoint_count),
      creation_checkpoint_count_(context.checkpoint_count) {
  context.layers.push_back(*this);
  if (base == nullptr) return;
  base->forks_.push_back(this);
  sequence_max_ = base->sequence_max_;
  key_max_ = base->key_max_;
  const unsigned base_count = count_bases();
  context.changes.has_slow_delta |= base_count >= kBaseCountTarget;
  if (base_count >= (base->has_long_backlogs() ? kBaseCountMax : kQuickBaseCountMax))
    base->require_complete_tree();
  context.changes.note_garbage();
}

Layer::Layer(MemberContext& context, MemberId owner_id, const StoredLayer& stored)
    : Layer(context, owner_id) {
  snapshot_id = stored.snapshot_id;
  sequence = stored.sequence;
  has_repairs = stored.has_repairs != 0;
  may_have_lost_blocks = stored.may_have_lost_blocks != 0;
  root_ = stored.root;
  sequence_max_ = root_.entry.sequence;
  merged_block_count_ = stored.added_block_count;
}

// ---- Lookups ----

const Subtree& Layer::get_root() const {
  const Layer* layer = this;
  while (layer->base_ != nullptr) layer = layer->base_;
  return layer->root_;
}

Version Layer::find_delta_version(Key key) const {
  Version version;
  for (const Layer* layer = this; layer != nullptr; layer = layer->base_) {
    for (const unsigned index : {layer->active_index_, layer->active_index_ ^ 1}) {
      version = select_version(version, layer->deltas_[index].find_version(key));
    }
    if (layer->backlog_) version = select_version(version, layer->backlog_->find_version(key));
  }
  return version;
}

void Layer::prefetch_backlogs(Key key) const {
  for (const Layer* layer = this; layer != nullptr; layer = layer->base_) {
    if (layer->backlog_) layer->backlog_->prefetch_group(key);
  }
}

Run Layer::find_delta_run(Key key, Sequence after_sequence) const {
  Run run;
  const auto add_run = [&run](const Run& older) {
    run = {select_version(run.version, older.version), std::min(run.end_key, older.end_key)};
  };
  for (const Layer* layer = this; layer != nullptr; layer = layer->base_) {
    for (const unsigned index : {layer->active_index_, layer->active_index_ ^ 1})
      add_run(layer->deltas_[index].find_run(key));
    if (layer->backlog_) add_run(layer->backlog_->find_run(key, after_sequence));
  }
  return run;
}

bool Layer::is_empty() const {
  return base_ == nullptr && !root_.entry.has_address() && deltas_[0].is_empty() &&
         deltas_[1].is_empty() && !backlog_;
}

unsigned Layer::count_bases() const {
  unsigned count = 0;
  for (const Layer* base = base_; base != nullptr; base = base->base_) ++count;
  return count;
}

void Layer::list_readers(std::set<MemberId>& member_ids) const {
  member_ids.insert(member_id);
  for (const Layer* const fork : forks_) fork->list_readers(member_ids);
}

std::size_t Layer::count_waiting_trims() const {
  return deltas_[active_index_].get_trims().size() +
         (backlog_ ? backlog_->waiting_updates.get_trims().size() : 0);
}

std::uint64_t Layer::count_delta_blocks() const {
  return deltas_[0].get_block_count() + deltas_[1].get_block_count() +
         (backlog_ ? backlog_->get_block_count() + backlog_->waiting_updates.get_block_count() : 0);
}

std::uint64_t Layer::count_waiting_repairs() const {
  return deltas_[0].get_repair_count() + deltas_[1].get_repair_count() +
         (backlog_ ? backlog_->waiting_updates.get_block_count() : 0);
}

// Every checkpoint writes all waiting repairs, so they must be few.
bool Layer::can_defer_repair() const {
  return count_waiting_repairs() < context_.urgent_entry_count / 4 && base_->has_long_backlogs();
}

bool Layer::has_many_waiting_repairs() const {
  return base_ != nullptr && count_waiting_repairs() >= context_.urgent_entry_count / 8 &&
         base_->has_long_backlogs();
}

std::uint64_t Layer::count_allocated_blocks() const {
  std::uint64_t block_count = 0;
  for (const Layer* layer = this; layer != nullptr; layer = layer->base_) {
    block_count += layer->root_.block_count + layer->count_delta_blocks();
  }
  return block_count;
}

std::uint64_t Layer::count_added_blocks() const {
  if (previous_sequence == Sequence{}) return count_allocated_blocks();
  return std::min(merged_block_count_ + count_delta_blocks(), count_allocated_blocks());
}

// ---- Updates ----

std::uint64_t Layer::add_write(const StoredWrite& write, bool is_repair) {
  const Extent& extent = write.extent;
  if (extent.block_count == 0) return 0;
  Delta& delta = deltas_[active_index_];
  Changes& changes = context_.changes;
  Key key = extent.first_block;
  sequence_max_ = std::max(sequence_max_, extent.sequence);
  key_max_ = std::max(key_max_, extent.get_end_block() - 1);
  delta_path_counts_[active_index_] += count_paths(extent);

  if (extent.kind != ExtentKind::kData) {
    const bool is_lost = extent.kind == ExtentKind::kLost;
    may_have_lost_blocks |= is_lost;
    if (!delta.has_update_in_leaf(key)) ++changes.dirty_leaf_count;
    if (count_paths(extent) > 1 && !delta.has_update_in_leaf(extent.get_end_block() - 1))
      ++changes.dirty_leaf_count;
    delta.add_trim(key, extent.get_end_block(),
                   {is_lost ? MapEntry::kLostPointer : BlockPointer{}, extent.sequence});
    changes.note_garbage();
    changes.has_slow_delta |= delta.get_trims().size() >= Delta::kTrimCountTarget;
    return count_paths(extent) +
           std::min(extent.block_count, get_root().block_count) / kLeafEntryCount;
  }
  if (is_repair && base_ != nullptr && !can_defer_repair()) base_->require_complete_tree();
  std::uint64_t leaf_count = 0;
  for (const BlockPointer& pointer : write.get_pointers()) {
    const Delta::Insertion insertion =
        delta.add_block(key++, {{pointer, extent.sequence}, is_repair});
    if (insertion.superseded_address != 0) context_.allocator.release(insertion.superseded_address);
    leaf_count += insertion.is_first_in_leaf ? 1 : 0;
  }
  changes.dirty_leaf_count += leaf_count;
  changes.update_count += extent.block_count;
  return leaf_count;
}

void Layer::inherit_blocks(const Layer& previous) {
  merged_block_count_ += previous.count_added_blocks();
  previous_sequence = previous.previous_sequence;
  has_repairs |= previous.has_repairs;
}

void Layer::set_open_paths(std::uint64_t path_count, Key key_max) {
  open_path_count_ = path_count;
  key_max_ = std::max(key_max_, key_max);
  update_page_demand();
}

// Settling cannot fail, so the pages that a write may add are reserved when it is accepted.
void Layer::update_page_demand() {
  const std::uint64_t path_count =
      open_path_count_ + backlog_path_count_ + delta_path_counts_[0] + delta_path_counts_[1];
  std::uint64_t page_count = 0;
  if (path_count > 0) {
    const unsigned root_level = std::max<unsigned>(get_root().level, get_root_level(key_max_));
    for (unsigned level = kLeafLevel; level <= root_level; ++level) {
      page_count += std::min(path_count, (key_max_ >> get_span_bits(level)) + 1);
    }
  }
  context_.allocator.adjust_page_demand(page_count - page_demand_);
  page_demand_ = page_count;
}

// ---- Checkpoints ----

void Layer::join_checkpoint() {
  if (joined_checkpoint_count_ == context_.checkpoint_count) return;
  joined_checkpoint_count_ = context_.checkpoint_count;
  KEEL_ASSERT(get_frozen_delta().is_empty());
  active_index_ ^= 1;
}

std::size_t Layer::set_root(const Subtree& root, std::uint64_t added_block_count) {
  root_ = root;
  merged_block_count_ += added_block_count;
  release_frozen_paths();
  if (backlog_) return 0;
  for (Layer* const fork : forks_) {
    if (fork->creation_checkpoint_count_ == context_.checkpoint_count) continue;
    fork->root_ = root;
    fork->may_have_lost_blocks |= may_have_lost_blocks;
    fork->base_ = nullptr;
  }
  return std::erase_if(forks_, [](const Layer* fork) { return fork->base_ == nullptr; });
}

void Layer::release_frozen_paths() {
  delta_path_counts_[active_index_ ^ 1] = 0;
  backlog_path_count_ = backlog_ ? backlog_->count_paths() : 0;
  update_page_demand();
}

void Layer::leave_base() {
  if (base_ != nullptr) std::erase(std::exchange(base_, nullptr)->forks_, this);
}

void Layer::require_complete_tree() {
  for (Layer* layer = this; layer != nullptr; layer = layer->base_)
    layer->needs_complete_tree = true;
}

bool Layer::has_long_backlogs() const {
  std::uint64_t count = 0;
  for (const Layer* layer = this; layer != nullptr; layer = layer->base_)
    count += layer->backlog_ ? layer->backlog_->get_block_count() : 0;
  return count > context_.urgent_entry_count;
}

void Layer::mark_backlogs_urgent() {
  for (const Layer* layer = this; layer != nullptr; layer = layer->base_) {
    if (layer->backlog_) layer->backlog_->is_urgent = true;
  }
}

StoredLayer Layer::encode(SnapshotId frozen_snapshot_id, Sequence frozen_sequence) const {
  return {root_,
          frozen_sequence,
          merged_block_count_,
          frozen_snapshot_id,
          has_repairs,
          may_have_lost_blocks ? StoredLayer::kListedLoss : std::uint16_t{0}};
}

// ---- The backlog ----

Backlog& Layer::create_backlog(std::uint32_t id) {
  backlog_ = std::make_unique<Backlog>(id, context_.memory, context_.backlog_heap_bytes);
  return *backlog_;
}

void Layer::restore_base(Layer& base) {
  root_ = {};
  base_ = &base;
  base.forks_.push_back(this);
}

void Layer::finish_restore() {
  for (const Layer* base = base_; base != nullptr; base = base->base_)
    restore_bounds(base->sequence_max_, base->key_max_);
  release_frozen_paths();
}

}  // namespace keel::store
