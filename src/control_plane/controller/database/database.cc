#include "control_plane/controller/database/database.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <openssl/rand.h>

#include "common/base/assert.h"
#include "common/logging/log.h"
#include "control_plane/controller/database/record_codec.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// This timeout is below ControlClient's attempt_timeout, so that the client receives the reason for
// a failure.
constexpr Duration kRequestTimeout = 2500ms;
// A request waits for the running batch, and then for its own.
constexpr Duration kCacheTimeout = kRequestTimeout / 2;
// The leader loop synchronizes several times a second. A longer gap means that this controller was
// paused or without etcd, and may have missed heartbeats and reports.
constexpr Duration kObservationGapMax = 2s;
constexpr Duration kRecentCacheAge = 250ms;
constexpr Duration kReadLagMax = 1s;
// After this long, the controller that has claimed admission is taken to have failed.
constexpr Duration kAdmissionClaimTimeout = 300ms;
constexpr Duration kReconnectDelay = 50ms;
// Decoded revisions that wait for the lock. Each has at most one batch.
constexpr std::size_t kQueuedRevisionCountMax = 64;
// A batch stays below etcd's limits of 128 operations and 1.5 MiB.
constexpr std::size_t kBatchWriteCountMax = 126;
constexpr std::size_t kBatchBytesMax = std::size_t{1} << 20;

void check_deadline(TimePoint deadline) {
  if (BootClock::now() <= deadline) return;
  throw Error(StatusCode::kUnavailable, "etcd is slow, or other requests change the same records");
}

std::uint64_t generate_secure_random() {
  // A call of RAND_bytes costs about the same for one value as for all.
  thread_local std::array<std::uint64_t, 64> values;
  thread_local std::size_t unused_count = 0;
  if (unused_count == 0) {
    KEEL_ASSERT(RAND_bytes(reinterpret_cast<unsigned char*>(values.data()), sizeof(values)) == 1);
    unused_count = values.size();
  }
  return std::exchange(values[--unused_count], 0);
}

// Transactions on different keys may share a revision, because neither depends on the other.
bool try_merge_writes(std::vector<EtcdWrite>& batch, std::vector<EtcdWrite>& writes) {
  std::size_t byte_count = 0;
  for (const auto* part : {&batch, &writes})
    for (const EtcdWrite& write : *part) byte_count += write.value ? write.value->size() : 0;
  const auto has_same_key = [](const EtcdWrite& first, const EtcdWrite& second) {
    return first.key == second.key && !(first.is_condition && second.is_condition);
  };
  if (batch.size() + writes.size() > kBatchWriteCountMax || byte_count > kBatchBytesMax ||
      absl::c_find_first_of(batch, writes, has_same_key) != batch.end()) {
    return false;
  }
  absl::c_move(writes, std::back_inserter(batch));
  return true;
}

// Returns the path beside which the effect log lies. The audit_log may be no file.
std::filesystem::path select_audit_log_path(const ControllerConfig& config) {
  const bool is_file = !config.audit_log.empty() &&
                       !config.audit_log.native().starts_with("/dev/std") &&
                       config.audit_log != "/dev/null";
  return is_file ? config.audit_log : config.backup_directory / "audit.log";
}

}  // namespace

RestoreRecord read_restore_record(EtcdClient& etcd, const std::string& etcd_prefix) {
  for (const EtcdEntry& entry :
       etcd.read_range(etcd_prefix + std::string{kFeatureLevelKey}).entries)
    decode_record(kFeatureLevelKey, entry.value);
  const EtcdRange range = etcd.read_range(etcd_prefix + std::string{kRestoreKey});
  if (range.entries.empty()) return {};
  return std::get<RestoreRecord>(decode_record(kRestoreKey, range.entries.front().value));
}

Database::Database(const ControllerConfig& config, Observer on_writes)
    : config_(config),
      on_writes_(std::move(on_writes)),
      head_key_(config.etcd_prefix + kHeadKey),
      end_key_(get_end_key(config.etcd_prefix)),
      cluster_keys_(config.cluster_keys_file),
      backup_(config.backup_directory),
      effect_log_(select_audit_log_path(config)),
      etcd_(config.etcd_urls, config.etcd_tls),
      head_reads_([this](std::monostate) { catch_up_with_head(); },
                  [](std::monostate, std::monostate) { return true; }),
      commits_(std::bind_front(&Database::commit_pipelined, this), try_merge_writes),
      cache_waits_([this](Revision revision) { wait_for_revision(revision); }, std::equal_to{}),
      node_commits_(std::bind_front(&Database::commit_and_wait, this), try_merge_writes),
      follower_([this](const std::stop_token& stop) { follow_etcd(stop); }) {}

