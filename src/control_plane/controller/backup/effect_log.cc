#include "control_plane/controller/backup/effect_log.h"

#include <absl/time/clock.h>
#include <fmt/format.h>

#include "common/config/files.h"
#include "control_plane/controller/backup/effect_codec.h"

namespace keel::controller {
namespace {

namespace fs = std::filesystem;

// A periodic line has the stores' generations, and shows how recent a copy of the file is.
constexpr Duration kLineIntervalMax = 1min;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kRequestDelayMax = 1s;
constexpr Duration kWriteTimeout = 10s;
// A checkpoint replaces a longer queue.
constexpr std::size_t kQueuedEntryCountMax = 10'000;

}  // namespace

fs::path get_effect_log_path(const fs::path& audit_log, bool is_rotated) {
  return fs::path{audit_log}.replace_extension((is_rotated ? ".effects.1" : ".effects") +
                                               audit_log.extension().native());
}

EffectLog::EffectLog(fs::path audit_log, std::uint64_t file_bytes_max)
    : audit_log_(std::move(audit_log)),
      file_bytes_max_(file_bytes_max),
      writer_(std::bind_front(&EffectLog::run_writer, this)) {}

void EffectLog::replace_state(EffectTracker tracker) {
  const std::scoped_lock lock(mutex_);
  tracker_ = std::move(tracker);
  enqueue_effects(tracker_.make_checkpoint());
}

void EffectLog::set_controller(const std::string& name, bool exists) {
  const std::scoped_lock lock(mutex_);
  tracker_.set_controller(name, exists);
}

void EffectLog::record_writes(Revision revision, const Transaction& writes) {
  const std::scoped_lock lock(mutex_);
  const TimePoint now = BootClock::now();
  const bool is_line_due = now - periodic_time_ >= kLineIntervalMax;
  if (is_line_due) periodic_time_ = now;
  enqueue_effects(tracker_.apply_writes(revision, writes, is_line_due));
  if (queue_.size() <= kQueuedEntryCountMax) return;
  queue_.resize(1);
  enqueue_effects(tracker_.make_checkpoint());
}

void EffectLog::enqueue_effects(std::optional<Effects> effects) {
  if (!effects) return;
  if (effects->has_change()) change_revision_ = effects->revision;
  if (effects->has_change() && !effects->is_checkpoint()) observed_revision_ = effects->revision;
  queue_.push_back({++last_number_, BootClock::now(), *std::move(effects), observed_revision_});
  signal_.notify();
}

Revision EffectLog::wait_until_durable() {
  std::unique_lock lock(mutex_);
  const Revision revision = change_revision_;
  const Revision observed_revision = observed_revision_;
  const std::uint64_t number = last_number_;
  if (std::ranges::any_of(queue_, &Effects::has_change, &Entry::effects)) {
    queue_written_.wait_for(lock, queue_.front().time + kRequestDelayMax - BootClock::now(), [&] {
      return error_ || queue_.empty() || queue_.front().number > number;
    });
  }
  confirmed_revision_ = std::max(confirmed_revision_, observed_revision);
  return revision;
}

Revision EffectLog::get_confirmed_revision() const {
  const std::scoped_lock lock(mutex_);
  return confirmed_revision_;
}

std::string EffectLog::get_database_id() const {
  const std::scoped_lock lock(mutex_);
  return tracker_.get_database_id();
}

std::optional<std::string> EffectLog::get_error() const {
  const std::scoped_lock lock(mutex_);
  if (error_ || queue_.empty() || BootClock::now() - queue_.front().time < kWriteTimeout)
    return error_;
  return fmt::format("a write of {} takes more than {} s", path_.native(), kWriteTimeout / 1s);
}

void EffectLog::run_writer(const std::stop_token& stop) {
  for (bool is_last_write = false; !is_last_write;) {
    signal_.wait_for(stop, kRetryInterval);
    is_last_write = stop.stop_requested();
    try {
      write_queue();
    } catch (const std::exception& error) {
      {
        const std::scoped_lock lock(mutex_);
        error_ = error.what();
      }
      queue_written_.notify_all();
      WakeSignal{}.wait_for(stop, kRetryInterval);
    }
  }
}

void EffectLog::write_queue() {
  std::unique_lock lock(mutex_);
  if (queue_.empty()) return;
  lock.unlock();
  const bool is_new_file = rotate_file();

  lock.lock();
  if (is_new_file && std::ranges::none_of(queue_, &Effects::is_checkpoint, &Entry::effects))
    enqueue_effects(tracker_.make_checkpoint());
  std::vector<Entry> entries = queue_;
  lock.unlock();

  std::string text = std::exchange(may_end_in_partial_line_, true) && !is_new_file ? "\n" : "";
  for (Entry& entry : entries) {
    const bool is_checkpoint = entry.effects.is_checkpoint();
    std::string line = encode_effects(
        std::move(entry.effects), absl::Now() - absl::FromChrono(BootClock::now() - entry.time));
    if (is_checkpoint) checkpoint_bytes_ = line.size();
    // A checkpoint may have 100 MiB, so it is not copied.
    text = std::move(text) + std::move(line += '\n');
  }
  is_new_file ? config::write_private_file(path_, text) : config::append_to_file(path_, text);
  may_end_in_partial_line_ = false;

  lock.lock();
  std::erase_if(queue_, [&](const Entry& entry) { return entry.number <= entries.back().number; });
  confirmed_revision_ = std::max(confirmed_revision_, entries.back().observed_revision);
  error_.reset();
  queue_written_.notify_all();
}

bool EffectLog::rotate_file() {
  if (!fs::exists(path_)) {
    const fs::path directory = fs::absolute(path_).parent_path();
    if (fs::create_directories(directory)) fs::permissions(directory, fs::perms::owner_all);
    return true;
  }
  if (fs::file_size(path_) < file_bytes_max_ + checkpoint_bytes_) return false;
  fs::rename(path_, get_effect_log_path(audit_log_, /*is_rotated=*/true));
  return true;
}

}  // namespace keel::controller
