#include "control_plane/controller/backup/audit_replay.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "common/config/files.h"
#include "control_plane/api/protocol.h"
#include "control_plane/controller/backup/effect_log.h"
#include "control_plane/controller/logic/volumes/rollback.h"
#include "control_plane/controller/server/audit_log.h"
#include "support/temporary_directory.h"

namespace keel::controller {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint64_t kMiB = 1 << 20;
constexpr Revision kBackupRevision{100};
constexpr std::int64_t kBackupSeconds = 10'000;

// The backup has the volume "a", with a volume_id of 1.
class AuditReplayTest : public testing::Test {
 protected:
  AuditReplayTest() {
    config::write_private_file(path, "");
    volume.stripes.emplace_back().members.assign(3, {MemberId{1}, StoreId{1}});
    take_backup();
  }

  void take_backup() { backup[get_record_key(volume)] = volume; }

  void start_log(EffectLog& log, std::uint64_t revision, const RestoreRecord& restore = {}) {
    EffectTracker tracker;
    tracker.load_record(std::string{kRestoreKey}, Revision{revision}, restore);
    tracker.load_record(get_record_key(volume), Revision{revision}, volume);
    tracker.load_record(std::string{kIdentityKey}, Revision{1}, IdentityRecord{database_id});
    tracker.finish_snapshot(Revision{revision});
    log.replace_state(std::move(tracker));
  }

  void commit_volume(EffectLog& log, std::uint64_t revision) {
    log.record_writes(Revision{revision}, {{.key = get_record_key(volume), .record = volume}});
    log.wait_until_durable();
  }

  void commit_rollback(EffectLog& log, std::uint64_t revision, VolumeId successor_id) {
    VolumeRecord predecessor = volume;
    volume = split_lineage(predecessor, successor_id, "id");
    volume.stripes = predecessor.stripes;
    log.record_writes(Revision{revision},
                      {{.key = get_record_key(predecessor), .record = predecessor},
                       {.key = get_record_key(volume), .record = volume}});
  }

  // Appends a line as a release without an effect log did, `seconds` after the backup.
  void add_request(std::int64_t seconds, const char* request_path, const Json& body, int status,
                   std::uint64_t object_id) {
    const Json line{{"time", absl::FormatTime(absl::FromUnixSeconds(kBackupSeconds + seconds))},
                    {"token", {{"name", "admin"}}},
                    {"path", request_path},
                    {"body", body},
                    {"object", api::format_volume_id(VolumeId{object_id})},
                    {"status", status}};
    config::append_to_file(path, line.dump() + "\n");
  }

  void add_resize(const char* request_id, std::uint64_t size_bytes, int status = 200) {
    add_request(1, api::kUpdatePath,
                {{"name", "a"}, {"size_bytes", size_bytes}, {"request_id", request_id}}, status, 1);
  }

  void add_rollback(std::int64_t seconds, std::uint64_t volume_id, std::uint64_t successor_id) {
    add_request(seconds, api::kRollbackPath,
                {{"volume_id", api::format_volume_id(VolumeId{volume_id})},
                 {"snapshot_volume_id", api::format_volume_id(VolumeId{1})},
                 {"snapshot_id", 1}},
                successor_id == 0 ? 503 : 200, successor_id);
  }

  // Returns the record of "a", and sets `problems`.
  VolumeRecord restore_volume(Revision backup_revision = kBackupRevision) {
    RestoredRecords records{backup, backup_revision};
    problems = replay_audit_logs({&path, 1}, absl::FromUnixSeconds(kBackupSeconds), keys, records)
                   .problems;
    return std::get<VolumeRecord>(std::move(records).finish_records(keys).at("volumes/default\ta"));
  }