Database::~Database() { cancel_calls(); }

void Database::cancel_calls() {
  follower_.request_stop();
  etcd_.cancel_calls();
}

void Database::execute_request(const Planner& plan, const Reader& read) {
  const TimePoint deadline = BootClock::now() + kRequestTimeout;
  synchronize_cache();
  run_plan(plan, read, deadline);
}

void Database::execute_write(const Planner& plan, const Reader& read) {
  const TimePoint now = BootClock::now();
  Transaction transaction;
  try {
    const std::shared_lock lock(mutex_);
    if (now - last_synchronization_time_.load() < kRecentCacheAge)
      transaction = plan(get_context());
  } catch (const Error&) {
    // Only an up-to-date state can refuse a request.
  }
  if (transaction.empty()) return execute_request(plan, read);
  if (!commit_transaction(transaction)) synchronize_cache();
  run_plan(plan, read, now + kRequestTimeout);
}

void Database::run_plan(const Planner& plan, const Reader& read, TimePoint deadline,
                        bool has_claim) {
  std::optional<AdmissionQueue::Permit> permit;
  while (true) {
    std::shared_lock lock(mutex_);
    const Context context = get_context();
    const Transaction transaction = plan ? plan(context) : Transaction{};
    if (transaction.empty()) return read ? read(context) : void();
    const Revision admission_revision = state_.get_key_revision(kAdmissionKey);
    lock.unlock();

    check_deadline(deadline);
    if (!has_claim && !permit && writes_admission(transaction)) {
      permit = admission_queue_.acquire_permit(transaction);
      check_deadline(deadline);
      lock.lock();
      wait_for_claim_end(lock);
      if (state_.get_key_revision(kAdmissionKey) != admission_revision) continue;
      lock.unlock();
    }
    if (commit_transaction(transaction)) {
      permit.reset();
    } else {
      synchronize_cache();
      if (!permit) continue;
      lock.lock();
      wait_for_claim_end(lock);
    }
  }
}

bool Database::wait_for_claim_end(std::shared_lock<StateMutex>& lock) {
  const std::optional<std::uint64_t> claim_id = state_.get_admission().claim_id;
  return !claim_id ||
         state_changed_.wait_for(lock, follower_.get_stop_token(), kAdmissionClaimTimeout,
                                 [&] { return state_.get_admission().claim_id != claim_id; });
}

std::uint64_t Database::claim_admission(const std::function<void()>& extend_plan,
                                        TimePoint deadline) {
  const std::uint64_t claim_id = generate_secure_random();
  while (true) {
    const Write claim = wait_for_admission(claim_id, deadline);
    // The claim's commit brings the cache up to date only for the requests that precede it.
    extend_plan();
    if (commit_transaction({claim})) return claim_id;
    check_deadline(deadline);
    synchronize_cache();
  }
}

void Database::execute_booking(const Planner& plan, const std::function<void()>& extend_plan) {
  const TimePoint deadline = BootClock::now() + kRequestTimeout;
  const std::uint64_t claim_id = claim_admission(extend_plan, deadline);
  const auto plan_and_release = [&](const Context& context) {
    Transaction transaction = plan(context);
    if (transaction.empty() && context.state.get_admission().claim_id == claim_id)
      transaction.push_back(context.state.make_admission_write());
    return transaction;
  };
  run_plan(plan_and_release, {}, deadline, /*has_claim=*/true);
}

Write Database::wait_for_admission(std::uint64_t claim_id, TimePoint deadline) {
  if (BootClock::now() - last_synchronization_time_.load() >= kRecentCacheAge) synchronize_cache();
  std::shared_lock lock(mutex_);
  // The timeout applies to each claim, or a controller that has missed its turn would void the
  // next.
  while (state_.get_admission().claim_id) {
    check_deadline(deadline);
    if (!wait_for_claim_end(lock)) break;
  }
  AdmissionRecord admission = state_.get_admission();
  admission.claim_id = claim_id;
  return state_.make_write(kAdmissionKey, admission);
}

