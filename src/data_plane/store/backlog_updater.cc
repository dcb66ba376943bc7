#include "data_plane/store/backlog_updater.h"

#include <algorithm>

#include "common/base/assert.h"
#include "data_plane/store/codec.h"
#include "data_plane/store/map_page.h"
#include "data_plane/store/metadata_writer.h"

namespace keel::store {
namespace {

// A leaf with this many updates in one delta costs no more now than in a round-robin merge.
constexpr std::size_t kDenseUpdateCount = 8;
// The blocks that a member occupies twice, in its tree and its backlog, stay below 1/16 of its
// size.
constexpr std::size_t kLeafEntryCountMax = 16;

bool is_dense(const LeafUpdates& leaf, const Backlog* backlog, Key first_key) {
  const std::size_t count = leaf.get_versions().size();
  return count >= kDenseUpdateCount ||
         (backlog != nullptr &&
          count + backlog->count_leaf_entries(first_key) > kLeafEntryCountMax);
}

// Loads what the next few leaves of a frozen delta need into the CPU's cache, in two stages.
class UpdatePrefetcher {
 public:
  explicit UpdatePrefetcher(Layer& layer) : layer_(layer) {
    for (std::size_t count = 0; count < keys_.size() + 2; ++count) advance();
  }

  // Call it once for each leaf, in their order.
  void advance() {
    std::shift_left(keys_.begin(), keys_.end(), 1);
    keys_.back() = layer_.get_frozen_delta().prefetch_next_leaf(keys_.back());
    if (const Backlog* const backlog = layer_.get_backlog()) {
      backlog->prefetch_group(keys_.back());
      backlog->prefetch_entries(keys_.front());
    }
  }

