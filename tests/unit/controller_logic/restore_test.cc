#include "control_plane/controller/logic/restore/restore.h"

#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/repair/salvage.h"
#include "control_plane/controller/logic/restore/effect_replay.h"
#include "control_plane/controller/logic/restore/log_end.h"
#include "control_plane/controller/logic/restore/volume_verification.h"
#include "control_plane/controller/logic/volumes/rollback.h"
#include "control_plane/controller/logic/volumes/volume_update.h"
#include "support/witness_slot.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

using enum MemberRole;
using testing::UnorderedElementsAre;

constexpr Revision kBaseRevision{1'000'000};
constexpr api::InventoryCursor kFirstPage{.base_revision = kBaseRevision};
constexpr LeaseEpoch kEpoch{7};

// The backup has five nodes and the volume "a", which was never attached.
class RestoreTest : public PlannerTest {
 protected:
  RestoreTest() {
    add_nodes(5);
    volume_id_ = create_small_volume("a").volume_id;
    take_backup();
  }

  void take_backup() { backup_ = state; }

  static Records list_records(const ClusterState& source) {
    Records records;
    const auto add_write = [&](const Write& write) { records[write.key] = write.record; };
    for (const auto& [name, node] : source.get_nodes()) add_write(source.make_write(node.record));
    for (const auto& [name, volume] : source.get_volumes()) add_write(source.make_write(*volume));
    return records;
  }

  // The next restore replays an effect log that ends at the current state.
  void copy_effect_log() {
    EffectTracker tracker;
    for (const auto& [key, record] : list_records(state))
      tracker.load_record(key, state.get_key_revision(key), record);
    tracker.set_controller("controller-0", /*exists=*/true);
    tracker.finish_snapshot(state.get_revision());
    effect_log_ = {tracker.make_checkpoint().value()};
  }

  // Appends to the copied effect log the deletion of a rolled-back volume.
  void log_deletion(const VolumeRecord& volume) {
    EffectTracker tracker;
    const std::string key = get_record_key(volume);
    const Revision revision = effect_log_.back().revision;
    tracker.load_record(key, revision, volume);
    tracker.finish_snapshot(revision);
    tracker.make_checkpoint();
    effect_log_.push_back(tracker.apply_writes(get_successor(revision), {{.key = key}}).value());
  }

  // Logs a rollback of "a" and the deletion of its predecessor. Returns a lease of the predecessor
  // that a forced attach has ended.
  wire::Lease log_deleted_predecessor() {
    wire::Lease former_lease = attach_volume();
    former_lease.is_takeover = false;
    detach_volume(make_clean_report(reach_epoch(), 1));
    VolumeRecord predecessor = state.get_volume("a");
    VolumeRecord successor = split_lineage(predecessor, VolumeId{1}, "request");
    successor.stripes = predecessor.stripes;
    for (Member& member : successor.stripes[0].members)
      member.member_id = get_successor(member.member_id);
    EXPECT_TRUE(commit_transaction({state.make_write(predecessor), state.make_write(successor)}));
    copy_effect_log();
    log_deletion(predecessor);
    return former_lease;
  }

  void keep_recorded_generations() {
    for (std::size_t node_index = 0; node_index < nodes.size(); ++node_index)
      nodes[node_index].recorded_generations = send_heartbeat(node_index).recorded_generations;
  }

  void remove_effect_log() { effect_log_.clear(); }

  void restore_backup(const std::function<void(RestoreRecord&)>& edit_restore = {}) {
    RestoredRecords records{list_records(backup_), backup_.get_revision()};
    const Revision complete_revision = replay_effects(effect_log_, records).complete_revision;
    RestoreRecord restore = records.make_restore_record();
    restore.base_revision = kBaseRevision;
    restore.complete_revision = complete_revision;
    if (edit_restore) edit_restore(restore);
    state = {};
    for (const auto& [key, record] : std::move(records).finish_records(*get_context().cluster_keys))
      state.load_record(key, get_successor(kBaseRevision), record);
    state.load_record(std::string{kRestoreKey}, kBaseRevision, restore);
    state.finish_snapshot(get_successor(kBaseRevision), now);
    for (api::Heartbeat& node : nodes) {
      node.stores[0].reconciled_revision = Revision{500};
      node.inventories = {{.store_id = node.stores[0].store_id, .cursor = kFirstPage}};
    }
  }

  // The member's identifier is `node_index` + 100, unless one is given.
  void add_member(std::size_t node_index, MemberRole role, std::uint64_t view_number,
                  std::uint64_t sequence, std::optional<MemberId> member_id = {}) {
    const ViewId view_id{to_integer(get_first_of_epoch<ViewId>(kEpoch)) + view_number};
    nodes[node_index].inventories[0].entries.push_back(
        {{member_id.value_or(MemberId{node_index + 100}), volume_id_, 0, role},
         {view_id, view_id, Sequence{sequence}},
         Sequence{sequence}});
  }

  // Attaches the volume until its lease has kEpoch.
  wire::Lease reach_epoch() {
    wire::Lease lease;
    while (lease.lease_epoch < kEpoch)
      lease = attach_volume({.volume_name = "a", .holder = "host", .is_forced = true});
    lease.is_takeover = false;  // As in the claim of a holder that serves I/O.
    return lease;
  }

  InventoryEntry& get_entry(std::size_t node_index) {
    return nodes[node_index].inventories[0].entries.at(0);
  }

  // Turns the node's member into one that has heard of no lease since the one before kEpoch.
  void set_previous_epoch(std::size_t node_index) {
    MemberState& member_state = get_entry(node_index).state;
    member_state.promised_view_id = member_state.accepted_view_id =
        get_first_of_epoch<ViewId>(LeaseEpoch{to_integer(kEpoch) - 1});
  }

  void add_members_of(const wire::Lease& lease) {
    for (const std::uint32_t slot : kTwoCopies.get_members()) {
      const auto [member_id, store_id] = lease.stripes[0].capability.members[slot];
      add_member(get_node_index(store_id), slot == kWitnessSlot ? kWitness : kReplica, 1, 1,
                 member_id);
    }
  }

  api::LeaseUpdate send_claim(const wire::Lease& lease,
                              std::optional<std::uint64_t> swap_version = {}) {
    api::HolderReport report{.report = make_clean_report(lease, 1), .claim = lease};
    report.report.stripes[0].swap_membership_version = swap_version;
    execute_plan([&](const Context& context) { return plan_reports(context, {&report, 1}); });
    return build_lease_update(get_context(), report);
  }

  void lose_store_after_inventory(std::size_t node_index) {
    advance_time(1s);
    nodes[node_index].stores[0].reconciled_revision = {};
    wipe_node(node_index);
    nodes[node_index].inventories = {
        {.store_id = nodes[node_index].stores[0].store_id, .cursor = kFirstPage}};
  }

  void report_log_end(const std::string& controller_name, const LogEnd& log_end) {
    execute_plan([&](const Context&) { return plan_log_end(state, controller_name, log_end); });
  }

  void finish_restore() {
    advance_time(1s);
    report_log_end("controller-0", {});
    execute_plan(plan_restore_confirmation);
    execute_plan(plan_restore_step);
  }

  // Like finish_restore, but the holder of `lease` claims it before each transaction.
  void finish_restore_with_claims(const wire::Lease& lease) {
    advance_time(1s);
    execute_plan(plan_restore_confirmation);
    for (int step_count = 0; step_count < 10 && state.is_restoring(); ++step_count) {
      send_claim(lease);
      ASSERT_TRUE(commit_transaction(plan_restore_step(get_context())));
    }
    ASSERT_FALSE(state.is_restoring());
    ASSERT_THAT(state.get_logged_volumes(), testing::IsEmpty());
  }

  std::vector<std::size_t> list_member_nodes() const {
    std::vector<std::size_t> node_indexes;
    for (const Member& member : get_stripe().members)
      if (member.store_id != kMissingStoreId)
        node_indexes.push_back(get_node_index(member.store_id));
    return node_indexes;
  }

 private:
  ClusterState backup_;
  std::vector<Effects> effect_log_;
  VolumeId volume_id_{};
};

TEST_F(RestoreTest, FormerReplicaIsNotChosenOverTheLastPair) {
  restore_backup();
  add_member(0, kReplica, 1, 10);
  add_member(1, kWitness, 2, 15);
  add_member(3, kReplica, 3, 20);
  add_member(4, kReplica, 3, 20);
  finish_restore();
  EXPECT_THAT(list_member_nodes(), UnorderedElementsAre(1, 3, 4));
  EXPECT_EQ(get_status().restore.orphan_member_count, 1);
}

TEST_F(RestoreTest, ClaimShowsWhetherABackupJobHasFilledTheVolume) {
  const api::BackupJobInfo job{.job_id = "0123456789abcdef"};
  wire::Lease lease = reach_epoch();
  VolumeRecord volume = state.get_volume("a");
  restore_backup();
  wire::Lease job_lease = lease;
  job_lease.holder = api::format_backup_holder(job);
  send_claim(job_lease);
  EXPECT_EQ(state.get_volume("a").backup_access.value().job_id, job.job_id);

  volume.backup_access = {job.job_id};
  commit_transaction({state.make_write(volume)});
  take_backup();
  restore_backup();
  EXPECT_TRUE(state.get_volume("a").backup_access);
  send_claim(lease);
  EXPECT_FALSE(state.get_volume("a").backup_access);
}

// A replayed rollback leaves such a record if the attach followed the backup.
TEST_F(RestoreTest, AttachmentThatOnlyMembersKnowHasEndedForAPredecessor) {
  VolumeRecord volume = state.get_volume("a");
  volume.lineage = {.lineage_id = volume.volume_id, .is_predecessor = true};
  volume.lease.has_attachment_ended = true;
  volume.lease.attach_epoch = LeaseEpoch{1};
  commit_transaction({state.make_write(volume)});
  take_backup();
  restore_backup();
  add_member(0, kReplica, 1, 10);
  add_member(1, kReplica, 1, 10);
  finish_restore();
  EXPECT_TRUE(state.get_volume("a").lease.has_attachment_ended);
}