void Database::execute_poll(const Planner& plan, const Reader& read) {
  if (BootClock::now() - last_synchronization_time_.load() <= kReadLagMax) {
    const std::shared_lock lock(mutex_);
    const Context context = get_context();
    if (!plan || plan(context).empty()) return read(context);
  }
  execute_request(plan, read);
}

void Database::wait_for_other_caches() { std::this_thread::sleep_for(kReadLagMax); }

bool Database::wait_for_state(const std::function<bool(const Context&)>& is_reached,
                              TimePoint deadline) {
  std::shared_lock lock(mutex_);
  return state_changed_.wait_for(lock, follower_.get_stop_token(), deadline - BootClock::now(),
                                 [&] { return is_reached(get_context()); });
}

void Database::read_cached_state(const std::function<void(const ClusterState&)>& read) {
  std::shared_lock lock(mutex_);
  // Few threads authenticate all requests, so a timeout for each call would add up in their queue.
  wait_for_revision(lock, Revision{1}, start_time_ + kRequestTimeout - BootClock::now());
  read(state_);
}

bool Database::try_commit_plan(const Planner& plan, bool claims_admission) {
  std::optional<std::uint64_t> claim_id;
  if (claims_admission) claim_id = claim_admission([] {}, BootClock::now() + kRequestTimeout);
  Transaction transaction;
  execute_request({}, [&](const Context& context) {
    transaction = plan(context);
    if (claim_id && context.state.get_admission().claim_id == claim_id &&
        !writes_admission(transaction))
      transaction.push_back(context.state.make_admission_write());
  });
  return !transaction.empty() && commit_transaction(transaction);
}

void Database::write_heartbeat(const std::string& controller_name,
                               std::optional<std::string> value) {
  node_commits_.submit_input(
      {{fmt::format("{}{}{}", config_.etcd_prefix, kControllerKeyPrefix, controller_name),
        std::move(value)}});
}

Revision Database::get_cached_revision() {
  const std::shared_lock lock(mutex_);
  return state_.get_revision();
}

void Database::catch_up_with_head() {
  const Revision cached_revision = get_cached_revision();
  // The cache is known to include only what was committed before the read started.
  const TimePoint read_time = BootClock::now();
  const EtcdRange head = etcd_.read_range(head_key_);
  if (head.revision < cached_revision) {
    needs_snapshot_ = true;
    throw Error(StatusCode::kUnavailable, "etcd was restored or replaced; the cache is reloading");
  }
  // A loaded snapshot has a revision of at least 1.
  wait_for_revision(head.entries.empty() ? Revision{1} : head.entries.front().revision);

  record_interruption(last_synchronization_time_);
  if (const std::optional<TimePoint> delay_start = heartbeat_backlog_.take_delay_start()) {
    const std::unique_lock lock(mutex_);
    state_.add_observation_gap(*delay_start, BootClock::now());
  }
  last_synchronization_time_ = read_time;
}

void Database::record_interruption(TimePoint last_success_time) {
  if (BootClock::now() - last_success_time <= kObservationGapMax) return;
  const std::unique_lock lock(mutex_);
  state_.resume_observation(last_success_time, BootClock::now());
}

void Database::wait_for_revision(Revision revision) {
  std::shared_lock lock(mutex_);
  wait_for_revision(lock, revision, kCacheTimeout);
}

void Database::wait_for_revision(std::shared_lock<StateMutex>& lock, Revision revision,
                                 Duration timeout) {
  const auto is_reached = [&] { return state_.get_revision() >= revision; };
  if (is_reached()) return;
  if (state_changed_.wait_for(lock, follower_.get_stop_token(), timeout, is_reached)) return;
  throw Error(StatusCode::kUnavailable,
              fmt::format("the controller's cache is at revision {}, behind etcd's {}{}",
                          to_integer(state_.get_revision()), to_integer(revision),
                          load_error_.empty() ? "" : ": " + load_error_));
}

