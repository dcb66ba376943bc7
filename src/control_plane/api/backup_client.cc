#include "control_plane/api/backup_client.h"

#include "control_plane/api/http_client.h"
#include "control_plane/api/json.h"
#include "control_plane/api/protocol.h"
#include "control_plane/api/request_id.h"

namespace keel::api {
namespace {

template <typename Result>
Result get_json(ControlClient& client, const char* path, http::Query query = {}) {
  return decode_json<Result>(client.send_request({"GET", path, "", std::move(query)}));
}

template <typename Result>
Result post_json(ControlClient& client, const char* path, const auto& body) {
  return decode_json<Result>(client.send_request({"POST", path, encode_json(body)}));
}

http::Query format_scope(TenantScope scope) {
  return {{kAllTenantsParameter, scope == TenantScope::kAll ? "true" : "false"}};
}

// The encoding of a request would replace invalid UTF-8, so the controller could not reject it.
void validate_volume_names(const std::vector<std::string>& names) {
  for (const std::string& name : names) validate_name("volume name", name);
}

}  // namespace

BackupJobInfo BackupClient::create_backup(CreateBackupRequest request) {
  validate_volume_names(request.volume_names);
  if (!request.request_id) request.request_id = generate_request_id();
  return post_json<BackupJobInfo>(client_, kBackupsPath, request);
}

BackupJobInfo BackupClient::restore_backup(RestoreBackupRequest request) {
  validate_volume_names(request.volume_names);
  if (!request.request_id) request.request_id = generate_request_id();
  return post_json<BackupJobInfo>(client_, kBackupRestorePath, request);
}

BackupJobInfo BackupClient::verify_backup(const std::string& backup_id) {
  return post_json<BackupJobInfo>(client_, kBackupVerifyPath,
                                  BackupRequest{backup_id, generate_request_id()});
}

BackupJobInfo BackupClient::delete_backup(const std::string& backup_id) {
  return post_json<BackupJobInfo>(client_, kBackupDeletePath,
                                  BackupRequest{backup_id, generate_request_id()});
}

BackupInfo BackupClient::get_backup(const std::string& backup_id) {
  return get_json<BackupInfo>(client_, kBackupPath, {{"backup_id", backup_id}});
}

std::vector<BackupInfo> BackupClient::list_backups(TenantScope scope) {
  std::vector<BackupInfo> backups;
  for (std::optional<std::string> start_after = ""; start_after;) {
    http::Query query = format_scope(scope);
    query.emplace("start_after", *start_after);
    auto page = get_json<BackupPage>(client_, kBackupsPath, std::move(query));
    std::ranges::move(page.backups, std::back_inserter(backups));
    start_after = std::move(page.next_start_after);
  }
  return backups;
}

BackupJobInfo BackupClient::get_job(const std::string& job_id, bool waits) {
  return get_json<BackupJobInfo>(client_, kBackupJobPath,
                                 {{"job_id", job_id}, {"wait", waits ? "true" : "false"}});
}

std::vector<BackupJobInfo> BackupClient::list_jobs(TenantScope scope) {
  return get_json<std::vector<BackupJobInfo>>(client_, kBackupJobsPath, format_scope(scope));
}

BackupJobInfo BackupClient::cancel_job(const std::string& job_id) {
  return post_json<BackupJobInfo>(client_, kBackupCancelPath, BackupJobSelector{job_id});
}

BackupScheduleInfo BackupClient::set_schedule(const BackupSchedule& schedule) {
  validate_name("schedule name", schedule.name);
  validate_volume_names(schedule.volume_names);
  return post_json<BackupScheduleInfo>(client_, kBackupSchedulesPath, schedule);
}

std::vector<BackupScheduleInfo> BackupClient::list_schedules(TenantScope scope) {
  return get_json<std::vector<BackupScheduleInfo>>(client_, kBackupSchedulesPath,
                                                   format_scope(scope));
}

void BackupClient::delete_schedule(const std::string& name) {
  client_.send_request({"DELETE", kBackupSchedulePath, "", {{"name", name}}});
}

BackupStatus BackupClient::get_status() {
  return get_json<BackupStatus>(client_, kBackupStatusPath);
}

void BackupClient::remove_daemon(const std::string& name) {
  client_.send_request({"DELETE", kBackupDaemonPath, "", {{"name", name}}});
}

std::vector<BackupAssignment> BackupClient::send_heartbeat(const BackupHeartbeat& heartbeat) {
  return post_json<std::vector<BackupAssignment>>(client_, kBackupHeartbeatPath, heartbeat);
}

void BackupClient::send_report(const BackupReport& report) {
  client_.send_request({"POST", kBackupReportPath, encode_json(report)});
}

void BackupClient::update_catalog(const BackupCatalogUpdate& update) {
  client_.send_request({"POST", kBackupCatalogPath, encode_json(update)});
}

}  // namespace keel::api