 private:
  Layer& layer_;
  std::array<Key, 4> keys_{};
};

}  // namespace

Task BacklogUpdater::plan_checkpoint(CheckpointMode mode) {
  mode_ = mode;
  co_await planner_.plan_checkpoint(mode, std::exchange(deferred_count_, 0));
}

// ---- Selection ----

Task BacklogUpdater::select_updates(bool has_many_leaves) {
  BacklogSet& backlogs = store_.backlogs;
  has_waiting_fork_ = has_urgent_fork_ = false;
  if (std::exchange(backlogs.journal.has_corrupt_page, false)) co_await rewrite_journal();
  // An idle store must get rid of its backlogs, so it defers only what would take long.
  is_deferring_ = mode_ != CheckpointMode::kComplete &&
                  (has_many_leaves || (mode_ != CheckpointMode::kIdle && !backlogs.layers.empty()));
  if (!is_deferring_ && backlogs.layers.empty()) co_return;

  for (std::size_t bucket_index = 0; bucket_index < store_.directory.get_bucket_count();
       ++bucket_index) {
    const Bucket& bucket = store_.directory.get_bucket(bucket_index);
    co_await store_.runner.charge(kItemCost);
    if (!bucket.flags.is_in_checkpoint) continue;
    // bucket.members may grow meanwhile.
    for (std::size_t index = 0; index < bucket.members.size(); ++index) {
      Member& member = *bucket.members[index];
      const Member::Image* const image = member.get_image();
      if (image == nullptr) break;
      co_await store_.runner.charge(kLookupCost + member.get_tail_size() * kItemCost);
      co_await select_member_updates(*image, member.get_record());
    }
  }
}

Task BacklogUpdater::select_member_updates(const Member::Image& image, const MemberRecord& record) {
  // A witness drops versions by rewriting its tree. A base in another member is a replica's.
  can_defer_ = is_deferring_ && record.role == MemberRole::kReplica;
  for (auto layer = image.deleted_layers.rbegin(); layer != image.deleted_layers.rend(); ++layer) {
    if ((*layer)->has_forks()) {
      co_await select_layer_updates(**layer);
    } else {
      co_await discard_layer(**layer);
    }
  }
  for (const LayerList::FrozenLayer& frozen : image.layers) {
    co_await select_layer_updates(*frozen.layer);
    if (Backlog* const backlog = frozen.layer->get_backlog()) {
      backlog->layer = frozen.sequence;
    }
  }
}

Task BacklogUpdater::select_layer_updates(Layer& layer) {
  const std::uint64_t checkpoint_count = store_.member_context.checkpoint_count;
  if (std::exchange(layer.selected_checkpoint_count, checkpoint_count) == checkpoint_count)
    co_return;
  layer.join_checkpoint();
  Layer* const base = layer.get_base();
  if (base != nullptr) co_await select_layer_updates(*base);
  if (base != nullptr && base->get_backlog() != nullptr) {
    co_await defer_all_updates(layer);
    co_return;
  }

  const bool recalls_all =
      std::exchange(layer.needs_complete_tree, false) || mode_ == CheckpointMode::kComplete;
  if (layer.get_backlog() != nullptr) co_await recall_due_updates(layer, recalls_all);
  const bool has_entries = layer.get_backlog() != nullptr && !layer.get_backlog()->is_empty();
  // An import waits for a live layer, which would otherwise defer as much as it merges.
  const bool is_awaited = has_entries && layer.get_backlog()->is_urgent && !layer.has_forks();
  co_await sort_leaves(layer, can_defer_ && !recalls_all && !is_awaited &&
                                  layer.get_frozen_delta().get_repair_count() == 0 &&
                                  (has_entries || !layer.has_forks()));
  if (layer.get_backlog() != nullptr && layer.get_backlog()->is_empty()) destroy_backlog(layer);
  co_await store_.runner.charge(kLookupCost);
}

Task BacklogUpdater::defer_all_updates(Layer& layer) {
  Delta& delta = layer.get_frozen_delta();
  Backlog& backlog = ensure_backlog(layer);
  UpdatePrefetcher prefetcher(layer);
  for (Key key = delta.find_next_block_key(0); key < kKeyEnd;
       key = delta.find_next_block_key(key)) {
    prefetcher.advance();
    co_await store_.runner.charge(defer_leaf(layer, key - key % kLeafEntryCount));
    if (slots_.size() >= kJournalSlotCount) co_await write_slots(kJournalSlotCount);
  }
  while (delta.move_trim_to(backlog.waiting_updates)) co_await store_.runner.charge(kLookupCost);

  has_waiting_fork_ = true;
  if (backlog.waiting_updates.is_empty() && layer.count_bases() < Layer::kBaseCountTarget)
    co_return;
  has_urgent_fork_ = true;
  layer.get_base()->mark_backlogs_urgent();
}

Task BacklogUpdater::recall_due_updates(Layer& layer, bool recalls_all) {
  Backlog& backlog = *layer.get_backlog();
  Delta& delta = layer.get_frozen_delta();
  while (backlog.waiting_updates.move_trim_to(delta)) co_await store_.runner.charge(kLookupCost);
  co_await recall_repairs(backlog, &delta);

  // A trim frees its blocks with this checkpoint.
  for (const auto& [end_key, trim] : delta.get_trims()) {
    const Key first_leaf_key = trim.first_key / kLeafEntryCount * kLeafEntryCount;
    const Key last_leaf_key = (end_key - 1) / kLeafEntryCount * kLeafEntryCount;
    const std::uint64_t block_count = backlog.get_block_count();
    if (first_leaf_key + kLeafEntryCount < last_leaf_key)
      co_await recall_range(layer, first_leaf_key + kLeafEntryCount, last_leaf_key,
                            trim.entry.sequence);
    // TreeMerger::can_omit_trims no longer sees that the trim has changed those blocks.
    if (backlog.get_block_count() < block_count)
      layer.merged_through = std::max(layer.merged_through, trim.entry.sequence);
    co_await recall_range(layer, first_leaf_key, last_leaf_key + kLeafEntryCount);
  }

  if (recalls_all || backlog.quota >= backlog.get_block_count()) {
    co_await recall_range(layer, 0, kKeyEnd);
    backlog.next_key = backlog.peak_block_count = 0;
  }
  while (backlog.quota > 0 && backlog.get_block_count() > 0) {
    const std::uint64_t block_count = backlog.get_block_count();
    const Key end_key = backlog.find_end_key(backlog.next_key, backlog.quota);
    co_await recall_range(layer, std::exchange(backlog.next_key, end_key % kKeyEnd), end_key);
    backlog.quota -= std::min(backlog.quota, block_count - backlog.get_block_count());
    if (end_key == kKeyEnd) backlog.peak_block_count = 0;
  }
  backlog.quota = 0;
}

// Each leaf of the frozen delta is either deferred, or merged together with its backlog.
Task BacklogUpdater::sort_leaves(Layer& layer, bool can_defer) {
  if (!can_defer && layer.get_backlog() == nullptr) co_return;
  Delta& delta = layer.get_frozen_delta();
  UpdatePrefetcher prefetcher(layer);
  for (Key key = delta.find_next_block_key(0); key < kKeyEnd;
       key = delta.find_next_block_key(key + kLeafEntryCount)) {
    prefetcher.advance();
    key -= key % kLeafEntryCount;
    const LeafUpdates& leaf = *delta.find_leaf(key);
    Duration cost = 4 * kItemCost;
    if (leaf.has_recalled_version) {
      // Its whole backlog is in the delta.
    } else if (can_defer && !is_dense(leaf, layer.get_backlog(), key) &&
               !delta.has_trim_in_leaf(key)) {
      cost += defer_leaf(layer, key);
      if (slots_.size() >= kJournalSlotCount) co_await write_slots(kJournalSlotCount);
    } else if (layer.get_backlog() != nullptr) {
      co_await recall_range(layer, key, key + kLeafEntryCount);
    }
    co_await store_.runner.charge(cost);
  }
}

// ---- Moves ----

Duration BacklogUpdater::defer_leaf(Layer& layer, Key first_key) {
  BacklogSet& backlogs = store_.backlogs;
  Backlog& backlog = ensure_backlog(layer);
  Delta& delta = layer.get_frozen_delta();
  const LeafUpdates& leaf = *delta.find_leaf(first_key);
  const RunIndex run_index = backlogs.journal.get_open_run_index();
  const std::size_t count = leaf.get_versions().size();
  Key next_key = first_key;
  for (const Version& version : leaf.get_versions()) {
    const Key key = leaf.find_next_key(next_key);
    next_key = key + 1;
    if (version.is_repair) {
      retire_block(backlog.waiting_updates.add_block(key, version).superseded_address);
      continue;
    }
    const std::optional<Backlog::Entry> superseded =
        backlog.insert({key, run_index, version.entry});
    if (superseded) {
      store_.allocator.retire(superseded->version.pointer.address);
      if (superseded->version == version.entry) continue;
      --backlogs.journal.get_run(superseded->run_index).reference_count;
    } else {
      ++backlogs.block_count;
    }
    ++backlogs.journal.runs.back().reference_count;
    add_slot(backlog, key, version.entry);
  }
  delta.remove_leaf(first_key);
  deferred_count_ += count;
  return kLookupCost + count * 2 * kItemCost;
}

Task BacklogUpdater::recall_range(Layer& layer, Key first_key, Key end_key,
                                  Sequence trim_sequence) {
  Backlog& backlog = *layer.get_backlog();
  const std::uint64_t block_count = backlog.get_block_count();
  do {
    backlog.extract_entries(first_key, end_key, entries_);
    store_.backlogs.block_count -= entries_.size();
    for (const Backlog::Entry& entry : entries_) {
      --store_.backlogs.journal.get_run(entry.run_index).reference_count;
      const Address superseded_address =
          entry.version.sequence < trim_sequence
              ? entry.version.pointer.address
              : layer.get_frozen_delta().add_recalled_block(entry.key, entry.version);
      retire_block(superseded_address);
    }
    co_await store_.runner.charge(kLookupCost + entries_.size() * 4 * kItemCost);
  } while (!entries_.empty());

  if (backlog.get_block_count() == block_count) co_return;
  add_slot(backlog, first_key, {.sequence = Sequence{end_key}});
  if (slots_.size() >= kJournalSlotCount) co_await write_slots(kJournalSlotCount);
}

// Without a `destination`, this frees their blocks.
Task BacklogUpdater::recall_repairs(Backlog& backlog, Delta* destination) {
  Delta& repairs = backlog.waiting_updates;
  for (Key key = repairs.find_next_block_key(0); key < kKeyEnd;
       key = repairs.find_next_block_key(key)) {
    const LeafUpdates& leaf = *repairs.find_leaf(key);
    const std::size_t count = leaf.get_versions().size();
    Key next_key = key;
    for (const Version& repair : leaf.get_versions()) {
      const Key block_key = leaf.find_next_key(next_key);
      next_key = block_key + 1;
      const bool is_current =
          destination != nullptr && !destination->find_version(block_key).supersedes(repair.entry);
      retire_block(is_current ? destination->add_block(block_key, repair).superseded_address
                              : repair.entry.pointer.address);
    }
    repairs.remove_leaf(key - key % kLeafEntryCount);
    co_await store_.runner.charge(kLookupCost + count * 8 * kItemCost);
  }
}

void BacklogUpdater::retire_block(Address address) {
  if (address != 0) store_.allocator.retire(address);
}

// `layer` is deleted, and has no forks.
Task BacklogUpdater::discard_layer(Layer& layer) {
  layer.leave_base();
  if (layer.get_backlog() == nullptr) co_return;
  co_await recall_repairs(*layer.get_backlog(), nullptr);
  co_await recall_range(layer, 0, kKeyEnd, /*trim_sequence=*/kLiveLayer);
  destroy_backlog(layer);
}

Backlog& BacklogUpdater::ensure_backlog(Layer& layer) {
  if (layer.get_backlog() != nullptr) return *layer.get_backlog();
  // The journal has recalled all entries of a destroyed backlog, so its id can be used again.
  do {
    last_id_ = last_id_ % kBacklogIdMax + 1;
  } while (!store_.backlogs.layers.emplace(last_id_, &layer).second);
  return layer.create_backlog(last_id_);
}

void BacklogUpdater::destroy_backlog(Layer& layer) {
  store_.backlogs.layers.erase(layer.get_backlog()->id);
  layer.destroy_backlog();
}

// ---- The journal ----

void BacklogUpdater::add_slot(const Backlog& backlog, Key key, const MapEntry& entry) {
  slots_.push_back({std::uint64_t{backlog.id} << kKeyBits | key, entry});
}

Task BacklogUpdater::write_slots(std::size_t count_min) {
  while (slots_.size() >= count_min) {
    const auto end =
        slots_.begin() + std::min<std::ptrdiff_t>(std::ssize(slots_), kJournalSlotCount);
    Buffer page = store_.buffer_pool.allocate(1);
    std::copy(slots_.begin(), end, (get_page<JournalPage>(page) = {}).slots.begin());
    slots_.erase(slots_.begin(), end);
    co_await append_journal_page(store_, store_.backlogs.journal, std::move(page));
  }
}

// Moves the references of all entries to the open run.
Task BacklogUpdater::rewrite_journal() {
  Journal& journal = store_.backlogs.journal;
  for (const auto& [id, layer] : store_.backlogs.layers) {
    Backlog& backlog = *layer->get_backlog();
    for (auto entries = backlog.find_entries(0); !entries.empty();
         entries = backlog.find_entries(Key{entries.back().key} + 1)) {
      for (Backlog::Entry& entry : entries) {
        --journal.get_run(entry.run_index).reference_count;
        entry.run_index = journal.get_open_run_index();
        add_slot(backlog, entry.key, entry.version);
      }
      journal.runs.back().reference_count += entries.size();
      co_await store_.runner.charge(entries.size() * kItemCost);
      co_await write_slots(kJournalSlotCount);
    }
  }
}

Task BacklogUpdater::finish_checkpoint() {
  auto& deleted_layers = store_.backlogs.deleted_layers;
  while (true) {
    const auto found = std::ranges::find_if_not(deleted_layers, &Layer::has_forks);
    if (found == deleted_layers.end()) break;
    const std::unique_ptr<Layer> layer = std::move(*found);
    deleted_layers.erase(found);
    co_await discard_layer(*layer);
    store_.release_subtree(layer->get_root());
    layer->set_root({}, 0);
  }
  co_await write_slots(1);
  co_await close_journal_run(store_, store_.backlogs.journal);
}

Task BacklogUpdater::encode_backlogs(std::vector<std::byte>& output) {
  for (const auto& [id, layer] : store_.backlogs.layers) {
    const Backlog& backlog = *layer->get_backlog();
    const Delta& updates = backlog.waiting_updates;
    const auto& trims = updates.get_trims();
    const Layer* const base = layer->get_base();
    const StoredBacklog stored{
        .id = id,
        .base_id = base == nullptr ? 0 : base->get_backlog()->id,
        .update_count = static_cast<std::uint32_t>(trims.size() + updates.get_block_count()),
        .is_deleted = backlog.is_deleted ? 1U : 0U,
        .next_key = backlog.next_key,
        .member_id = layer->member_id,
        .layer = backlog.layer};
    append_bytes(output, get_object_bytes(stored));
    if (backlog.is_deleted) append_bytes(output, get_object_bytes(layer->encode({}, kLiveLayer)));
    for (const auto& [end_key, trim] : trims)
      append_bytes(output, get_object_bytes(StoredUpdate{trim.first_key, end_key, trim.entry}));
    for (Key key = updates.find_next_block_key(0); key < kKeyEnd;
         key = updates.find_next_block_key(key + 1)) {
      const MapEntry& entry = updates.find_leaf(key)->get_version(key).entry;
      append_bytes(output, get_object_bytes(StoredUpdate{key, key + 1, entry}));
      co_await store_.runner.charge(2 * kItemCost);
    }
    co_await store_.runner.charge(kLookupCost + trims.size() * kItemCost);
  }
}

}  // namespace keel::store
