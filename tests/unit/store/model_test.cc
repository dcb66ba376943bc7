// Runs random operations, with crashes at random steps, on a store and on a ReferenceStore.
// KEEL_STORE_FIRST_SEED and KEEL_STORE_SEED_COUNT select the seeds.

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <list>
#include <set>

#include "common/base/checksum.h"
#include "unit/store/state_description.h"

namespace keel::store {
namespace {

using simulation::DiskImage;
using simulation::Random;

constexpr unsigned kActionCount = 1500;

struct CheckedRead : Tracked<ReadOperation> {
  void on_completion() override {
    is_complete = true;
    for (std::uint32_t index = 0; index < block_count; ++index) {
      expected_blocks[index].sequence = std::clamp(blocks[index].sequence, sequence_minima[index],
                                                   expected_blocks[index].sequence);
      EXPECT_EQ(describe_block(blocks[index]), describe_block(expected_blocks[index]));
      if (blocks[index].state != BlockState::kData) continue;
      EXPECT_EQ(compute_checksum(data.get_block(index)), expected_blocks[index].checksum);
    }
  }
  std::vector<BlockInfo> expected_blocks;
  std::vector<Sequence> sequence_minima;
};

struct CheckedList : Tracked<ListOperation> {
  explicit CheckedList(ReferenceMember member) : expected_member(std::move(member)) {}
  void on_completion() override {
    is_complete = true;
    EXPECT_GT(next_block, first_block);
    EXPECT_LE(next_block, end_block);
    if (may_omit_trims)
      expected_member.adopt_omitted_trims(layer, join_extents(extents), after_sequence);
    EXPECT_EQ(join_extents(extents),
              expected_member.list_extents(layer, after_sequence, first_block, next_block));
  }
  ReferenceMember expected_member;
  bool may_omit_trims = false;
};

std::uint64_t count_blocks(const ReferenceMember& member, Sequence layer, Sequence after_sequence) {
  std::uint64_t block_count = 0;
  for (const Extent& extent : member.list_extents(layer, after_sequence)) {
    block_count += extent.get_data_block_count();
  }
  return block_count;
}

DiskImage draw_image(Random& random) {
  const std::uint64_t limit_bytes = random.draw_from<std::uint64_t>({2, 4, 64}) * kMebibyte;
  return {random.draw_chance(0.5) ? 0 : limit_bytes, limit_bytes, random.draw_below(2)};
}

StoreOptions draw_options(Random& random, bool omits_empty_trims, std::uint64_t journal_threshold) {
  return {.new_store_id = StoreId{random.draw() | 1},
          .log_bytes = random.draw_from<std::uint64_t>({4, 16, 128}) * kBlockBytes,
          .map_cache_bytes = random.draw_from<std::uint64_t>({1, 8, 1024}) * kBlockBytes,
          .journal_threshold = journal_threshold,
          .omits_empty_trims = omits_empty_trims};
}

class ModelRun {
 public:
  // The reference cannot predict which trims a checkpoint omits, so only a run without
  // `omits_empty_trims` compares the sequences of their blocks exactly.
  ModelRun(std::uint64_t seed, bool omits_empty_trims, std::uint64_t journal_threshold,
           bool repeats_trims = false)
      : omits_empty_trims_(omits_empty_trims),
        repeats_trims_(repeats_trims),
        random_(seed),
        driver_{draw_image(random_), draw_options(random_, omits_empty_trims, journal_threshold),
                seed} {}

  unsigned get_omitted_trim_count() const { return omitted_trim_count_; }

  // Returns the final state.
  std::string run_operations() {
    recover();
    for (unsigned count = 0; count < kActionCount && !testing::Test::HasFailure(); ++count) {
      run_action();
      if (random_.draw_chance(poll_probability_)) run_steps(random_.draw_from({1, 3, 30}));
      if (random_.draw_chance(crash_probability_)) crash();
    }
    std::string state = describe_state(driver_, &stored_extents_);
    EXPECT_EQ(state, describe_expected_state(reference_));
    check_allocated_counts();
    check_no_leak();
    return state + std::to_string(driver_.get_time().time_since_epoch().count());
  }

