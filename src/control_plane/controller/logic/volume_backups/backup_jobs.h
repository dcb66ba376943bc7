#pragma once

#include "control_plane/api/lease.h"
#include "control_plane/controller/logic/state/context.h"

// A job runs on one daemon at a time. Each attempt has a number, and only the current attempt can
// report or attach. `time_ms` is the Unix time.

namespace keel::controller {

inline constexpr std::size_t kBackupDaemonCountMax = 64;

Write make_write(const ClusterState& state, BackupJobRecord job);
Write make_job_removal(const ClusterState& state, const BackupJobRecord& job);
// Throws Error with kNotFound unless the context's tenant has the job.
const BackupJobRecord& get_job(const Context& context, const std::string& job_id);
const BackupJobRecord* find_active_job(const ClusterState& state, const std::string& backup_id);
// A job counts as running until its cleanup has ended.
api::BackupJobInfo describe_job(const BackupJobRecord& job);
// The job succeeds unless there is an `error`.
void finish_job(BackupJobRecord& job, std::optional<std::string> error, std::uint64_t time_ms);

// A daemon counts as up until it has been silent for node_timeout.
bool is_up(const Context& context, const BackupTable::DaemonEntry& daemon);
// Throws Error with kConflict while the daemon is up.
Transaction plan_daemon_removal(const Context& context, const std::string& name);

Transaction plan_backup_heartbeat(const Context& context, const api::BackupHeartbeat& heartbeat);
// Returns whether the daemon's jobs differ from those in its heartbeat.
bool has_new_assignments(const ClusterState& state, const api::BackupHeartbeat& heartbeat);
std::vector<api::BackupAssignment> list_assignments(const ClusterState& state,
                                                    const api::BackupHeartbeat& heartbeat);
// Throws Error with kConflict if the attempt has ended otherwise than `report` says.
Transaction plan_backup_report(const Context& context, const api::BackupReport& report,
                               std::uint64_t time_ms);

// Takes jobs from daemons that are down, or else gives one queued job to a daemon.
Transaction plan_job_dispatch(const Context& context, std::uint64_t time_ms);

// Returns `request`, forced if it replaces an earlier attempt of its job, and gives `volume` the
// budget of that job's daemon. Throws Error with kConflict if `volume` belongs to another job, or
// if the attempt has ended. A forced attach takes `volume` from a job that no longer exists.
api::AttachRequest admit_backup_attach(const Context& context, api::AttachRequest request,
                                       VolumeRecord& volume);
// Throws Error with kConflict if a job has yet to fill the volume.
void check_not_being_restored(const ClusterState& state, const VolumeRecord& volume);
// Throws Error with kConflict if a backup of the volume is unfinished.
void check_not_being_backed_up(const ClusterState& state, const VolumeRecord& volume);

}  // namespace keel::controller