bool Database::commit_transaction(const Transaction& transaction) {
  std::vector<EtcdWrite> writes;
  for (const Write& write : transaction)
    writes.push_back({config_.etcd_prefix + write.key, encode_record(write.record),
                      write.expected_revision, write.is_condition});
  // Other controllers contend for these records, and a failed condition fails a whole batch.
  const bool is_contended = absl::c_any_of(transaction, [](const Write& write) {
    return write.key == kAdmissionKey || write.key == kLeaderKey;
  });
  if (is_contended) return commit_and_wait(std::move(writes));
  if (transaction.front().key.starts_with(kNodeKeyPrefix))
    return node_commits_.submit_input(std::move(writes));
  const std::optional<Revision> revision = commits_.submit_input(std::move(writes));
  if (revision) cache_waits_.submit_input(*revision);
  return revision.has_value();
}

bool Database::commit_and_wait(std::vector<EtcdWrite> writes) {
  const std::optional<Revision> revision = commit_with_head(std::move(writes));
  if (revision) wait_for_revision(*revision);
  return revision.has_value();
}

// etcd commits this batch while the cache decodes and applies the previous one.
std::optional<Revision> Database::commit_pipelined(std::vector<EtcdWrite> writes) {
  const std::optional<Revision> revision = commit_with_head(std::move(writes));
  if (revision)
    wait_for_revision(std::min(std::exchange(pipelined_revision_, *revision), *revision));
  return revision;
}

std::optional<Revision> Database::commit_with_head(std::vector<EtcdWrite> writes) {
  writes.push_back(
      {head_key_, std::to_string(std::ranges::count(writes, false, &EtcdWrite::is_condition))});
  try {
    return etcd_.commit_writes(writes);
  } catch (const Error&) {
    // At its quota, etcd serves reads but records no heartbeat and no report.
    record_interruption(last_commit_time_);
    throw;
  }
}

Context Database::get_context() {
  return {state_,
          config_.policy,
          config_.cluster_secret,
          cluster_keys_.get_accepted_keys(state_),
          BootClock::now(),
          generate_secure_random};
}

void Database::follow_etcd(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::string error_message;
    try {
      // One thread indexes the snapshot and the later revisions. With two, a record's replacement
      // would be in another malloc arena, and could not reuse its memory.
      std::optional<ClusterState> snapshot;
      BatchQueue<DecodedRevision> queue{
          kQueuedRevisionCountMax, [&](const auto& revisions) {
            if (!snapshot) return apply_revisions(revisions);
            for (const auto& [revision, writes, heartbeats] : revisions)
              snapshot->load_record(writes.front().key, revision, writes.front().record);
          }};
      while (needs_snapshot_) load_snapshot(snapshot.emplace(), queue);
      snapshot.reset();
      const auto on_revision = [&](std::span<const EtcdEntry> entries) {
        std::optional<DecodedRevision> decoded = decode_revision(entries);
        if (decoded) queue.push_item(std::move(*decoded));
        return decoded.has_value();
      };
      // Only this thread and its queue change the revision.
      const auto end = etcd_.watch_range(config_.etcd_prefix, end_key_,
                                         get_successor(state_.get_revision()), on_revision);
      if (end == EtcdClient::WatchEnd::kRejected) needs_snapshot_ = true;
    } catch (const Error& error) {
      needs_snapshot_ = true;
      error_message = error.what();
    }
    std::unique_lock lock(mutex_);
    if (!error_message.empty() && error_message != load_error_ && !stop.stop_requested())
      logging::log_warning("cannot load the cluster's records", {{"error", error_message}});
    load_error_ = std::move(error_message);
    state_changed_.wait_for(lock, stop, kReconnectDelay, [] { return false; });
  }
}