 private:
  using Mutation = std::function<void(ReferenceStore&)>;

  Store& get_store() { return driver_.get_store(); }

  // Describes `reference` without the trims that `stored_extents_` may lack and does lack.
  std::string describe_expected_state(const ReferenceStore& reference) {
    omitted_trim_count_ = 0;
    if (!omits_empty_trims_) return describe_state(reference);
    ReferenceStore expected = reference;
    for (const auto& [key, extents] : stored_extents_) {
      const auto member = expected.members.find(key.first);
      if (member != expected.members.end() &&
          (key.second == kLiveLayer || member->second.snapshot_ids.contains(key.second))) {
        omitted_trim_count_ += member->second.adopt_omitted_trims(key.second, extents);
      }
    }
    return describe_state(expected);
  }

  void record(Mutation mutation) {
    mutation(reference_);
    history_.push_back(std::move(mutation));
  }
  void record(MemberId member_id, const std::function<void(ReferenceMember&)>& mutation) {
    record([=](ReferenceStore& store) { mutation(store.members.at(member_id)); });
  }

  void run_steps(unsigned step_count) {
    while (step_count-- > 0) driver_.run_step();
    reads_.remove_if([](const CheckedRead& read) { return read.is_complete; });
    lists_.remove_if([](const CheckedList& list) { return list.is_complete; });
    for (; !commits_.empty() && commits_.front().first <= get_store().get_durable_index();
         commits_.pop_front()) {
      durable_count_ = commits_.front().second;
    }
    ASSERT_EQ(get_store().get_error(), "");
  }

  void crash() {
    run_steps(0);
    driver_.crash();
    reads_.clear();
    lists_.clear();
    commits_.clear();
    staged_writes_.clear();
    recover();
  }

  // Expects the state after some prefix of the history that includes all committed mutations.
  void recover() {
    while (random_.draw_chance(0.3)) {
      run_steps(random_.draw_below(30));
      driver_.crash();
    }
    ASSERT_EQ(driver_.wait_until_open(), StoreStatus::kReady) << get_store().get_error();
    const std::string state = describe_state(driver_, &stored_extents_);
    for (std::size_t count = 0; count < durable_count_; ++count) history_[count](base_);
    const std::string durable_state = describe_expected_state(base_);
    for (std::size_t count = durable_count_; describe_expected_state(base_) != state; ++count) {
      if (count == history_.size()) {
        ASSERT_EQ(state, durable_state) << "no later prefix matches either";
      }
      history_[count](base_);
    }
    reference_ = base_;
    history_.clear();
    durable_count_ = 0;
  }

  void run_action() {
    const std::uint64_t choice = random_.draw_below(100);
    if (reference_.members.empty() || (choice < 2 && reference_.members.size() < member_count_)) {
      create_member();
    } else if (choice < 15) {
      commits_.emplace_back(get_store().request_commit(), history_.size());
    } else if (choice < 16) {
      const Revision revision{random_.draw()};
      get_store().set_generation(get_store().get_generation() + 1);
      record([](ReferenceStore& store) { ++store.generation; });
      get_store().set_reconciled_revision(revision);
      record([=](ReferenceStore& store) { store.reconciled_revision = revision; });
    } else if (choice < 17) {
      // The file system fills up, or has space again.
      driver_.get_image().set_size_limit(random_.draw_chance(0.5) ? 0 : size_limit_bytes_);
    } else {
      const auto entry =
          std::next(reference_.members.begin(), random_.draw_below(reference_.members.size()));
      run_member_action(entry->first, *get_store().find_member(entry->first));
    }
  }

  void run_member_action(MemberId id, MemberStore& member) {
    if (random_.draw_chance(snapshot_probability_)) return run_snapshot_action(id, member);
    if (repeats_trims_ && random_.draw_chance(0.05)) return repeat_synced_trim(id, member);
    const std::uint64_t choice = random_.draw_below(200);
    if (choice < 60) return append_write(id, member, draw_write(++sequence_));
    if (choice < 100) return raise_sequence(id, member);
    if (choice < 130) return merge_write(id, member);
    if (choice < 145) return change_view(id, member);
    if (choice < 185) return start_read(id, member);
    if (choice < 199) return start_list(id, member);
    delete_member(id);
  }

