#include "control_plane/controller/backup/backup.h"

#include <absl/time/clock.h>
#include <fmt/format.h>

#include <thread>

#include "common/logging/progress.h"
#include "control_plane/controller/backup/audit_replay.h"
#include "control_plane/controller/backup/backup_file.h"
#include "control_plane/controller/database/database.h"
#include "control_plane/controller/database/record_codec.h"
#include "control_plane/controller/logic/state/election.h"

namespace keel::controller {
namespace {

std::uint64_t get_unix_time_us() { return absl::ToUnixMicros(absl::Now()); }

BackupSummary summarize_backup(const Backup& backup) {
  BackupSummary summary{backup.revision, backup.records.size()};
  for (const auto& [key, value] : backup.records)
    summary.volume_count += key.starts_with(kVolumeKeyPrefix);
  return summary;
}

// The keys below one etcd_prefix.
class RecordStore {
 public:
  explicit RecordStore(const ControllerConfig& config)
      : prefix_(config.etcd_prefix),
        etcd_(config.etcd_urls, config.etcd_tls),
        restore_(read_restore_record(etcd_, prefix_)) {
    etcd_.set_base_revision(restore_.base_revision);
  }

  api::RestorePhase get_restore_phase() const { return restore_.phase; }

  Backup read_records() {
    Backup backup{.time_us = get_unix_time_us()};
    backup.revision = etcd_.read_prefix(prefix_, [&](const EtcdEntry& entry) {
      backup.records[entry.key.substr(prefix_.size())] = entry.value.value();
      progress_.show_text(fmt::format("read {} records", backup.records.size()));
    });
    backup.records.erase(kHeadKey);
    return backup;
  }

  // A running controller renews or takes over the leader record within this time.
  bool has_running_controller() {
    const Revision revision = etcd_.read_range(prefix_ + kHeadKey).revision;
    for (const TimePoint end = BootClock::now() + Election::kLeaderTimeout + 500ms;
         BootClock::now() < end;) {
      progress_.show_text("checking that no controller is running");
      std::this_thread::sleep_for(100ms);
      const EtcdRange head = etcd_.read_range(prefix_ + kHeadKey);
      if (!head.entries.empty() && head.entries.front().revision > revision) return true;
    }
    return false;
  }

  // Applies the writes in their order, over several transactions. Their keys lack the prefix.
  void write_records(std::vector<EtcdWrite> writes) {
    for (EtcdWrite& write : writes) write.key.insert(0, prefix_);
    for (std::size_t index = 0; index < writes.size(); index += kTransactionVolumeCountMax) {
      progress_.show_text(fmt::format("wrote {} of {} records", index, writes.size()));
      etcd_.commit_writes(std::span{writes}.subspan(
          index, std::min(kTransactionVolumeCountMax, writes.size() - index)));
    }
  }

  void write_restore_record(const RestoreRecord& restore) {
    write_records({{std::string{kRestoreKey}, encode_record(restore)}});
  }

