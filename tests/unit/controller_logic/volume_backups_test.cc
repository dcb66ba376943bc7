#include "control_plane/controller/logic/restore/restore.h"
#include "control_plane/controller/logic/volume_backups/backup_catalog.h"
#include "control_plane/controller/logic/volume_backups/backup_cleanup.h"
#include "control_plane/controller/logic/volume_backups/backup_jobs.h"
#include "control_plane/controller/logic/volume_backups/backup_requests.h"
#include "control_plane/controller/logic/volume_backups/backup_schedules.h"
#include "control_plane/controller/logic/volume_backups/backup_status.h"
#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {
namespace {

using api::BackupJobInfo;
using api::BackupJobKind;
using api::BackupJobState;
using testing::ElementsAre;
using testing::IsEmpty;

class VolumeBackupsTest : public LogicTest {
 protected:
  VolumeBackupsTest() {
    add_nodes(3);
    create_small_volume("a");
    create_small_volume("b");
    exchange_heartbeat("first");
  }

  std::uint64_t get_time_ms() const { return now.time_since_epoch() / 1ms; }

  void execute_timed_plan(const auto& plan) {
    execute_plan([&](const Context& context) { return plan(context, get_time_ms()); });
  }

  void advance_jobs() {
    for (const auto plan : {plan_job_cleanup, plan_schedule_step, plan_job_dispatch})
      execute_timed_plan(plan);
  }

  // Returns the daemon's jobs.
  std::vector<api::BackupAssignment> exchange_heartbeat(const std::string& name) {
    const api::BackupHeartbeat heartbeat{
        {.name = name, .bytes_per_second_max = 8 * kGiB, .job_count_max = 2},
        name,
        ++heartbeat_number};
    execute_plan([&](const Context& context) { return plan_backup_heartbeat(context, heartbeat); });
    advance_jobs();
    return list_assignments(state, heartbeat);
  }

  BackupJobInfo queue_job(const auto& plan, auto request) {
    if (!request.request_id) request.request_id = std::to_string(random());
    execute_timed_plan([&](const Context& context, std::uint64_t time_ms) {
      return plan(context, request, time_ms);
    });
    advance_jobs();
    return get_job(get_context(), get_job_id(get_context(), *request.request_id)).info;
  }

  BackupJobInfo create_backup(const std::string& volume_name) {
    return queue_job([](const auto&... arguments) { return plan_backup_creation(arguments...); },
                     api::CreateBackupRequest{{volume_name}});
  }

  void report_result(const BackupJobInfo& job, BackupJobState result = BackupJobState::kSucceeded) {
    api::BackupReport report{{job.job_id, job.attempt_number}, result};
    if (job.kind == BackupJobKind::kCreate && result == BackupJobState::kSucceeded) {
      report.backup = get_backup(get_context(), job.backup_id).info;
      report.backup->members.front().size_bytes = kGiB;
    }
    execute_timed_plan([&](const Context& context, std::uint64_t time_ms) {
      return plan_backup_report(context, report, time_ms);
    });
    advance_jobs();
  }

  // Ends every job with `result`, except that deletions succeed.
  void run_daemon(Duration duration, BackupJobState result = BackupJobState::kSucceeded) {
    for (const TimePoint end_time = now + duration; now < end_time; advance_time(1s)) {
      for (const api::BackupAssignment& assignment : exchange_heartbeat("first")) {
        const bool is_deletion = assignment.job.kind == BackupJobKind::kDelete;
        report_result(assignment.job, is_deletion ? BackupJobState::kSucceeded : result);
      }
    }
  }

  void set_schedule(const api::BackupSchedule& schedule) {
    execute_timed_plan([&](const Context& context, std::uint64_t time_ms) {
      return plan_schedule_update(context, schedule, time_ms);
    });
  }

