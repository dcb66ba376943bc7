#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>

#include "common/base/wake_signal.h"
#include "control_plane/controller/logic/restore/effects.h"

namespace keel::controller {

// Returns "audit.effects.log" for "audit.log", and "audit.effects.1.log" if `is_rotated` is set.
std::filesystem::path get_effect_log_path(const std::filesystem::path& audit_log,
                                          bool is_rotated = false);

// Appends the effects of all controllers' transactions to a file, on a thread of its own. Each file
// and each start has a checkpoint, so neither a rotation nor a downtime loses an effect.
// Thread-safe.
class EffectLog {
 public:
  static constexpr std::uint64_t kFileBytesMax = std::uint64_t{100} << 20;

  // Failures are retried, and get_error describes them.
  explicit EffectLog(std::filesystem::path audit_log, std::uint64_t file_bytes_max = kFileBytesMax);

  // Starts again from a snapshot of the database.
  void replace_state(EffectTracker tracker);
  // See EffectTracker::set_controller.
  void set_controller(const std::string& name, bool exists);
  // `writes` must be the transaction that follows the previous call's.
  void record_writes(Revision revision, const Transaction& writes);

  // Waits until the effects so far are durable, unless the disk is failing or takes over a second.
  // Returns the revision of the last one.
  Revision wait_until_durable();
  // Returns the revision of the last change that is durable, or that wait_until_durable has let a
  // request confirm. It is zero until this process has seen a change.
  Revision get_confirmed_revision() const;
  std::string get_database_id() const;
  const std::filesystem::path& get_audit_log_path() const { return audit_log_; }
  // Returns why the file lacks an effect, if it does for longer than usual.
  std::optional<std::string> get_error() const;

 private:
  void enqueue_effects(std::optional<Effects> effects);
  void run_writer(const std::stop_token& stop);
  void write_queue();
  // Returns whether the file must be created.
  bool rotate_file();

  const std::filesystem::path audit_log_;
  const std::filesystem::path path_ = get_effect_log_path(audit_log_);
  const std::uint64_t file_bytes_max_;
  WakeSignal signal_;

  mutable std::mutex mutex_;  // Guards the rest of this group.
  std::condition_variable queue_written_;
  EffectTracker tracker_;
  struct Entry {
    std::uint64_t number = 0;
    TimePoint time;
    Effects effects;
    Revision observed_revision{};  // The value of observed_revision_ with these effects.
  };
  std::vector<Entry> queue_;  // An entry stays until it is durable.
  std::uint64_t last_number_ = 0;
  TimePoint periodic_time_ = BootClock::now();
  Revision change_revision_{};
  Revision observed_revision_{};  // Unlike change_revision_, it omits checkpoints.
  Revision confirmed_revision_{};
  std::optional<std::string> error_;

  // These belong to writer_.
  bool may_end_in_partial_line_ = true;
  std::uint64_t checkpoint_bytes_ = 0;
  std::jthread writer_;
};

}  // namespace keel::controller