// With all three, a takeover from the two older members would lose writes 11 to 20.
TEST_F(RestoreTest, EveryQuorumHasTheOnlyCurrentMember) {
  for (const std::uint64_t stale_view_number : {1, 3}) {
    restore_backup();
    add_member(0, kReplica, stale_view_number, 10);
    add_member(1, kWitness, 2, 10);
    add_member(4, kReplica, 3, 20);
    finish_restore();
    EXPECT_THAT(list_member_nodes(), UnorderedElementsAre(0, 4));
    EXPECT_ERROR(plan_orphan_deletion(get_context()), kConflict, "lacks a member");
    repair_until([&] { return get_status().is_healthy; });
  }
}

// Write 11 may be acknowledged, and a takeover from the witness and node 0 would lose it.
TEST_F(RestoreTest, EveryQuorumHasTheLongestTail) {
  restore_backup();
  add_member(0, kReplica, 1, 10);
  add_member(1, kWitness, 0, 0);
  add_member(4, kReplica, 1, 10);
  nodes[4].inventories[0].entries[0].last_sequence = Sequence{11};
  finish_restore();
  EXPECT_THAT(list_member_nodes(), UnorderedElementsAre(0, 4));
}

TEST_F(RestoreTest, ReplicaThatIsLostAfterItsInventoryIsNotChosenOverTheWitness) {
  restore_backup();
  add_member(0, kReplica, 1, 10);
  add_member(1, kWitness, 2, 10);
  add_member(4, kReplica, 3, 20);
  lose_store_after_inventory(0);
  finish_restore();
  EXPECT_THAT(list_member_nodes(), UnorderedElementsAre(1, 4));
}

TEST_F(RestoreTest, CurrentReplicaOnALostStoreDoesNotDisplaceAStaleWitness) {
  restore_backup();
  add_member(0, kReplica, 1, 10);
  add_member(1, kWitness, 0, 0);
  add_member(4, kReplica, 1, 10);
  nodes[4].inventories[0].entries[0].last_sequence = Sequence{11};
  lose_store_after_inventory(0);
  finish_restore();
  EXPECT_THAT(list_member_nodes(), UnorderedElementsAre(1, 4));
}

// Node 4 has the candidate of an unfinished move, so no third member can be chosen.
TEST_F(RestoreTest, NewestMemberOnALostStoreDoesNotTakeOneOfOnlyTwoSlots) {
  for (const std::uint64_t lost_view_number : {2, 3}) {
    restore_backup(
        [&](RestoreRecord& restore) { restore.added_store_ids = {nodes[2].stores[0].store_id}; });
    add_member(0, kReplica, 1, 10);
    add_member(1, kWitness, 2, 20);
    add_member(2, kReplica, lost_view_number, 20);
    add_member(4, kReplica, 0, 0);
    lose_store_after_inventory(2);
    finish_restore();
    EXPECT_THAT(list_member_nodes(), UnorderedElementsAre(0, 1));
  }
}

// The disk of node 2 may only be unmounted, and the other members alone would serve old data.
TEST_F(RestoreTest, MemberWithoutAStoreIsKeptIfItHasTheOnlyCopyOfSettledWrites) {
  restore_backup();
  add_member(0, kReplica, 1, 10);
  add_member(1, kWitness, 1, 10);
  add_member(2, kReplica, 2, 20);
  lose_store_after_inventory(2);
  finish_restore();
  EXPECT_THAT(list_member_nodes(), UnorderedElementsAre(0, 2));
}

// Likewise, only node 2 has the writes up to the witness's delta_base.
TEST_F(RestoreTest, WitnessIsNotPairedWithAReplicaThatItCannotSync) {
  restore_backup();
  add_member(1, kWitness, 2, 20);
  nodes[1].inventories[0].entries[0].state.delta_base = Sequence{10};
  add_member(2, kReplica, 2, 20);
  add_member(4, kReplica, 0, 0);
  lose_store_after_inventory(2);
  finish_restore();
  EXPECT_THAT(list_member_nodes(), testing::IsSupersetOf({1, 2}));
}

// The next holder would report that replica as lost, which would leave one member.
TEST_F(RestoreTest, ReplicaBehindItsRecordedProgressIsNotChosenOverTheWitness) {
  wire::LeaseReport report = make_clean_report(reach_epoch(), 1);
  const MemberId rolled_back_id{1};
  report.stripes[0].member_progress.emplace().push_back(
      {rolled_back_id, get_successor(get_first_of_epoch<ViewId>(kEpoch)), Sequence{20}});
  detach_volume(report);
  take_backup();
  restore_backup();
  add_member(0, kReplica, 1, 10, rolled_back_id);
  add_member(1, kWitness, 0, 0);
  add_member(4, kReplica, 1, 20);
  finish_restore();
  EXPECT_THAT(list_member_nodes(), UnorderedElementsAre(1, 4));
}

TEST_F(RestoreTest, NeitherOfTwoPossibleThirdMembersIsChosen) {
  restore_backup();
  add_member(0, kReplica, 3, 20);
  add_member(1, kWitness, 3, 20);
  add_member(2, kReplica, 1, 10);
  add_member(3, kReplica, 0, 15);
  finish_restore();
  EXPECT_THAT(list_member_nodes(), UnorderedElementsAre(0, 1));
}

// Node 1 was inventoried before write 21, and the holder may go on with nodes 1 and 3.
TEST_F(RestoreTest, FormerReplicaIsNotChosenOverAPartnerWithAnEarlierInventory) {
  for (const std::uint64_t partner_view_number : {2, 3}) {
    restore_backup();
    add_member(0, kReplica, 3, 21);
    add_member(1, kWitness, partner_view_number, 20);
    add_member(2, kReplica, 1, 10);
    add_member(3, kReplica, 0, 15);
    finish_restore();
    EXPECT_THAT(list_member_nodes(), UnorderedElementsAre(0, 1));
  }
}

// A salvage continued from sequence 10 of node 0, and discarded node 2.
TEST_F(RestoreTest, ReplicaThatASalvageMayHaveDiscardedIsNotChosen) {
  for (const std::uint64_t witness_view_number : {0, 1}) {
    for (const std::uint64_t survivor_sequence : {10, 30}) {
      restore_backup();
      add_member(0, kReplica, 1, survivor_sequence);
      add_member(1, kWitness, witness_view_number, survivor_sequence * witness_view_number);
      add_member(2, kReplica, 0, 20);
      set_previous_epoch(2);
      finish_restore();
      EXPECT_THAT(list_member_nodes(), UnorderedElementsAre(0, 1));
    }
  }
}

TEST_F(RestoreTest, StaleReplicaIsKeptIfTheWitnessOfTheBackupKnowsTheLastLease) {
  const StripeRecord stripe = get_stripe();
  restore_backup();
  for (const std::uint32_t slot : kTwoCopies.get_members()) {
    add_member(get_node_index(stripe.members[slot].store_id),
               slot == kWitnessSlot ? kWitness : kReplica, 1, slot == 0 ? 10 : 20,
               stripe.members[slot].member_id);
  }
  set_previous_epoch(get_node_index(stripe.members[0].store_id));
  finish_restore();
  EXPECT_THAT(list_member_nodes(), testing::SizeIs(3));
  EXPECT_EQ(get_stripe().members.at(get_stripe().excluded_slots.front()), stripe.members[0]);
}

TEST_F(RestoreTest, OnlySurvivorIsStaleIfTheBackupSaysSo) {
  wire::LeaseReport report = make_clean_report(reach_epoch(), 1);
  report.stripes[0] = {.is_available = true};
  report.stripes[0].excluded_slots = {1};
  detach_volume(report);
  take_backup();
  const StripeRecord stripe = get_stripe();
  for (const std::uint32_t slot : {0, 1}) {
    restore_backup();
    const Member& survivor = stripe.members[slot];
    add_member(get_node_index(survivor.store_id), kReplica, 1, 10, survivor.member_id);
    finish_restore();
    EXPECT_EQ(list_lost_stripes(get_context(), state.get_volume("a")).at(0).is_stale, slot == 1);
  }
}

TEST_F(RestoreTest, SnapshotOfTheOnlySurvivorIsListedAndKeepsItsId) {
  restore_backup();
  add_member(0, kReplica, 1, 10);
  get_entry(0).snapshots = {{.snapshot_id = SnapshotId{1}, .sequence = Sequence{5}}};
  finish_restore();
  EXPECT_THAT(state.get_volume("a").snapshot_ids, testing::ElementsAre(SnapshotId{1}));
  EXPECT_GT(state.get_volume("a").last_snapshot_id, SnapshotId{1000});
}

TEST_F(RestoreTest, LaterSnapshotGetsANameThatIsFree) {
  restore_backup();
  VolumeRecord volume = state.get_volume("a");
  volume.snapshot_ids = {volume.last_snapshot_id = SnapshotId{1}};
  SnapshotRecord recorded{volume.volume_id, SnapshotId{1}, "restored-2", "request"};
  recorded.stripes.resize(1);
  ASSERT_TRUE(commit_transaction({state.make_write(recorded), state.make_write(volume)}));
  add_member(0, kReplica, 1, 10);
  get_entry(0).snapshots = {{.snapshot_id = SnapshotId{1}, .sequence = Sequence{5}},
                            {.snapshot_id = SnapshotId{2}, .sequence = Sequence{6}}};
  finish_restore();
  EXPECT_EQ(state.get_snapshots(volume.volume_id).at(SnapshotId{2}).name, "restored-2-2");
}

