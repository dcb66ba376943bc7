#pragma once

#include <atomic>
#include <condition_variable>
#include <shared_mutex>
#include <thread>

#include "control_plane/controller/backup/continuous_backup.h"
#include "control_plane/controller/backup/effect_log.h"
#include "control_plane/controller/controller_daemon.h"
#include "control_plane/controller/database/admission_queue.h"
#include "control_plane/controller/database/batch_queue.h"
#include "control_plane/controller/database/batcher.h"
#include "control_plane/controller/database/cluster_keys_file.h"
#include "control_plane/controller/database/controller_table.h"
#include "control_plane/controller/database/etcd_client.h"
#include "control_plane/controller/database/etcd_monitor.h"
#include "control_plane/controller/database/heartbeat_backlog.h"
#include "control_plane/controller/database/loss_detector.h"
#include "control_plane/controller/database/state_mutex.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

inline constexpr char kHeadKey[] = "head";

// Returns a finished restore with a base_revision of zero if the database was never restored.
// Throws Error if this release does not support the feature level.
RestoreRecord read_restore_record(EtcdClient& etcd, const std::string& etcd_prefix);

// The cluster's records in etcd, and a ClusterState that follows them through a watch. Thread-safe.
// Calls block, and throw Error with kUnavailable if etcd or the cache does not keep up.
//
// Every transaction also writes the key "head", whose value is its number of other writes. The
// key's version counts transactions, so a lost watch event is always detected, and the cache is
// then loaded again. Its revision tells a request how far the cache must catch up.
class Database {
 public:
  using Planner = std::function<Transaction(const Context&)>;
  using Reader = std::function<void(const Context&)>;

  using Observer = std::function<void(const Transaction&)>;

  // `config` must outlive the database. `on_writes` follows each transaction that the cache
  // applies.
  explicit Database(const ControllerConfig& config, Observer on_writes = {});
  ~Database();

  // Commits what `plan` returns until it returns nothing, then calls `read` on the same state.
  // Either may throw, and may be empty.
  void execute_request(const Planner& plan, const Reader& read);
  // The same for a request that is repeated periodically. Unless it writes, it reads a cache that
  // may lag etcd by a second, and usually without any call to etcd.
  void execute_poll(const Planner& plan, const Reader& read);
  // The same for a request that nearly always writes, and whose `plan` has no side effects. A
  // commit orders it after all earlier ones, which saves the round trip that brings the cache up to
  // date.
  void execute_write(const Planner& plan, const Reader& read);
  // The same for a `plan` that books capacity and takes long. It claims admission first, so that
  // controllers take turns instead of discarding each other's plans. `extend_plan` runs
  // before each attempt to claim, and may add the requests that have arrived meanwhile.
  void execute_booking(const Planner& plan, const std::function<void()>& extend_plan);

  void read_recent_state(const Reader& read) { execute_poll({}, read); }
  // Returns once no controller starts an execute_ call on a cache that lacks the earlier commits.
  static void wait_for_other_caches();
  // Returns whether `is_reached` holds for the cache by `deadline`. It does not call etcd.
  bool wait_for_state(const std::function<bool(const Context&)>& is_reached, TimePoint deadline);
  // Reads the cache however old it is, so it also works without etcd once the cache is loaded.
  // It waits for the first load only just after the start, and later throws at once.
  void read_cached_state(const std::function<void(const ClusterState&)>& read);
  Revision get_cached_revision();

  // Calls `plan` once on an up-to-date state and submits the result. Returns whether it applied.
  // With `claims_admission`, other writers of the admission record wait for it.
  bool try_commit_plan(const Planner& plan, bool claims_admission = false);

  // An absent `value` removes the controller.
  void write_heartbeat(const std::string& controller_name, std::optional<std::string> value);
  // Only a Planner or a Reader may use the result, which has the revision of its Context.
  const ControllerTable& get_controllers() const { return controllers_; }
  // Only a Planner or a Reader may call it. See LossDetector::describe_evidence.
  std::string describe_loss_evidence() const {
    return loss_detector_.describe_evidence(state_, controllers_);
  }

  ClusterKeysFile& get_cluster_keys_file() { return cluster_keys_; }
  EtcdMonitor& get_etcd_monitor() { return etcd_monitor_; }
  ContinuousBackup& get_backup() { return backup_; }
  EffectLog& get_effect_log() { return effect_log_; }
  HeartbeatBacklog& get_heartbeat_backlog() { return heartbeat_backlog_; }
  LossDetector& get_loss_detector() { return loss_detector_; }