  // Returns the ages of the complete backups, in whole minutes.
  std::multiset<std::uint64_t> list_ages() const {
    std::multiset<std::uint64_t> ages;
    for (const auto& [key, backup] : state.get_backup_table().backups)
      if (backup.info.state == api::BackupState::kComplete)
        ages.insert((get_time_ms() - backup.info.creation_time_ms) / 60'000);
    return ages;
  }

  std::uint64_t count_missed_schedules() {
    return get_backup_status(get_context(), get_time_ms()).missed_schedule_count;
  }

  std::uint64_t heartbeat_number = 0;
};

TEST_F(VolumeBackupsTest, JobsSpreadOverDaemonsAndThoseOfOneVolumeRunInOrder) {
  exchange_heartbeat("second");
  const BackupJobInfo first = create_backup("a");
  const BackupJobInfo waiting = create_backup("a");
  EXPECT_EQ(waiting.state, BackupJobState::kQueued);
  EXPECT_NE(create_backup("b").daemon_name.value(), first.daemon_name.value());
  report_result(first);
  EXPECT_EQ(get_job(get_context(), waiting.job_id).info.state, BackupJobState::kRunning);
}

TEST_F(VolumeBackupsTest, JobThatARestoreHasDroppedCannotFinishItsRepetition) {
  const BackupJobInfo creation = create_backup("a");
  report_result(creation);
  api::RestoreBackupRequest request{creation.backup_id, {"c"}};
  request.request_id = "repeated";
  const BackupJobInfo lost_job = queue_job(plan_backup_restore, request);
  commit_transaction({make_job_removal(state, get_job(get_context(), lost_job.job_id)),
                      state.make_write(kRestoreKey, RestoreRecord{Revision{1000}})});
  request.volume_names = {"d"};
  queue_job(plan_backup_restore, request);
  EXPECT_THROW(report_result(lost_job), Error);
  EXPECT_TRUE(state.get_volume("d").backup_access);
}

TEST_F(VolumeBackupsTest, OnlyTheCurrentAttemptOfARestoreAttachesAndReports) {
  const BackupJobInfo creation = create_backup("a");
  report_result(creation);
  const BackupJobInfo stale =
      queue_job(plan_backup_restore, api::RestoreBackupRequest{creation.backup_id, {"c"}});
  const auto attach_as = [&](const BackupJobInfo& job) {
    return attach_volume({.volume_name = "c", .holder = api::format_backup_holder(job)});
  };
  EXPECT_EQ(attach_as(stale).stripes.front().capability.qos.limit_bytes_per_second, 8 * kGiB);
  EXPECT_THROW(attach_volume({.volume_name = "c", .holder = "host", .is_forced = true}), Error);
  EXPECT_THROW(queue_job(plan_backup_deletion, api::BackupRequest{creation.backup_id}), Error);
  EXPECT_THROW(attach_volume({.volume_name = "a", .holder = api::format_backup_holder(stale)}),
               Error);

  advance_time(policy.node_timeout);
  const BackupJobInfo current = exchange_heartbeat("second").at(0).job;
  EXPECT_THROW(attach_as(stale), Error);
  EXPECT_THROW(report_result(stale), Error);
  EXPECT_TRUE(attach_as(current).is_takeover);
  report_result(current);
  EXPECT_THROW(attach_as(current), Error);
  EXPECT_EQ(attach_volume("c").stripes.front().capability.qos, state.get_volume("a").qos);
}

TEST_F(VolumeBackupsTest, RestoredControlPlaneRepeatsNoJob) {
  const BackupJobInfo job = create_backup("a");
  for (const Record& record : {Record{get_job(get_context(), job.job_id)},
                               Record{get_backup(get_context(), job.backup_id)}})
    EXPECT_TRUE(std::holds_alternative<std::monostate>(prepare_restored_record(record, {})));
}

TEST_F(VolumeBackupsTest, RetentionKeepsTheCountAndTheAgeAndDeletesNothingWhileBackupsFail) {
  set_schedule({"s", {"a"}, /*interval_seconds=*/60, {}, /*keep_count=*/1, /*keep_seconds=*/150});
  run_daemon(310s);
  EXPECT_THAT(list_ages(), ElementsAre(0, 1, 2));
  EXPECT_EQ(count_missed_schedules(), 0);
  run_daemon(5min, BackupJobState::kFailed);
  EXPECT_THAT(list_ages(), ElementsAre(5, 6, 7));
  EXPECT_EQ(count_missed_schedules(), 1);
  set_schedule({"s", {"a"}, 60, {}, /*keep_count=*/2});
  run_daemon(10s);
  EXPECT_THAT(list_ages(), ElementsAre(0, 5));
  EXPECT_EQ(count_missed_schedules(), 0);

  set_schedule({"s", {"b"}, 60, {}, /*keep_count=*/1});
  run_daemon(2min);
  EXPECT_THAT(list_ages(), ElementsAre(0, 2, 7));
  advance_time(2min);
  EXPECT_EQ(count_missed_schedules(), 1);
}

TEST_F(VolumeBackupsTest, ScanDoesNotBringADeletedBackupBack) {
  const BackupJobInfo creation = create_backup("a");
  report_result(creation);
  const api::BackupCatalogUpdate update{{get_backup(get_context(), creation.backup_id).info}};
  report_result(queue_job(plan_backup_deletion, api::BackupRequest{creation.backup_id}));
  EXPECT_THAT(plan_catalog_update(state, update), IsEmpty());
  EXPECT_THAT(state.get_backup_table().backups, IsEmpty());
}

}  // namespace
}  // namespace keel::controller
