#include "tools/bench/worker_pool.h"

#include <fmt/core.h>

#include <random>

namespace keel::bench {

WorkerAssigner::Position WorkerAssigner::assign_volume(const Group& group) {
  const std::vector<unsigned>& choices = group.worker_indexes;
  const std::size_t worker_index = mixes_groups_
                                       ? volume_count_++ % worker_volume_counts_.size()
                                       : choices[group_volume_counts_[&group]++ % choices.size()];
  return {worker_index, worker_volume_counts_[worker_index]++};
}

WorkerPool::WorkerPool(std::span<const VolumePlan> volumes, const Options& options)
    : worker_volumes_(options.worker_count) {
  // Tags do not follow the run's seed, so that an earlier run's data never passes for this run's.
  RandomEngine tag_random{std::random_device{}()};
  WorkerAssigner assigner{options.worker_count, options.mixes_groups};
  for (const VolumePlan& volume : volumes) {
    const auto [worker_index, volume_index] = assigner.assign_volume(*volume.group);
    const std::uint32_t block_bytes = volume.group->get_block_bytes();
    assignments_.push_back({.volume = &volume,
                            .worker_index = worker_index,
                            .volume_index = volume_index,
                            .verifier = {tag_random(), volume.group->get_data_bytes() / block_bytes,
                                         options.write_order, block_bytes}});
    worker_volumes_[worker_index].push_back(&volume);
  }
  for (std::size_t index = 0; index < options.worker_count; ++index) {
    std::vector<std::string> names;
    for (const VolumePlan* volume : worker_volumes_[index]) names.push_back(volume->get_name());
    const auto cpu = options.cpus.empty() ? std::nullopt : std::optional{options.cpus[index]};
    workers_.push_back(std::make_unique<Worker>(fmt::format("bench-{}", index), cpu, names));
  }
}

void WorkerPool::start_connecting(const TransportFactory& create_transport) {
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    operations_.push_back(
        workers_[index]->connect([create_transport, &volumes = worker_volumes_[index]] {
          return create_transport(volumes);
        }));
  }
}

void WorkerPool::start_loads(const Schedule& schedule) {
  for (const auto& worker : workers_) operations_.push_back(worker->run_loads(schedule));
}

bool WorkerPool::wait_for_workers(TimePoint deadline) {
  std::erase_if(operations_, [&](std::future<void>& operation) {
    if (operation.wait_for(deadline - BootClock::now()) != std::future_status::ready) return false;
    operation.get();
    return true;
  });
  return operations_.empty();
}

void WorkerPool::prepare_loads(const WorkloadFactory& create_workload, RandomEngine& random,
                               Duration timeline_duration) {
  for (const auto& worker : workers_) worker->reset_generator(random());
  timelines_.clear();
  for (Assignment& assignment : assignments_) {
    assignment.load = nullptr;
    if (std::optional<Workload> workload = create_workload(*assignment.volume)) {
      if (const Group* group = assignment.volume->group;
          group->role == Role::kVictim && timeline_duration > 0ns) {
        workload->timeline =
            &timelines_.try_emplace({group, assignment.worker_index}, timeline_duration)
                 .first->second;
      }
      assignment.timeline = workload->timeline;
      assignment.load = &workers_[assignment.worker_index]->add_load(*workload, assignment.verifier,
                                                                     assignment.volume_index);
    }
  }
}

std::vector<VolumeResult> WorkerPool::get_results() const {
  std::vector<VolumeResult> results;
  for (const Assignment& assignment : assignments_) {
    if (assignment.load == nullptr) continue;
    const Worker& worker = *workers_[assignment.worker_index];
    results.push_back({.plan = assignment.volume,
                       .measurement = &assignment.load->get_measurement(),
                       .failover_count = worker.get_failover_count(assignment.volume_index),
                       .timeline = assignment.timeline});
  }
  return results;
}

std::vector<double> WorkerPool::get_utilizations() const {
  std::vector<double> utilizations;
  utilizations.reserve(workers_.size());
  for (const auto& worker : workers_) utilizations.push_back(worker->get_utilization());
  return utilizations;
}

Counters WorkerPool::sum_counters() const {
  Counters counters;
  for (const auto& worker : workers_) add_counters(counters, worker->get_counters());
  return counters;
}

}  // namespace keel::bench