  void compact_history(Revision revision) { etcd_.compact_history(revision); }

  // Makes calls in progress and all later ones fail.
  void cancel_calls();

 private:
  struct DecodedRevision {
    Revision revision{};
    Transaction writes;
    std::map<std::string, std::optional<std::string>> heartbeats;  // Those of controllers.
  };

  // Requires a cache that includes every transaction from before the request.
  void run_plan(const Planner& plan, const Reader& read, TimePoint deadline,
                bool has_claim = false);
  // Returns the claim_id, once the cache has the claim.
  std::uint64_t claim_admission(const std::function<void()>& extend_plan, TimePoint deadline);
  // Waits for the current claim of admission, if any. Returns false if that has timed out.
  bool wait_for_claim_end(std::shared_lock<StateMutex>& lock);
  // Returns the write that claims admission, once the previous claim has ended or timed out.
  Write wait_for_admission(std::uint64_t claim_id, TimePoint deadline);
  // Returns once the cache includes every transaction that was committed before the call.
  void synchronize_cache() { head_reads_.submit_input({}); }
  void catch_up_with_head();
  void record_interruption(TimePoint last_success_time);
  void wait_for_revision(Revision revision);
  void wait_for_revision(std::shared_lock<StateMutex>& lock, Revision revision, Duration timeout);
  // Both return false if a condition failed, and otherwise wait until the cache has the writes.
  bool commit_transaction(const Transaction& transaction);
  bool commit_and_wait(std::vector<EtcdWrite> writes);
  // Both return the revision, or nothing if a condition failed. The first waits until the cache has
  // the writes of its previous call.
  std::optional<Revision> commit_pipelined(std::vector<EtcdWrite> writes);
  std::optional<Revision> commit_with_head(std::vector<EtcdWrite> writes);
  Context get_context();

  void follow_etcd(const std::stop_token& stop);
  // Gives a new database its IdentityRecord instead, and then leaves needs_snapshot_ set.
  // `queue` must load its items, which have one record each, into `state`.
  void load_snapshot(ClusterState& state, BatchQueue<DecodedRevision>& queue);
  // Returns nothing if the revision does not continue the cache.
  std::optional<DecodedRevision> decode_revision(std::span<const EtcdEntry> entries);
  void apply_revisions(const std::vector<DecodedRevision>& revisions);

  const ControllerConfig& config_;
  const Observer on_writes_;
  const std::string head_key_;
  const std::string end_key_;  // The first key above the prefix.
  ClusterKeysFile cluster_keys_;
  ContinuousBackup backup_;
  EffectLog effect_log_;
  LossDetector loss_detector_;
  EtcdMonitor etcd_monitor_{config_.etcd_urls, config_.etcd_tls};
  EtcdClient etcd_;
  // Most of the cost of etcd's gateway is per request, so concurrent requests share theirs. Batches
  // also wait for the cache, so that few threads wait on state_changed_, and commits are at most
  // two batches ahead of the watch. See journal/controller-overload.md.
  Batcher<std::monostate, void> head_reads_;
  Batcher<std::vector<EtcdWrite>, std::optional<Revision>> commits_;
  Revision pipelined_revision_{};  // Used by the running batch of commits_ only.
  Batcher<Revision, void> cache_waits_;
  // Heartbeats have their own batcher, because a node counts as down if its heartbeats wait behind
  // the reports of a failure.
  Batcher<std::vector<EtcdWrite>, bool> node_commits_;

  AdmissionQueue admission_queue_;
  // The rest of node_timeout covers the interval before the delayed heartbeat.
  HeartbeatBacklog heartbeat_backlog_{config_.policy.node_timeout * 2 / 5};

  const TimePoint start_time_ = BootClock::now();
  StateMutex mutex_;
  std::condition_variable_any state_changed_;
  ClusterState state_;
  ControllerTable controllers_;
  std::string load_error_;  // Why the last snapshot could not be loaded.
  std::atomic<bool> needs_snapshot_{true};
  std::atomic<TimePoint> last_synchronization_time_{};
  std::atomic<TimePoint> last_commit_time_{};  // When the cache last applied any controller's.

  std::uint64_t head_version_ = 0;  // Used by follower_ only.
  std::jthread follower_;
};

}  // namespace keel::controller