// A record that cannot be read fails the whole load: without it, member lists would delete data.
// Keys arrive in byte order, which puts the nodes before the volumes.
void Database::load_snapshot(ClusterState& state, BatchQueue<DecodedRevision>& queue) {
  static_assert(kNodeKeyPrefix < kVolumeKeyPrefix);
  ControllerTable controllers;
  head_version_ = 0;
  const RestoreRecord restore = read_restore_record(etcd_, config_.etcd_prefix);
  if (restore.phase == api::RestorePhase::kWriting)
    throw Error(StatusCode::kUnavailable,
                "`keel controller restore` has not completed; run it again");
  etcd_.set_base_revision(restore.base_revision);
  Backup backup;
  EffectTracker effects;
  const Revision revision = etcd_.read_prefix(config_.etcd_prefix, [&](const EtcdEntry& entry) {
    if (entry.key == head_key_) head_version_ = entry.version;
    const std::string record_key = entry.key.substr(config_.etcd_prefix.size());
    if (record_key.starts_with(kControllerKeyPrefix)) {
      effects.set_controller(record_key.substr(kControllerKeyPrefix.size()), /*exists=*/true);
      return controllers.apply_heartbeat(record_key, entry.value, entry.revision, BootClock::now());
    }
    Record record = decode_record(record_key, entry.value);
    effects.load_record(record_key, entry.revision, record);
    DecodedRevision decoded{entry.revision};
    decoded.writes.push_back({.key = record_key, .record = std::move(record)});
    queue.push_item(std::move(decoded));
    if (entry.key != head_key_) backup.records[record_key] = entry.value.value();
  });
  queue.wait_until_idle();
  // Such a database has no backup yet, which its later log lines would no longer match.
  if (effects.get_database_id().empty() && state.get_nodes().empty() &&
      !state.has_volume_history()) {
    const IdentityRecord identity{fmt::format("{:016x}", generate_secure_random())};
    commit_with_head(
        {{config_.etcd_prefix + std::string{kIdentityKey}, encode_record(identity), Revision{}}});
    return;
  }
  backup.revision = revision;
  loss_detector_.inspect_backup(backup, config_.backup_directory / ContinuousBackup::kFileName);
  backup_.replace_records(std::move(backup));
  effects.finish_snapshot(revision);
  effect_log_.replace_state(std::move(effects));
  state.finish_snapshot(revision, BootClock::now());
  logging::log_info("loaded the cluster's records", {{"node_count", state.get_nodes().size()},
                                                     {"volume_count", state.get_volumes().size()},
                                                     {"revision", revision}});
  {
    const std::unique_lock lock(mutex_);
    std::swap(state_, state);
    controllers_ = std::move(controllers);
    load_error_.clear();
    needs_snapshot_ = false;
  }
  state_changed_.notify_all();
}

std::optional<Database::DecodedRevision> Database::decode_revision(
    std::span<const EtcdEntry> entries) {
  const EtcdEntry& head = entries.back();
  if (needs_snapshot_ || head.key != head_key_ || head.version != head_version_ + 1 ||
      head.value != std::to_string(entries.size() - 1)) {
    logging::log_warning("a revision does not continue the cache, which is reloaded",
                         {{"revision", head.revision}});
    return std::nullopt;
  }
  DecodedRevision decoded{head.revision};
  Backup increment{head.revision};
  for (const EtcdEntry& entry : entries.first(entries.size() - 1)) {
    const std::string key = entry.key.substr(config_.etcd_prefix.size());
    if (key.starts_with(kControllerKeyPrefix)) {
      decoded.heartbeats[key] = entry.value;
      effect_log_.set_controller(key.substr(kControllerKeyPrefix.size()), entry.value.has_value());
      continue;
    }
    decoded.writes.push_back({.key = key, .record = decode_record(key, entry.value)});
    increment.records[key] = entry.value.value_or("");
  }
  backup_.add_increment(increment);
  effect_log_.record_writes(head.revision, decoded.writes);
  head_version_ = head.version;
  return decoded;
}

// Each acquisition of the lock waits for the slowest reader. With one for each revision, a busy
// controller would fall ever further behind the commits of the others.
void Database::apply_revisions(const std::vector<DecodedRevision>& revisions) {
  {
    const std::unique_lock lock(mutex_);
    for (const auto& [revision, writes, heartbeats] : revisions) {
      state_.apply_writes(revision, writes, BootClock::now());
      for (const auto& [key, value] : heartbeats)
        controllers_.apply_heartbeat(key, value, revision, BootClock::now());
    }
  }
  last_commit_time_ = BootClock::now();
  state_changed_.notify_all();
  if (!on_writes_) return;
  for (const DecodedRevision& decoded : revisions) on_writes_(decoded.writes);
}

}  // namespace keel::controller
