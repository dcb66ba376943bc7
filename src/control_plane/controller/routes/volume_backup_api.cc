#include "control_plane/controller/routes/volume_backup_api.h"

#include "common/logging/log.h"
#include "control_plane/controller/logic/volume_backups/backup_catalog.h"
#include "control_plane/controller/logic/volume_backups/backup_cleanup.h"
#include "control_plane/controller/logic/volume_backups/backup_jobs.h"
#include "control_plane/controller/logic/volume_backups/backup_requests.h"
#include "control_plane/controller/logic/volume_backups/backup_schedules.h"
#include "control_plane/controller/logic/volume_backups/backup_status.h"
#include "control_plane/controller/routes/listing_api.h"
#include "control_plane/controller/unix_time.h"

namespace keel::controller {
namespace {

using api::decode_json;

// Both are well below the attempt_timeout of ControlClient.
constexpr Duration kLongPollTimeout = 1s;
constexpr Duration kAdvanceTimeout = 500ms;
constexpr std::size_t kListedJobCountMax = 20'000;

// Returns nothing for all tenants.
std::optional<std::string_view> get_listed_tenant(const ApiRequest& request) {
  if (parse_scope(request) == api::TenantScope::kAll) return std::nullopt;
  return request.tenant;
}

Transaction plan_requested_creation(const Context& context, const api::CreateBackupRequest& request,
                                    std::uint64_t time_ms) {
  return plan_backup_creation(context, request, time_ms);
}

void add_status_metrics(const api::BackupStatus& status, metrics::MetricSet& metrics) {
  using enum api::BucketState;
  metrics.add_gauge("keel_backup_down_daemons", "Backup daemons that have stopped or are silent.",
                    std::ranges::count(status.daemons, false, &api::BackupDaemonInfo::is_up));
  for (const api::BucketState state : {kHealthy, kSlow, kUnreadable, kFull, kUnreachable}) {
    const auto has_state = [&](const api::BackupDaemonInfo& daemon) {
      return daemon.is_up && daemon.bucket_state == state;
    };
    metrics.add_gauge("keel_backup_daemons",
                      "Running backup daemons, by the state of their bucket.",
                      std::ranges::count_if(status.daemons, has_state),
                      {{"bucket", std::string{to_string(state)}}});
  }
  metrics.add_gauge("keel_backup_backups", "Backups of volumes in the catalog.",
                    status.backup_count);
  metrics.add_gauge("keel_backup_missing_backups", "Backups that the bucket has lost.",
                    status.missing_backup_count);
  metrics.add_gauge("keel_backup_queued_jobs", "Jobs that wait for a daemon or a retry.",
                    status.queued_job_count);
  metrics.add_gauge("keel_backup_running_jobs", "Jobs that a daemon has.",
                    status.running_job_count);
  metrics.add_gauge("keel_backup_missed_schedules", "Schedules whose backup is late or has failed.",
                    status.missed_schedule_count);
}

}  // namespace

template <typename Request>
std::string VolumeBackupApi::queue_job(Transaction (*plan)(const Context&, const Request&,
                                                           std::uint64_t),
                                       const ApiRequest& request) {
  const auto decoded = decode_identified_request<Request>(request);
  std::string job_id;
  // A restore creates volumes, and only etcd and its backup have their keys.
  constexpr bool kCreatesVolumes = std::same_as<Request, api::RestoreBackupRequest>;
  if (kCreatesVolumes) database_.get_backup().check_writable();
  std::string reply = execute_request(
      request,
      [&](const Context& context) {
        request.audit_object = job_id = get_job_id(context, decoded.request_id.value());
        if (const std::string evidence = database_.describe_loss_evidence(); !evidence.empty())
          throw Error(StatusCode::kConflict, evidence);
        return plan(context, decoded, get_unix_time_ms());
      },
      [&](const Context& context) { return describe_job(get_job(context, job_id)); });
  advance_jobs();
  if (kCreatesVolumes) database_.get_backup().wait_until_durable(kBackupTimeout);
  return reply;
}

std::vector<Route> VolumeBackupApi::get_routes() {
  using enum Route::Method;
  using namespace api;
  using Self = VolumeBackupApi;
  const std::vector<Role> owners{Role::kAdmin, Role::kTenant};
  const auto bind = [this](auto method) { return std::bind_front(method, this); };
  const auto bind_job = [this](auto plan) {
    return [this, plan](const ApiRequest& request) { return queue_job(plan, request); };
  };
  return {
      {kPost, kBackupsPath, bind_job(plan_requested_creation), kDefaultCost, owners},
      {kGet, kBackupsPath, bind(&Self::show_backups), kListingCost, owners},
      {kGet, kBackupPath, bind(&Self::show_backup), kDefaultCost, owners},
      {kPost, kBackupRestorePath, bind_job(plan_backup_restore), kDefaultCost, owners},
      {kPost, kBackupVerifyPath, bind_job(plan_backup_verification), kDefaultCost, owners},
      {kPost, kBackupDeletePath, bind_job(plan_backup_deletion), kDefaultCost, owners},
      {kGet, kBackupJobsPath, bind(&Self::show_jobs), kListingCost, owners},
      {kGet, kBackupJobPath, bind(&Self::show_job), kDefaultCost, owners},
      {kPost, kBackupCancelPath, bind(&Self::cancel_job), kDefaultCost, owners},
      {kPost, kBackupSchedulesPath, bind(&Self::set_schedule), kDefaultCost, owners},
      {kGet, kBackupSchedulesPath, bind(&Self::show_schedules), kListingCost, owners},
      {kDelete, kBackupSchedulePath, bind(&Self::delete_schedule), kDefaultCost, owners},
      {kGet, kBackupStatusPath, bind(&Self::show_status), kListingCost / 4},
      {kDelete, kBackupDaemonPath, bind(&Self::remove_daemon)},
      {kPost, kBackupHeartbeatPath, bind(&Self::exchange_heartbeat), kExemptCost},
      {kPost, kBackupReportPath, bind(&Self::record_report), kExemptCost},
      {kPost, kBackupCatalogPath, bind(&Self::update_catalog), kExemptCost},
  };
}

void VolumeBackupApi::collect_metrics(const std::string& controller_name,
                                      metrics::MetricSet& metrics) try {
  database_.read_recent_state([&](const Context& context) {
    if (context.state.get_leader() && context.state.get_leader()->name == controller_name)
      add_status_metrics(get_backup_status(context, get_unix_time_ms()), metrics);
  });
} catch (const Error&) {
  // keel_controller_database_up shows it.
}

std::string VolumeBackupApi::show_backups(const ApiRequest& request) {
  return execute_request(request, {}, [&](const Context& context) {
    return list_backup_page(context.state, get_listed_tenant(request),
                            get_parameter(request, "start_after"));
  });
}

std::string VolumeBackupApi::show_backup(const ApiRequest& request) {
  return execute_request(request, {}, [&](const Context& context) {
    return get_backup(context, get_parameter(request, "backup_id")).info;
  });
}

std::string VolumeBackupApi::show_jobs(const ApiRequest& request) {
  return execute_request(request, {}, [&](const Context& context) {
    auto records =
        list_tenant_values(context.state.get_backup_table().jobs, get_listed_tenant(request));
    std::ranges::sort(records, {}, [](const BackupJobRecord* job) {
      return std::pair{!job->info.is_finished(), job->info.creation_time_ms};
    });
    std::vector<api::BackupJobInfo> jobs;
    for (const auto* job : std::span{records}.last(std::min(records.size(), kListedJobCountMax)))
      jobs.push_back(describe_job(*job));
    return jobs;
  });
}

std::string VolumeBackupApi::show_job(const ApiRequest& request) {
  const std::string job_id = get_parameter(request, "job_id");
  const auto read_job = [&](const Context& context) {
    return describe_job(get_job(context, job_id));
  };
  if (get_parameter(request, "wait") == "true") {
    execute_plan(request, {}, read_job);
    database_.wait_for_state(
        [&](const Context& context) {
          const BackupJobRecord* job = context.state.get_backup_table().find_job(job_id);
          return job == nullptr || describe_job(*job).is_finished();
        },
        request.start_time + kLongPollTimeout);
  }
  return execute_request(request, {}, read_job);
}

std::string VolumeBackupApi::cancel_job(const ApiRequest& request) {
  const std::string job_id = decode_json<api::BackupJobSelector>(request.body).job_id;
  request.audit_object = job_id;
  execute_plan(request, [&](const Context& context) {
    return plan_job_cancellation(context, job_id, get_unix_time_ms());
  });
  advance_jobs();
  return execute_request(
      request, {}, [&](const Context& context) { return describe_job(get_job(context, job_id)); });
}

std::string VolumeBackupApi::set_schedule(const ApiRequest& request) {
  const auto schedule = decode_json<api::BackupSchedule>(request.body);
  const std::uint64_t time_ms = get_unix_time_ms();
  return execute_request(
      request,
      [&](const Context& context) { return plan_schedule_update(context, schedule, time_ms); },
      [&](const Context& context) {
        const auto& schedules = context.state.get_backup_table().schedules;
        return describe_schedule(
            context.state, schedules.at(qualify_name(request.tenant, schedule.name)), time_ms);
      });
}

std::string VolumeBackupApi::show_schedules(const ApiRequest& request) {
  const std::uint64_t time_ms = get_unix_time_ms();
  return execute_request(request, {}, [&](const Context& context) {
    std::vector<api::BackupScheduleInfo> schedules;
    for (const BackupScheduleRecord* schedule :
         list_tenant_values(context.state.get_backup_table().schedules, get_listed_tenant(request)))
      schedules.push_back(describe_schedule(context.state, *schedule, time_ms));
    return schedules;
  });
}

std::string VolumeBackupApi::delete_schedule(const ApiRequest& request) {
  return execute_plan(request, [&](const Context& context) {
    return plan_schedule_deletion(context, get_parameter(request, "name"));
  });
}

std::string VolumeBackupApi::show_status(const ApiRequest& request) {
  return execute_request(request, {}, [](const Context& context) {
    return get_backup_status(context, get_unix_time_ms());
  });
}

std::string VolumeBackupApi::remove_daemon(const ApiRequest& request) {
  return execute_plan(request, [&](const Context& context) {
    return plan_daemon_removal(context, get_parameter(request, "name"));
  });
}

std::string VolumeBackupApi::exchange_heartbeat(const ApiRequest& request) {
  const auto heartbeat = decode_json<api::BackupHeartbeat>(request.body);
  execute_plan(request,
               [&](const Context& context) { return plan_backup_heartbeat(context, heartbeat); });
  advance_jobs();
  if (!heartbeat.is_stopping) {
    database_.wait_for_state(
        [&](const Context& context) { return has_new_assignments(context.state, heartbeat); },
        request.start_time + kLongPollTimeout);
  }
  // The cache has the heartbeat, and so every earlier assignment.
  return execute_request(
      request, {},
      [&](const Context& context) { return list_assignments(context.state, heartbeat); },
      &Database::execute_poll);
}

std::string VolumeBackupApi::record_report(const ApiRequest& request) {
  const auto report = decode_json<api::BackupReport>(request.body);
  std::string reply = execute_plan(request, [&](const Context& context) {
    return plan_backup_report(context, report, get_unix_time_ms());
  });
  if (report.state != api::BackupJobState::kRunning) advance_jobs();
  return reply;
}

std::string VolumeBackupApi::update_catalog(const ApiRequest& request) {
  const auto update = decode_json<api::BackupCatalogUpdate>(request.body);
  return execute_plan(
      request, [&](const Context& context) { return plan_catalog_update(context.state, update); });
}

void VolumeBackupApi::advance_jobs() try {
  const TimePoint deadline = BootClock::now() + kAdvanceTimeout;
  database_.execute_poll(
      [&](const Context& context) {
        if (context.state.is_restoring() || BootClock::now() >= deadline) return Transaction{};
        for (const auto plan : {plan_job_cleanup, plan_job_dispatch, plan_schedule_step})
          if (Transaction writes = plan(context, get_unix_time_ms()); !writes.empty())
            return writes;
        return Transaction{};
      },
      [](const Context&) {});
} catch (const Error& error) {
  // The request's own change is committed, and the next heartbeat continues.
  logging::log_warning("cannot advance the backup jobs", {{"error", error.what()}});
}

}  // namespace keel::controller
