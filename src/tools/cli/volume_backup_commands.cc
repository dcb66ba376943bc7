#include "tools/cli/volume_backup_commands.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/config/units.h"
#include "common/logging/progress.h"
#include "tools/cli/clients.h"
#include "tools/cli/output.h"
#include "tools/cli/snapshot_group_commands.h"
#include "tools/cli/snapshot_output.h"

namespace keel::cli {
namespace {

using api::BackupClient;
using api::BackupInfo;
using api::BackupJobInfo;
using api::BackupJobState;
using api::BackupMember;
using config::format_size;

std::uint64_t sum_members(const BackupInfo& backup, std::uint64_t BackupMember::*field) {
  std::uint64_t sum = 0;
  for (const BackupMember& member : backup.members) sum += member.*field;
  return sum;
}

void print_backup(const BackupInfo& backup, Format format) {
  if (format == Format::kJson) return print_control_json(backup);
  print_table({{"Backup:", backup.backup_id},
               {"State:", std::string{to_string(backup.state)}},
               {"Created:", format_time(backup.creation_time_ms)},
               {"Snapshot:", backup.snapshot_name},
               {"Schedule:", backup.schedule_name.value_or("-")}});
  fmt::print("\n");
  std::vector<Row> rows{{"VOLUME", "SIZE", "TIER", "STORED", "UPLOADED"}};
  for (const BackupMember& member : backup.members) {
    rows.push_back({member.volume_name, format_size(member.size_bytes), member.tier,
                    format_size(member.stored_bytes), format_size(member.uploaded_bytes)});
  }
  print_table(rows);
}

void print_backups(std::vector<BackupInfo> backups, api::TenantScope scope, Format format) {
  std::ranges::sort(backups, {}, &BackupInfo::creation_time_ms);
  if (format == Format::kJson) return print_control_json(backups);
  std::vector<Row> rows{
      {"TENANT", "BACKUP", "CREATED", "STATE", "STORED", "UPLOADED", "SCHEDULE", "VOLUMES"}};
  for (const BackupInfo& backup : backups) {
    std::vector<std::string_view> names;
    for (const BackupMember& member : backup.members) names.emplace_back(member.volume_name);
    rows.push_back({backup.tenant, backup.backup_id, format_time(backup.creation_time_ms),
                    std::string{to_string(backup.state)},
                    format_size(sum_members(backup, &BackupMember::stored_bytes)),
                    format_size(sum_members(backup, &BackupMember::uploaded_bytes)),
                    backup.schedule_name.value_or("-"), fmt::to_string(fmt::join(names, " "))});
  }
  print_tenant_table(std::move(rows), scope);
}

std::string format_progress(const BackupJobInfo& job) {
  return fmt::format("{} of {}", format_size(job.done_bytes), format_size(job.total_bytes));
}

void print_jobs(const std::vector<BackupJobInfo>& jobs, api::TenantScope scope) {
  std::vector<Row> rows{
      {"TENANT", "JOB", "KIND", "BACKUP", "STATE", "PROGRESS", "DAEMON", "VOLUMES", "ERROR"}};
  for (const BackupJobInfo& job : jobs) {
    rows.push_back({job.tenant, job.job_id, std::string{to_string(job.kind)}, job.backup_id,
                    std::string{to_string(job.state)}, format_progress(job),
                    job.daemon_name.value_or("-"), fmt::to_string(fmt::join(job.volume_names, " ")),
                    job.error.value_or("-")});
  }
  print_tenant_table(std::move(rows), scope);
}

void print_job(const BackupJobInfo& job, Format format) {
  format == Format::kJson ? print_control_json(job) : print_jobs({job}, api::TenantScope::kOne);
}

// Throws unless the job succeeds. An error that only postpones it ends the wait too, if it is that
// of an attempt from `first_attempt_number` on.
BackupJobInfo wait_for_job(BackupClient& client, BackupJobInfo job,
                           std::uint32_t first_attempt_number = 0) {
  logging::ProgressLine progress;
  while (!job.is_finished()) {
    if (job.state == BackupJobState::kQueued && job.error &&
        job.attempt_number >= first_attempt_number) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("job {0} is interrupted: {1}; it resumes by itself, so run `keel "
                              "backup wait {0}` or `keel backup cancel {0}`",
                              job.job_id, *job.error));
    }
    progress.show_text(
        fmt::format("job {} is {}: {}", job.job_id, to_string(job.state), format_progress(job)));
    job = client.get_job(job.job_id, /*waits=*/true);
  }
  if (job.state == BackupJobState::kSucceeded) return job;
  throw Error(StatusCode::kConflict,
              fmt::format("job {} has failed: {}", job.job_id, job.error.value_or("")));
}