  void run_snapshot_action(MemberId id, MemberStore& member) {
    const std::uint64_t choice = random_.draw_below(10);
    if (choice < 2 || member.get_snapshot_count() > 5) return delete_snapshots(id, member);
    if (choice < 4) return create_clone(id, member);
    // A new holder may repeat a marker.
    if (random_.draw_chance(0.9)) last_snapshot_id_ = get_successor(last_snapshot_id_);
    const Extent marker = make_snapshot_marker(last_snapshot_id_, Sequence{++sequence_});
    if (choice < 6) {
      member.advance_to_snapshot(marker);
      record(id, [=](ReferenceMember& reference) { reference.advance_to_snapshot(marker); });
    } else {
      append_write(id, member, {marker});
    }
  }

  void delete_snapshots(MemberId id, MemberStore& member) {
    if (member.get_snapshot_count() == 0) return;
    // The state description lacks the retention, so each change of it must delete a snapshot.
    const std::size_t deleted_index = random_.draw_below(member.get_snapshot_count());
    SnapshotRetention retention{last_snapshot_id_, {}};
    for (std::size_t index = 0; index < member.get_snapshot_count(); ++index) {
      if (index == deleted_index || random_.draw_chance(0.2)) continue;
      retention.kept_snapshot_ids.push_back(member.describe_snapshot(index).snapshot_id);
    }
    member.set_retention(retention);
    record(id, [=](ReferenceMember& reference) { reference.set_retention(retention); });
  }

  void create_clone(MemberId parent_id, MemberStore& parent) {
    const Sequence origin = parent.select_snapshot(draw_layer(parent)).sequence;
    if (origin == Sequence{} || parent.get_record().role == MemberRole::kWitness ||
        reference_.members.size() > member_count_ + 3) {
      return;
    }
    const MemberId id{random_.draw()};
    driver_.create_clone(to_integer(id), parent, origin);
    record([=](ReferenceStore& store) { store.members.emplace(id, MemberRole::kReplica); });
    record([=](ReferenceStore& store) {
      store.members.at(id).fork_from(store.members.at(parent_id), origin);
    });
  }

  void create_member() {
    for (unsigned count = member_count_ > 32 ? 16 : 1; count > 0; --count) {
      const MemberId id{random_.draw()};
      const MemberRole role = random_.draw_from({MemberRole::kReplica, MemberRole::kWitness});
      driver_.create_member(to_integer(id), role);
      record([=](ReferenceStore& store) { store.members.emplace(id, role); });
    }
  }

  void delete_member(MemberId id) {
    get_store().delete_member(id);
    record([=](ReferenceStore& store) { store.members.erase(id); });
  }

  // Blocks cluster around the boundaries of the map's levels.
  std::uint64_t draw_block() {
    constexpr std::array<std::uint64_t, 7> kBases{
        0, 230, 500, (1 << 15) - 30, (1 << 22) - 30, (1 << 29) - 30, kStripeBlockCountMax - 80};
    return kBases[random_.draw_below(base_count_)] + random_.draw_below(65);
  }

  Sequence draw_layer(const MemberStore& member) {
    const std::size_t index = random_.draw_below(2 * member.get_snapshot_count() + 1);
    return index < member.get_snapshot_count() ? member.describe_snapshot(index).sequence
                                               : kLiveLayer;
  }

  // A sequence always has the same kind, as in the protocol.
  ReferenceWrite draw_write(std::uint64_t sequence) {
    Extent extent = make_data_extent(sequence, draw_block(), random_.draw_from({1, 1, 1, 3, 16}));
    if (sequence % 8 == 0) {
      extent.kind = ExtentKind::kTrim;
      const std::uint64_t end_block = draw_block() + kChunkBlockCount;
      if (end_block > extent.first_block) extent.block_count = end_block - extent.first_block;
    }
    return make_write(extent);
  }

