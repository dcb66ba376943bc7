#include "data_plane/store/backlog_loader.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>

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

// A stable radix sort, which is four times as fast as Boost's spreadsort here.
void sort_by_key(std::vector<Backlog::Entry>& entries, std::vector<Backlog::Entry>& scratch) {
  constexpr unsigned kDigitBits = 9;
  Key key_bits = 0;
  for (const Backlog::Entry& entry : entries) key_bits |= entry.key;
  scratch.resize(entries.size());
  for (unsigned shift = 0; key_bits >> shift != 0; shift += kDigitBits, entries.swap(scratch)) {
    std::array<std::size_t, 1 << kDigitBits> offsets{};
    const auto get_digit = [&](const Backlog::Entry& entry) {
      return (Key{entry.key} >> shift) % offsets.size();
    };
    for (const Backlog::Entry& entry : entries) ++offsets[get_digit(entry)];
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), std::size_t{0});
    for (const Backlog::Entry& entry : entries) scratch[offsets[get_digit(entry)]++] = entry;
  }
}

class BacklogLoader {
 public:
  BacklogLoader(Components& store, std::size_t run_count)
      : store_(store), reference_counts_(run_count) {}

  void decode_backlog(Decoder& decoder) {
    const auto stored = decoder.read<StoredBacklog>();
    Layer& layer =
        stored.is_deleted == 0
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
    for (std::uint32_t index = 0; index < stored.update_count; ++index)
      restore_waiting_update(layer, decoder.read<StoredUpdate>());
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
      restore_entries(*layer, std::exchange(states_.at(id).entries, {}));
      co_await store_.runner.charge(kLookupCost + scratch_.size() * kItemCost);
    }
    for (std::size_t index = 0; index < reference_counts_.size(); ++index)
      store_.backlogs.journal.runs[index].reference_count = reference_counts_[index];
    for (const std::vector<Address>& addresses : addresses_) {
      for (const Address address : addresses) store_.allocator.claim(address);
      co_await store_.runner.charge(addresses.size() * kItemCost);
    }
    for (const auto& [id, layer] : store_.backlogs.layers)
      restore_base(*layer, states_.at(id).base_id);
    for (const auto& [id, layer] : store_.backlogs.layers) layer->finish_restore();
  }

 private:
  static constexpr unsigned kAddressRangeBits = 22;

  struct State {
    std::uint32_t base_id = 0;
    RangeSet recalled_ranges;
    std::vector<Backlog::Entry> entries;  // The newest first.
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

  void restore_waiting_update(Layer& layer, const StoredUpdate& update) const {
    const auto& [first_key, end_key, entry] = update;
    Delta& updates = layer.get_backlog()->waiting_updates;
    if (first_key >= end_key || end_key > kKeyEnd ||
        (entry.has_address() && end_key != first_key + 1))
      throw make_damage("invalid update with first_key={} end_key={}", first_key, end_key);
    if (entry.has_address()) {
      store_.allocator.claim(entry.pointer.address);
      if (updates.add_block(first_key, {entry, /*is_repair=*/true}).superseded_address != 0)
        throw make_damage("a backlog has two repairs of key={}", first_key);
    } else {
      updates.add_trim(first_key, end_key, entry);
    }
    layer.restore_bounds(entry.sequence, end_key - 1);
  }

  void restore_entries(Layer& layer, std::vector<Backlog::Entry> entries) {
    sort_by_key(entries, scratch_);
    // The newest entry of a key has replaced the others.
    const auto has_same_key = [](const Backlog::Entry& left, const Backlog::Entry& right) {
      return left.key == right.key;
    };
    entries.erase(std::unique(entries.begin(), entries.end(), has_same_key), entries.end());
    for (const Backlog::Entry& entry : entries) {
      addresses_[entry.version.pointer.address >> kAddressRangeBits].push_back(
          entry.version.pointer.address);
      ++reference_counts_[entry.run_index];
      layer.restore_bounds(entry.version.sequence, entry.key);
    }
    layer.get_backlog()->append_entries(entries);
    store_.backlogs.block_count += entries.size();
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
  std::vector<std::uint64_t> reference_counts_;       // By run.
  // The blocks to claim, by ranges whose bitmap fits the CPU's cache.
  std::vector<std::vector<Address>> addresses_{std::size_t{1} << (32 - kAddressRangeBits)};
  std::vector<Backlog::Entry> scratch_;
};

}  // namespace

Task load_backlogs(Components& store, Decoder& decoder, std::uint64_t count,
                   std::span<const BlockPointer> run_heads) {
  BacklogLoader loader(store, run_heads.size());
  for (std::uint64_t index = 0; index < count; ++index) loader.decode_backlog(decoder);
  store.backlogs.journal.runs.resize(run_heads.size() + 1);
  const PageConsumer add_page = [&](RunIndex run_index, Bytes page) {
    loader.add_page(run_index, *reinterpret_cast<const JournalPage*>(page.data()));
  };
  co_await load_journal(store, store.backlogs.journal, run_heads, add_page);
  co_await loader.restore_layers();
}

}  // namespace keel::store
