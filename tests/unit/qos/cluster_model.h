#pragma once

#include <array>
#include <deque>
#include <random>
#include <vector>

#include "data_plane/qos/cap_gate.h"
#include "data_plane/qos/device_queue.h"
#include "data_plane/qos/scheduler.h"
#include "data_plane/qos/usage_auditor.h"

// A model of volumes and shards on virtual time, around the real scheduler, gates and device queue.
// A shard has the `nvme` device profile, no CPU cost, and a loop iteration every 20 to 40 µs.

namespace keel::qos {

inline constexpr std::uint64_t kMebibyte = 1 << 20;
inline constexpr double kShardIops = 200'000;

// The times at which units passed some point, in ascending order.
class Timeline {
 public:
  void add(TimePoint time, std::uint64_t unit_count = 1);
  std::uint64_t count_between(TimePoint begin, TimePoint end) const;
  // Returns the most units in any window of one second after `begin`.
  std::uint64_t get_window_max(TimePoint begin = kImmediately) const;
  // Returns the fewest units in any window of one second between `begin` and `end`.
  std::uint64_t get_window_min(TimePoint begin, TimePoint end) const;

 private:
  std::vector<TimePoint> times_;
  std::vector<std::uint64_t> totals_{0};  // totals_[i] is the sum of the first i additions.
};

struct Workload {
  Settings settings;
  // The share of requests for each stripe. Stripe i has replicas on shards first_shard + i and + 1.
  std::vector<double> stripe_shares = {1, 1, 1, 1};
  std::size_t first_shard = 0;
  std::uint32_t depth = 0;  // A closed loop keeps this many requests incomplete,
  double offered_iops = 0;  // and an open loop has Poisson arrivals at this rate.
  double read_share = 0.7;
  std::uint32_t block_count = 1;
  bool is_read_balanced = true;   // Otherwise all reads go to the first replica.
  bool is_paced = true;           // Otherwise the client bypasses both gates.
  bool has_true_counters = true;  // Otherwise the client's counters stay zero.
  bool marks_first_parts = true;  // Otherwise no request counts against limit_iops.
};

class VolumeModel;
struct ModelRequest;

struct ModelReplicaRequest : ScheduledRequest {
  ModelRequest* parent = nullptr;
  Flow* flow = nullptr;
};

struct ModelRequest {
  VolumeModel* volume = nullptr;
  TimePoint arrival_time;
  bool is_read = false;
  unsigned pending_count = 0;
  std::array<ModelReplicaRequest, 2> replica_requests;
};

class ShardModel {
 public:
  ShardModel();

  void set_policy(Flow& flow, const FlowPolicy& policy, TimePoint now);
  void set_restriction(Flow& flow, const Restriction& restriction, TimePoint now) {
    scheduler_.set_restriction(flow, restriction, now);
  }
  void receive(ModelReplicaRequest& request) { received_requests_.push_back(&request); }
  void pause_until(TimePoint time) { next_iteration_time_ = time; }
  void run_step(TimePoint now, std::mt19937& random);

 private:
  void start_media_request(ModelReplicaRequest& request, TimePoint now);

  Scheduler scheduler_;
  DeviceQueue device_queue_;
  TimePoint next_iteration_time_;
  std::vector<ModelReplicaRequest*> received_requests_;
  std::array<TimePoint, 16> channel_free_times_{};
  TimePoint bus_free_time_;
  std::vector<std::pair<TimePoint, ModelReplicaRequest*>> media_requests_;
};

class VolumeModel {
 public:
  VolumeModel(const Workload& workload, std::vector<ShardModel>& shards, TimePoint now);

  void set_depth(std::uint32_t depth) { workload_.depth = depth; }
  void set_stripe_shares(const std::vector<double>& shares);

  const Timeline& get_completions() const { return completions_; }
  // From arrival to completion.
  Duration get_latency_quantile(double quantile) const;
  // The share of requests that were dispatched in Phase::kWeight.
  double get_unreserved_share() const;

  void run_step(TimePoint now, std::mt19937& random);
  void report_usage(UsageAuditor& auditor, VolumeId volume_id, TimePoint now);
  void receive_reply(const ModelReplicaRequest& reply);

 private:
  bool pass_gate(CapGate& gate, TimePoint now) const;
  void complete_request(ModelRequest& request, TimePoint now);
  void send_request(TimePoint arrival_time, std::mt19937& random);

  Workload workload_;
  std::vector<ShardModel>& shards_;
  std::discrete_distribution<std::size_t> stripe_distribution_;
  CapGate submission_gate_;
  CapGate completion_gate_;
  ServiceCounters counters_;
  std::deque<ModelRequest> request_storage_;
  std::vector<ModelRequest*> free_requests_;
  std::vector<Flow> flows_;  // By shard index.

  TimePoint next_arrival_time_;
  std::uint32_t incomplete_count_ = 0;
  std::deque<TimePoint> unsent_arrival_times_;
  std::deque<ModelRequest*> answered_requests_;

  Timeline completions_;
  std::vector<Duration> latencies_;
};

class ClusterModel {
 public:
  explicit ClusterModel(std::size_t shard_count, unsigned seed = 1)
      : shards_(shard_count), random_(seed) {}

  VolumeModel& add_volume(const Workload& workload);
  void pause_shard(std::size_t index, Duration duration);
  void stop_auditor() { report_time_ = kNever; }
  void run_for(Duration duration);

  TimePoint get_time() const { return now_; }
  // Returns the completions per second of all volumes since the start.
  double get_total_iops() const;

 private:
  std::vector<ShardModel> shards_;
  std::deque<VolumeModel> volumes_;
  std::mt19937 random_;
  TimePoint now_;
  UsageAuditor auditor_{[](VolumeId, LeaseEpoch) {}};
  TimePoint report_time_;
};

}  // namespace keel::qos