  // Layers that share a block may or may not see its repair, so with snapshots a sequence always
  // has the same content, as in the protocol.
  ReferenceWrite make_write(const Extent& extent) {
    return {extent, snapshot_probability_ > 0 ? to_integer(extent.sequence) : random_.draw()};
  }

  // Returns whether the store accepted the write, which must follow from its usage.
  template <typename Method>
  bool submit(MemberStore& member, Method method, const ReferenceWrite& write,
              bool is_merge = false) {
    const StoreUsage usage = get_store().get_usage();
    std::uint64_t free_count = usage.writable_block_count;
    const std::uint64_t kept_count = usage.trim_reserve_block_count / 2;
    if (is_merge && member.get_tail_block_count() > 0 && usage.trim_block_count > kept_count)
      free_count = std::max(free_count, usage.trim_block_count - kept_count);
    Write store_write = driver_.make_write(write.extent, write.content_seed);
    store_write.is_verified = random_.draw_chance(0.5);
    const bool is_accepted = std::invoke(method, member, std::move(store_write));
    if (write.extent.kind == ExtentKind::kData || free_count > 0) {
      EXPECT_EQ(is_accepted, write.extent.get_data_block_count() <= free_count);
    }
    return is_accepted;
  }

  void append_write(MemberId id, MemberStore& member, const ReferenceWrite& write) {
    if (member.get_tail_size() == 64 || !submit(member, &MemberStore::append, write)) return;
    record(id, [=](ReferenceMember& reference) { reference.tail.push_back(write); });
  }

  // Whether it is unknown if older data in `extent` would take effect. The protocol sends no such
  // data: a replica has had every write that precedes a trim from its tail.
  bool is_below_omittable_trim(const ReferenceMember& member, Sequence layer,
                               const Extent& extent) const {
    if (!omits_empty_trims_ || extent.kind != ExtentKind::kData) return false;
    return std::ranges::any_of(
        member.list_extents(layer, extent.sequence, extent.first_block, extent.get_end_block()),
        [&](const Extent& newer) {
          return member.get_role() == MemberRole::kReplica && newer.kind == ExtentKind::kTrim;
        });
  }

  void merge_write(MemberId id, MemberStore& member) {
    const bool is_repair = random_.draw_chance(0.3);
    ReferenceWrite write = draw_write(random_.draw_between(1, ++sequence_));
    const Sequence layer = is_repair ? draw_layer(member) : kLiveLayer;
    const std::vector<Extent> extents = reference_.members.at(id).list_extents(layer, Sequence{});
    if (layer != kLiveLayer || random_.draw_chance(0.4)) {
      if (extents.empty()) return;
      write = make_write(extents[random_.draw_below(extents.size())]);
      if (write.extent.get_data_block_count() > kChunkBlockCount) write.extent.block_count = 1;
    }
    if (is_below_omittable_trim(reference_.members.at(id), layer, write.extent)) return;
    const auto merge = [=](MemberStore& target, Write copy) {
      return is_repair ? target.repair(std::move(copy), layer) : target.merge(std::move(copy));
    };
    if (!submit(member, merge, write, !is_repair)) return;
    record(id, [=](ReferenceMember& reference) { reference.merge(write, is_repair, layer); });
  }

  // Merges a trim, and then settles another of the same range, which mostly has no map page.
  void repeat_synced_trim(MemberId id, MemberStore& member) {
    const std::uint64_t first_block = random_.draw_below(1 << 16);
    const std::uint64_t block_count = random_.draw_from({1, 16, 600});
    const auto make_trim = [&] {
      sequence_ += 8 - sequence_ % 8;  // See draw_write.
      return make_write(make_trim_extent(sequence_, first_block, block_count));
    };
    const ReferenceWrite synced = make_trim();
    if (!submit(member, &MemberStore::merge, synced, /*is_merge=*/true)) return;
    record(id, [=](ReferenceMember& reference) { reference.merge(synced, /*is_repair=*/false); });
    const ReferenceWrite repeated = make_trim();
    append_write(id, member, repeated);
    member.settle(repeated.extent.sequence);
    record(id, [=](ReferenceMember& reference) { reference.settle(repeated.extent.sequence); });
  }