TEST_F(RestoreTest, OfflineShardIsAwaitedOnlyIfItMayHaveAMemberOfALastPair) {
  for (const std::uint64_t witness_view_number : {0, 1, 2, 3}) {
    restore_backup();
    add_member(0, kReplica, 2, 10);
    add_member(2, kWitness, witness_view_number, 10);
    if (witness_view_number == 0) get_entry(0).state = get_entry(2).state = {};  // Both are empty.
    nodes[1].offline_shards = {{.shard_index = 1, .reason = "the reason"}};
    advance_time(1s);
    if (witness_view_number == 2) {
      check_offline_shards(state);
    } else {
      EXPECT_ERROR(check_offline_shards(state), kConflict,
                   "shard 1 of node \"node-1\": the reason");
    }
  }
}

TEST_F(RestoreTest, VolumeWithoutMembersIsEmptyOnlyIfNoStoreCanHaveDeletedThem) {
  restore_backup();
  finish_restore();
  EXPECT_THAT(list_member_nodes(), testing::IsEmpty());

  restore_backup();
  for (api::Heartbeat& node : nodes) node.stores[0].reconciled_revision = Revision{1};
  finish_restore();
  EXPECT_THAT(list_member_nodes(), testing::SizeIs(3));
}

// Each store's member list is newer than the backup, but older than the rollback.
TEST_F(RestoreTest, LoggedRollbackKeepsTheMembersThatNoStoreHasCreated) {
  const Revision list_revision = state.get_revision();
  VolumeRecord volume = state.get_volume("a");
  volume.lineage = LineageRecord{volume.volume_id, "request"};
  volume.volume_id = get_successor(volume.volume_id);
  for (Member& member : volume.stripes[0].members)
    member.member_id = get_successor(member.member_id);
  ASSERT_TRUE(commit_transaction({state.make_write(volume)}));
  copy_effect_log();
  restore_backup();
  for (api::Heartbeat& node : nodes) node.stores[0].reconciled_revision = list_revision;
  finish_restore();
  ASSERT_EQ(state.get_volume("a").volume_id, volume.volume_id);
  EXPECT_THAT(list_member_nodes(), testing::SizeIs(3));
}

// No inventory shows the later lease, because the nodes have deleted the predecessor's members.
TEST_F(RestoreTest, FormerHolderOfADeletedPredecessorStaysFenced) {
  const wire::Lease former_lease = log_deleted_predecessor();
  restore_backup();
  ASSERT_EQ(state.find_volume(former_lease.volume_id), nullptr);
  send_claim(former_lease);
  finish_restore();
  // A record without a lineage would have the successor's lineage_id in the next restore.
  EXPECT_EQ(state.find_volume(former_lease.volume_id), nullptr);
  const api::LeaseUpdate update = send_report(make_clean_report(former_lease, 2));
  EXPECT_TRUE(update.is_fenced);
  EXPECT_TRUE(update.grants.empty());
  EXPECT_EQ(state.get_volume("a").volume_id, VolumeId{1});
}

TEST_F(RestoreTest, ClaimDuringTheVerificationDoesNotRecoverADeletedPredecessor) {
  const wire::Lease former_lease = log_deleted_predecessor();
  restore_backup();
  finish_restore_with_claims(former_lease);
  EXPECT_EQ(state.find_volume(former_lease.volume_id), nullptr);
  EXPECT_TRUE(send_report(make_clean_report(former_lease, 2)).is_fenced);
}

// The deletion of the logged volumes takes two transactions, and the first has the predecessor.
TEST_F(RestoreTest, ClaimBetweenDeletionsOfLoggedVolumesDoesNotRecoverADeletedPredecessor) {
  const wire::Lease former_lease = log_deleted_predecessor();
  restore_backup();
  for (std::uint64_t offset = 1; offset <= 100; ++offset) {
    const VolumeId volume_id{to_integer(former_lease.volume_id) + offset};
    ASSERT_TRUE(commit_transaction({state.make_write(get_logged_volume_key(volume_id),
                                                     LoggedVolumeRecord{.volume_id = volume_id})}));
  }
  finish_restore_with_claims(former_lease);
  EXPECT_EQ(state.find_volume(former_lease.volume_id), nullptr);
}

TEST_F(RestoreTest, StoreGetsNoListBeforeItsInventoryAndKeepsItsOrphans) {
  restore_backup();
  add_member(4, kReplica, 1, 10);
  const auto inventories = std::exchange(nodes[4].inventories, {});
  EXPECT_FALSE(send_heartbeat(0).stores[0].members);
  silent_nodes = {4};
  advance_time(policy.node_timeout);
  EXPECT_ERROR(finish_restore(), kConflict, "node-4");

  const api::StoreDirective directive = send_heartbeat(4).stores[0];
  EXPECT_TRUE(directive.needs_inventory && !directive.members);
  nodes[4].inventories = inventories;
  nodes[4].inventories[0].entries[0].record.volume_id = VolumeId{1};
  send_heartbeat(4);
  finish_restore();
  const MemberList list = send_heartbeat(4).stores[0].members.value();
  ASSERT_EQ(list.records.size(), 1);
  EXPECT_EQ(list.records[0].member_id, MemberId{104});
  for (const std::size_t node_index : {0, 1, 2, 3})
    EXPECT_TRUE(send_heartbeat(node_index).stores[0].members.value().records.empty());
}

TEST_F(RestoreTest, StoreThatIsNewerThanTheBackupIsInventoriedAfterTheRestore) {
  api::Heartbeat other = test::make_heartbeat(5);
  nodes[4].stores.push_back(other.stores[0]);
  send_heartbeat(4);
  nodes[4].stores.pop_back();
  // The nodes keep the store's identifier also through a restore that it misses.
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    keep_recorded_generations();
    restore_backup();
    finish_restore();
  }
  other.stores[0].reconciled_revision = Revision{500};
  nodes[4].stores.push_back(other.stores[0]);
  const api::StoreDirective directive = send_heartbeat(4).stores.at(1);
  EXPECT_TRUE(directive.needs_inventory && !directive.members && !directive.may_start_serving);
  nodes[4].inventories = {{.store_id = directive.store_id, .cursor = kFirstPage}};
  add_member(4, kReplica, 1, 10);
  send_new_report(4);
  EXPECT_EQ(state.get_orphans().get_records().size(), 1);
  EXPECT_TRUE(send_new_report(4).stores.at(1).may_start_serving);

  // A process at other endpoints may be a node of another cluster, even with a known name.
  silent_nodes = {3};
  advance_time(policy.node_timeout);
  nodes.push_back(test::make_heartbeat(6));
  nodes[5].stores[0].reconciled_revision = Revision{500};
  EXPECT_ERROR(send_heartbeat(5), kConflict, "did not issue");
  nodes[5].node_name = nodes[3].node_name;
  EXPECT_ERROR(send_heartbeat(5), kConflict, "did not issue");
}

TEST_F(RestoreTest, StoreOfAnotherClusterIsRefusedAfterTheRestore) {
  keep_recorded_generations();
  restore_backup();
  finish_restore();
  nodes[4].stores.push_back(test::make_heartbeat(5).stores[0]);
  nodes[4].stores[1].reconciled_revision = Revision{500};
  EXPECT_ERROR(send_heartbeat(4), kConflict, "did not issue");
}

TEST_F(RestoreTest, StoreOfAnotherClusterIsRefusedDuringTheRestore) {
  keep_recorded_generations();
  restore_backup();
  advance_time(1s);
  nodes[4].stores.push_back(test::make_heartbeat(5).stores[0]);
  nodes[4].stores[1].reconciled_revision = Revision{500};
  EXPECT_ERROR(send_heartbeat(4), kConflict, "another cluster's");
  // The other cluster's generations name the store, but have another signature.
  nodes[4].recorded_generations = {{{nodes[4].stores[1].store_id, 1}}};
  EXPECT_ERROR(send_heartbeat(4), kConflict, "another cluster's");
  // A newly formatted store belongs to no cluster.
  nodes[4].stores[1].reconciled_revision = {};
  EXPECT_TRUE(send_heartbeat(4).stores.at(1).needs_inventory);
}

TEST_F(RestoreTest, StoreThatOnlyRecordedGenerationsNameIsAcceptedDuringTheRestore) {
  keep_recorded_generations();
  const auto earlier_generations = nodes[4].recorded_generations;
  nodes[4].stores.push_back(test::make_heartbeat(5).stores[0]);
  send_heartbeat(4);
  keep_recorded_generations();
  nodes[4].stores[1].reconciled_revision = Revision{500};
  restore_backup();
  EXPECT_TRUE(send_heartbeat(4).stores.at(1).needs_inventory);

  nodes[4].recorded_generations = earlier_generations;
  restore_backup();
  EXPECT_ERROR(send_heartbeat(4), kConflict, "another cluster's");
  send_heartbeat(3);
  EXPECT_TRUE(send_heartbeat(4).stores.at(1).needs_inventory);
}

TEST_F(RestoreTest, RemovedNodeKeepsItsOwnGenerations) {
  const StoreId store_id = get_stripe().members[0].store_id;
  const std::size_t node_index = get_node_index(store_id);
  silent_nodes = {node_index};
  advance_time(policy.node_timeout);
  set_node_state(node_index, api::NodeState::kRemoved);
  EXPECT_EQ(send_heartbeat(node_index).recorded_generations.value().stores.at(0).store_id,
            store_id);
}

TEST_F(RestoreTest, StoreOfAnotherClusterIsRefusedOnANodeWithoutRecordedGenerations) {
  restore_backup();
  advance_time(1s);
  nodes[4].stores.push_back(test::make_heartbeat(5).stores[0]);
  nodes[4].stores[1].reconciled_revision = Revision{500};
  EXPECT_ERROR(send_heartbeat(4), kConflict, "--accept-store");
}