CLI::App& add_job_command(CLI::App& backup, const std::string& name, const std::string& description,
                          std::function<BackupJobInfo(BackupClient&)> queue_job) {
  const auto skips_wait = std::make_shared<bool>();
  CLI::App& command = add_backup_command(
      backup, name, description,
      [skips_wait, queue_job = std::move(queue_job)](BackupClient& client, Format format) {
        BackupJobInfo job = queue_job(client);
        if (*skips_wait) return print_job(job, format);
        job = wait_for_job(client, job);
        if (job.kind != api::BackupJobKind::kCreate) return print_job(job, format);
        print_backup(client.get_backup(job.backup_id), format);
      });
  command.add_flag("--no-wait", *skips_wait, "Print the job, and do not wait for it");
  return command;
}

void add_backup_argument(CLI::App& command, std::string& backup_id) {
  command.add_option("BACKUP", backup_id, "An identifier from `keel backup list`")->required();
}

// A volume's name may contain '@' too, and then takes precedence.
void split_snapshot_argument(api::CreateBackupRequest& request) {
  if (request.volume_names.size() != 1) return;
  const auto name = api::split_snapshot_name(request.volume_names.front());
  if (!name) return;
  try {
    connect_to_controllers().get_snapshot(*name);
  } catch (const Error& error) {
    if (error.get_code() == StatusCode::kUnavailable) throw;
    return;
  }
  request.volume_names = {name->volume_name};
  request.snapshot_name = name->name;
}

void add_creation_command(CLI::App& backup) {
  const auto request = std::make_shared<api::CreateBackupRequest>();
  const auto group_name = std::make_shared<std::optional<std::string>>();
  CLI::App& command = add_job_command(
      backup, "create", "Back up a volume, a snapshot, or several volumes at one instant",
      [request, group_name](BackupClient& client) {
        if (!*group_name) {
          split_snapshot_argument(*request);
          return client.create_backup(*request);
        }
        api::ControlClient control_client = connect_to_controllers();
        const api::SnapshotGroupInfo group = select_group(control_client, **group_name);
        for (const api::SnapshotInfo& snapshot : group.snapshots)
          request->volume_names.push_back(snapshot.volume_name);
        request->snapshot_name = group.name;
        return client.create_backup(*request);
      });
  CLI::Option* names =
      command.add_option("VOLUME", request->volume_names, "Up to 32 volumes, or VOLUME@SNAPSHOT");
  command.add_option("--group", *group_name, "Back up this snapshot group instead")
      ->excludes(names);
  command.add_flag("--full", request->is_full, "Share no data with earlier backups");
}

void add_restore_command(CLI::App& backup) {
  const auto request = std::make_shared<api::RestoreBackupRequest>();
  const auto suffix = std::make_shared<std::optional<std::string>>();
  CLI::App& command = add_job_command(
      backup, "restore", "Create new volumes with the contents of a backup, all or none",
      [request, suffix](BackupClient& client) {
        if (!*suffix) return client.restore_backup(*request);
        for (const BackupMember& member : client.get_backup(request->backup_id).members)
          request->volume_names.push_back(member.volume_name + **suffix);
        return client.restore_backup(*request);
      });
  add_backup_argument(command, request->backup_id);
  CLI::Option* names = command.add_option(
      "NAME", request->volume_names, "The new volumes' names; the default is those in the backup");
  command.add_option("--suffix", *suffix, "Name each volume as in the backup, followed by this")
      ->excludes(names);
  command.add_option("--tier", request->tier, "The volumes' tier, instead of that in the backup");
}

void add_list_command(CLI::App& backup) {
  const auto volume_name = std::make_shared<std::optional<std::string>>();
  add_backup_list_command(
      backup, "list", "Print the backups of one volume or of all, the oldest first",
      [volume_name](BackupClient& client, api::TenantScope scope, Format format) {
        std::vector<BackupInfo> backups = client.list_backups(scope);
        std::erase_if(backups, [&](const BackupInfo& info) {
          return *volume_name &&
                 std::ranges::count(info.members, *volume_name, &BackupMember::volume_name) == 0;
        });
        print_backups(std::move(backups), scope, format);
      })
      .add_option("VOLUME", *volume_name, "The name that the volume had when it was backed up");
}

void add_job_commands(CLI::App& backup) {
  add_backup_list_command(backup, "jobs", "Print the unfinished and the recent jobs",
                          [](BackupClient& client, api::TenantScope scope, Format format) {
                            const std::vector<BackupJobInfo> jobs = client.list_jobs(scope);
                            format == Format::kJson ? print_control_json(jobs)
                                                    : print_jobs(jobs, scope);
                          });
  const auto job_id = std::make_shared<std::string>();
  for (CLI::App* command :
       {&add_backup_command(backup, "wait",
                            "Wait until a job has finished, or is interrupted again",
                            [job_id](BackupClient&client, Format format) {
                              const BackupJobInfo job = client.get_job(*job_id);
                              print_job(wait_for_job(client, job, job.attempt_number + 1), format);
                            }),
        &add_backup_command(backup, "cancel", "End a job, and delete what it has created",
                            [job_id](BackupClient&client, Format format) {
                              print_job(client.cancel_job(*job_id), format);
                            })})
    command->add_option("JOB", *job_id, "An identifier from `keel backup jobs`")->required();
}

