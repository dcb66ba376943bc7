#include "control_plane/controller/backup/backup.h"

#include <absl/time/clock.h>
#include <fmt/format.h>

#include <thread>

#include "common/logging/progress.h"
#include "control_plane/controller/backup/audit_replay.h"
#include "control_plane/controller/backup/backup_file.h"
#include "control_plane/controller/database/database.h"
#include "control_plane/controller/database/record_codec.h"
#include "control_plane/controller/logic/restore/restore.h"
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

// Throws Error if a record has an unknown version, or a key that the controller cannot unwrap.
std::map<std::string, Record> prepare_records(const ControllerConfig& config, const Backup& backup,
                                              const RestoreOptions& options) {
  const auto cluster_keys = security::ClusterKeys::load_file(config.cluster_keys_file);
  std::map<std::string, Record> records;
  for (const auto& [key, value] : backup.records) {
    const Record& record = records[key] =
        prepare_restored_record(decode_record(key, value), backup.revision);
    if (const auto* volume = std::get_if<VolumeRecord>(&record))
      cluster_keys.unwrap_key(volume->volume_key);
  }
  replay_audit_logs(options.audit_logs, absl::FromUnixMicros(backup.time_us), records);
  return records;
}

}  // namespace

BackupSummary write_backup(const ControllerConfig& config, const std::filesystem::path& path) {
  RecordStore store(config);
  const Backup backup = store.read_records();
  // A periodic backup must not replace the last valid one after the database was lost.
  if (!backup.has_complete_cluster()) {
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
  std::map<std::string, Record> records = prepare_records(config, backup, options);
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
  store.write_restore_record({base_revision, api::RestorePhase::kCollecting, backup.revision});
  return summarize_backup(backup);
}

}  // namespace keel::controller
