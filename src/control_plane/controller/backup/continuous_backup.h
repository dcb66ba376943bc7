#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "common/base/wake_signal.h"
#include "common/reactor/file_descriptor.h"
#include "control_plane/controller/backup/backup_file.h"

namespace keel::controller {

// Keeps a backup file up to date with the transactions that this controller sees, on a thread of
// its own. Thread-safe, and only wait_until_durable waits for the disk. See
// journal/continuous-backup.md.
class ContinuousBackup {
 public:
  static constexpr char kFileName[] = "latest.backup";

  // `directory` is created if it is missing. Failures are retried, and get_error describes them.
  explicit ContinuousBackup(std::filesystem::path directory);

  // Starts again from all records, whose history need not continue that of the file. If they lack
  // one of the file's volumes, the file is kept as "superseded-TIME.backup".
  void replace_records(Backup snapshot);
  // `increment` must be the transaction that follows the previous call's.
  void add_increment(const Backup& increment);

  // Waits until the file has the increments so far. Both throw Error with kUnavailable if the last
  // write failed, and the first also after `timeout`.
  void wait_until_durable(Duration timeout);
  void check_writable() const;

  // Returns why the last write failed, or nothing if it succeeded.
  std::optional<std::string> get_error() const;

 private:
  void run_writer(const std::stop_token& stop);
  void write_pending_changes();
  void rewrite_file();
  void lock_directory();
  void finish_write(std::optional<std::string> error);

  const std::filesystem::path directory_;
  WakeSignal signal_;
  WakeSignal waiter_signal_;  // Ends the interval between two writes.

  mutable std::mutex mutex_;  // Guards the rest of this group.
  std::condition_variable write_finished_;
  std::optional<Backup> pending_snapshot_;
  Backup pending_increment_;
  std::optional<std::string> error_;
  // Each write includes all changes from before its start.
  std::uint64_t started_write_count_ = 0;
  std::uint64_t finished_write_count_ = 0;

  // These belong to writer_.
  reactor::FileDescriptor directory_lock_;
  Backup backup_;
  bool continues_file_ = false;  // The file has an earlier state of backup_.
  // How much may be appended before the file is rewritten.
  std::int64_t append_budget_bytes_ = 0;
  std::jthread writer_;
};

}  // namespace keel::controller