  void raise_sequence(MemberId id, MemberStore& member) {
    Sequence sequence{random_.draw_between(sequence_ / 2, sequence_)};
    if (member.get_tail_size() > 0 && random_.draw_chance(0.8)) {
      sequence = member.get_tail_extent(random_.draw_below(member.get_tail_size())).sequence;
    }
    const std::uint64_t choice = random_.draw_below(10);
    if (choice == 0) {
      member.raise_delta_base(sequence);
      record(id, [=](ReferenceMember& reference) { reference.raise_delta_base(sequence); });
    } else if (choice == 1) {
      member.advance(sequence);
      record(id, [=](ReferenceMember& reference) { reference.advance(sequence); });
    } else {
      member.settle(sequence);
      record(id, [=](ReferenceMember& reference) { reference.settle(sequence); });
    }
  }

  void change_view(MemberId id, MemberStore& member) {
    std::vector<ReferenceWrite>& staged = staged_writes_[id];
    const ViewId view_id = get_successor(member.get_state().promised_view_id);
    const std::uint64_t choice = random_.draw_below(10);
    if (choice < 4) {
      for (unsigned count = random_.draw_from({1, 2, 12}); count > 0; --count) {
        const ReferenceWrite write = draw_write(++sequence_);
        if (submit(member, &MemberStore::stage, write)) staged.push_back(write);
      }
    } else if (choice < 6) {
      member.raise_promise(view_id);
      record(id, [=](ReferenceMember& reference) { reference.state.promised_view_id = view_id; });
    } else if (choice < 7) {
      member.discard_staged();
      staged.clear();
    } else {
      member.accept_view(view_id);
      record(id, [view_id, writes = std::exchange(staged, {})](ReferenceMember& reference) {
        reference.accept_view(view_id, writes);
      });
    }
  }

  // Operations return a snapshot at submission, which is stricter than MemberStore promises.
  void start_read(MemberId id, MemberStore& member) {
    std::set<std::uint64_t> block_indexes;
    for (unsigned count = random_.draw_from({1, 16}); count > 0; --count) {
      block_indexes.insert(draw_block());
    }
    CheckedRead& read = reads_.emplace_back();
    read.layer = draw_layer(member);
    for (const std::uint64_t block_index : block_indexes) {
      read.block_indexes[read.block_count++] = block_index;
      read.expected_blocks.push_back(reference_.members.at(id).read_block(read.layer, block_index));
      read.sequence_minima.push_back(
          omits_empty_trims_ ? reference_.members.at(id).get_sequence_min(read.layer, block_index)
                             : read.expected_blocks.back().sequence);
    }
    member.read(read);
  }

  void start_list(MemberId id, MemberStore& member) {
    CheckedList& list = lists_.emplace_back(reference_.members.at(id));
    list.may_omit_trims = omits_empty_trims_;
    list.layer = draw_layer(member);
    list.after_sequence = Sequence{random_.draw_below(sequence_ + 1)};
    list.first_block = draw_block();
    list.end_block = std::max(list.first_block + 1, draw_block());
    member.list(list);
  }

  void check_allocated_counts() {
    driver_.commit();
    driver_.run_until_idle();
    run_steps(0);
    EXPECT_TRUE(reads_.empty() && lists_.empty());
    for (const auto& [id, member] : reference_.members) {
      std::uint64_t block_count = 0;
      for (const ReferenceWrite& write : member.tail) {
        block_count += write.extent.get_data_block_count();
      }
      const MemberStore& stored = *get_store().find_member(id);
      Sequence previous_layer{};
      for (const auto& [layer, snapshot_id] : member.snapshot_ids) {
        const std::uint64_t added_count =
            count_blocks(member, layer, std::exchange(previous_layer, layer));
        EXPECT_GE(stored.select_snapshot(layer).added_block_count, added_count);
        EXPECT_GE(stored.select_snapshot(layer).allocated_block_count,
                  count_blocks(member, layer, {}));
        block_count += added_count;
      }
      block_count += count_blocks(member, kLiveLayer, previous_layer);
      EXPECT_GE(stored.get_allocated_block_count(), block_count);
      EXPECT_TRUE(stored.get_allocated_block_count() == block_count ||
                  !member.snapshot_ids.empty());
    }
  }

