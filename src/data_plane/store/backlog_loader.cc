#include "data_plane/store/backlog_loader.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <boost/sort/spreadsort/integer_sort.hpp>
#include <deque>

#include "data_plane/store/page_loader.h"

namespace keel::store {
namespace {

// Disjoint ranges of keys.
class RangeSet {
 public:
  void add_range(Key first_key, Key end_key) {
    auto range = ranges_.lower_bound(first_key);
    for (; range != ranges_.end() && range->second <= end_key; range = ranges_.erase(range)) {
      first_key = std::min(first_key, range->second);
      end_key = std::max(end_key, range->first);
    }
    ranges_.emplace(end_key, first_key);
  }
  bool contains(Key key) const {
    const auto range = ranges_.upper_bound(key);
    return range != ranges_.end() && range->second <= key;
  }

 private:
  absl::btree_map<Key, Key> ranges_;  // From the end key to the first.
};

class BacklogLoader {
 public:
  explicit BacklogLoader(Components& store) : store_(store) {}

  void decode_backlog(Decoder& decoder) {
    const auto stored = decoder.read<StoredBacklog>();
    Layer& layer = stored.is_deleted == 0
                       ? find_layer(stored)
                       : *store_.backlogs.deleted_layers.emplace_back(std::make_unique<Layer>(
                             store_.member_context, stored.member_id, decoder.read_layer(Sequence{})));
    if (stored.id == 0 || stored.id > kBacklogIdMax || stored.next_key >= kKeyEnd ||
        stored.next_key % kLeafEntryCount != 0 || layer.get_backlog() != nullptr ||
        !store_.backlogs.layers.emplace(stored.id, &layer).second) {
      throw make_damage("invalid backlog with id={} next_key={}", stored.id, stored.next_key);
    }
    Backlog& backlog = layer.create_backlog(stored.id);
    backlog.layer = stored.layer;
    backlog.is_deleted = stored.is_deleted != 0;
    backlog.next_key = stored.next_key;
    for (std::uint32_t index = 0; index < stored.trim_count; ++index) {
      const auto trim = decoder.read<StoredTrim>();
      if (trim.first_key >= trim.end_key || trim.end_key > kKeyEnd || trim.entry.has_address())
        throw make_damage("invalid trim with first_key={} end_key={}", trim.first_key,
                          trim.end_key);
      backlog.trims.add_trim(trim.first_key, trim.end_key, trim.entry);
      layer.restore_bounds(trim.entry.sequence, trim.end_key - 1);
    }
    states_[stored.id].base_id = stored.base_id;
  }

  // The newest slot comes first, so a recall precedes the entries that it removed.
  void add_page(RunIndex run_index, const JournalPage& page) {
    std::uint64_t id = 0;
    State* state = nullptr;
    for (auto slot = page.slots.rbegin(); slot != page.slots.rend(); ++slot) {
      if (std::exchange(id, slot->id_and_key >> kKeyBits) != slot->id_and_key >> kKeyBits) {
        const auto found = states_.find(id);
        state = found == states_.end() ? nullptr : &found->second;
      }
      const Key key = slot->id_and_key % kKeyEnd;
      if (state == nullptr) continue;
      if (!slot->entry.has_address()) {
        state->recalled_ranges.add_range(key, std::max(key, to_integer(slot->entry.sequence)));
      } else if (!state->recalled_ranges.contains(key)) {
        state->entries.push_back({key, run_index, slot->entry});
      }
    }
  }

  Task restore_layers() {
    for (const auto& [id, layer] : store_.backlogs.layers) {
      restore_entries(*layer, states_.at(id));
      co_await store_.runner.charge(kLookupCost + entries_.size() * kItemCost);
    }
    for (const auto& [id, layer] : store_.backlogs.layers)
      restore_base(*layer, states_.at(id).base_id);
    for (const auto& [id, layer] : store_.backlogs.layers) layer->finish_restore();
  }

 private:
  struct State {
    std::uint32_t base_id = 0;
    RangeSet recalled_ranges;
    std::deque<Backlog::Entry> entries;
  };

  Layer& find_layer(const StoredBacklog& stored) const {
    const Member* const member = store_.directory.find_member(stored.member_id);
    if (member == nullptr || member->get_record().role != MemberRole::kReplica ||
        member->select_layer(stored.layer).sequence != stored.layer) {
      throw make_damage("a backlog names member_id={} layer={}, which is no layer of a replica",
                        to_integer(stored.member_id), to_integer(stored.layer));
    }
    return member->select_layer(stored.layer);
  }

  void restore_entries(Layer& layer, State& state) {
    entries_.assign(state.entries.begin(), state.entries.end());
    state.entries = {};
    boost::sort::spreadsort::integer_sort(
        entries_.begin(), entries_.end(),
        [](const Backlog::Entry& entry, unsigned shift) { return Key{entry.key} >> shift; },
        [](const Backlog::Entry& left, const Backlog::Entry& right) {
          return left.key < right.key;
        });

    // Each entry of a key has replaced one with a lower sequence.
    std::size_t count = 0;
    for (const Backlog::Entry& entry : entries_) {
      if (count == 0 || entries_[count - 1].key != entry.key) {
        entries_[count++] = entry;
      } else if (entry.version.sequence > entries_[count - 1].version.sequence) {
        entries_[count - 1] = entry;
      }
    }
    entries_.resize(count);

    constexpr std::size_t kPrefetchDistance = 16;
    for (std::size_t index = 0; index < count; ++index) {
      if (index + kPrefetchDistance < count)
        store_.allocator.prefetch_block(
            entries_[index + kPrefetchDistance].version.pointer.address);
      const Backlog::Entry& entry = entries_[index];
      store_.allocator.claim(entry.version.pointer.address);
      ++store_.backlogs.journal.get_run(entry.run_index).reference_count;
      layer.restore_bounds(entry.version.sequence, entry.key);
    }
    layer.get_backlog()->append_entries(entries_);
    store_.backlogs.block_count += count;
  }

  void restore_base(Layer& layer, std::uint32_t base_id) const {
    if (base_id == 0) return;
    const auto found = store_.backlogs.layers.find(base_id);
    const Layer* base = found == store_.backlogs.layers.end() ? &layer : found->second;
    // A live layer has no forks.
    if (base->sequence == kLiveLayer && !base->get_backlog()->is_deleted) base = &layer;
    while (base != nullptr && base != &layer) base = base->get_base();
    if (base != nullptr) throw make_damage("a backlog has the invalid base_id={}", base_id);
    layer.restore_base(*found->second);
  }

  Components& store_;
  absl::flat_hash_map<std::uint32_t, State> states_;  // By id.
  std::vector<Backlog::Entry> entries_;
};

}  // namespace

Task load_backlogs(Components& store, Decoder& decoder, std::uint64_t count,
                   std::span<const BlockPointer> run_heads) {
  BacklogLoader loader(store);
  for (std::uint64_t index = 0; index < count; ++index) loader.decode_backlog(decoder);
  store.backlogs.journal.runs.resize(run_heads.size() + 1);
  const PageConsumer add_page = [&](RunIndex run_index, Bytes page) {
    loader.add_page(run_index, *reinterpret_cast<const JournalPage*>(page.data()));
  };
  co_await load_journal(store, store.backlogs.journal, run_heads, add_page);
  co_await loader.restore_layers();
}

}  // namespace keel::store
