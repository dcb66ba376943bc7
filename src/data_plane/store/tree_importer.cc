#include "data_plane/store/tree_importer.h"

#include <algorithm>
#include <cstring>

#include "common/base/assert.h"
#include "data_plane/store/map_page.h"

namespace keel::store {
namespace {

// The pages that one operation reads, which bound how much longer its checkpoint takes.
constexpr std::size_t kPageCountMin = 32;
constexpr std::size_t kPageCountMax = 4096;
// No space is reserved for an import. One path adds a page on each level, and withholds its copy.
constexpr std::uint64_t kWritableBlockCountMin = std::uint64_t{4} * kLevelMax;

bool has_space(const Allocator& allocator) {
  return allocator.get_usage().writable_block_count >= kWritableBlockCountMin;
}

}  // namespace

void TreeImporter::enqueue(ImportOperation& operation) {
  KEEL_ASSERT(operation.sources.size() <= ImportOperation::kSourceCountMax);
  const auto is_replica = [&](MemberId member_id) {
    const Member* const member = store_.directory.find_member(member_id);
    return member != nullptr && member->get_record().role == MemberRole::kReplica;
  };
  KEEL_ASSERT(is_replica(operation.member_id) &&
              std::ranges::all_of(operation.sources, is_replica, &ImportSource::member_id));
  operation.next_block = kStripeBlockCountMax;
  queued_operations_.push_back(&operation);
}

void TreeImporter::select_operations() {
  for (ImportOperation* const operation : std::exchange(queued_operations_, {})) {
    std::vector<std::pair<Member*, Layer*>> layers;
    const auto add_layer = [&](MemberId member_id, Sequence layer) {
      if (Member* const member = store_.directory.find_member(member_id))
        layers.emplace_back(member, &member->select_layer(layer));
    };
    add_layer(operation->member_id, kLiveLayer);
    for (const ImportSource& source : operation->sources)
      add_layer(source.member_id, source.shared_through);
    const bool must_wait = std::ranges::any_of(
        layers, [](const auto& entry) { return entry.second->has_long_backlogs(); });
    for (const auto& [member, layer] : layers) {
      member->prepare_mutation();
      if (must_wait) {
        layer->mark_backlogs_urgent();
      } else {
        layer->require_complete_tree();
      }
    }
    (must_wait ? queued_operations_ : running_operations_).push_back(operation);
  }
}

Task TreeImporter::import_into(Member& member) {
  for (ImportOperation* const operation : running_operations_) {
    if (operation->member_id != member.get_record().member_id) continue;
    operation_ = operation;
    if (Layer* const layer = member.find_frozen_live_layer()) co_await import_layer(*layer);
  }
}

void TreeImporter::complete_operations() {
  for (ImportOperation* const operation : std::exchange(running_operations_, {}))
    operation->on_completion();
}

Task TreeImporter::import_layer(Layer& layer) {
  // The log after this checkpoint is replayed on the imported tree. So from now on the member must
  // refuse the forks and snapshots that it would refuse with all these blocks.
  for (const ImportSource& source : operation_->sources)
    layer.raise_sequence_max(source.shared_through);

  Sources sources;
  unsigned level = kLeafLevel;
  for (const ImportSource& source : operation_->sources) {
    Member* const member = store_.directory.find_member(source.member_id);
    if (member == nullptr) continue;
    Layer& source_layer =
        *std::ranges::lower_bound(member->get_image()->layers, source.shared_through, {},
                                  &LayerList::FrozenLayer::sequence)
             ->layer;
    co_await merger_.merge_layer(source_layer, Sequence{});
    sources.push_back({&source, source_layer.get_root(), source_layer.may_have_lost_blocks});
    level = std::max<unsigned>(level, source_layer.get_root().level);
  }
  while (store_.allocator.is_waiting_for_growth()) co_await store_.runner.wait();
  if (!has_space(store_.allocator)) co_return;

  merger_.layer_ = &layer;
  merger_.added_block_count_ = 0;
  initial_log_use_ = store_.log_writer.get_used_block_count();
  page_count_ = 0;
  Subtree root = layer.get_root();
  co_await merger_.raise_root(root, level);
  if (prune(root, sources)) co_await import_page(root, sources, 0);
  merger_.set_root(root);
}

bool TreeImporter::prune(Subtree& target, Sources& sources) {
  // The target has every version up to this sequence, or a later one of the same block.
  Sequence complete_through = operation_->after_sequence;
  for (const auto& [bounds, subtree, may_have_lost_blocks, page] : sources) {
    if (subtree.level != target.level || subtree.entry.sequence > bounds->shared_through) continue;
    // Such pages are read, and share_equal_page then shares those without a lost block.
    if (subtree.entry.has_address() ? may_have_lost_blocks : subtree.entry.is_lost()) continue;
    if (target.entry == MapEntry{}) {
      target = subtree;
      merger_.add_reference(target.entry);
      merger_.added_block_count_ += target.block_count;
    }
    if (target.entry == subtree.entry)
      complete_through = std::max(complete_through, bounds->complete_through);
  }
  if (!target.entry.has_address())
    complete_through = std::max(complete_through, target.entry.sequence);

  const auto is_exhausted = [&](const Source& source) {
    const MapEntry& entry = source.subtree.entry;
    return !entry.has_address() || entry == target.entry ||
           std::min(entry.sequence, source.bounds->shared_through) <= complete_through;
  };
  sources.erase(std::remove_if(sources.begin(), sources.end(), is_exhausted), sources.end());
  return !sources.empty();
}

Task TreeImporter::import_page(Subtree& target, Sources& sources, Key first_key) {
  const auto load_page = [&](const Subtree& subtree) {
    if (!subtree.entry.has_address() || subtree.level != target.level) return PageCache::Pin{};
    ++page_count_;
    return store_.cache.load_map_page(subtree.entry.pointer, merger_.volume_id_);
  };
  for (Source& source : sources) source.page = load_page(source.subtree);
  Source original{.subtree = target, .page = load_page(target)};
  for (Source& source : sources) {
    while (source.page.has_page() && source.page.is_loading()) co_await store_.runner.wait();
    if (source.page.has_page() && !source.page.is_loaded()) source.page = {};
  }
  Buffer page;
  bool was_exclusive = false;
  co_await merger_.copy_page(target, first_key, original.page, page, was_exclusive);

  if (target.level > kLeafLevel) {
    co_await import_children(get_page<InteriorPage>(page), target.level - 1, sources, first_key);
  } else {
    for (const Source& source : sources) {
      if (source.page.has_page()) import_leaf(get_page<LeafPage>(page), source);
      co_await store_.runner.charge(kLeafEntryCount * kItemCost);
    }
  }

  while (store_.cache.is_write_queue_full()) co_await store_.runner.wait();
  const Bytes old_page = was_exclusive ? original.page.get_bytes() : Bytes{};
  const Address old_address = target.entry.pointer.address;
  if (!was_exclusive) sources.push_back(std::move(original));
  if (!share_equal_page(target, page, sources)) {
    merger_.replace_page(target, old_page, std::move(page));
  } else if (was_exclusive) {
    merger_.free_page(old_address);
  }
  co_await store_.runner.charge(kPageCost + kLeafEntryCount * kItemCost);
}

Task TreeImporter::import_children(InteriorPage& page, unsigned child_level, const Sources& sources,
                                   Key first_key) {
  for (std::uint64_t index = 0; index < kInteriorEntryCount; ++index) {
    const Key child_key = first_key + index * get_span(child_level);
    if (child_key + get_span(child_level) <= operation_->first_block) continue;
    if (child_key >= operation_->next_block) break;

    Sources child_sources;
    for (const Source& source : sources) {
      if (source.page.has_page()) {
        const auto& parent = source.page.get<InteriorPage>();
        const Subtree child{parent.entries[index], parent.block_counts[index], child_level};
        child_sources.push_back({source.bounds, child, source.may_have_lost_blocks});
      } else if (index == 0 && source.subtree.level <= child_level) {
        child_sources.push_back({source.bounds, source.subtree, source.may_have_lost_blocks});
      }
    }
    Subtree child{page.entries[index], page.block_counts[index], child_level};
    if (prune(child, child_sources)) {
      if (child_key > operation_->first_block && must_pause()) {
        operation_->next_block = child_key;
      } else {
        co_await import_page(child, child_sources, child_key);
      }
    }
    page.entries[index] = child.entry;
    page.block_counts[index] = child.block_count;
    co_await store_.runner.charge(kLookupCost);
  }
}

void TreeImporter::import_leaf(LeafPage& page, const Source& source) {
  for (unsigned index = 0; index < kLeafEntryCount; ++index) {
    const MapEntry& entry = source.page.get<LeafPage>().entries[index];
    if (entry.sequence <= operation_->after_sequence ||
        entry.sequence > source.bounds->shared_through || entry.is_lost() ||
        !Version{entry}.supersedes(page.entries[index])) {
      continue;
    }
    merger_.add_reference(entry);
    merger_.replace_block(page.entries[index], entry);
  }
}

bool TreeImporter::share_equal_page(Subtree& target, const Buffer& page, const Sources& sources) {
  const auto equal = std::find_if(sources.begin(), sources.end(), [&](const Source& source) {
    return source.page.has_page() &&
           std::memcmp(source.page.get_bytes().data(), page.get_bytes().data(), kBlockBytes) == 0;
  });
  if (equal == sources.end()) return false;
  // The equal page holds a reference to each child too, so none of these is the last.
  for (const MapEntry& entry : get_entries(page, target.level)) merger_.release_block(entry);
  target = equal->subtree;
  merger_.add_reference(target.entry);
  return true;
}

bool TreeImporter::must_pause() const {
  return !has_space(store_.allocator) || page_count_ >= kPageCountMax ||
         (page_count_ >= kPageCountMin && store_.log_writer.is_filling(initial_log_use_));
}

}  // namespace keel::store
