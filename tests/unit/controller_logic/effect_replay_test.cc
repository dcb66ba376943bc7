#include "control_plane/controller/logic/restore/effect_replay.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/controller/logic/restore/logged_volumes.h"
#include "control_plane/controller/logic/volumes/rollback.h"

namespace keel::controller {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr VolumeId kVolumeId{1};
constexpr Revision kOlderBackupRevision{50};
constexpr Revision kBackupRevision{100};

// A backup is restored after an older one. Between the two restores, the volume has grown.
class SecondRestoreTest : public testing::Test {
 protected:
  // The log has the first restore's checkpoint, the resize, and the checkpoint of a rotation.
  void write_log(std::optional<Revision> complete_revision) {
    RestoreRecord restore{Revision{1000}, api::RestorePhase::kVerifying, kOlderBackupRevision,
                          complete_revision};
    EffectTracker tracker;
    tracker.load_record(std::string{kRestoreKey}, Revision{1001}, restore);
    tracker.load_record(get_record_key(volume), Revision{1001}, volume);
    tracker.finish_snapshot(Revision{1001});
    restore.phase = api::RestorePhase::kFinished;
    log.push_back(tracker.apply_writes(Revision{1002}, {{.record = restore}}).value());
    VolumeRecord resized = volume;
    resized.size_bytes *= 2;
    log.push_back(
        tracker.apply_writes(Revision{1003}, {{.key = get_record_key(resized), .record = resized}})
            .value());
    ASSERT_FALSE(tracker.apply_writes(Revision{1004}, {}));
    log.push_back(tracker.make_checkpoint().value());
  }

  // Returns the volume's size_bytes, and sets `problems`.
  std::uint64_t replay_log() {
    RestoredRecords records{{{get_record_key(volume), volume}}, kBackupRevision};
    problems = replay_effects(log, records).problems;
    return records.get_volumes().at(kVolumeId).size_bytes;
  }

  const VolumeRecord volume{.name = "a",
                            .volume_id = kVolumeId,
                            .size_bytes = 1 << 20,
                            .stripes = {make_stripe(kTwoCopies)}};
  std::vector<Effects> log;
  std::vector<std::string> problems;
};

TEST_F(SecondRestoreTest, RotatedLinesAreReportedWhateverLogsTheFirstRestoreHad) {
  for (const auto complete_revision : {std::optional{Revision{90}}, std::optional<Revision>{}}) {
    log.clear();
    write_log(complete_revision);
    EXPECT_EQ(replay_log(), 2 * volume.size_bytes);
    EXPECT_THAT(problems, IsEmpty());
    log = {log.back()};
    EXPECT_EQ(replay_log(), volume.size_bytes);
    EXPECT_THAT(problems, ElementsAre(HasSubstr("no effect log covers")));
  }
}

TEST_F(SecondRestoreTest, MissingLinesFromBeforeTheFirstRestoreAreReported) {
  write_log(Revision{120});
  replay_log();
  EXPECT_THAT(problems, ElementsAre(HasSubstr("revisions 101 to 120")));
  log.push_back({.previous_revision = kOlderBackupRevision, .revision = Revision{120}});
  replay_log();
  EXPECT_THAT(problems, IsEmpty());
}

// The first restore had no logs, so the volume was current again, and may have been written.
TEST_F(SecondRestoreTest, RollbackInTheBackupThatTheFirstRestoreHasUndoneIsReported) {
  write_log(std::nullopt);
  VolumeRecord predecessor = volume;
  const VolumeRecord successor = split_lineage(predecessor, VolumeId{2}, "request");
  for (const bool has_predecessor : {true, false}) {
    Records backup{{get_record_key(successor), successor}};
    if (has_predecessor) backup[get_record_key(predecessor)] = predecessor;
    RestoredRecords records{backup, kBackupRevision};
    EXPECT_THAT(replay_effects(log, records).problems,
                ElementsAre(HasSubstr("has undone a rollback")));
    // Nothing has changed the volume since the first restore.
    RestoredRecords unchanged_records{backup, kBackupRevision};
    EXPECT_THAT(replay_effects({log.front()}, unchanged_records).problems, IsEmpty());
  }
}

TEST_F(SecondRestoreTest, PredecessorThatAClaimHasBroughtBackIsNotCurrent) {
  VolumeRecord claimed = volume;
  VolumeRecord successor = split_lineage(claimed, VolumeId{2}, "request");
  successor.stripes = claimed.stripes;
  claimed.name = "restored-1";
  claimed.lineage.reset();
  RestoredRecords records{
      {{get_record_key(successor), successor}, {get_record_key(claimed), claimed}},
      kBackupRevision};
  EXPECT_EQ(records.find_current_volume(kVolumeId, volume.tenant)->volume_id, successor.volume_id);

  // Only the logs have both, and the claimed one has the later effect.
  log = {{.revision = Revision{102},
          .volumes = {{.state = make_logged_volume(successor, Revision{101}),
                       .record = std::make_shared<VolumeRecord>(successor)},
                      {.state = make_logged_volume(claimed, Revision{102})}}}};
  RestoredRecords earlier_records{{}, kBackupRevision};
  replay_effects(log, earlier_records);
  EXPECT_TRUE(earlier_records.get_volumes().contains(successor.volume_id));
}

TEST(RestoredRecordsTest, NodesKeepTheSnapshotsOfAnAddedVolume) {
  RestoredRecords records{{}, kBackupRevision};
  records.add_volume({.volume_id = kVolumeId,
                      .last_snapshot_id = SnapshotId{4},
                      .snapshot_ids = {SnapshotId{2}, SnapshotId{4}}},
                     get_successor(kBackupRevision));
  const VolumeRecord& volume = records.get_volumes().at(kVolumeId);
  EXPECT_THAT(volume.snapshot_ids, IsEmpty());
  EXPECT_EQ(volume.last_snapshot_id, SnapshotId{1});
}

TEST(RestoredRecordsTest, AddedVolumeReplacesNoneWithItsRestoredName) {
  const security::ClusterKeys keys{std::vector<std::string>{"key"}};
  const auto make_volume = [&](const std::string& name, VolumeId volume_id) {
    return VolumeRecord{.name = name,
                        .volume_id = volume_id,
                        .volume_key = keys.wrap_key({}, keys.get_newest_id())};
  };
  const VolumeRecord first = make_volume("a", VolumeId{2});
  const VolumeRecord second = make_volume("restored-0000000000000001", VolumeId{3});
  RestoredRecords records{{{get_record_key(first), first}, {get_record_key(second), second}},
                          kBackupRevision};
  records.add_volume(make_volume("a", kVolumeId), get_successor(kBackupRevision));
  const Records restored = std::move(records).finish_records(keys);
  EXPECT_EQ(std::get<VolumeRecord>(restored.at(get_record_key(second))).volume_id, VolumeId{3});
  EXPECT_TRUE(restored.contains(get_record_key(second) + "-2"));
}

// The later backup lacks the volume, because it was deleted before that backup.
TEST_F(SecondRestoreTest, CheckpointRevivesNoVolumeThatTheLaterBackupLacks) {
  write_log(Revision{90});
  log = {log.front()};
  log[0].volumes.at(0).record = std::make_shared<VolumeRecord>(volume);
  RestoredRecords records{{}, kBackupRevision};
  EXPECT_THAT(replay_effects(log, records).problems, IsEmpty());
  EXPECT_TRUE(records.get_volumes().empty());
}

}  // namespace
}  // namespace keel::controller