TEST_F(RestoreTest, StoreThatOnlyTheEffectLogNamesIsAcceptedDuringAndAfterTheRestore) {
  nodes[4].stores.push_back(test::make_heartbeat(5).stores[0]);
  send_heartbeat(4);
  copy_effect_log();
  nodes[4].stores[1].reconciled_revision = Revision{500};
  restore_backup();
  EXPECT_TRUE(send_heartbeat(4).stores.at(1).needs_inventory);

  const api::StoreHeartbeat store = nodes[4].stores[1];
  nodes[4].stores.pop_back();
  restore_backup();
  finish_restore();
  nodes[4].stores.push_back(store);
  EXPECT_TRUE(send_heartbeat(4).stores.at(1).needs_inventory);
}

TEST_F(RestoreTest, QuarantinedStoreWithOrphansIsNotFormatted) {
  restore_backup();
  add_member(0, kReplica, 1, 10);
  add_member(1, kReplica, 1, 10);
  add_member(2, kWitness, 0, 0);
  add_member(4, kReplica, 1, 10);
  get_entry(4).record.volume_id = VolumeId{1};
  finish_restore();
  repair_until([&] { return get_status().is_healthy; });
  nodes[4].offline_shards = {
      {.cause = api::OfflineCause::kQuarantined, .endpoint = nodes[4].stores[0].endpoint}};
  nodes[4].stores.clear();
  nodes[4].inventories.clear();
  advance_time(3s);
  EXPECT_FALSE(send_heartbeat(4).may_format_quarantined);
  execute_plan(plan_orphan_deletion);
  EXPECT_TRUE(send_heartbeat(4).may_format_quarantined);
}

TEST_F(RestoreTest, StoreIsInventoriedOnlyWithTheLastPageOfThisRestore) {
  restore_backup();
  api::StoreInventory& page = nodes[0].inventories[0];
  page.cursor = {MemberId{7}, Revision{1}};  // An earlier restore had asked for it.
  api::StoreDirective directive = send_heartbeat(0).stores[0];
  EXPECT_TRUE(directive.needs_inventory);
  EXPECT_EQ(directive.inventory_cursor.first_member_id, MemberId{});

  page.cursor = directive.inventory_cursor;
  page.next_member_id = MemberId{200};
  add_member(0, kReplica, 1, 10);
  directive = send_heartbeat(0).stores[0];
  EXPECT_EQ(directive.inventory_cursor.first_member_id, MemberId{200});
  EXPECT_ERROR(finish_restore(), kConflict, "node-0");

  page = {.store_id = page.store_id, .cursor = directive.inventory_cursor};
  add_member(0, kWitness, 1, 10, MemberId{200});
  EXPECT_FALSE(send_heartbeat(0).stores[0].needs_inventory);
  EXPECT_EQ(state.get_orphans().get_records().size(), 2);
}

TEST_F(RestoreTest, DrainAndRemovalWaitForOrphans) {
  restore_backup();
  add_member(0, kReplica, 1, 10);
  add_member(1, kReplica, 1, 10);
  add_member(2, kWitness, 0, 0);
  add_member(4, kReplica, 1, 10);
  get_entry(4).record.volume_id = VolumeId{1};
  finish_restore();
  repair_until([&] { return get_status().is_healthy; });
  set_node_state(4, api::NodeState::kDraining);
  const auto count_members = [&] {
    return describe_node(get_context(), state.get_node(nodes[4].node_name)).member_count;
  };
  EXPECT_EQ(count_members(), 1);
  EXPECT_THAT(get_status().problems, testing::Contains(testing::HasSubstr("discard-orphans")));
  EXPECT_ERROR(set_node_state(4, api::NodeState::kRemoved), kConflict, "has orphans");
  execute_plan(plan_orphan_deletion);
  EXPECT_EQ(count_members(), 0);
  set_node_state(4, api::NodeState::kRemoved);
}

TEST_F(RestoreTest, DrainDoesNotWaitForAFormerMemberOfAVerifiedStripe) {
  restore_backup();
  add_member(0, kReplica, 2, 20);
  add_member(1, kReplica, 2, 20);
  add_member(2, kWitness, 0, 0);
  add_member(4, kReplica, 1, 10);
  finish_restore();
  repair_until([&] { return get_status().is_healthy; });
  ASSERT_EQ(state.get_orphans().count_store_members(nodes[4].stores[0].store_id), 1);
  set_node_state(4, api::NodeState::kDraining);
  EXPECT_TRUE(get_status().is_healthy);
  set_node_state(4, api::NodeState::kRemoved);
}

// The orphan is a third replica in the failure domain of another, as during a move within a rack.
TEST_F(RestoreTest, OrphanIsNeededWhileAStripeWithThreeCopiesHasOnlyTwoMembers) {
  const VolumeId volume_id =
      create_volume({.name = "b", .size_bytes = kGiB, .stripe_count = 1, .copy_count = 3})
          .volume_id;
  add_nodes(1);
  nodes[5].failure_domain = nodes[0].node_name;
  advance_time(1s);
  take_backup();
  restore_backup();
  for (const std::size_t node_index : {0, 1, 5}) {
    add_member(node_index, kReplica, node_index == 5 ? 1 : 2, 20);
    get_entry(node_index).record.volume_id = volume_id;
  }
  finish_restore();
  ASSERT_EQ(std::ranges::count(get_stripe("b").members, false, &Member::is_lost), 2);
  ASSERT_EQ(state.get_orphans().count_store_members(nodes[5].stores[0].store_id), 1);
  EXPECT_ERROR(set_node_state(5, api::NodeState::kRemoved), kConflict, "has orphans");
}

TEST_F(RestoreTest, AdmissionDoesNotSellTheSpaceOfOrphans) {
  restore_backup();
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    add_member(index, kReplica, 1, 10);
    get_entry(index).record.volume_id = VolumeId{1};
    get_entry(index).allocated_bytes = 600 * kGiB;
  }
  finish_restore();
  const api::CreateVolumeRequest request{.name = "b", .size_bytes = 600 * kGiB, .stripe_count = 1};
  EXPECT_ERROR(create_volume(request), kInsufficientCapacity, "discard-orphans");
  const VolumeId volume_id = state.get_volume("a").volume_id;
  execute_plan([&](const Context& context) { return plan_delete(context, volume_id); });
  execute_plan(plan_orphan_deletion);
  EXPECT_ERROR(create_volume(request), kBusy, "still freeing");
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].stores[0].reconciled_revision =
        send_heartbeat(index).stores[0].members.value().revision;
  }
  advance_time(1s + ReleasedSpace::kReclaimTime);
  create_volume(request);
}

TEST_F(RestoreTest, ClaimTurnsNoPendingChangeOfTierIntoAnOverride) {
  wire::Lease lease = reach_epoch();
  VolumeRecord pending = state.get_volume("a");
  pending.interim_allocation = pending.get_booked_allocation();
  pending.tier = policy.tiers.back();
  pending.qos = pending.tier.qos;
  lease.stripes = build_lease(get_context(), pending).stripes;
  restore_backup();
  add_members_of(lease);
  send_claim(lease);
  finish_restore();
  run_planner();
  EXPECT_EQ(state.get_volume("a").get_granted_qos(), pending.tier.qos);
  EXPECT_FALSE(state.get_volume("a").overrides.reservation_iops);
}

TEST_F(RestoreTest, BlankShardThatTheBackupLacksIsNotFormatted) {
  restore_backup();
  nodes.push_back({.node_name = "node-5", .instance_id = 1, .offline_shards = {{}}});
  EXPECT_FALSE(send_heartbeat(5).may_format_blank);
  finish_restore();
  EXPECT_FALSE(send_heartbeat(5).may_format_blank);
}

TEST_F(RestoreTest, EmptyDatabasePermitsNoFormatOfAMissingStore) {
  state = {};
  nodes[0].offline_shards = {{.endpoint = nodes[0].stores[0].endpoint}};
  nodes[0].stores.clear();
  nodes[0].has_had_store = true;
  EXPECT_FALSE(send_heartbeat(0).may_format_blank);
  EXPECT_FALSE(send_heartbeat(0).may_format_blank);

  nodes.push_back({.node_name = "new", .instance_id = 1, .offline_shards = {{}}});
  EXPECT_TRUE(send_heartbeat(5).may_format_blank);
}

TEST_F(RestoreTest, VolumeOfAHostThatIsDownStaysAttached) {
  const wire::Lease lease = reach_epoch();
  take_backup();
  ASSERT_EQ(describe_volume(get_context(), state.get_volume("a")).holder, "host");
  restore_backup();
  add_members_of(lease);
  finish_restore();
  ASSERT_FALSE(state.is_restoring());
  EXPECT_EQ(describe_volume(get_context(), state.get_volume("a")).holder, "host");
  EXPECT_ERROR(plan_delete(get_context(), lease.volume_id, false), kConflict, "is attached");
  EXPECT_ERROR(attach_volume("a"), kConflict, "is attached");

  execute_plan([](const Context& context) { return plan_release(context.state, "host"); });
  EXPECT_TRUE(state.get_volume("a").lease.has_attachment_ended);
}

TEST_F(RestoreTest, LoggedAttachOfAHostThatIsDownIsKept) {
  const wire::Lease lease = reach_epoch();
  copy_effect_log();
  restore_backup();
  add_members_of(lease);
  finish_restore();
  EXPECT_EQ(state.get_volume("a").lease.get_attachment_holder(), "host");
  EXPECT_TRUE(is_active_attachment(state.get_volume("a").lease, lease.lease_epoch));
}

TEST_F(RestoreTest, LoggedDetachIsKept) {
  const wire::Lease lease = reach_epoch();
  take_backup();
  execute_plan(
      [&](const Context& context) { return plan_detach(context, make_clean_report(lease, 1)); });
  copy_effect_log();
  restore_backup();
  add_members_of(lease);
  finish_restore();
  EXPECT_EQ(state.get_volume("a").lease.get_attachment_holder(), "");
}

