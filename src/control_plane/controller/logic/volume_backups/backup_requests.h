#pragma once

#include "control_plane/controller/logic/state/context.h"

// The requests that queue a job about a backup. Each has a request_id, from which get_job_id
// derives the job's identifier, and `time_ms` is the Unix time.

namespace keel::controller {

inline constexpr std::size_t kClusterBackupCountMax = 500'000;
inline constexpr std::size_t kTenantBackupCountMax = 100'000;
// Both count unfinished jobs.
inline constexpr std::size_t kClusterJobCountMax = 10'000;
inline constexpr std::size_t kTenantJobCountMax = 2'000;

inline constexpr char kCancellationError[] = "it was cancelled";

// The result changes with each restore of the control plane. A repeated request thus shares neither
// objects nor reports with a job that the restore has dropped, and whose daemon may still run.
std::string get_job_id(const Context& context, std::string_view request_id);

// Throws Error unless the names are those of 1 to kGroupMemberCountMax different volumes.
void check_backup_volumes(const Context& context, const std::vector<std::string>& volume_names);

Transaction plan_backup_creation(const Context& context, const api::CreateBackupRequest& request,
                                 std::uint64_t time_ms,
                                 const std::optional<std::string>& schedule_name = {});
// Creates all volumes or none. Only the job can attach them until it has succeeded.
Transaction plan_backup_restore(const Context& context, const api::RestoreBackupRequest& request,
                                std::uint64_t time_ms);
Transaction plan_backup_verification(const Context& context, const api::BackupRequest& request,
                                     std::uint64_t time_ms);
// Throws Error with kConflict while another job uses the backup.
Transaction plan_backup_deletion(const Context& context, const api::BackupRequest& request,
                                 std::uint64_t time_ms);
// The same without any check.
Transaction make_backup_deletion(const ClusterState& state, BackupRecord backup,
                                 const std::string& job_id, std::uint64_t time_ms);
Transaction plan_job_cancellation(const Context& context, const std::string& job_id,
                                  std::uint64_t time_ms);

}  // namespace keel::controller