  void check_no_leak() {
    while (!reference_.members.empty()) {
      delete_member(reference_.members.begin()->first);
      run_steps(random_.draw_below(50));
      if (random_.draw_chance(0.1)) crash();
    }
    driver_.run_until_idle();
    const StoreUsage usage = get_store().get_usage();
    EXPECT_EQ(usage.free_block_count, usage.capacity_block_count);
  }

  const bool omits_empty_trims_;
  const bool repeats_trims_;
  Random random_;
  StoreDriver driver_;
  const std::uint64_t size_limit_bytes_ = driver_.get_image().get_size_limit_bytes();
  const double poll_probability_ = random_.draw_from({0.02, 0.3, 1.0});
  const double crash_probability_ = random_.draw_from({0.0, 0.003, 0.02});
  const double snapshot_probability_ = random_.draw_from({0.0, 0.03, 0.15});
  const std::uint64_t base_count_ = random_.draw_from({1, 3, 7});
  const std::size_t member_count_ = random_.draw_from({1, 3, 3, 70});
  std::uint64_t sequence_ = 0;
  SnapshotId last_snapshot_id_{1};

  ReferenceStore reference_;
  ReferenceStore base_;              // The state before history_.
  LayerExtents stored_extents_;      // As of the last description of the store.
  unsigned omitted_trim_count_ = 0;  // In that description.
  std::vector<Mutation> history_;
  std::size_t durable_count_ = 0;
  std::deque<std::pair<CommitIndex, std::size_t>> commits_;  // With the size of history_.
  std::map<MemberId, std::vector<ReferenceWrite>> staged_writes_;
  std::list<CheckedRead> reads_;
  std::list<CheckedList> lists_;
};

std::uint64_t read_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

// Returns the count of omitted trims in the final states.
unsigned run_seeds(bool omits_empty_trims,
                   std::uint64_t journal_threshold = StoreOptions{}.journal_threshold,
                   bool repeats_trims = false) {
  const std::uint64_t first_seed = read_environment_number("KEEL_STORE_FIRST_SEED", 0);
  const std::uint64_t end_seed = first_seed + read_environment_number("KEEL_STORE_SEED_COUNT", 32);
  unsigned omitted_trim_count = 0;
  for (std::uint64_t seed = first_seed; seed < end_seed && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("KEEL_STORE_FIRST_SEED=" + std::to_string(seed));
    ModelRun run(seed, omits_empty_trims, journal_threshold, repeats_trims);
    EXPECT_NO_THROW(run.run_operations());
    omitted_trim_count += run.get_omitted_trim_count();
  }
  return omitted_trim_count;
}

TEST(StoreModelTest, MatchesReferenceAcrossCrashes) { run_seeds(false); }

TEST(StoreModelTest, MatchesReferenceExceptForOmittedTrims) {
  const unsigned omitted_trim_count = run_seeds(true);
  if (std::getenv("KEEL_STORE_FIRST_SEED") == nullptr) {
    EXPECT_GT(omitted_trim_count, 0);
  }
}

TEST(StoreModelTest, MatchesReferenceWithJournals) {
  run_seeds(false, /*journal_threshold=*/1);
  run_seeds(true, /*journal_threshold=*/2);
}

TEST(StoreModelTest, MatchesReferenceWithRepeatedTrims) {
  run_seeds(true, StoreOptions{}.journal_threshold, /*repeats_trims=*/true);
}

// In this run a listing reaches a page that one checkpoint has both created and replaced.
TEST(StoreModelTest, ReplacedPageIsReadableBeforeItIsWritten) {
  ModelRun(396, true, StoreOptions{}.journal_threshold).run_operations();
}

TEST(StoreModelTest, SeedReproducesRun) {
  EXPECT_EQ(ModelRun(5, true, 1).run_operations(), ModelRun(5, true, 1).run_operations());
}

}  // namespace
}  // namespace keel::store
