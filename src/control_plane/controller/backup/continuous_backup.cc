#include "control_plane/controller/backup/continuous_backup.h"

#include <absl/time/clock.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <functional>
#include <set>

#include "common/logging/log.h"
#include "control_plane/controller/database/record_codec.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

namespace fs = std::filesystem;

// Bounds the rate of fsync calls on a disk that etcd may share, unless a request waits.
constexpr Duration kWriteIntervalMin = 20ms;
// Applies to heartbeats, which a restore does not need.
constexpr Duration kWriteIntervalMax = 5s;
constexpr std::uint64_t kAppendBudgetBytesMin = 1 << 20;

bool is_heartbeat(std::string_view key) {
  return key.starts_with(kNodeKeyPrefix) || key == kLeaderKey;
}

std::set<VolumeId> list_volume_ids(const Backup& backup) {
  std::set<VolumeId> volume_ids;
  for (const auto& [key, value] : backup.records) {
    if (!key.starts_with(kVolumeKeyPrefix)) continue;
    const auto volume = std::get<VolumeRecord>(decode_record(key, value));
    if (!volume.is_reader) volume_ids.insert(volume.volume_id);
  }
  return volume_ids;
}

bool has_all_volumes_of_file(const Backup& backup, const fs::path& path) try {
  const std::set<VolumeId> changed_ids = list_volume_ids(load_backup_file(path, backup));
  return changed_ids.empty() || std::ranges::includes(list_volume_ids(backup), changed_ids);
} catch (const Error&) {
  return false;
}

}  // namespace

ContinuousBackup::ContinuousBackup(fs::path directory)
    : directory_(std::move(directory)),
      writer_(std::bind_front(&ContinuousBackup::run_writer, this)) {}

void ContinuousBackup::replace_records(Backup snapshot) {
  snapshot.time_us = absl::ToUnixMicros(absl::Now());
  const std::scoped_lock lock(mutex_);
  pending_snapshot_ = std::move(snapshot);
  pending_increment_ = {};
  signal_.notify();
}

void ContinuousBackup::add_increment(const Backup& increment) {
  const std::scoped_lock lock(mutex_);
  pending_increment_.revision = increment.revision;
  pending_increment_.time_us = absl::ToUnixMicros(absl::Now());
  for (const auto& [key, value] : increment.records) {
    pending_increment_.records[key] = value;
    if (!is_heartbeat(key)) signal_.notify();
  }
}

void ContinuousBackup::wait_until_durable(Duration timeout) {
  std::unique_lock lock(mutex_);
  const std::uint64_t write_count = started_write_count_ + 1;
  signal_.notify();
  waiter_signal_.notify();
  const bool is_finished = write_finished_.wait_for(
      lock, timeout, [&] { return error_ || finished_write_count_ >= write_count; });
  lock.unlock();
  check_writable();
  if (is_finished) return;
  throw Error(StatusCode::kUnavailable,
              fmt::format("the controller's backup_directory takes more than {} ms to store the "
                          "volume's key",
                          timeout / 1ms));
}

void ContinuousBackup::check_writable() const {
  if (const std::optional<std::string> error = get_error()) {
    throw Error(StatusCode::kUnavailable,
                "the controller's backup_directory cannot store the volume's key: " + *error);
  }
}

std::optional<std::string> ContinuousBackup::get_error() const {
  const std::scoped_lock lock(mutex_);
  return error_;
}

void ContinuousBackup::run_writer(const std::stop_token& stop) {
  for (bool is_last_write = false; !is_last_write;) {
    signal_.wait_for(stop, kWriteIntervalMax);
    is_last_write = stop.stop_requested();
    try {
      write_pending_changes();
      finish_write(std::nullopt);
      waiter_signal_.wait_for(stop, kWriteIntervalMin);
    } catch (const std::exception& error) {
      finish_write(error.what());
      WakeSignal{}.wait_for(stop, kWriteIntervalMax);
    }
  }
}

void ContinuousBackup::write_pending_changes() {
  std::unique_lock lock(mutex_);
  std::optional<Backup> snapshot = std::exchange(pending_snapshot_, std::nullopt);
  const Backup increment = std::exchange(pending_increment_, {});
  ++started_write_count_;
  lock.unlock();

  if (snapshot) {
    backup_ = std::move(*snapshot);
    continues_file_ = false;
  }
  if (!increment.records.empty()) backup_.apply_increment(increment);
  // Unless this write succeeds, the file lacks `increment`, and must be rewritten.
  std::int64_t budget_bytes = std::exchange(append_budget_bytes_, 0);
  if (!backup_.has_complete_cluster()) return;
  if (!continues_file_ || budget_bytes <= 0) return rewrite_file();
  if (!increment.records.empty())
    budget_bytes -= append_backup_increment(increment, directory_ / kFileName);
  append_budget_bytes_ = budget_bytes;
}

void ContinuousBackup::rewrite_file() {
  lock_directory();
  const fs::path path = directory_ / kFileName;
  if (backup_.lacks_history_of_file(path)) return;
  // The missing volume was either deleted unobserved, or lost with etcd.
  if (!continues_file_ && fs::exists(path) && !has_all_volumes_of_file(backup_, path)) {
    const fs::path kept_path = directory_ / absl::FormatTime("superseded-%Y%m%dT%H%M%E6SZ.backup",
                                                             absl::Now(), absl::UTCTimeZone());
    fs::rename(path, kept_path);
    logging::log_warning("etcd lacks a volume of the previous backup, which is kept",
                         {{"path", kept_path.native()}});
  }
  append_budget_bytes_ = std::max(save_backup_file(backup_, path), kAppendBudgetBytesMin);
  continues_file_ = true;
}

void ContinuousBackup::lock_directory() {
  if (fs::create_directories(directory_)) fs::permissions(directory_, fs::perms::owner_all);
  directory_lock_ = reactor::FileDescriptor{open(directory_.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!directory_lock_.is_valid()) reactor::throw_system_error("open", directory_.native());
  if (flock(directory_lock_.get(), LOCK_EX | LOCK_NB) != 0)
    reactor::throw_system_error("exclude other controllers from", directory_.native());
}

void ContinuousBackup::finish_write(std::optional<std::string> error) {
  const std::scoped_lock lock(mutex_);
  error_ = std::move(error);
  finished_write_count_ = started_write_count_;
  write_finished_.notify_all();
}

}  // namespace keel::controller
