#include "control_plane/controller/logic/restore/effect_replay.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

  const VolumeRecord volume{.name = "a", .volume_id = kVolumeId, .size_bytes = 1 << 20};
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