  test::TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "audit.log";
  const security::ClusterKeys keys{{"key"}};
  VolumeRecord volume{.name = "a",
                      .volume_id = VolumeId{1},
                      .size_bytes = kMiB,
                      .volume_key = keys.wrap_key({}, keys.get_newest_id())};
  Records backup;
  std::string database_id;  // That of the next start_log.
  std::vector<std::string> problems;
};

TEST_F(AuditReplayTest, CancelledIncreaseIsUndoneAlsoIfTheBackupHasIt) {
  volume.size_bytes = 9 * kMiB;
  volume.interim_allocation = {kMiB};
  take_backup();
  {
    EffectLog log{path};
    start_log(log, 50);
    volume.size_bytes = kMiB;
    volume.interim_allocation.reset();
    commit_volume(log, 101);
  }
  EXPECT_EQ(restore_volume().size_bytes, kMiB);
  EXPECT_THAT(problems, IsEmpty());
}

TEST_F(AuditReplayTest, DrainsAndActivationsAreReplayed) {
  NodeRecord node{.name = "n", .state = api::NodeState::kDraining, .stores = {{{StoreId{1}}}}};
  backup["nodes/n"] = node;
  {
    EffectLog log{path};
    start_log(log, 50);
    log.record_writes(Revision{60}, {{.key = "nodes/n", .record = node}});
    node.state = api::NodeState::kActive;
    node.stores[0].is_draining = true;
    log.record_writes(Revision{101}, {{.key = "nodes/n", .record = node}});
    log.wait_until_durable();
  }
  RestoredRecords records{backup, kBackupRevision};
  replay_audit_logs({&path, 1}, absl::FromUnixSeconds(kBackupSeconds), keys, records);
  const auto restored = std::get<NodeRecord>(std::move(records).finish_records(keys).at("nodes/n"));
  EXPECT_EQ(restored.state, api::NodeState::kActive);
  EXPECT_TRUE(restored.stores.at(0).is_draining);
}

TEST_F(AuditReplayTest, AssignmentsOfAVolumeThatTheBackupLacksAreKeptForItsClaim) {
  {
    EffectLog log{path};
    start_log(log, 50);
    volume.lease.epoch = LeaseEpoch{1};
    volume.host_names = {"first", "second"};
    commit_volume(log, 101);
  }
  RestoredRecords records{{}, kBackupRevision};
  replay_audit_logs({&path, 1}, absl::FromUnixSeconds(kBackupSeconds), keys, records);
  const Record record =
      std::move(records).finish_records(keys).at(get_logged_volume_key(volume.volume_id));
  EXPECT_EQ(std::get<LoggedVolumeRecord>(record).host_names, volume.host_names);
}

TEST_F(AuditReplayTest, OnlyAChangeRaisesTheConfirmedRevision) {
  EffectLog log{path};
  start_log(log, 50);
  commit_volume(log, 101);
  EXPECT_EQ(log.get_confirmed_revision(), Revision{});
  volume.size_bytes += kMiB;
  commit_volume(log, 102);
  start_log(log, 103);
  commit_volume(log, 104);
  EXPECT_EQ(log.get_confirmed_revision(), Revision{102});
}

TEST_F(AuditReplayTest, RotationOfTheEffectLogLosesNoEffect) {
  {
    EffectLog log{path, /*file_bytes_max=*/1};
    start_log(log, 50);
    commit_rollback(log, 101, VolumeId{2});
    for (std::uint64_t revision = 102; revision < 130; ++revision) {
      volume.size_bytes += kMiB;
      commit_volume(log, revision);
    }
  }
  ASSERT_TRUE(remove(get_effect_log_path(path, /*is_rotated=*/true)));
  const VolumeRecord restored = restore_volume();
  EXPECT_EQ(restored.volume_id, VolumeId{2});
  EXPECT_EQ(restored.size_bytes, volume.size_bytes);
  EXPECT_THAT(problems, IsEmpty());
}

TEST_F(AuditReplayTest, StateAfterTheRestoreOfAnOlderBackupDoesNotReplaceANewerBackup) {
  volume.host_names = {"former"};
  {
    EffectLog log{path};
    start_log(log, 1001, {.base_revision = Revision{1000}, .backup_revision = Revision{50}});
  }
  EXPECT_THAT(restore_volume().host_names, IsEmpty());
  EXPECT_THAT(restore_volume(Revision{50}).host_names, ElementsAre("former"));
}

TEST_F(AuditReplayTest, DetachOfAVolumeThatWasThenRolledBackAndDeletedIsKept) {
  volume.lease = {.epoch = LeaseEpoch{1},
                  .holder_kind = HolderKind::kClient,
                  .holder = "host",
                  .attach_epoch = LeaseEpoch{1}};
  take_backup();
  {
    EffectLog log{path};
    start_log(log, 50);
    volume.lease.holder_kind = HolderKind::kNone;
    volume.lease.has_attachment_ended = true;
    commit_volume(log, 101);
    VolumeRecord predecessor = volume;
    commit_rollback(log, 102, VolumeId{2});
    predecessor.name = format_predecessor_name(predecessor.volume_id);
    log.record_writes(Revision{103},
                      {{.key = get_record_key(predecessor)}, {.key = get_record_key(volume)}});
  }
  EXPECT_EQ(restore_volume().lease.get_attachment_holder(), "");
  EXPECT_THAT(problems, IsEmpty());
}

TEST_F(AuditReplayTest, RollbackThatAnEarlierRestoreHasUndoneIsReported) {
  {
    EffectLog log{path};
    start_log(log, 50);
    const VolumeRecord original = volume;
    commit_rollback(log, 101, VolumeId{2});
    volume = original;
    start_log(log, 1001, {.base_revision = Revision{1000}, .backup_revision = kBackupRevision});
  }
  EXPECT_EQ(restore_volume().volume_id, VolumeId{1});
  EXPECT_THAT(problems, ElementsAre(HasSubstr("has undone a rollback")));
}

TEST_F(AuditReplayTest, RollbackIsKeptWithoutTheKeyOfALaterRotation) {
  {
    EffectLog log{path};
    start_log(log, 50);
    const security::ClusterKeys later_keys{{"later"}};
    volume.volume_key = later_keys.wrap_key({}, later_keys.get_newest_id());
    log.record_writes(Revision{101}, {{.record = ClusterKeyRecord{later_keys.get_newest_id()}}});
    commit_rollback(log, 102, VolumeId{2});
  }
  EXPECT_EQ(restore_volume().volume_id, VolumeId{2});
  EXPECT_THAT(problems, ElementsAre(HasSubstr("cluster_keys_file lacks")));
}

// An earlier release has created one of the two databases, or neither.
TEST_F(AuditReplayTest, EffectsOfAnotherDatabaseAreSkipped) {
  const VolumeRecord original = volume;
  for (const auto& [other_id, own_id] : {std::pair{"", "own"}, {"other", "own"}, {"other", ""}}) {
    remove(get_effect_log_path(path));
    backup[std::string{kIdentityKey}] = IdentityRecord{own_id};
    EffectLog log{path};
    database_id = other_id;
    volume = original;
    start_log(log, 50);
    commit_rollback(log, 500, VolumeId{2});
    log.wait_until_durable();
    EXPECT_EQ(restore_volume().volume_id, VolumeId{1});
    EXPECT_THAT(problems, ElementsAre(HasSubstr("database_id")));

    database_id = own_id;
    volume = original;
    start_log(log, 50);
    volume.size_bytes += kMiB;
    commit_volume(log, 101);
    EXPECT_EQ(restore_volume().volume_id, VolumeId{1});
    EXPECT_EQ(restore_volume().size_bytes, volume.size_bytes);
    EXPECT_THAT(problems, IsEmpty());
  }
}

TEST_F(AuditReplayTest, OnlyLaterRevocationsOfAnotherDatabaseAreReplayed) {
  backup[std::string{kIdentityKey}] = IdentityRecord{"own"};
  const auto add_revocation = [&](std::int64_t seconds, const char* secret) {
    const TokenRecord token{.info = {.sha256 = security::compute_sha256(secret)}};
    add_request(seconds, api::kRevokePath, {{"sha256", security::format_hex(token.info.sha256)}},
                200, 0);
    return get_record_key(token);
  };
  const std::string earlier_key = add_revocation(-1000, "earlier");
  const std::string later_key = add_revocation(1000, "later");
  add_resize("1", 9 * kMiB);
  EXPECT_EQ(restore_volume().size_bytes, kMiB);
  RestoredRecords records{backup, kBackupRevision};
  replay_audit_logs({&path, 1}, absl::FromUnixSeconds(kBackupSeconds), keys, records);
  const Records restored = std::move(records).finish_records(keys);
  EXPECT_FALSE(restored.contains(earlier_key));
  EXPECT_TRUE(std::get<TokenRecord>(restored.at(later_key)).is_revoked);
}

TEST_F(AuditReplayTest, RequestsThatTimedOutLongBeforeTheBackupAreIgnored) {
  add_request(-1000, api::kUpdatePath, {{"name", "a"}, {"size_bytes", 9 * kMiB}}, 503, 1);
  add_rollback(-1000, 1, 0);
  EXPECT_EQ(restore_volume().size_bytes, kMiB);
  EXPECT_THAT(problems, IsEmpty());
}

TEST_F(AuditReplayTest, RequestThatCancelledAnIncreaseCounts) {
  add_resize("1", 9 * kMiB);
  add_resize("2", 2 * kMiB);
  EXPECT_EQ(restore_volume().size_bytes, 2 * kMiB);
  EXPECT_THAT(problems, IsEmpty());
}

TEST_F(AuditReplayTest, ReleaseRequestIsReportedUnlessTheHostIsThenUnassigned) {
  add_request(1, api::kHostReleasePath, {{"name", "host"}}, 200, 0);
  add_request(2, api::kAttachPath, {{"volume_name", "a"}, {"holder", "agent@host/1"}}, 200, 0);
  add_request(3, api::kHostReleasePath, {{"name", "other"}}, 200, 0);
  restore_volume();
  EXPECT_THAT(problems, IsEmpty());
  add_request(4, api::kHostReleasePath, {{"name", "host"}}, 200, 0);
  restore_volume();
  EXPECT_THAT(problems, ElementsAre(HasSubstr("release of host \"host\"")));
  add_request(5, api::kUnassignPath,
              {{"volume_id", api::format_volume_id(VolumeId{1})}, {"host_name", "host"}}, 200, 1);
  restore_volume();
  EXPECT_THAT(problems, IsEmpty());
}

TEST_F(AuditReplayTest, OwnLogEndsWithItsLastChangeOrElseWithItsLastRequest) {
  EXPECT_FALSE(read_log_end(path, ""));
  add_resize("1", 2 * kMiB);
  EXPECT_EQ(read_log_end(path, "").value().request_time_us, (kBackupSeconds + 1) * 1'000'000);
  {
    EffectLog log{path};
    start_log(log, 100);
    volume.size_bytes = 3 * kMiB;
    commit_volume(log, 101);
    start_log(log, 200);
  }
  const LogEnd end = read_log_end(path, "").value();
  EXPECT_EQ(end.revision, Revision{101});
  EXPECT_FALSE(end.request_time_us);
  EXPECT_FALSE(read_log_end(path, "other"));
}

TEST_F(AuditReplayTest, AddedControllersAndStoresAreLoggedAtOnce) {
  {
    EffectLog log{path};
    start_log(log, 100);
    log.set_controller("first", /*exists=*/true);
    log.set_controller("second", /*exists=*/true);
    log.record_writes(Revision{101}, {});
    log.set_controller("first", /*exists=*/false);
    log.record_writes(Revision{102}, {});
    const NodeRecord node{.name = "node", .stores = {{.heartbeat = {.store_id = StoreId{9}}}}};
    log.record_writes(Revision{103}, {{.key = "nodes/node", .record = node}});
  }
  RestoredRecords records{backup, kBackupRevision};
  records.set_controllers({"first"}, kBackupRevision);
  replay_audit_logs({&path, 1}, absl::FromUnixSeconds(kBackupSeconds), keys, records);
  const RestoreRecord restore = records.make_restore_record();
  EXPECT_THAT(restore.controller_logs,
              ElementsAre(testing::Field(&ControllerLog::controller_name, "second")));
  EXPECT_THAT(restore.added_store_ids, ElementsAre(StoreId{9}));
}

TEST_F(AuditReplayTest, RequestsThatTimedOutAreReportedAndNotApplied) {
  add_resize("1", 9 * kMiB, 503);
  add_rollback(2, 1, 0);
  EXPECT_EQ(restore_volume().size_bytes, kMiB);
  EXPECT_THAT(problems, ElementsAre(HasSubstr("a rollback"), HasSubstr("a resize")));

  add_resize("1", 9 * kMiB);
  add_rollback(3, 1, 2);
  EXPECT_EQ(restore_volume().size_bytes, 9 * kMiB);
  EXPECT_THAT(problems, IsEmpty());
}

TEST_F(AuditReplayTest, RollbackRequestsFollowTheirIdentifiersAndNotTheClocks) {
  VolumeRecord predecessor = volume;
  volume = split_lineage(predecessor, VolumeId{4}, "id");
  volume.stripes = predecessor.stripes;
  backup[get_record_key(predecessor)] = predecessor;
  take_backup();
  for (const std::uint64_t volume_id : {1, 2, 3}) add_rollback(-1, volume_id, volume_id + 1);
  EXPECT_EQ(restore_volume().volume_id, VolumeId{4});
  add_rollback(1, 5, 6);
  add_rollback(2, 4, 5);
  EXPECT_EQ(restore_volume().volume_id, VolumeId{6});
}

TEST_F(AuditReplayTest, RequestsFromBeforeAnEarlierRestoreAreIgnored) {
  backup[std::string{kRestoreKey}] = RestoreRecord{Revision{(kBackupSeconds - 5) * 1'000'000}};
  add_rollback(-10, 1, 2);
  EXPECT_EQ(restore_volume().volume_id, VolumeId{1});
}

TEST_F(AuditReplayTest, LogsThatAreEmptyOrRotatedPastTheBackupAreReported) {
  restore_volume();
  EXPECT_THAT(problems, ElementsAre(HasSubstr("empty")));
  path.replace_filename("audit.9.log");
  config::write_private_file(path, "");
  add_resize("1", 2 * kMiB);
  restore_volume();
  EXPECT_THAT(problems, ElementsAre(HasSubstr("rotated")));
}

TEST_F(AuditReplayTest, FailedRequestsOfATenantBarelyGrowTheAuditLog) {
  AuditLog log{path};
  const api::TokenInfo token{.tenant = "acme"};
  const std::string body(8000, '\x01');
  const Query query;
  for (int index = 0; index < 100; ++index)
    log.record_event({.token = &token, .query = query, .body = body, .status = 400}, TimePoint{1h});
  log.record_event({.token = &token, .path = "/last", .query = query, .status = 200},
                   TimePoint{1h});
  const std::string text = config::read_text_file(path);
  EXPECT_LT(text.size(), 2 * kMiB);
  EXPECT_THAT(text, HasSubstr("/last"));
  EXPECT_EQ(std::ranges::count(
                text + config::read_text_file(directory.get_path() / "audit.overflow.log"), '\n'),
            101);
}

}  // namespace
}  // namespace keel::controller