TEST_F(RestoreTest, AttachmentThatOnlyMembersKnowLastsUntilItsRelease) {
  const wire::Lease lease = reach_epoch();
  restore_backup();
  add_members_of(lease);
  finish_restore();
  EXPECT_ERROR(plan_delete(get_context(), lease.volume_id, false), kConflict, kUnknownHolder);
  execute_plan([](const Context& context) { return plan_release(context.state, kUnknownHolder); });
  EXPECT_EQ(state.get_volume("a").lease.get_attachment_holder(), "");
}

// The backup's second replica was not a member under the logged lease.
TEST_F(RestoreTest, LoggedLeaseDoesNotVouchForAReplicaThatASalvageMayHaveDiscarded) {
  const StripeRecord stripe = get_stripe();
  reach_epoch();
  copy_effect_log();
  restore_backup();
  const Member survivor = stripe.members[0];
  const Member discarded = stripe.members[1];
  const Member witness = stripe.members[kWitnessSlot];
  add_member(get_node_index(survivor.store_id), kReplica, 1, 30, survivor.member_id);
  add_member(get_node_index(witness.store_id), kWitness, 1, 30);
  add_member(get_node_index(discarded.store_id), kReplica, 0, 20, discarded.member_id);
  set_previous_epoch(get_node_index(discarded.store_id));
  finish_restore();
  EXPECT_THAT(list_member_nodes(), UnorderedElementsAre(get_node_index(survivor.store_id),
                                                        get_node_index(witness.store_id)));
}

TEST_F(RestoreTest, MemberThatTheBackupHasGivenUpIsExpectedAgain) {
  const wire::Lease lease = reach_epoch();
  VolumeRecord volume = state.get_volume("a");
  volume.stripes[0].members[0].is_given_up = true;
  commit_transaction({state.make_write(volume)});
  take_backup();
  for (const bool is_claimed : {false, true}) {
    restore_backup();
    add_members_of(lease);
    if (is_claimed) send_claim(lease);
    finish_restore();
    EXPECT_THAT(get_stripe().members, testing::Each(testing::Field(&Member::is_given_up, false)));
  }
}

TEST_F(RestoreTest, DrainOfANodeThatTheBackupLacksContinues) {
  add_nodes(1);
  set_node_state(5, api::NodeState::kDraining);
  copy_effect_log();
  restore_backup();
  send_heartbeat(5);
  finish_restore();
  ASSERT_FALSE(state.is_restoring());
  EXPECT_EQ(state.get_node("node-5").record.state, api::NodeState::kDraining);
}

TEST_F(RestoreTest, DrainOfANodeThatHasJoinedAgainSinceTheBackupContinues) {
  add_nodes(1);
  set_node_state(5, api::NodeState::kRemoved);
  take_backup();
  wipe_node(5);
  set_node_state(5, api::NodeState::kDraining);
  copy_effect_log();
  restore_backup();
  send_heartbeat(5);
  finish_restore();
  EXPECT_EQ(state.get_node("node-5").record.state, api::NodeState::kDraining);
}

TEST_F(RestoreTest, DrainOfAStoreThatTheBackupLacksContinues) {
  add_nodes(1);
  NodeRecord node = state.get_node("node-5").record;
  node.stores[0].is_draining = true;
  commit_transaction({state.make_write(node)});
  copy_effect_log();
  restore_backup();
  send_heartbeat(5);
  finish_restore();
  EXPECT_EQ(state.get_node("node-5").record.state, api::NodeState::kActive);
  EXPECT_TRUE(state.get_node("node-5").record.stores[0].is_draining);
}

// The second restore starts from the first backup and from a later one.
TEST_F(RestoreTest, DrainOfAStoreThatIsOfflineThroughTwoRestoresContinues) {
  const api::StoreHeartbeat store = test::make_heartbeat(5).stores[0];
  nodes[4].stores.push_back(store);
  send_heartbeat(4);
  execute_plan([](const Context& context) {
    return plan_shard_state(context, "node-4", {{1}}, api::NodeState::kDraining);
  });
  nodes[4].stores.pop_back();
  copy_effect_log();
  restore_backup();
  finish_restore();
  ASSERT_FALSE(state.is_restoring());
  copy_effect_log();
  restore_backup();
  finish_restore();
  take_backup();
  remove_effect_log();
  restore_backup();
  finish_restore();

  nodes[4].stores.push_back(store);
  send_heartbeat(4);
  EXPECT_FALSE(state.get_node("node-4").record.stores.at(0).is_draining);
  EXPECT_TRUE(state.get_node("node-4").record.stores.at(1).is_draining);
  execute_plan([](const Context& context) {
    return plan_shard_state(context, "node-4", {{1}}, api::NodeState::kActive);
  });
  send_heartbeat(4);
  EXPECT_FALSE(state.get_node("node-4").record.stores.at(1).is_draining);
}

// Neither the node nor its stores know of a drain.
TEST_F(RestoreTest, NodeThatTheBackupLacksIsActiveWithoutLogsAndCanBeDrainedAgain) {
  add_nodes(1);
  set_node_state(5, api::NodeState::kDraining);
  keep_recorded_generations();
  restore_backup();
  send_heartbeat(5);
  finish_restore();
  ASSERT_FALSE(state.is_restoring());
  EXPECT_EQ(state.get_node("node-5").record.state, api::NodeState::kActive);
  set_node_state(5, api::NodeState::kDraining);
  EXPECT_EQ(state.get_node("node-5").record.state, api::NodeState::kDraining);
}

TEST_F(RestoreTest, StandbyDetachesBeforeItsFirstReportAfterTheRestore) {
  const wire::Lease lease = reach_epoch();
  const wire::Lease standby =
      attach_volume({.volume_name = "a", .holder = "destination", .is_standby = true});
  const LeaseEpoch standby_epoch = state.get_volume("a").lease.standby.value().attach_epoch;
  take_backup();
  restore_backup();
  add_members_of(lease);
  finish_restore();
  ASSERT_TRUE(is_attached_on_host(state.get_volume("a").lease, "destination"));
  execute_plan([&](const Context& context) {
    return plan_detach(context, {.volume_id = standby.volume_id,
                                 .lease_epoch = standby_epoch,
                                 .attach_epoch = standby_epoch});
  });
  EXPECT_FALSE(is_attached_on_host(state.get_volume("a").lease, "destination"));
  EXPECT_EQ(state.get_volume("a").lease.get_attachment_holder(), "host");
}

// A grant with an interim reservation equals that of a volume which overrides its reservation.
TEST_F(RestoreTest, VolumeThatTheBackupLacksKeepsItsGrantedReservationWithoutLogs) {
  VolumeRecord pending = create_small_volume("b");
  pending.interim_allocation = {.size_bytes = pending.size_bytes};
  commit_transaction({state.make_write(pending)});
  const wire::Lease lease = attach_volume("b");
  restore_backup();
  send_claim(lease);
  finish_restore();
  const VolumeRecord& volume = state.get_volume("b");
  EXPECT_EQ(volume.get_granted_qos(), pending.get_granted_qos());
  EXPECT_EQ(volume.overrides.reservation_iops, pending.interim_allocation->reservation_iops);
}

TEST_F(RestoreTest, InterimReservationOfAVolumeThatTheBackupLacksIsNoOverride) {
  VolumeRecord pending = create_small_volume("b");
  pending.interim_allocation = {.size_bytes = pending.size_bytes};
  commit_transaction({state.make_write(pending)});
  const wire::Lease lease = attach_volume("b");
  copy_effect_log();
  restore_backup();
  send_claim(lease);
  finish_restore();
  EXPECT_FALSE(state.get_volume("b").overrides.reservation_iops);
  EXPECT_EQ(state.get_volume("b").qos, pending.qos);
  EXPECT_EQ(state.get_volume("b").interim_allocation, pending.interim_allocation);
}

TEST_F(RestoreTest, VolumeThatTheBackupLacksKeepsChangesThatItsHolderHasMissed) {
  create_small_volume("b");
  const wire::Lease lease = attach_volume("b");
  VolumeRecord changed = state.get_volume("b");
  changed.host_names = {"first", "second"};
  changed.size_bytes *= 2;
  changed.overrides.weight = changed.qos.weight = 7;
  commit_transaction({state.make_write(changed)});
  copy_effect_log();
  restore_backup();
  send_claim(lease);
  finish_restore();
  const VolumeRecord& volume = state.get_volume("b");
  EXPECT_EQ(volume.host_names, changed.host_names);
  EXPECT_EQ(volume.size_bytes, changed.size_bytes);
  EXPECT_EQ(volume.qos, changed.qos);
  EXPECT_THAT(state.get_logged_volumes(), testing::IsEmpty());
}

TEST_F(RestoreTest, ClaimRevertsNoRatesThatTheBackupHas) {
  const wire::Lease lease = reach_epoch();
  VolumeRecord changed = state.get_volume("a");
  changed.tier = get_default_tiers().back();
  changed.qos = changed.tier.qos;
  changed.overrides = {};
  changed.reissue_grants();
  commit_transaction({state.make_write(changed)});
  take_backup();
  restore_backup();
  send_claim(lease);
  EXPECT_EQ(state.get_volume("a").tier, changed.tier);
  EXPECT_EQ(state.get_volume("a").qos, changed.qos);
}

