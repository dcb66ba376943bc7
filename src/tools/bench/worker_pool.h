#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "tools/bench/report/report.h"
#include "tools/bench/scenario/volume_plan.h"
#include "tools/bench/worker.h"

namespace keel::bench {

// Assigns the volumes of each group to that group's workers in turn.
class WorkerAssigner {
 public:
  struct Position {
    std::size_t worker_index = 0;
    std::size_t volume_index = 0;  // In the worker's transport.
  };

  // With `mixes_groups`, it assigns all volumes to all workers.
  WorkerAssigner(unsigned worker_count, bool mixes_groups)
      : mixes_groups_(mixes_groups), worker_volume_counts_(worker_count) {}

  Position assign_volume(const Group& group);

 private:
  bool mixes_groups_;
  std::vector<std::size_t> worker_volume_counts_;
  std::map<const Group*, std::size_t> group_volume_counts_;
  std::size_t volume_count_ = 0;
};

// Distributes volumes over workers, and keeps each volume's BlockVerifier from phase to phase.
class WorkerPool {
 public:
  struct Options {
    unsigned worker_count = 1;
    std::vector<unsigned> cpus;  // One for each worker, or none.
    bool mixes_groups = false;   // Ignores Group::worker_indexes.
    BlockVerifier::WriteOrder write_order = BlockVerifier::WriteOrder::kUnspecified;
  };
  // Called on each worker's thread with that worker's volumes.
  using TransportFactory =
      std::function<std::unique_ptr<Transport>(const std::vector<const VolumePlan*>&)>;
  // Returns nothing for a volume that stays idle.
  using WorkloadFactory = std::function<std::optional<Workload>(const VolumePlan&)>;

  // `volumes` must outlive the pool.
  WorkerPool(std::span<const VolumePlan> volumes, const Options& options);

  // Both start an operation on every worker. The next call must wait until it has finished.
  void start_connecting(const TransportFactory& create_transport);
  void start_loads(const Schedule& schedule);
  // Returns whether the operation has finished by `deadline`. Throws a worker's error.
  bool wait_for_workers(TimePoint deadline);

  // Allocates everything that start_loads() needs, and invalidates the previous results.
  // Victims get a LatencyTimeline, unless `timeline_duration` is zero.
  void prepare_loads(const WorkloadFactory& create_workload, RandomEngine& random,
                     Duration timeline_duration = {});
  // Returns the results of the volumes that had a load, in the order of `volumes`.
  std::vector<VolumeResult> get_results() const;
  // Returns each worker's Worker::get_utilization.
  std::vector<double> get_utilizations() const;
  Counters sum_counters() const;

 private:
  struct Assignment {
    const VolumePlan* volume = nullptr;
    std::size_t worker_index = 0;
    std::size_t volume_index = 0;  // In the worker's transport.
    BlockVerifier verifier;
    const VolumeLoad* load = nullptr;
    const LatencyTimeline* timeline = nullptr;
  };

  std::vector<Assignment> assignments_;
  std::vector<std::vector<const VolumePlan*>> worker_volumes_;
  std::map<std::pair<const Group*, std::size_t>, LatencyTimeline> timelines_;  // Also by worker.
  std::vector<std::future<void>> operations_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace keel::bench
