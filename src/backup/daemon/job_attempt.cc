#include "backup/daemon/job_attempt.h"

#include <fmt/format.h>
#include <malloc.h>

#include "backup/bucket/interruptible_sleep.h"
#include "backup/copy/attached_volume.h"
#include "backup/copy/deletion.h"
#include "backup/copy/download.h"
#include "backup/copy/upload.h"
#include "common/logging/log.h"
#include "front_ends/library/client_identity.h"

namespace keel::backup {
namespace {

using api::BackupJobKind;
using api::BackupJobState;

config::ClientConfig select_tenant(config::ClientConfig access, const std::string& tenant) {
  access.tenant = tenant;
  return access;
}

// Returns whether a later attempt may succeed.
bool is_transient(StatusCode code) {
  using enum StatusCode;
  return code == kUnavailable || code == kBusy || code == kNoSpace || code == kFenced ||
         code == kDetached;
}

}  // namespace

JobAttempt::JobAttempt(const BackupConfig& config, ObjectStore& store,
                       api::BackupAssignment assignment)
    : config_(config),
      store_(store),
      job_(std::move(assignment.job)),
      backup_(std::move(assignment.backup).value()),
      bases_(std::move(assignment.bases)),
      access_(select_tenant(config.access, job_.tenant)) {}

api::BackupProgress JobAttempt::get_progress() const {
  const std::uint64_t done_bytes = done_bytes_;
  return {job_.job_id, job_.attempt_number, done_bytes, std::max(done_bytes, total_bytes_.load())};
}

void JobAttempt::run_attempt(const std::stop_token& stop) {
  const std::stop_callback cancel_calls{stop, [this] { control_client_.cancel_calls(); }};
  logging::log_info("starting a job", {{"job_id", job_.job_id},
                                       {"kind", to_string(job_.kind)},
                                       {"tenant", job_.tenant},
                                       {"attempt_number", job_.attempt_number}});
  api::BackupReport report{.state = BackupJobState::kSucceeded};
  try {
    run_job({store_, config_.cipher, stop, config_.transfer_count_max});
    total_bytes_ = done_bytes_.load();
  } catch (const Error& error) {
    report.state =
        is_transient(error.get_code()) ? BackupJobState::kQueued : BackupJobState::kFailed;
    report.error = error.what();
  } catch (const std::exception& error) {
    report = {.state = BackupJobState::kQueued, .error = error.what()};
  }
  report.progress = get_progress();
  logging::log_info("the attempt has ended", {{"job_id", job_.job_id},
                                              {"state", to_string(report.state)},
                                              {"error", report.error.value_or("")}});
  api::ControlClient client = control_client_.with_tenant("");  // The job's may be deleted.
  // The controllers stop an attempt that they no longer expect to report.
  while (!stop.stop_requested()) {
    try {
      api::BackupClient{client}.send_report(report);
      break;
    } catch (const Error& error) {
      if (!stop.stop_requested())
        logging::log_warning("cannot report", {{"job_id", job_.job_id}, {"error", error.what()}});
      sleep_unless_stopped(1s, stop);
    }
  }
  malloc_trim(0);
  is_finished_ = true;
}

void JobAttempt::run_job(const Bucket& bucket) {
  if (job_.kind == BackupJobKind::kCreate) return create_backup(bucket);
  if (job_.kind == BackupJobKind::kDelete) return delete_backup(bucket, backup_);
  // Another cluster could not find a backup without it.
  if (job_.kind == BackupJobKind::kVerify)
    bucket.read_object(kDescriptorPrefix + backup_.backup_id);
  download_backup(bucket);
}

void JobAttempt::create_backup(const Bucket& bucket) {
  if (backup_.members.front().snapshot_id == SnapshotId{}) take_snapshots();
  Client client{ClientIdentity{access_, api::format_backup_holder(job_), config_.helper_count}};
  std::uint64_t finished_bytes = 0;
  for (std::size_t index = 0; index < backup_.members.size(); ++index) {
    api::BackupMember& member = backup_.members[index];
    if (member.index_id.empty()) {
      delete_lost_backups(bucket, member.lineage_id,
                          std::bind_front(&JobAttempt::is_in_catalog, this));
      const api::SnapshotName name{job_.volume_names[index], backup_.snapshot_name};
      const api::SnapshotInfo snapshot = control_client_.get_snapshot(name);
      AttachedVolume volume{client, to_string(name), bucket.stop};
      const bool has_base =
          std::ranges::count(bases_, member.lineage_id, &api::BackupMember::lineage_id) > 0;
      total_bytes_ = finished_bytes + (has_base ? snapshot.booked_bytes : snapshot.allocated_bytes);
      upload_volume(bucket, volume,
                    {backup_.backup_id, job_.attempt_number, volume.get_base_snapshots(), bases_,
                     [&](std::uint64_t bytes) { done_bytes_ = finished_bytes + bytes; }},
                    member);
      report_backup();
    }
    done_bytes_ = finished_bytes += member.uploaded_bytes;
  }
  // The controllers have accepted these indexes, so every attempt writes the same descriptor.
  bucket.write_descriptor(backup_);
  // Until now, delete_lost_backups has needed them to find the indexes.
  for (const api::BackupMember& member : backup_.members)
    delete_checkpoints(bucket, backup_.backup_id, member.lineage_id);
}

bool JobAttempt::is_in_catalog(const std::string& backup_id) try {
  api::BackupClient{control_client_}.get_backup(backup_id);
  return true;
} catch (const Error& error) {
  if (error.get_code() != StatusCode::kNotFound) throw;
  return false;
}

void JobAttempt::take_snapshots() {
  const std::vector<std::string>& names = job_.volume_names;
  // With this request_id, a later attempt gets the same snapshots.
  const std::string& name = backup_.snapshot_name;
  const std::vector<api::SnapshotInfo> snapshots =
      names.size() == 1
          ? std::vector{control_client_.create_snapshot({names.front(), name, /*request_id=*/name})}
          : control_client_
                .create_snapshot_group({.name = name, .volume_names = names, .request_id = name})
                .snapshots;
  for (std::size_t index = 0; index < names.size(); ++index)
    api::record_snapshot(snapshots.at(index), backup_.members[index]);
  backup_.creation_time_ms = snapshots.front().creation_time_ms;
  report_backup();
}

void JobAttempt::download_backup(const Bucket& bucket) {
  std::optional<Client> client;
  if (job_.kind == BackupJobKind::kRestore)
    client.emplace(ClientIdentity{access_, api::format_backup_holder(job_), config_.helper_count});
  std::uint64_t finished_bytes = 0;
  for (std::size_t index = 0; index < backup_.members.size(); ++index) {
    const api::BackupMember& member = backup_.members[index];
    // The attach also fences an earlier attempt, which may still be repeating writes.
    std::optional<AttachedVolume> volume;
    if (client) volume.emplace(*client, job_.volume_names[index], bucket.stop);
    download_volume(bucket, member, volume ? &*volume : nullptr,
                    job_.done_bytes - std::min(job_.done_bytes, finished_bytes),
                    [&](std::uint64_t bytes) { done_bytes_ = finished_bytes + bytes; });
    finished_bytes += member.stored_bytes;
  }
}

void JobAttempt::report_backup() {
  api::BackupClient{control_client_}.send_report({.progress = get_progress(), .backup = backup_});
}

}  // namespace keel::backup