 private:
  const std::string prefix_;
  EtcdClient etcd_;
  const RestoreRecord restore_;
  logging::ProgressLine progress_;
};

bool accepts_incomplete_logs(const RestoreOptions& options) {
  return options.allows_incomplete_logs ||
         std::ranges::all_of(options.audit_logs,
                             [](const std::filesystem::path& path) { return path == "/dev/null"; });
}

void check_completeness(const AuditReplayResult& replay, const RestoreOptions& options) {
  if (replay.problems.empty() || accepts_incomplete_logs(options)) return;
  throw Error(
      StatusCode::kConflict,
      fmt::format("the audit logs may lack confirmed changes since the backup: {}; use a "
                  "newer backup, add every controller's audit*.log, or accept the loss with "
                  "--allow-incomplete-logs",
                  fmt::join(replay.problems, "; ")));
}

std::vector<std::string> list_warnings(const AuditReplayResult& replay, absl::Time backup_time) {
  std::vector<std::string> warnings;
  warnings.reserve(replay.problems.size() + 1);
  for (const std::string& problem : replay.problems)
    warnings.push_back("The audit logs are incomplete: " + problem + ".");
  warnings.push_back(fmt::format(
      "The backup and the audit logs end at {}. Repeat any later revocation, resize, rollback, "
      "assignment or key rotation.",
      absl::FormatTime(absl::RFC3339_sec,
                       std::max(backup_time, replay.end_time.value_or(backup_time)),
                       absl::UTCTimeZone())));
  return warnings;
}

std::vector<std::string> list_pending_resizes(const Records& records) {
  std::vector<std::string> names;
  for (const auto& [key, record] : records) {
    const auto* volume = std::get_if<VolumeRecord>(&record);
    if (volume != nullptr && volume->get_granted_allocation().size_bytes < volume->size_bytes)
      names.push_back(api::format_volume_name(volume->tenant, volume->name));
  }
  return names;
}

// Throws Error if a record has an unknown version, or a key that the controller cannot unwrap. The
// result lacks the base_revision.
std::pair<Records, RestoreRecord> prepare_records(const ControllerConfig& config,
                                                  const Backup& backup,
                                                  const RestoreOptions& options,
                                                  std::vector<std::string>& warnings) {
  const auto cluster_keys = security::ClusterKeys::load_file(config.cluster_keys_file);
  if (const auto level = backup.records.find(std::string{kFeatureLevelKey});
      level != backup.records.end())
    decode_record(level->first, level->second);
  Records decoded;
  std::vector<std::string> controller_names;
  for (const auto& [key, value] : backup.records) {
    decoded[key] = decode_record(key, value);
    if (key.starts_with(kControllerKeyPrefix))
      controller_names.push_back(key.substr(kControllerKeyPrefix.size()));
  }
  RestoredRecords records{std::move(decoded), backup.revision};
  records.set_controllers(std::move(controller_names), backup.revision);
  const absl::Time backup_time = absl::FromUnixMicros(backup.time_us);
  const AuditReplayResult replay =
      replay_audit_logs(options.audit_logs, backup_time, cluster_keys, records);
  check_completeness(replay, options);
  warnings = list_warnings(replay, backup_time);

  RestoreRecord restore = records.make_restore_record();
  if (!accepts_incomplete_logs(options)) restore.complete_revision = replay.complete_revision;
  if (restore.controller_logs.empty()) restore.controller_logs.emplace_back();
  restore.request_log_end_times_us = replay.request_log_end_times_us;
  std::ranges::copy(options.accepted_store_ids, std::back_inserter(restore.added_store_ids));
  Records prepared = std::move(records).finish_records(cluster_keys);
  if (std::ranges::any_of(prepared, [&](const auto& entry) {
        const auto* volume = std::get_if<VolumeRecord>(&entry.second);
        return volume != nullptr &&
               volume->volume_key.cluster_key_id != cluster_keys.get_newest_id();
      })) {
    warnings.emplace_back(
        "Volumes need an earlier line of cluster_keys_file. Run `keel cluster rotate-key` before "
        "you delete it.");
  }
  if (const auto names = list_pending_resizes(prepared); !names.empty()) {
    constexpr std::size_t kNameCountMax = 10;
    warnings.push_back(fmt::format(
        "A resize is pending for {} volumes, including {}. With incomplete logs it may be granted "
        "without its moves, and writes can then fail with ENOSPC until the rebalancer has made "
        "them.",
        names.size(),
        fmt::join(std::span{names}.first(std::min(names.size(), kNameCountMax)), ", ")));
  }
  return {std::move(prepared), std::move(restore)};
}

}  // namespace

BackupSummary write_backup(const ControllerConfig& config, const std::filesystem::path& path) {
  RecordStore store(config);
  const Backup backup = store.read_records();
  // A periodic backup must not replace the last valid one after the database was lost.
  if (!backup.has_complete_cluster() || backup.lacks_history_of_file(path)) {
    throw Error(StatusCode::kNotFound,
                fmt::format("etcd has no complete cluster below {}; finish any restore, and check "
                            "etcd_urls and etcd_prefix",
                            config.etcd_prefix));
  }
  save_backup_file(backup, path);
  return summarize_backup(backup);
}

BackupSummary restore_backup(const ControllerConfig& config, const std::filesystem::path& path,
                             const RestoreOptions& options) {
  const Backup backup = load_backup_file(path);
  BackupSummary summary = summarize_backup(backup);
  auto [records, restore] = prepare_records(config, backup, options, summary.warnings);
  RecordStore store(config);
  if (store.has_running_controller())
    throw Error(StatusCode::kConflict, "a controller is running; stop all controllers first");
  const Backup existing = store.read_records();
  if (const std::uint64_t volume_count = summarize_backup(existing).volume_count;
      volume_count > 0 && store.get_restore_phase() != api::RestorePhase::kWriting &&
      !options.is_forced) {
    throw Error(
        StatusCode::kConflict,
        fmt::format(
            "etcd has {} volumes below {}; back them up, then use --force to replace their records",
            volume_count, config.etcd_prefix));
  }
  // No etcd commits a million revisions a second, so the time in microseconds is above all
  // revisions of the lost database, even if that came from a later restore than the backup.
  const Revision base_revision{existing.time_us};
  if (base_revision <= std::max({Revision{backup.time_us}, backup.revision, existing.revision}))
    throw Error(StatusCode::kConflict,
                "this machine's clock is behind the backup or an earlier restore; correct it");

  for (const auto& [key, value] : existing.records) records.try_emplace(key);
  std::vector<EtcdWrite> writes;
  writes.reserve(records.size());
  for (const auto& [key, record] : records) writes.push_back({key, encode_record(record)});
  store.write_restore_record({base_revision, api::RestorePhase::kWriting, backup.revision});
  store.write_records(std::move(writes));
  restore.base_revision = base_revision;
  store.write_restore_record(restore);
  return summary;
}

}  // namespace keel::controller