TEST_F(RestoreTest, ReleasedHolderRecoversAVolumeThatTheBackupLacksButNotItsLease) {
  create_small_volume("b");
  wire::Lease lease = attach_volume(api::AttachRequest{.volume_name = "b", .holder = "host"});
  lease.is_takeover = false;
  execute_plan([](const Context& context) { return plan_release(context.state, "host"); });
  copy_effect_log();
  restore_backup();
  const api::HolderReport report{.report = make_clean_report(lease, 1), .claim = lease};
  execute_plan([&](Context context) {
    context.host_name = "host";
    return plan_reports(context, {&report, 1});
  });
  finish_restore();
  EXPECT_THAT(state.get_volume("b").host_names, testing::IsEmpty());
  EXPECT_EQ(state.get_volume("b").lease.get_attachment_holder(), "");
  EXPECT_TRUE(send_report(make_clean_report(lease, 2)).is_fenced);
}

TEST_F(RestoreTest, LogThatEndsBeforeAChangeThatANodeKnowsIsReported) {
  copy_effect_log();
  const Revision end_revision = state.get_revision();
  restore_backup();
  report_log_end("controller-0", {end_revision});
  nodes[3].effect_revision = end_revision;
  send_heartbeat(3);
  check_log_end(state);
  nodes[3].effect_revision = get_successor(end_revision);
  send_heartbeat(3);
  EXPECT_ERROR(check_log_end(state), kConflict, "node \"node-3\" knows of a change");
}

TEST_F(RestoreTest, NodeKeepsTheLastEffectRevisionOfItsOwnCluster) {
  const auto select_revision = [&](Revision known_revision, Revision confirmed_revision) {
    return select_effect_revision(state, {.effect_revision = known_revision}, confirmed_revision);
  };
  EXPECT_EQ(select_revision(Revision{2}, Revision{3}), Revision{3});
  EXPECT_EQ(select_revision(Revision{4}, Revision{3}), Revision{4});
  EXPECT_EQ(select_revision(kBaseRevision, Revision{3}), Revision{3});
  EXPECT_EQ(select_revision(kBaseRevision, Revision{}), Revision{});
  EXPECT_EQ(select_revision(Revision{4}, Revision{}), std::nullopt);
  state = {};
  EXPECT_EQ(select_revision(kBaseRevision, Revision{3}), std::nullopt);
}

// The image is of the whole machine, so only other nodes have a later generation.
TEST_F(RestoreTest, DiskImageFromAfterTheLastLoggedGenerationIsRefused) {
  copy_effect_log();
  const api::Heartbeat image = nodes[0];
  advance_time(10s);
  keep_recorded_generations();
  ASSERT_GT(nodes[0].stores[0].generation, image.stores[0].generation + 1);
  const api::Heartbeat original = std::exchange(nodes[0], image);
  ++nodes[0].instance_id;
  restore_backup();
  for (const std::size_t node_index : {1, 2, 3, 4})
    EXPECT_FALSE(send_heartbeat(node_index).stores.at(0).is_refused);
  EXPECT_TRUE(send_heartbeat(0).stores.at(0).is_refused);

  nodes[0].stores[0].generation = original.stores[0].generation;
  EXPECT_FALSE(send_heartbeat(0).stores.at(0).is_refused);
}

// The backup lacks node 5. Either image has overtaken its original before another node reports.
TEST_F(RestoreTest, DiskImageThatReportsBeforeTheOtherNodesIsRefusedBeforeItServes) {
  add_nodes(1);
  const std::vector<api::Heartbeat> images = nodes;
  advance_time(3s);
  keep_recorded_generations();
  for (const std::size_t node_index : {0, 5}) {
    nodes[node_index] = images[node_index];
    ++nodes[node_index].instance_id;
  }
  restore_backup(
      [&](RestoreRecord& restore) { restore.added_store_ids = {nodes[5].stores[0].store_id}; });
  for (int round = 0; round < 10; ++round) {
    for (const std::size_t node_index : {0, 5}) {
      const api::StoreDirective directive = send_heartbeat(node_index).stores.at(0);
      ASSERT_FALSE(directive.is_refused || directive.may_start_serving);
      nodes[node_index].stores[0].generation = directive.next_generation;
    }
  }
  for (const std::size_t node_index : {1, 2, 3, 4})
    EXPECT_FALSE(send_heartbeat(node_index).recorded_generations);
  execute_plan(plan_restore_confirmation);
  execute_plan(plan_restore_step);
  for (std::size_t node_index = 0; node_index < nodes.size(); ++node_index)
    EXPECT_EQ(send_heartbeat(node_index).stores.at(0).is_refused, node_index % 5 == 0);
}

TEST_F(RestoreTest, RecordedGenerationsRefuseNoStoreThatHasOnlyRestarted) {
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    advance_time(3s);
    keep_recorded_generations();
    restore_backup();
    for (const std::size_t node_index : {0, 4, 2, 0, 1, 3}) {
      restart_node(node_index);
      EXPECT_FALSE(send_heartbeat(node_index).stores.at(0).is_refused);
    }
    finish_restore();
    ASSERT_FALSE(state.is_restoring());
    for (std::size_t node_index = 0; node_index < nodes.size(); ++node_index)
      EXPECT_FALSE(send_heartbeat(node_index).stores.at(0).is_refused);
  }
}

TEST_F(RestoreTest, RecordedGenerationsThatANodeHasAlteredAreIgnored) {
  keep_recorded_generations();
  for (api::StoreGeneration& store : nodes[4].recorded_generations.value().stores)
    store.generation += 1000;
  restore_backup();
  for (const std::size_t node_index : {4, 0, 1})
    EXPECT_FALSE(send_heartbeat(node_index).stores.at(0).is_refused);
}

// The first report of the verified volume overtakes the holder's repetition of its stripes.
TEST_F(RestoreTest, ReportWithoutStripesDoesNotReplaceTheOneThatTheRestoreSkipped) {
  const wire::Lease lease = reach_epoch();
  restore_backup();
  add_members_of(lease);
  send_claim(lease);
  finish_restore();
  api::HolderReport report{make_clean_report(lease, 1), state.get_revision()};
  const auto stripes = std::exchange(report.report.stripes, {});
  execute_plan([&](const Context& context) { return plan_reports(context, {&report, 1}); });
  ASSERT_FALSE(get_stripe().is_clean);
  report.report.stripes = stripes;
  execute_plan([&](const Context& context) { return plan_reports(context, {&report, 1}); });
  EXPECT_TRUE(get_stripe().is_clean);
}

// A drain waits for no node, so only the controller's own log has it.
TEST_F(RestoreTest, LogThatLacksAChangeOfTheLastHeartbeatIntervalIsReported) {
  copy_effect_log();
  for (api::Heartbeat& node : nodes) node.effect_revision = state.get_revision();
  set_node_state(0, api::NodeState::kDraining);
  const Revision drain_revision = state.get_revision();
  restore_backup();
  advance_time(1s);
  ASSERT_EQ(state.get_node("node-0").record.state, api::NodeState::kActive);
  EXPECT_ERROR(check_log_end(state), kConflict, "controller \"controller-0\" has not started");
  report_log_end("controller-0", {drain_revision});
  EXPECT_ERROR(check_log_end(state), kConflict, "controller \"controller-0\" knows of a change");
  execute_plan(plan_restore_confirmation);
  EXPECT_FALSE(state.get_restore().complete_revision);
}

TEST_F(RestoreTest, OtherControllerDoesNotReplaceAListedOneButCanExposeItsLogs) {
  copy_effect_log();
  const Revision end_revision = state.get_revision();
  restore_backup();
  report_log_end("controller-1", {end_revision});
  EXPECT_FALSE(has_all_log_ends(state));
  report_log_end("controller-0", {end_revision});
  check_log_end(state);
  report_log_end("controller-2", {get_successor(end_revision)});
  EXPECT_ERROR(check_log_end(state), kConflict, "controller \"controller-2\" knows of a change");
}

TEST_F(RestoreTest, RequestLogsOfUnlistedControllersMustAllHaveBeenRead) {
  restore_backup([](RestoreRecord& restore) {
    restore.controller_logs.emplace_back();
    restore.request_log_end_times_us = {100};
  });
  EXPECT_ERROR(check_log_end(state), kConflict, "no controller has its own logs");
  report_log_end("controller-0", {.request_time_us = 100});
  check_log_end(state);
  report_log_end("controller-1", {.request_time_us = 90});
  EXPECT_ERROR(check_log_end(state), kConflict, "controller \"controller-1\" has an audit log");
}

TEST_F(RestoreTest, RollbackFromARequestLogIsReportedIfNoNodeHasItsMembers) {
  VolumeRecord volume = state.get_volume("a");
  volume.lineage = LineageRecord{.lineage_id = VolumeId{1}};
  for (Member& member : volume.stripes[0].members) member = make_missing_member(member.member_id);
  commit_transaction({state.make_write(volume)});
  take_backup();
  const auto use_request_logs = [](RestoreRecord& restore) {
    restore.request_log_end_times_us = {100};
  };
  restore_backup(use_request_logs);
  advance_time(1s);
  EXPECT_ERROR(check_replayed_rollbacks(state), kConflict, "repeat that rollback");
  restore_backup(use_request_logs);
  add_member(0, kReplica, 1, 10);
  advance_time(1s);
  check_replayed_rollbacks(state);
}

TEST_F(RestoreTest, PendingResizeIsNotGranted) {
  const wire::Lease lease = reach_epoch();
  VolumeRecord pending = state.get_volume("a");
  const std::uint64_t granted_bytes = pending.size_bytes;
  pending.interim_allocation = pending.get_granted_allocation();
  pending.size_bytes = 2 * granted_bytes;
  commit_transaction({state.make_write(pending)});
  take_backup();
  copy_effect_log();
  restore_backup();
  add_members_of(lease);
  finish_restore();
  ASSERT_EQ(state.get_volume("a").provenance, Provenance::kVerified);
  EXPECT_EQ(state.get_volume("a").get_granted_allocation().size_bytes, granted_bytes);
  run_planner();  // The volume's stores have the space.
  EXPECT_EQ(state.get_volume("a").get_granted_allocation().size_bytes, 2 * granted_bytes);
}