void print_status(const api::BackupStatus& status, Format format) {
  if (format == Format::kJson) return print_control_json(status);
  std::vector<Row> rows{{"Backups:", format_count(status.backup_count)},
                        {"Jobs:", fmt::format("{} running, {} queued", status.running_job_count,
                                              status.queued_job_count)},
                        {"Schedules:", fmt::format("{} ({} missed)", status.schedule_count,
                                                   status.missed_schedule_count)}};
  for (const std::string& problem : status.problems) rows.push_back({"Problem:", problem});
  print_table(rows);
  fmt::print("\n");
  rows = {{"DAEMON", "STATE", "BUCKET", "BANDWIDTH", "JOBS"}};
  for (const api::BackupDaemonInfo& daemon : status.daemons) {
    rows.push_back({daemon.name, daemon.is_up ? "up" : "down",
                    std::string{daemon.is_up ? to_string(daemon.bucket_state) : "-"},
                    format_size(daemon.bytes_per_second_max) + "/s",
                    std::to_string(daemon.job_count_max)});
  }
  print_table(rows);
}

void add_daemon_commands(CLI::App& backup) {
  add_command(backup, "status", "Print the backup daemons and the problems", [](Format format) {
    api::ControlClient client = connect_to_controllers();
    print_status(BackupClient{client}.get_status(), format);
  });
  const auto name = std::make_shared<std::string>();
  add_command(backup, "remove-daemon", "Forget a backup daemon that is down",
              [name](Format format) {
                api::ControlClient control_client = connect_to_controllers();
                BackupClient client{control_client};
                if (std::ranges::count(client.get_status().daemons, *name,
                                       &api::BackupDaemonInfo::name) == 0) {
                  throw Error(StatusCode::kNotFound,
                              fmt::format("backup daemon \"{}\" does not exist; see `keel backup "
                                          "status`",
                                          *name));
                }
                client.remove_daemon(*name);
                if (format == Format::kJson) print_json({{"removed", *name}});
              })
      .add_option("NAME", *name, "The daemon's name")
      ->required();
}

}  // namespace

CLI::App& add_backup_command(CLI::App& parent, const std::string& name,
                             const std::string& description, BackupHandler handle_command) {
  CLI::App& command = add_command(parent, name, description,
                                  [handle_command = std::move(handle_command)](Format format) {
                                    api::ControlClient control_client = connect_to_controllers();
                                    BackupClient client{control_client};
                                    handle_command(client, format);
                                  });
  add_tenant_option(command, "The backups' tenant; a tenant's token implies it");
  return command;
}

CLI::App& add_backup_list_command(CLI::App& parent, const std::string& name,
                                  const std::string& description,
                                  BackupListHandler handle_command) {
  const auto covers_all = std::make_shared<bool>();
  CLI::App& command = add_backup_command(
      parent, name, description,
      [covers_all, handle_command = std::move(handle_command)](BackupClient& client,
                                                               Format format) {
        handle_command(client, *covers_all ? api::TenantScope::kAll : api::TenantScope::kOne,
                       format);
      });
  command.add_flag("--all-tenants", *covers_all, "Cover every tenant, as an administrator")
      ->excludes("--tenant");
  return command;
}

void print_tenant_table(std::vector<Row> rows, api::TenantScope scope) {
  if (scope == api::TenantScope::kOne)
    for (Row& row : rows) row.erase(row.begin());
  print_table(rows);
}

void add_volume_backup_commands(CLI::App& app) {
  CLI::App& backup = add_group(app, "backup", "Back up volumes to an S3 bucket, and restore them");
  backup.footer("`keel controller backup` saves the control plane's records instead.");
  add_creation_command(backup);
  add_list_command(backup);
  const auto backup_id = std::make_shared<std::string>();
  add_backup_argument(add_backup_command(backup, "show", "Print a backup's volumes",
                                         [backup_id](BackupClient& client, Format format) {
                                           print_backup(client.get_backup(*backup_id), format);
                                         }),
                      *backup_id);
  add_restore_command(backup);
  add_backup_argument(
      add_job_command(
          backup, "verify", "Download and authenticate all of a backup's data",
          [backup_id](BackupClient& client) { return client.verify_backup(*backup_id); }),
      *backup_id);
  add_backup_argument(
      add_job_command(
          backup, "delete", "Delete a backup, and the data that no other one needs",
          [backup_id](BackupClient& client) { return client.delete_backup(*backup_id); }),
      *backup_id);
  add_backup_schedule_commands(backup);
  add_job_commands(backup);
  add_daemon_commands(backup);
}

}  // namespace keel::cli