// The volume is attached, and the store of its first replica cannot hold kPendingBytes.
class PendingResizeRestoreTest : public RestoreTest {
 protected:
  static constexpr std::uint64_t kPendingBytes = 600 * kGiB;

  PendingResizeRestoreTest() {
    set_capacity(get_stripe().members[0].store_id, 100 * kGiB);
    take_backup();
    update_volume({.name = "a", .size_bytes = kPendingBytes});
  }

  void set_capacity(StoreId store_id, std::uint64_t capacity_bytes) {
    nodes[get_node_index(store_id)].stores[0].capacity_bytes = capacity_bytes;
    advance_time(1s);
  }

  void update_volume(api::UpdateVolumeRequest request) {
    request.request_id = std::to_string(++request_count_);
    execute_plan([&](const Context& context) { return plan_update(context, request); });
  }

  // The stores report the members that the lost database had.
  void restore_members(const std::function<void(RestoreRecord&)>& edit_restore = {}) {
    const ClusterState lost = state;
    restore_backup(edit_restore);
    const ViewId view_id = get_first_of_epoch<ViewId>(kEpoch);
    for (api::Heartbeat& node : nodes) {
      for (const auto& [member_id, entry] : lost.get_store(node.stores[0].store_id).members) {
        const MemberRecord record = lost.build_member_record(member_id, entry);
        node.inventories[0].entries.push_back(
            {record, {view_id, view_id, Sequence{1}}, Sequence{1}});
      }
    }
  }

  void restore_detached_volume() {
    detach_volume(make_clean_report(lease, 1));
    copy_effect_log();
    restore_members();
    finish_restore();
  }

  std::uint64_t get_granted_bytes(const std::string& name = "a") const {
    return state.get_volume(name).get_granted_allocation().size_bytes;
  }

  void expect_pending_resize() {
    EXPECT_EQ(get_granted_bytes(), original_bytes);
    EXPECT_EQ(state.get_volume("a").size_bytes, kPendingBytes);
  }

  static void accept_incomplete_logs(RestoreRecord& restore) { restore.complete_revision.reset(); }

  const std::uint64_t original_bytes = get_granted_bytes();
  wire::Lease lease = reach_epoch();

 private:
  int request_count_ = 0;
};

TEST_F(PendingResizeRestoreTest, DetachedVolumeGrowsAfterItsMoves) {
  restore_detached_volume();
  run_planner();
  expect_pending_resize();
  EXPECT_TRUE(state.get_volume("a").has_destination());
  repair_until([&] { return get_granted_bytes() == kPendingBytes; });
  expect_bookings_within_capacity();
}

TEST_F(PendingResizeRestoreTest, ResizeWithoutADestinationWaitsForCapacity) {
  restore_detached_volume();
  for (api::Heartbeat& node : nodes) set_capacity(node.stores[0].store_id, 100 * kGiB);
  repair_until([&] { return get_stripe().is_clean; });
  update_volume({.name = "a", .weight = 7});
  run_planner(5s);
  expect_pending_resize();
  for (api::Heartbeat& node : nodes) set_capacity(node.stores[0].store_id, 1000 * kGiB);
  run_planner();
  EXPECT_EQ(get_granted_bytes(), kPendingBytes);
}

TEST_F(PendingResizeRestoreTest, RestoredResizeCanBeCancelled) {
  restore_detached_volume();
  update_volume({.name = "a", .size_bytes = original_bytes});
  EXPECT_FALSE(state.get_volume("a").interim_allocation);
  EXPECT_EQ(get_granted_bytes(), original_bytes);
}

TEST_F(PendingResizeRestoreTest, ClaimWithThePreviousSizeKeepsItPendingWithoutLogs) {
  take_backup();
  restore_members(accept_incomplete_logs);
  send_claim(lease);
  finish_restore();
  send_report(make_clean_report(lease, 2), state.get_revision());
  ASSERT_TRUE(get_stripe().is_clean);
  expect_pending_resize();
}

TEST_F(PendingResizeRestoreTest, ClaimWithTheNewSizeKeepsThatSize) {
  copy_effect_log();
  VolumeRecord granted = state.get_volume("a");
  granted.interim_allocation.reset();
  lease.stripes = build_lease(get_context(), granted).stripes;
  restore_members();
  send_claim(lease);
  finish_restore();
  EXPECT_FALSE(state.get_volume("a").interim_allocation);
  EXPECT_EQ(get_granted_bytes(), kPendingBytes);
}

TEST_F(PendingResizeRestoreTest, HolderWithoutAClaimOrAnEffectLogMayHaveUsedTheNewSize) {
  take_backup();
  restore_members(accept_incomplete_logs);
  finish_restore();
  EXPECT_EQ(get_granted_bytes(), kPendingBytes);
  restore_members([](RestoreRecord& restore) { restore.request_log_end_times_us = {100}; });
  finish_restore();
  EXPECT_EQ(get_granted_bytes(), kPendingBytes);
}

TEST_F(PendingResizeRestoreTest, RecoveredSnapshotHasTheGrantedSize) {
  copy_effect_log();
  restore_members();
  for (api::Heartbeat& node : nodes)
    for (InventoryEntry& entry : node.inventories[0].entries)
      entry.snapshots.push_back({.snapshot_id = SnapshotId{1}, .sequence = Sequence{1}});
  finish_restore();
  EXPECT_EQ(state.get_snapshots(lease.volume_id).at(SnapshotId{1}).size_bytes, original_bytes);
  expect_pending_resize();
}

// Several volumes get copies of the first one's members, and the small store, so all must move.
class SharedStoreResizeRestoreTest : public PendingResizeRestoreTest {
 protected:
  VolumeRecord copy_volume(const std::string& name, std::uint64_t offset) const {
    VolumeRecord volume = state.get_volume("a");
    volume.name = name;
    volume.volume_id = VolumeId{to_integer(volume.volume_id) + offset};
    for (Member& member : volume.stripes[0].members)
      member = {MemberId{to_integer(member.member_id) + offset}, member.store_id};
    return volume;
  }

  // Returns the two stores without a member of "a". Each has room for one replica of kPendingBytes.
  std::vector<StoreId> prepare_spare_stores() {
    for (const std::uint32_t slot : {1, 2})
      set_capacity(get_stripe().members[slot].store_id, 5000 * kGiB);
    std::vector<StoreId> store_ids;
    for (const api::Heartbeat& node : nodes) {
      const StoreId store_id = node.stores[0].store_id;
      if (std::ranges::count(get_stripe().members, store_id, &Member::store_id) == 0)
        store_ids.push_back(store_id);
    }
    // The larger store is the best choice for any volume that sees no other's booking.
    set_capacity(store_ids.at(0), 1100 * kGiB);
    set_capacity(store_ids.at(1), 700 * kGiB);
    detach_volume(make_clean_report(lease, 1));
    return store_ids;
  }
};

TEST_F(SharedStoreResizeRestoreTest, TwoResizesDoNotOverfillOneDestination) {
  prepare_spare_stores();
  commit_transaction({state.make_write(copy_volume("b", 1))});
  take_backup();
  restore_members();
  finish_restore();
  repair_until(
      [&] { return get_granted_bytes("a") + get_granted_bytes("b") == 2 * kPendingBytes; });
  expect_bookings_within_capacity();
}

TEST_F(SharedStoreResizeRestoreTest, ResizeAvoidsAStoreThatAMoveSinceTheBackupHasFilled) {
  const std::vector<StoreId> spare_ids = prepare_spare_stores();
  VolumeRecord other = copy_volume("b", 1);
  other.interim_allocation.reset();
  other.stripes[0].members[0].store_id = spare_ids[1];
  commit_transaction({state.make_write(other)});
  take_backup();
  other.stripes[0].members[0] = {MemberId{77}, spare_ids[0]};
  commit_transaction({state.make_write(other)});
  restore_members();
  finish_restore();
  repair_until([&] { return get_granted_bytes() == kPendingBytes; });
  EXPECT_EQ(std::ranges::count(get_stripe().members, spare_ids[1], &Member::store_id), 1);
  expect_bookings_within_capacity();
}

TEST_F(RestoreTest, PendingReservationIsGrantedOnlyAfterItsMoves) {
  nodes[get_node_index(get_stripe().members[0].store_id)].stores[0].capacity_iops = 5000;
  advance_time(1s);
  const std::uint64_t granted_iops = state.get_volume("a").qos.reservation_iops;
  execute_plan([&](const Context& context) {
    return plan_update(
        context, {.name = "a", .reservation_iops = 8000, .limit_iops = 8000, .request_id = "1"});
  });
  const wire::Lease lease = reach_epoch();
  detach_volume(make_clean_report(lease, 1));
  copy_effect_log();
  restore_backup();
  add_members_of(lease);
  finish_restore();
  run_planner();
  EXPECT_EQ(state.get_volume("a").get_granted_qos().reservation_iops, granted_iops);
  repair_until([&] { return state.get_volume("a").get_granted_qos().reservation_iops == 8000; });
  expect_bookings_within_capacity();
}

TEST_F(RestoreTest, DrainContinuesAndMaintenanceEnds) {
  set_node_state(0, api::NodeState::kDraining);
  set_node_state(1, api::NodeState::kMaintenance);
  take_backup();
  restore_backup();
  EXPECT_EQ(state.get_node("node-0").record.state, api::NodeState::kDraining);
  EXPECT_EQ(state.get_node("node-1").record.state, api::NodeState::kActive);
}

TEST_F(RestoreTest, ClaimTurnsNoInterimReservationIntoAnOverride) {
  VolumeRecord pending = state.get_volume("a");
  pending.interim_allocation = {.size_bytes = pending.size_bytes};
  commit_transaction({state.make_write(pending)});
  const wire::Lease lease = reach_epoch();
  take_backup();
  restore_backup();
  add_members_of(lease);
  send_claim(lease);
  finish_restore();
  run_planner();
  const VolumeRecord& volume = state.get_volume("a");
  EXPECT_EQ(volume.get_granted_qos(), pending.qos);
  EXPECT_FALSE(volume.overrides.reservation_iops);
}

TEST_F(RestoreTest, ClaimedLeaseContinuesAndNoEpochIsIssuedTwice) {
  const wire::Lease lease = reach_epoch();
  const wire::Lease unused_lease =
      attach_volume({.volume_name = "a", .holder = "paused", .is_forced = true});
  restore_backup();
  add_members_of(lease);
  EXPECT_TRUE(send_report(make_clean_report(lease, 1)).needs_claim);
  send_claim(lease);
  finish_restore();

  const wire::StripeGrant grant = send_report(make_clean_report(lease, 1)).grants.at(0);
  EXPECT_EQ(grant.capability.members, lease.stripes[0].capability.members);
  EXPECT_TRUE(send_report(make_clean_report(unused_lease, 1)).is_fenced);
  detach_volume(make_clean_report(lease, 2));
  EXPECT_GT(attach_volume().lease_epoch, unused_lease.lease_epoch);
}

TEST_F(RestoreTest, SwapThatTheLostDatabaseAppliedWithoutAnAnswerIsKept) {
  reach_epoch();
  set_node_state(get_node_index(get_stripe().members[0].store_id), api::NodeState::kDraining);
  run_planner();
  const Member candidate = get_stripe().candidate.value().member;
  const wire::Lease lease = build_lease(get_context(), state.get_volume("a"));
  wire::Lease swapped_lease = lease;
  swapped_lease.stripes[0].capability.members[0] = {candidate.member_id, candidate.store_id};

  restore_backup();
  add_members_of(swapped_lease);
  send_claim(lease, lease.stripes[0].membership_version);
  finish_restore();
  EXPECT_EQ(get_stripe().members[0], candidate);
}

TEST_F(RestoreTest, HolderThatIsStillAttachingIsFencedBeforeARestartedStoreServes) {
  wire::Lease lease = reach_epoch();
  lease.is_takeover = true;
  restore_backup();
  send_claim(lease);
  EXPECT_TRUE(send_report(make_clean_report(lease, 1)).is_fenced);
  const api::StoreDirective directive = send_heartbeat(0).stores[0];
  nodes[0].stores[0].generation = directive.next_generation;
  EXPECT_FALSE(send_heartbeat(0).stores[0].may_start_serving);
  finish_restore();
  EXPECT_TRUE(send_heartbeat(0).stores[0].may_start_serving);
}

TEST_F(RestoreTest, AlteredOrSupersededClaimIsRefused) {
  const wire::Lease superseded_lease = attach_volume();
  wire::Lease lease = reach_epoch();
  restore_backup();
  add_members_of(lease);
  ++lease.stripes[0].capability.qos.limit_iops;
  EXPECT_THAT(send_claim(lease).claim_error, testing::HasSubstr("did not sign"));
  EXPECT_EQ(get_status().restore.claimed_volume_count, 0);
  send_claim(superseded_lease);
  finish_restore();
  EXPECT_TRUE(send_report(make_clean_report(superseded_lease, 1)).is_fenced);
}

TEST_F(RestoreTest, ClaimRecoversOnlyAVolumeThatIsNewerThanTheBackup) {
  const wire::Lease former_lease = attach_volume();
  detach_volume(make_clean_report(reach_epoch(), 1));
  execute_plan(
      [&](const Context& context) { return plan_delete(context, former_lease.volume_id); });
  take_backup();
  create_small_volume("b");
  const wire::Lease new_lease = attach_volume("b");

  restore_backup();
  send_claim(former_lease);
  send_claim(new_lease);
  finish_restore();
  EXPECT_EQ(state.find_volume(former_lease.volume_id), nullptr);
  EXPECT_TRUE(send_report(make_clean_report(former_lease, 1)).is_fenced);
  EXPECT_NE(state.find_volume(new_lease.volume_id), nullptr);
}

TEST_F(RestoreTest, InvalidClaimsDoNotBlockTheOthersOfTheirBatch) {
  std::vector<api::HolderReport> reports;
  for (const std::string name : {"altered", "long-name", "valid"}) {
    create_small_volume(name);
    const wire::Lease lease = attach_volume(name);
    reports.push_back({.report = make_clean_report(lease, 1), .claim = lease});
  }
  ++reports[0].claim->stripes[0].capability.qos.limit_iops;
  reports[1].claim->volume_name = std::string(200, 'a') + "@" + std::string(200, 'b');
  restore_backup();
  execute_plan([&](const Context& context) { return plan_reports(context, reports); });
  EXPECT_EQ(state.find_volume(reports[0].report.volume_id), nullptr);
  EXPECT_NE(state.find_volume(reports[1].report.volume_id), nullptr);
  EXPECT_NE(state.find_volume("valid"), nullptr);
}

// The holder may write to any two of its members after their inventories.
TEST_F(RestoreTest, FormerMemberIsNotChosenOverThoseOfAHolderThatWasAttaching) {
  wire::Lease lease = reach_epoch();
  lease.is_takeover = true;
  const std::vector<std::size_t> claimed_nodes = list_member_nodes();
  restore_backup();
  add_members_of(lease);
  for (std::size_t node_index = 0; node_index < nodes.size(); ++node_index)
    if (std::ranges::count(claimed_nodes, node_index) == 0) add_member(node_index, kWitness, 2, 1);
  send_claim(lease);
  finish_restore();
  EXPECT_THAT(list_member_nodes(), testing::UnorderedElementsAreArray(claimed_nodes));
}

TEST_F(RestoreTest, SnapshotsComeFromTheNewestMembersAndNoIdIsIssuedTwice) {
  restore_backup();
  const auto add_snapshot = [&](std::size_t node_index, std::uint32_t number) {
    nodes[node_index].inventories[0].entries[0].snapshots.push_back(
        {.snapshot_id = SnapshotId{number}, .sequence = Sequence{number}});
  };
  add_member(0, kReplica, 3, 20);
  add_member(1, kWitness, 3, 20);
  add_member(2, kReplica, 1, 10);
  add_snapshot(2, 5);  // The others have deleted it.
  add_snapshot(0, 15);
  add_snapshot(1, 21);
  add_snapshot(2, 22);  // It is in the tail of an older view,
  add_snapshot(1, 23);  // and this one in only one of the current tails.
  nodes[0].inventories[0].entries[0].last_sequence = Sequence{21};
  nodes[1].inventories[0].entries[0].last_sequence = Sequence{23};
  finish_restore();
  const VolumeRecord& volume = state.get_volume("a");
  EXPECT_THAT(volume.snapshot_ids, testing::ElementsAre(SnapshotId{15}, SnapshotId{21}));
  EXPECT_EQ(state.get_snapshots(volume.volume_id).at(SnapshotId{21}).name, "restored-21");
  EXPECT_GT(volume.last_snapshot_id, SnapshotId{1000});
}

TEST_F(RestoreTest, ClaimOfAReaderDeletesItsMembersWithoutLogs) {
  const wire::Lease lease = reach_epoch();
  // Returns the claim of a volume that the backup lacks, and adds one member of it.
  const auto add_read_only_lease = [&](std::size_t node_index, bool is_authentic) {
    wire::Lease reader = lease;
    wire::StripeGrant& grant = reader.stripes[0];
    grant.capability.volume_id = reader.volume_id = VolumeId{node_index + 1};
    grant.capability.is_read_only = is_authentic;
    grant.signature = wire::sign_capability(get_context().cluster_secret, grant.capability);
    grant.capability.is_read_only = true;
    add_member(node_index, kReplica, 1, 1);
    nodes[node_index].inventories[0].entries.back().record.volume_id = reader.volume_id;
    return reader;
  };
  restore_backup();
  add_members_of(lease);
  const wire::Lease reader = add_read_only_lease(0, /*is_authentic=*/true);
  const wire::Lease forged_reader = add_read_only_lease(1, /*is_authentic=*/false);
  EXPECT_EQ(send_claim(reader).claim_error, "");
  EXPECT_NE(send_claim(forged_reader).claim_error, "");
  finish_restore();

  EXPECT_THAT(state.get_orphans().list_volume_records(reader.volume_id), testing::IsEmpty());
  EXPECT_EQ(state.get_orphans().list_volume_records(forged_reader.volume_id).size(), 1);
  EXPECT_TRUE(send_claim(reader).is_fenced);
  EXPECT_THAT(state.get_logged_volumes(), testing::IsEmpty());
}

// An earlier restore has given the holder an id of which no member has a snapshot.
TEST_F(RestoreTest, NextSnapshotIdIsAboveTheOneThatTheHolderKnows) {
  wire::Lease lease = reach_epoch();
  lease.stripes[0].last_snapshot_id = SnapshotId{100'000};
  restore_backup();
  add_members_of(lease);
  send_claim(lease);
  finish_restore();
  EXPECT_GT(state.get_volume("a").last_snapshot_id, SnapshotId{100'000});
}

TEST_F(RestoreTest, EmptyDatabaseFencesNoHolder) {
  const wire::Lease lease = attach_volume();
  state = {};
  state.finish_snapshot(kBaseRevision, now);
  EXPECT_FALSE(send_report(make_clean_report(lease, 1)).is_fenced);

  add_nodes(1);
  EXPECT_FALSE(send_report(make_clean_report(lease, 1)).is_fenced);
  EXPECT_ERROR(attach_volume({.volume_name = "a",
                              .holder = "host",
                              .expected_lease_epoch = lease.lease_epoch,
                              .expected_volume_id = lease.volume_id}),
               kUnavailable, "keel controller restore");
}

}  // namespace
}  // namespace keel::controller
